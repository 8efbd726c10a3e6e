//go:build slow

package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// misplaced is refused before it needs a detour, so its rival never uses the turn that it kept for it.
func misplaced(transition *ledger.Block, n int) *ledger.Block {
	return chaintest.Altered(transition, func(b *ledger.Block) { b.Header.Height += uint64(1 + n) })
}

func TestManyOrDeepRivalsThatAreQuickToJudgeDoNotHoldANeededOneUpForThreeEpochs(t *testing.T) {
	for _, c := range []struct {
		depth, hostile int
		undoMs         uint64
		spoil          func(*ledger.Block, int) *ledger.Block
	}{{60, 24, 1, forged}, {60, 24, 1, misplaced}, {200, 4, 2, forged}, {longDepth, 4, 1, forged}} {
		node, _, transitions := deepRivals(t, c.depth, c.hostile+1)
		if node.UndoMs = c.undoMs; !judgedInThreeEpochs(node, transitions, c.spoil) {
			t.Errorf("behind %d others, a rival %d deep was not judged in three epochs", c.hostile, c.depth)
		}
	}
}

func TestOverdueRivalsTakeAQuarterOfTheTimeAtMost(t *testing.T) {
	const depth, undoMs, playedMs = 60, 8, 300_000
	node, own, transitions := deepRivals(t, depth, 24)
	node.UndoMs = undoMs
	now := &node.Network.NowMs
	start := now.Load()
	for slot := 0; now.Load() < start+playedMs; slot++ {
		for _, transition := range transitions {
			_, _ = propose(node, forged(transition, slot))
		}
		node.WantHead(own)
		now.Add(chaintest.SlotMs)
	}
	if busyMs := len(node.Dropped) * undoMs; busyMs > playedMs/4 {
		t.Errorf("detours took %d ms of %d", busyMs, playedMs)
	}
}

// However deep the fork, a split network waits no longer than for any other.
func TestTheDeepestRivalWaitsNoLongerThanAnother(t *testing.T) {
	node, _, transitions := deepRivals(t, 65_600, 1)
	for slot := range detourSlots + 1 {
		if _, err := propose(node, transitions[0]); (err == nil) != (slot == detourSlots) {
			t.Fatalf("slot %d: %v", slot, err)
		}
		node.Network.NowMs.Add(chaintest.SlotMs)
	}
}
