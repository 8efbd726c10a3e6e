package webhook

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAnEventNamesTheGrantsOfABundleOnlyIfItApplied(t *testing.T) {
	owner, old, next := ledger.Address{1}, &ledger.Grant{Threshold: 1}, &ledger.Grant{Threshold: 2}
	use := func(step int, use string, g *ledger.Grant) rest.GrantUse {
		row, _ := g.Row(owner)
		return rest.GrantUse{Step: step, Use: use, ID: wire.Hash(row), Owner: owner}
	}
	for outcome, want := range map[ledger.Outcome][]rest.GrantUse{
		ledger.Applied: {use(0, "under", old), use(0, "grant", next), use(1, "under", next), use(1, "revoke", old)}, ledger.Declined: nil,
	} {
		entry := rest.FeedEntry{Kind: rest.EntryTransfer, Steps: client.Replace(owner, old, next), Outcome: outcome}
		if got := eventOf([32]byte{}, client.Entry{Account: owner, FeedEntry: entry}).Grants; !slices.Equal(got, want) {
			t.Errorf("%s: %+v", outcome, got)
		}
	}
}
