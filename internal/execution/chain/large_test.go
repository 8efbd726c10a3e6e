package chain_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// finalizeFull adds a final block that is as large as any can be. Its transfers expire at its own time.
func finalizeFull(t *testing.T, node *chaintest.Node, parent *ledger.Block) *ledger.Block {
	t.Helper()
	timeMs := parent.Header.TimeMs + chaintest.SlotMs
	transfers := slices.Repeat([]ledger.Transfer{expiring(node.Network, timeMs)}, ledger.TransfersMaxEver)
	for i := range transfers {
		transfers[i].Reference = ledger.Reference{0: 1, 14: byte(i), 15: byte(i >> 8)}
	}
	block, err := node.Build(builder.Request{
		Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: parent.Header.Hash(), TimeMs: timeMs, Candidates: transfers,
	})
	if check(t, err); len(block.Body.Transfers) != len(transfers) {
		t.Fatalf("the block took %d", len(block.Body.Transfers))
	}
	node.Take(block)
	node.MustFollow(block, block)
	return block
}

// It counts allocations, so it cannot run beside other tests.
func TestReceiptsKeepUpWithTheLargestBlocks(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1), vouch)
	blocks := finalize(node, mined(node, 1), 1)
	for range 5 {
		blocks = append(blocks, finalizeFull(t, node, chaintest.Last(blocks)))
	}
	recent := blocks[len(blocks)-5:]

	t.Run("an expiry is proved by the next block", func(t *testing.T) {
		wantExpiries(t, net, blocks)
		for _, block := range recent[:4] {
			wantOutcome(t, node, expiring(net, block.Header.TimeMs), rest.Expired)
		}
	})
	t.Run("no recent block's tree is built twice", func(t *testing.T) {
		prove := func(place int) (allocated uint64) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for _, block := range recent {
				_, err := node.ProveRecent(block.Body.Transfers[place].ID(net.ChainID), nil)
				check(t, err)
			}
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		if first, again := prove(0), prove(ledger.TransfersMaxEver-1); again > first/5 {
			t.Errorf("the first receipts of five blocks took %d bytes, and the next %d", first, again)
		}
	})
}
