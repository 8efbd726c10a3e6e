package engine

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
)

func TestAHaltFromConsensusStopsEvenFinalAnswersUntilItIsTakenBack(t *testing.T) {
	s := newScene(t)
	payload := s.peer.Propose(s.terminal())
	s.node.Take(payload)
	s.node.MustFollow(payload, payload)
	if !s.node.Status().ServesFinal {
		t.Fatal("it does not serve to begin with")
	}
	for _, halt := range []string{"two blocks are final at one height", ""} {
		if _, err := s.engine.ForkChoiceUpdated(t.Context(), engineapi.ForkChoice{Head: payload.Header.Hash(), Halt: halt}); err != nil {
			t.Fatal(err)
		}
		if status := s.node.Status(); status.Halted != halt || status.ServesFinal != (halt == "") {
			t.Errorf("told %q, it says %q; serving what is final: %t", halt, status.Halted, status.ServesFinal)
		}
	}
}
