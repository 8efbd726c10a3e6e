package chain_test

import (
	"fmt"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/readiness"
)

// It waits as one would that had run through the stall: see [TestTheWaitForADeepRivalRunsDuringAStallAndEndsInOneJourney].
func TestAnEngineThatRestartsAfterALongCutDoesNotWaitAgainForTheWinningFork(t *testing.T) {
	for name, c := range map[string]struct {
		stalledSlots, waitSlots int
		told                    bool
	}{"a long cut": {100, 0, true}, "a short one": {5, detourSlots - 5, true}, "it is not told how long": {100, detourSlots, false}} {
		t.Run(name, func(t *testing.T) {
			node, own, transitions := deepRivals(t, longDepth, 1)
			stalled := engineapi.ForkChoice{Head: own.Header.Hash(), Stalled: true}
			if c.told {
				stalled.StalledSinceMs = node.Network.NowMs.Load()
			}
			check(t, node.Choose(t.Context(), stalled))
			node.Network.NowMs.Add(uint64(c.stalledSlots) * chaintest.SlotMs)
			node = node.Restart(chaintest.ThresholdAt(longDepth))
			check(t, node.Choose(t.Context(), stalled))
			for range c.waitSlots {
				_, err := propose(node, transitions[0])
				wantError(t, err, readiness.ErrSyncing)
				node.Network.NowMs.Add(chaintest.SlotMs)
			}
			_, err := propose(node, transitions[0])
			check(t, err)
		})
	}
}

// An engine starts by bringing its tip back to its head, before any fork choice can say that the rival is wanted.
func TestKnownIssueAnEngineThatRestartsJustAfterJudgingTheWinningForkExecutesItAgain(t *testing.T) {
	undone := func(restarts bool) (blocks int) {
		node, own, transitions := deepRivals(t, longDepth, 1)
		choice := engineapi.ForkChoice{Head: own.Header.Hash(), Wanted: transitions[0].Header.Hash(), Stalled: true, StalledSinceMs: 1}
		check(t, node.Choose(t.Context(), choice))
		_, err := propose(node, transitions[0])
		if check(t, err); restarts {
			blocks, node = len(node.Dropped), node.Restart(chaintest.ThresholdAt(longDepth))
		}
		check(t, node.Choose(t.Context(), choice))
		node.MustFollow(transitions[0], nil)
		return blocks + len(node.Dropped)
	}
	if blocks := undone(false); blocks != longDepth {
		t.Fatalf("with no restart, %d blocks were undone on a chain of %d", blocks, longDepth)
	}
	var symptom error
	if blocks := undone(true); blocks > longDepth {
		symptom = fmt.Errorf("%d blocks were undone on a chain of %d", blocks, longDepth)
	}
	knownissue.Shows(t, symptom)
}
