package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Code asks a version what holds under it, so that protocol/ledger/version.go has every difference between them.
// The lab's stories are about particular versions.
func TestOnlyOneFileSaysWhatAVersionOfTheRulesMeans(t *testing.T) {
	named := regexp.MustCompile(`ledger\.Version[2-9]`)
	for _, folder := range []string{"client", "cmd", "internal", "protocol"} {
		for path := range importsUnder(t, folder) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if name := named.Find(text); name != nil && !strings.HasPrefix(path, filepath.Join(root, "internal/lab")) {
				t.Errorf("%s names %s; give ledger.Version a method for the rule", path, name)
			}
		}
	}
}
