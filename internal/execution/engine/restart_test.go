package engine

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
)

func TestALeaseCountsOnlyForTheRunThatItNames(t *testing.T) {
	s := newScene(t)
	payload := s.peer.Propose(s.terminal())
	s.adopt(payload)
	choice := engineapi.ForkChoice{Head: payload.Header.Hash(), LeaseUntilMs: s.net.NowMs.Load() + chaintest.SlotMs, Run: s.engine.run}
	restarted := New(s.node.Chain, s.engine.candidates, s)
	for _, serves := range []bool{false, true} {
		status, err := restarted.ForkChoiceUpdated(t.Context(), choice)
		if why := s.node.Status().Syncing; err != nil || why.IsZero() != serves {
			t.Fatalf("run %s, with a lease for run %s, says %q, %v", status.Run, choice.Run, why, err)
		}
		choice.Run = status.Run
	}
}
