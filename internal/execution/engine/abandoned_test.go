package engine

import (
	"context"
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A proposer gives up after a slot, so during a long reorg its requests pile up, each on the head that it then had. To build
// on the fork that has been left takes the tip there and back. The control is a proposer that still waits.
func TestABuildThatItsProposerHasGivenUpUndoesNothing(t *testing.T) {
	const depth = 100
	s := newScene(t)
	terminal := s.terminal()
	forks := [2][]*ledger.Block{}
	for i := range forks {
		first := s.peer.Propose(terminal, s.net.Pay(i, s.net.Address(3), 5))
		forks[i] = append([]*ledger.Block{first}, s.peer.Extend(ledger.KindStaked, first, depth)...)
		for _, payload := range forks[i] {
			s.adopt(payload)
		}
	}
	left, before := chaintest.Last(forks[0]), len(s.node.Dropped)

	abandoned, giveUp := context.WithCancel(t.Context())
	giveUp()
	request := engineapi.PayloadRequest{Version: ledger.NewestVersion, Parent: left.Header.Hash(), TimeMs: left.Header.TimeMs + 2000}
	if _, err := s.engine.GetPayload(abandoned, request); err == nil {
		t.Error("it was answered")
	}
	// This joins the build, if that is still running.
	<-s.engine.inFlight.DoChan(buildKey(request), func() (any, error) { return nil, errors.ErrUnsupported })
	if undone := len(s.node.Dropped) - before; undone > 0 {
		t.Errorf("%d blocks were undone", undone)
	}
	if _, err := s.engine.GetPayload(t.Context(), request); err != nil || len(s.node.Dropped) < before+2*depth {
		t.Errorf("for a proposer that waits, %d blocks were undone (%v)", len(s.node.Dropped)-before, err)
	}
}
