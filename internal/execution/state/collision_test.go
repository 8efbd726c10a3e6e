package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Here each address is its own key. On a real chain, two keys that share a counter's name take about 2^60 hashes.
func TestNoAccountPassesForACounterOrHidesOne(t *testing.T) {
	named := func(rest byte) ledger.Address { return ledger.Address{0: 1, ledger.CounterNameBytes: rest} }
	twins, accounts := []ledger.Address{named(0), named(1), named(0xf0), named(0xf1), named(0xff)}, []network.Account{{Address: bank, Balance: 100}}
	for _, twin := range twins {
		accounts = append(accounts, network.Account{Address: twin, Balance: 1})
	}
	view := newStore(t, vfs.NewMem(), &network.Genesis{Accounts: accounts}).Committed()
	for i, twin := range twins {
		draft := view.Draft()
		counter, count, err := draft.FeedCount(twin)
		if err != nil || count != ledger.Count(i)<<50 {
			t.Fatalf("twin %d reads the count %d: %v", i, count, err)
		}
		must(t, draft.Move(bank, twin, 10))
		must(t, draft.SetHeld(counter, ledger.Amount(count+1<<50), bank))
		view, err = draft.Seal()
		must(t, err)
		if audit, err := view.Audit(t.Context()); err != nil || audit.Supply != 105 {
			t.Fatalf("a supply of 105 has become %s: %v", audit.Supply, err)
		}
	}
}
