//go:build slow

package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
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

// The fork arrives so many slots after its rival was first asked about. If another detour has just ended, the pause still holds.
func TestTheWaitForADeepRivalRunsWhileItsForkIsFetched(t *testing.T) {
	for name, c := range map[string]struct {
		fetchSlots, waitSlots int
		afterAnother          bool
	}{
		"control":              {0, detourSlots, false},
		"a short fetch":        {5, detourSlots - 5, false},
		"a long fetch":         {3 * detourSlots, 0, false},
		"after another detour": {3 * detourSlots, detourSlots, true},
	} {
		node, _, others := deepRivals(t, longDepth, 1)
		maker := node.Network.Node(chaintest.ThresholdAt(longDepth))
		fork := mined(maker, longDepth)
		transition := maker.Propose(chaintest.Last(fork))
		for range c.fetchSlots {
			_, err := propose(node, transition)
			wantError(t, err, blocktree.ErrUnknownParent)
			node.Network.NowMs.Add(chaintest.SlotMs)
		}
		if c.afterAnother {
			wantError(t, node.Insist(func() error {
				_, err := propose(node, forged(others[0], 0))
				return err
			}), blocktree.ErrInvalid)
		}
		node.Take(fork[1:]...)
		for slot := range c.waitSlots + 1 {
			if undid, err := propose(node, transition); undid != (slot == c.waitSlots) || undid != (err == nil) {
				t.Errorf("%s: %d slots after the fork had come, the chain was undone: %v (%v)", name, slot, undid, err)
				break
			}
			node.Network.NowMs.Add(chaintest.SlotMs)
		}
	}
}
