//go:build slow

package catchup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fillWithMemos makes a block so large that a range holds one.
func fillWithMemos(payload *ledger.Block) {
	payload.Body.Transfers = slices.Repeat([]ledger.Transfer{{Memo: make([]byte, ledger.MemoBytesMax)}}, 512)
	payload.Header.BodyHash = payload.Body.Hash()
}

// forker claims a better opener than a chain's, once the honest peer has begun to serve. Asked for its blocks, it serves most of
// that chain, and then a rival of each of the rest.
func (w *world) forker(on *consensustest.Chain, honest *server, name byte, forks int) *server {
	first := len(on.Blocks) - forks
	own := w.chain().GrowFinal(10)
	own.Blocks = slices.Clone(on.Blocks[:first])
	for _, block := range on.Blocks[first:] {
		fork := *block
		fork.Header.Signal = wire.Hash{name}
		fork.Signature = consensustest.Stamp(fork.Header.Root(w.Core.Checker.BeaconID))
		own.Blocks = append(own.Blocks, &fork)
	}
	own.Store.Save(core.Save{Blocks: own.Blocks[10:]})
	return &server{Chain: own, claim: func(status *core.Status) {
		if honest.served.Load() > 0 {
			status.Head, status.OpenerRank, status.Landmark = own.Tip().Header, 0, wire.Hash{name}
		}
	}}
}

// heal has a node with 220 large blocks that are not final meet one peer with the other side's 230, which it serves at 3 Mbit/s. Though the
// first 8 MB are not paced, that takes longer than one pursuit may last. The node also has the peers that others makes.
func heal(others func(w *world, ours *consensustest.Chain, honest *server) []*server) func(*testing.T) {
	return func(t *testing.T) {
		p2ptest.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-time.Hour).UnixMilli()), SlotMs: 2000}
			ours, theirs := w.chain().GrowFinal(10), w.chain().GrowFinal(10)
			ours.Alter, theirs.Alter, theirs.Slot = fillWithMemos, fillWithMemos, theirs.Slot+1
			config := p2ptest.Config()
			// With a proxy, which it never dials, the server does not take its callers to be on its own machine.
			config.Proxy, config.BulkBytesPerSecond = "127.0.0.1:1", capFor(3e6/8)
			honest := w.serve(&server{Chain: theirs.Grow(230), host: p2ptest.New(t, config)})
			for _, other := range others(w, ours.Grow(220), honest) {
				w.serve(other)
			}
			c, began := w.join(ours.Store, nil), time.Now()
			for had := 0; had < len(theirs.Blocks); time.Sleep(time.Second) {
				has := 0
				for has < len(theirs.Blocks) && c.store.Link(theirs.Blocks[has].Header.Hash()) != nil {
					has++
				}
				if has < had {
					t.Fatalf("the node had %d blocks of the chain, and now has %d", had, has)
				}
				had = has
				if time.Since(began) > 3*time.Minute {
					t.Fatalf("after three minutes the node lacks the chain, of whose 230 blocks it was sent %d", honest.served.Load())
				}
			}
			t.Logf("it had the chain after %v, and %d blocks", time.Since(began), honest.served.Load())
		})
	}
}

// Whoever has the node's own chain can answer for any of those heights, with blocks that connect.
func TestPeersOnTheNodesOwnSideOfACutDoNotKeepTheOtherChainAway(t *testing.T) {
	t.Run("control", heal(func(*world, *consensustest.Chain, *server) []*server { return nil }))
	t.Run("an honest one", heal(func(_ *world, ours *consensustest.Chain, _ *server) []*server { return []*server{{Chain: ours}} }))
	t.Run("one that calls them final", heal(func(_ *world, ours *consensustest.Chain, _ *server) []*server {
		return []*server{{Chain: ours, claim: func(status *core.Status) {
			status.Head.Signal, status.Finalized.Header.Height = wire.Hash{1}, status.Head.Height
		}}}
	}))
}

// Two peers take their turns between the pursuits of the chain, and have the node store 70 forks each. In the control they have 20.
func TestForksDoNotPushOutAChainThatIsHalfFetched(t *testing.T) {
	for name, forks := range map[string]int{"control": 20, "attack": 70} {
		t.Run(name, heal(func(w *world, ours *consensustest.Chain, honest *server) []*server {
			return []*server{w.forker(ours, honest, 1, forks), w.forker(ours, honest, 2, forks)}
		}))
	}
}

// The node is far behind, and so fetches nothing by hash. Its liars claim that every height is final. Some never answer,
// and the others serve the node's own blocks, which connect.
func TestLiarsDoNotKeepTheFinalizedChainFromANodeOnAnotherFork(t *testing.T) {
	for _, liars := range []struct{ silent, forked int }{{0, 0}, {3, 0}, {0, 3}, {3, 3}} {
		t.Run(fmt.Sprintf("%+v", liars), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-time.Hour).UnixMilli()), SlotMs: 2000}
				ours, live := w.chain().GrowFinal(10).Grow(30), w.chain().GrowFinal(10)
				live.Slot++
				w.serve(&server{Chain: live.Grow(30).GrowFinal(60)})
				for range liars.silent {
					w.serve(&server{Chain: w.chain().GrowFinal(10), stalls: true, claim: func(status *core.Status) {
						status.Head, status.Finalized.Header.Height = live.Tip().Header, live.Tip().Header.Height
					}})
				}
				for range liars.forked {
					w.serve(&server{Chain: ours, claim: func(status *core.Status) {
						status.Head.Position.Round, status.Finalized.Header.Height = 1000, status.Head.Height
					}})
				}
				c, began := w.join(w.chain().GrowFinal(10).Grow(30).Store, nil), time.Now()
				for ; c.View().Finalized.Header != live.Tip().Header; time.Sleep(time.Second) {
					if time.Since(began) > threeEpochs {
						t.Fatalf("beside liars %+v it has finalized height %d", liars, c.store.FinalizedHeight())
					}
				}
				t.Logf("beside liars %+v it took %v", liars, time.Since(began))
			})
		})
	}
}
