package compactblock

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestASlowEngineDoesNotHaveTheBlockFetchedFromPeers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		block := blockOf(1000)
		nodes := connected(t, 2, unhurried, func(_ int, n *node) {
			n.delay = fillingLasts + tickMin
			n.holds(block.Body.Transfers[10:])
		})
		nodes[0].Offer(block)
		mustFill(t, nodes[1].begin(block, nodes[0]), block)
		if got := nodes[1].fetched(); got != 10 {
			t.Errorf("fetched %d transfers, want 10", got)
		}
	})
}
