package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAFeeOfZeroIsNotTakenForTheDefault(t *testing.T) {
	var said strings.Builder
	line := []string{"pay", "--key", "none", "--to", ledger.Address{1}.String(), "--amount", "1", "--fee", "0"}
	if code := Run(t.Context(), line, io.Discard, &said); code != 1 || !strings.Contains(said.String(), "--fee is 0") {
		t.Errorf("it exited with %d: %s", code, &said)
	}
}
