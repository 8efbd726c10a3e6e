package keystore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestOnlyAFileThatMayHoldAKeyCountsAsUnreadable(t *testing.T) {
	for _, c := range []struct {
		name, text string
		stray      bool
	}{
		{"notes.json", `{"customer": "a"}`, true},
		{"deposit_data.json", `[{"amount": 1}]`, true},
		{"._keystore.json", "\x00\x05\x16\x07", true},
		{"cut.json", `{"version": 4`, false},
		{"export.json", `{"keystores": [{"crypto": {}}]}`, false},
		{Path("", bls.GenerateKey().PublicKey()), "{}", false},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, c.name), []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(dir, "password"); (err == nil) != c.stray {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
