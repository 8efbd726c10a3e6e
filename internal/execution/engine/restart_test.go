package engine

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
)

func TestALeaseCountsOnlyForTheRunThatItNames(t *testing.T) {
	s := newScene(t)
	payload := s.peer.Propose(s.terminal())
	s.adopt(payload)
	choice := engineapi.ForkChoice{Head: payload.Header.Hash(), LeaseUntilMs: s.net.NowMs.Load() + chaintest.SlotMs, Run: s.engine.run()}
	restarted := New(s.node.Chain, s.engine.candidates, s)
	for _, serves := range []bool{false, true} {
		status, err := restarted.ForkChoiceUpdated(t.Context(), choice)
		if why := s.node.Status().Syncing; err != nil || s.node.Vouched() != serves {
			t.Fatalf("run %s, with a lease for run %s, says %q, %v", status.Run, choice.Run, why, err)
		}
		choice.Run = status.Run
	}
}

// leasedAfter returns a function that lets an engine stand still, leases it its old head, and reports whether it serves that.
func leasedAfter(t *testing.T) func(pause time.Duration) bool {
	s := newScene(t)
	terminal := s.terminal()
	payload := s.peer.Propose(terminal)
	fake := clock.NewFake(time.UnixMilli(int64(s.net.NowMs.Load())))
	node := s.net.Node(s.node.Settings(), func(c *chain.Config) { c.Clock, c.PeeringRenewed = fake.Read, true })
	node.Take(append(s.trunk, terminal, payload)...)
	engine, choice := New(node.Chain, s.engine.candidates, s), engineapi.ForkChoice{Head: payload.Header.Hash()}
	return func(after time.Duration) bool {
		fake.Advance(after)
		choice.LeaseUntilMs = fake.Read().WallMs() + chaintest.SlotMs
		status, err := engine.ForkChoiceUpdated(t.Context(), choice)
		if choice.Run = status.Run; err != nil {
			t.Fatal(err)
		}
		node.SetPeering(true, readiness.Reason{})
		return node.Vouched()
	}
}

// Its consensus process ran on, perhaps behind a cut, and must learn that the engine has been away.
func TestAnEngineThatWasPausedCountsAsANewRun(t *testing.T) {
	serves := leasedAfter(t)
	if serves(0); !serves(time.Second) || !serves(4*time.Second) {
		t.Fatal("it does not serve while it runs")
	}
	if serves(6 * time.Second) {
		t.Error("it takes a lease that was made in ignorance of the pause")
	}
	if !serves(time.Second) {
		t.Error("it takes no lease for its new name")
	}
}

func TestAnEngineThatWasPausedBrieflyServesItsOldHead(t *testing.T) {
	serves := leasedAfter(t)
	if serves(0); !serves(3 * time.Second) {
		t.Error("it took 3 s on a busy machine for a pause")
	}
}
