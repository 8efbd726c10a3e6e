package dashboard

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestThePageNamesTheReservedAccountsAsTheLedgerDoes(t *testing.T) {
	parts, err := files.ReadFile("page/parts.js")
	if err != nil {
		t.Fatal(err)
	}
	for address, name := range map[ledger.Address]string{ledger.StakingAccount: "Staking", ledger.BurnAccount: "Burn"} {
		if !strings.Contains(string(parts), `"`+address.String()+`", "`+name) {
			t.Errorf("parts.js does not call %s the %s account", address, name)
		}
	}
}

// The policy refuses these too, but only in browsers that know Trusted Types.
func TestNoScriptTurnsAStringIntoMarkup(t *testing.T) {
	sink := regexp.MustCompile(`(inner|outer|Adjacent)HTML|document\.write|DOMParser|srcdoc|\beval\(|new Function`)
	names, err := fs.Glob(files, "page/*.js")
	if err != nil || len(names) == 0 {
		t.Fatal(names, err)
	}
	for _, name := range names {
		text, _ := files.ReadFile(name)
		if found := sink.Find(text); found != nil {
			t.Errorf("%s uses %s", name, found)
		}
	}
}
