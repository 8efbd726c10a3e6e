//go:build slow

package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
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

// A detour that would pass three epochs by itself must not be had for a stall of 30 s. Nor may its longer wait
// hold up a rival on a shallower fork that comes behind it, or be cut short by that one's turn.
func TestARivalThatWouldTakeAMinuteToJudgeWaitsOutThreeEpochs(t *testing.T) {
	const depth, threeEpochsSlots = 65_600, 48
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(depth)
	node, far, near := net.Node(settings), net.Node(settings), net.Node(settings)
	own, fork := mined(node, depth), mined(far, depth)
	near.Take(own[1 : depth-longDepth]...)
	sibling := []*ledger.Block{own[depth-longDepth-1]}
	for range longDepth + 1 {
		sibling = append(sibling, near.Mine(chaintest.Last(sibling)))
	}
	hostile, needed := far.Propose(chaintest.Last(fork)), near.Propose(chaintest.Last(sibling))
	node.Take(fork[1:]...)
	node.Take(sibling[1:]...)
	for slot := range threeEpochsSlots {
		undid, err := propose(node, hostile)
		if undid {
			t.Fatalf("the whole chain was undone after %d slots", slot)
		}
		wantError(t, err, readiness.ErrSyncing)
		if _, err := propose(node, needed); (err == nil) != (slot >= detourSlots) {
			t.Fatalf("slot %d: the shallower rival's payload: %v", slot, err)
		}
		check(t, node.Follow(chaintest.Last(own), nil))
	}
	_, err := propose(node, hostile) // A split network may need it.
	check(t, err)
}
