package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Every key keeps its folder, and two of three must always sign.
func TestMisuseAnInvoiceAfterAKeyIsReplaced(t *testing.T) {
	const invoice = "--to SHOP --amount 7 --reference FIRST"
	for _, name := range []string{"ana", "spare", "spare with Ben's folder"} {
		t.Run(name, func(t *testing.T) {
			proposer, _, inherits := strings.Cut(name, " ")
			b := enterBoard(t)
			b.pays(invoice) // Ana and Ben sign. Then Ben's key is replaced.
			old, err := readGrantFile("board.json")
			noErrors(t, err)
			keys := strings.Join([]string{succeed(t, "keys show ana.key"), succeed(t, "keys show cai.key"), succeed(t, "keys new spare.key")}, ",")
			succeed(t, fmt.Sprintf("grant new board-2.json --owner %s --keys %s --threshold 2 --full", old.Owner, keys))
			if inherits {
				noErrors(t, os.CopyFS("spare", os.DirFS("ben")))
			}
			said, code := b.propose(proposer, "second.json", invoice+" --under board-2.json")
			if code == 0 {
				said, code = b.approve("cai", "second.json")
			}
			if t.Log(code, said); code == 0 {
				run(t, "pay --save second.json --payments cai")
			}
			if paid := b.node.expect(applies); paid != 1 {
				t.Errorf("the invoice was paid %d times", paid)
			}
		})
	}
}

func TestMisuseReplacingSeveralKeysOfALargeBoard(t *testing.T) {
	for _, c := range [][2]int{{7, 1}, {7, 2}, {5, 3}, {5, 4}} {
		t.Run(fmt.Sprintf("%d of %d keys", c[1], c[0]), func(t *testing.T) {
			enterTill(t)
			var keys []string
			for i := range c[0] + c[1] {
				keys = append(keys, succeed(t, fmt.Sprintf("keys new %d.key", i)))
			}
			succeed(t, "grant found old.json --threshold 3 --keys "+strings.Join(keys[:c[0]], ","))
			old, err := readGrantFile("old.json")
			noErrors(t, err)
			succeed(t, fmt.Sprintf("grant new next.json --owner %s --threshold 3 --full --keys %s", old.Owner, strings.Join(keys[c[1]:], ",")))
			said, code := run(t, fmt.Sprintf("grant replace next.json --under old.json --key %d.key --save replace.json --timeout 100ms", c[0]-1))
			if !exists("replace.json") {
				t.Errorf("exit code %d: %s", code, said)
			}
		})
	}
}

func TestMisuseByTheAuthorOfARequest(t *testing.T) {
	shop, biller := ledger.Address{1}, client.KeyFromSeed([32]byte{1}).Address()
	for name, change := range map[string]func(*client.Order){
		"control":           func(*client.Order) {},
		"no consent":        func(*client.Order) {},
		"full":              func(o *client.Order) { o.Grant = &ledger.Grant{Keys: o.Grant.Keys, Threshold: 1} },
		"any party":         func(o *client.Order) { o.Grant.Party = ledger.Address{} },
		"a payee of zeros":  func(o *client.Order) { o.Payee, o.Grant.Party = ledger.Address{}, ledger.Address{} },
		"another party":     func(o *client.Order) { o.Grant.Party = biller },
		"a split's party":   func(o *client.Order) { o.Grant.Party, o.Splits = biller, []client.Split{{Payee: biller, Amount: 1}} },
		"holds too":         func(o *client.Order) { o.Grant.Kinds |= ledger.KindsOf(ledger.StepHold) },
		"an unknown kind":   func(o *client.Order) { o.Grant.Kinds |= 1 },
		"just under a day":  func(o *client.Order) { o.Grant.PeriodMs-- },
		"a period of 2^63":  func(o *client.Order) { o.Grant.PeriodMs = 1 << 63 },
		"a key for anyone":  func(o *client.Order) { o.Grant.Keys = []ledger.Address{{1}} },
		"no threshold":      func(o *client.Order) { o.Grant.Threshold = 0 },
		"the staking payee": func(o *client.Order) { o.Payee, o.Grant.Party = ledger.StakingAccount, ledger.StakingAccount },
	} {
		t.Run(name, func(t *testing.T) {
			node, _ := enterTill(t)
			order := client.Order{Payee: shop, Amount: 5, Reference: ledger.Reference{1}, Grant: &ledger.Grant{
				Keys: []ledger.Address{biller}, Threshold: 1, Kinds: ledger.KindsOf(ledger.StepPay), Party: shop, Limit: 5, StartMs: 1, PeriodMs: 86_400_000, Periods: 1,
			}}
			change(&order)
			consent := map[bool]string{true: "--accept", false: "--subscribe"}[name == "no consent"]
			said, code := run(t, "pay --key owner.key --sign-only --network network.json --save s.json "+consent+" --request "+order.Request(node.chainID))
			if t.Log(code, said); exists("s.json") != (name == "control") {
				t.Error("signed:", exists("s.json"))
			}
		})
	}
}
