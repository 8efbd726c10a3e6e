package chain_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/readiness"
)

// The length of the stall is only in memory. An engine that has run through it judges the rival at once, as in
// [TestTheWaitForADeepRivalRunsDuringAStallAndEndsInOneJourney].
func TestKnownIssueAnEngineThatRestartsAfterALongCutWaitsAgainForTheWinningFork(t *testing.T) {
	node, own, transitions := deepRivals(t, longDepth, 1)
	stalled := engineapi.ForkChoice{Head: own.Header.Hash(), Stalled: true}
	check(t, node.Choose(t.Context(), stalled))
	node.Network.NowMs.Add(100 * chaintest.SlotMs)
	node = node.Restart(chaintest.ThresholdAt(longDepth))
	check(t, node.Choose(t.Context(), stalled))
	for slot := range detourSlots {
		if _, err := propose(node, transitions[0]); err == nil {
			t.Logf("it waited %d slots", slot)
			knownissue.Shows(t, nil)
		} else {
			wantError(t, err, readiness.ErrSyncing)
		}
		node.Network.NowMs.Add(chaintest.SlotMs)
	}
	_, err := propose(node, transitions[0])
	check(t, err)
	knownissue.Shows(t, errors.New("it waited 30 s more, though nothing had been notarized for 200"))
}
