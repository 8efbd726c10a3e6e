package compactblock

import (
	"testing"
	"time"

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

func TestALaggingNodeAsksItsPeersAtOnceAndNeverItsEngine(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 2, unhurried), blockOf(300)
		nodes[0].Offer(block)
		compact, shortIDs := Compact(chainID, block)
		began := time.Now()
		mustFill(t, nodes[1].Begin(Job{
			Block: &compact, ShortIDs: shortIDs, Sender: nodes[0].host.ID(), Needless: func() bool { return false }, PeersOnly: true,
		}), block)
		if took := time.Since(began); took >= tickMin || nodes[1].looks.Load() > 0 {
			t.Errorf("it took %v, and looked %d times", took, nodes[1].looks.Load())
		}
	})
}
