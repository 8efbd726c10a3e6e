package lint

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A struct tag cannot name a constant, and nor can another language, so these files repeat the figure.
func TestEveryListOfABlocksTransfersHasTheLedgersLimit(t *testing.T) {
	limit := strconv.Itoa(ledger.TransfersMaxEver)
	tag := `ssz-max:"` + limit + `"`
	for file, repeated := range map[string]string{
		"protocol/ledger/block.go":           tag,
		"protocol/ledger/shortid.go":         tag,
		"protocol/beacon/compactblock.go":    tag,
		"internal/engineapi/bodies.go":       tag,
		"internal/execution/peers/blocks.go": tag,
		"sdk/typescript/src/run.ts":          limit,
	} {
		source, err := os.ReadFile(filepath.Join(root, file))
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(strings.ReplaceAll(string(source), "_", ""), repeated) {
			t.Errorf("%s lacks %s, and so differs from ledger.TransfersMaxEver", file, repeated)
		}
	}
}
