package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestNoHeadIsServedPastAPlanThatAThirdOfTheStakeHas(t *testing.T) {
	node, settings, head := newDeserted(t) // So that it needs no lease.
	check(t, node.SetSettings(settings))
	parentWork := head.Header.TotalWork - head.Header.Difficulty
	for threshold, served := range map[ledger.Work]bool{0: true, parentWork: false, parentWork + 1: true} {
		node.SetRivalRule(handoff.Rule{Threshold: threshold})
		if why := node.Status().Syncing; why.IsZero() != served || !served && why.Cause != readiness.Plan {
			t.Errorf("with their threshold at %d, and the head's parent at %d, it says %q", threshold, parentWork, why.Text)
		}
	}
}
