package engineclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// restartingEngine is slow to execute, and notes the lowest head for which its second run has had a lease.
type restartingEngine struct {
	slowEngine

	restarted atomic.Bool
	leased    atomic.Pointer[ledger.Ref]
}

func (e *restartingEngine) ForkChoiceUpdated(ctx context.Context, choice engineapi.ForkChoice) (engineapi.ForkChoiceStatus, error) {
	status, err := e.slowEngine.ForkChoiceUpdated(ctx, choice)
	if status.Run = "first"; e.restarted.Load() {
		status.Run = "second"
	}
	if status.Run == "second" && choice.Run != "first" && choice.LeaseUntilMs > 0 && status.Verdict == ledger.Valid {
		e.leased.CompareAndSwap(nil, &status.Head)
	}
	return status, err
}

// The engine restarts between two calls, so none fails. Two blocks have come that it has yet to execute.
func TestAnEngineThatRestartsAtOnceIsNotLeasedItsOldHead(t *testing.T) {
	for name, final := range map[string]bool{"the blocks are final": true, "the blocks are not final": false} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				r := newRig(t)
				engine := &restartingEngine{slowEngine: slowEngine{Engine: r.engine, gate: make(chan struct{}, 2)}}
				engine.gate <- struct{}{}
				engine.gate <- struct{}{}
				r.start(engine)
				r.GrowFinal(2)
				leaseUntilMs := uint64(100)
				renew := func(choice planner.Choice) {
					for range 3 {
						leaseUntilMs++
						choice.Wanted, choice.FinalizedHeight, choice.LeaseUntilMs = r.Tip().Header.Hash(), r.Store.FinalizedHeight(), leaseUntilMs
						choice.Run = r.EngineRun()
						r.Choose(choice)
						time.Sleep(time.Second)
					}
				}
				choice := planner.Choice{Head: r.Tip().Header.Hash()}
				renew(choice)
				r.awaitTipFinal()

				if final {
					choice.Head = r.GrowFinal(2).Tip().Header.Hash()
				} else {
					r.Execute(r.Grow(2).Tip().Header.Hash())
				}
				renew(choice)
				if r.engine.State().Choice.LeaseUntilMs == 0 {
					t.Fatal("an engine that has been there all along has lost its lease")
				}
				engine.restarted.Store(true)
				renew(choice)
				close(engine.gate)
				r.awaitOutcome(r.Tip(), ledger.Valid)
				renew(planner.Choice{Head: r.Tip().Header.Hash()})
				if got, want := engine.leased.Load(), r.Tip().Payload().Header.Ref(); got == nil || *got != want {
					t.Errorf("its first lease was for block %v, and the newest was %s", got, want)
				}
			})
		})
	}
}
