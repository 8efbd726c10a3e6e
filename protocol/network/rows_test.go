package network

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestABadRowOfAGenesisIsRefusedByItsNumber(t *testing.T) {
	file, second, payer, signer := sample(), ledger.Address{2}, ledger.Address{3}, ledger.Address{4}
	file.Genesis.Accounts = append(file.Genesis.Accounts, Account{Address: second, Balance: 66})
	file.Genesis.Deposits[0].Payer, file.Signers = payer, Signers{Needed: 1, Keys: []ledger.Address{signer}}
	data, err := json.Marshal(file)
	if err != nil {
		t.Fatal(err)
	}
	quoted := func(a ledger.Address) string { return `"` + a.String() + `"` }
	mistyped := strings.Replace(quoted(second), "qqq", "qpq", 1)
	for _, c := range []struct{ old, edited, want string }{
		{quoted(second), `null`, `account 2: its "address" is missing`},
		{`"address":` + quoted(second) + `,`, ``, `account 2: its "address" is missing`},
		{quoted(second), mistyped, `account 2: its "address" is ` + mistyped},
		{quoted(second), quoted(ledger.Address{1}), `account 2, ` + ledger.Address{1}.String()},
		{`"66"`, `"6.6"`, `account 2: its "balance" is "6.6"`},
		{quoted(payer), `null`, `deposit 1: its "payer" is missing`},
		{quoted(signer), `null`, `signer 1: its "key" is missing`},
	} {
		if _, err := Parse([]byte(strings.Replace(string(data), c.old, c.edited, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want %s, got %v", c.want, err)
		}
	}
	if _, err := Parse([]byte(strings.Replace(string(data), quoted(second), quoted(ledger.Address{}), 1))); err != nil {
		t.Errorf("a chain that began with the zero address spelt out can no longer start: %v", err)
	}
}
