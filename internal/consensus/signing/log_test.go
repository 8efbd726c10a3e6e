package signing

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestALineThatAKillToreIsNotJoinedToTheNext(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signatures.log")
	signAfter := func(left string) string {
		if err := os.WriteFile(path, []byte(left), 0o600); err != nil {
			t.Fatal(err)
		}
		log, err := OpenLog(path)
		if err != nil {
			t.Fatal(err)
		}
		err = errors.Join(log.Block(1, new(beacon.Header)), log.Close())
		text, readErr := os.ReadFile(path)
		if err = errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	line := signAfter("")
	for _, whole := range []string{"", line} {
		for _, torn := range []string{"", line[:20], strings.Repeat("\x00", 10_000)} {
			if got := signAfter(whole + torn); got != whole+line {
				t.Errorf("after %q and %.30q, the log is %.600q", whole, torn, got)
			}
		}
	}
}
