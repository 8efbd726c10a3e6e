package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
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
