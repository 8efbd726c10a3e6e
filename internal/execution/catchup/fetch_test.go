package catchup

import (
	"context"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A walk asks for more headers than it may need. Here the peer's history ends below the node's own, and before that many.
func TestHeadersThatPassOurOldestBlockAreTakenThoughTheyAreFewerThanAsked(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var line []ledger.Header // Newest first.
		pruned := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(2), snapshotsEvery(32), func(c *chain.Config) { c.Retention = 1 })
		final := chaintest.Last(history(pruned, 2, 1))
		for range 420 {
			final = pruned.Make(ledger.KindStaked, final, 60_000)
			pruned.MustFollow(final, final)
			line = slices.Insert(line, 0, final.Header)
		}
		if err := pruned.Upkeep(); err != nil || pruned.Has(line[len(line)-1].Hash()) {
			t.Fatalf("nothing was pruned (%v)", err)
		}
		lacking := pruned.Make(ledger.KindStaked, final, 60_000).Header
		node := prepare(t, pruned, Config{}).startServing()
		stranger(t, node, peers.Status{}, func(e *engine) {
			tamper(e, "headers/1", func(context.Context, *span) (*headerList, error) {
				return &headerList{Headers: append([]ledger.Header{lacking}, line...)}, nil
			})
		})
		node.awaitPeers(1)
		got, err := node.syncer.fetchHeaders(t.Context(), hint{}, span{Newest: lacking.Hash(), Count: headersMax})
		if err != nil || !slices.Equal(got, []ledger.Header{lacking}) {
			t.Errorf("%d headers, %v", len(got), err)
		}
	})
}
