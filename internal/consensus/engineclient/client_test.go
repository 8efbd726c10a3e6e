package engineclient_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type engineState = consensustest.EngineState

// rig is an engine client between a chain and an engine that holds its terminal block.
type rig struct {
	*testing.T
	*consensustest.Chain
	*engineclient.Client

	engine  *consensustest.Engine
	mu      sync.Mutex
	results map[wire.Hash]planner.Result
}

func newRig(t *testing.T) *rig {
	network := consensustest.NewNetwork(t, 0)
	return &rig{
		T: t, Chain: network.NewChain(t, consensustest.NewStore(t)),
		engine: consensustest.NewEngine(network.Settings, network.Terminal), results: map[wire.Hash]planner.Result{},
	}
}

func (r *rig) start(engine engineapi.Engine) {
	r.Client = engineclient.New(engineclient.Config{
		Engine: engine, Store: r.Store, Logger: slog.New(slog.DiscardHandler),
		Report: func() engineapi.Report { return engineapi.Report{} },
		OnResults: func(_ context.Context, results []planner.Result) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, result := range results {
				r.results[result.Block] = result
			}
		},
	}, r.Settings)
	p2ptest.Start(r, func(ctx context.Context) error { r.Client.Run(ctx); return nil })
}

func (r *rig) result(block *beacon.Block) planner.Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.results[block.Header.Hash()]
}

// awaitOutcome keeps asking, as the core does in each slot.
func (r *rig) awaitOutcome(block *beacon.Block, want ledger.Verdict) {
	r.Helper()
	p2ptest.Await(r, "the block has its outcome", func() bool {
		r.Execute(block.Header.Hash())
		return r.result(block).Verdict == want
	})
}

func (r *rig) chooseTip(leaseUntilMs uint64) {
	r.Choose(planner.Choice{Head: r.Tip().Header.Hash(), FinalizedHeight: r.Store.FinalizedHeight(), LeaseUntilMs: leaseUntilMs})
}

func (r *rig) awaitEngine(what string, holds func(engineState) bool) {
	r.Helper()
	p2ptest.Await(r, what, func() bool { return holds(r.engine.State()) })
}

func (r *rig) awaitTipFinal() {
	r.Helper()
	tip := r.Tip().Payload().Header.Ref()
	r.awaitEngine("the engine has finalized the tip", func(s engineState) bool { return s.Head == tip && s.Finalized == tip })
}

func TestAChainIsSentInBatchesAndEachPayloadOnce(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.Grow(200)
		r.start(r.engine)
		r.Execute(r.Tip().Header.Hash())
		p2ptest.Await(t, "the tip is valid", func() bool { return r.result(r.Tip()).Verdict == ledger.Valid })
		for _, block := range r.Blocks {
			r.awaitOutcome(block, ledger.Valid)
		}
		if s := r.engine.State(); s.Offered != 200 || s.Calls != 5 {
			t.Errorf("%d payloads went in %d calls; want the transition block, and then four batches", s.Offered, s.Calls)
		}
		if terminal := r.result(r.Blocks[0]).Terminal; terminal == nil || *terminal != r.Terminal {
			t.Error("the transition block's verdict came without its terminal block")
		}
	})
}

func TestAnAnticipatedBlockIsExecutedOnceAndItsVerdictKeptUntilItIsAskedFor(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.Grow(3)
		r.start(r.engine)
		r.awaitOutcome(r.Blocks[1], ledger.Valid)
		r.Anticipate(r.Tip())
		r.awaitEngine("the block has been executed", func(s engineState) bool { return s.Offered == 3 })
		if r.result(r.Tip()).Verdict != ledger.NoVerdict {
			t.Error("a verdict was handed over unasked")
		}
		r.Anticipate(r.Tip())
		r.awaitOutcome(r.Tip(), ledger.Valid)
		if offered := r.engine.State().Offered; offered != 3 {
			t.Errorf("%d payloads were offered, of 3", offered)
		}
	})
}

func TestAnAnticipatedBlockThatIsInvalidIsStillCalledSo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.Grow(2)
		r.Alter = func(payload *ledger.Block) { payload.Header.Nonce = consensustest.BadNonce }
		r.Grow(1)
		r.start(r.engine)
		r.awaitOutcome(r.Blocks[1], ledger.Valid)
		r.Anticipate(r.Tip())
		r.awaitEngine("the block has been offered", func(s engineState) bool { return s.Offered == 3 })
		r.awaitOutcome(r.Tip(), ledger.Invalid)
	})
}

func TestAnErrorIsNoVerdictAndIsRetried(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.Grow(2)
		r.engine.Change(func(s *engineState) { s.Down = true })
		r.start(r.engine)
		r.Execute(r.Tip().Header.Hash())
		r.awaitEngine("several calls have failed", func(s engineState) bool { return s.Failed > 6 })
		if result := r.result(r.Tip()); result.Verdict != ledger.NoVerdict || r.Trouble() == nil {
			t.Fatalf("with the engine down, the verdict is %q and the trouble is %v", result.Verdict, r.Trouble())
		}
		r.engine.Change(func(s *engineState) { s.Down = false })
		p2ptest.Await(t, "the verdict comes unasked", func() bool { return r.result(r.Tip()).Verdict == ledger.Valid })
	})
}

func TestAnInvalidPayloadCondemnsItsDescendantsAndNoAncestor(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.Grow(3)
		r.Alter = func(payload *ledger.Block) { payload.Header.Nonce, r.Alter = consensustest.BadNonce, nil }
		r.Grow(3)
		r.start(r.engine)
		r.awaitOutcome(r.Tip(), ledger.Invalid)
		for i, want := range []ledger.Verdict{ledger.Valid, ledger.Valid, ledger.Valid, ledger.Invalid, ledger.Invalid} {
			r.awaitOutcome(r.Blocks[i], want)
		}
	})
}

func TestATransitionBlockIsPendingUntilItsTerminalBlockComes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.Grow(2)
		r.engine.Change(func(s *engineState) { s.Work = nil })
		r.start(r.engine)
		r.awaitOutcome(r.Blocks[0], ledger.Syncing)
		r.engine.Change(func(s *engineState) { s.Work = []ledger.Header{r.Terminal} })
		r.awaitOutcome(r.Tip(), ledger.Valid)
	})
}

func TestThisLayerChecksTheTerminalBlockWhateverTheEngineSays(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.Grow(2)
		r.Settings.Threshold = 2 * consensustest.Threshold
		r.engine.Change(func(s *engineState) { s.Settings, s.Credulous = r.Settings, true })
		r.start(r.engine)
		r.awaitOutcome(r.Tip(), ledger.Invalid)
		if reason := r.result(r.Blocks[0]).Reason; !strings.Contains(reason, "threshold 2000") {
			t.Errorf("the reason is %q", reason)
		}

		r.Settings.Threshold = consensustest.Threshold
		r.engine.Change(func(s *engineState) { s.Settings = r.Settings })
		r.Configure(r.Settings)
		r.awaitOutcome(r.Tip(), ledger.Valid)
	})
}

func TestAnEngineThatLostItsDiskIsReplayedTo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.start(r.engine)
		r.GrowFinal(300)
		r.chooseTip(1)
		r.awaitTipFinal()
		r.awaitEngine("the era's proof has come", func(s engineState) bool { return s.Eras == 1 })

		r.engine.Wipe()
		r.awaitTipFinal()
		r.awaitEngine("the era's proof has come again", func(s engineState) bool { return s.Eras == 1 })
	})
}

func TestARestartBesideACurrentEngineReplaysNothing(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.GrowFinal(100)
		r.engine.Change(func(s *engineState) {
			for _, block := range r.Blocks {
				s.Payloads[block.Header.Payload] = block.Payload().Header
			}
		})
		r.start(r.engine)
		r.chooseTip(1)
		r.awaitTipFinal()
		if offered := r.engine.State().Offered; offered > 1 {
			t.Errorf("%d payloads were sent again", offered)
		}
	})
}

func TestAnEngineTooFarBehindIsGivenFinalityAndThenFollowedFromThere(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.GrowFinal(store.BlocksKept + 400)
		finalized := r.Tip().Payload().Header
		r.Grow(3)
		r.start(r.engine)
		r.chooseTip(1)
		r.awaitEngine("it knows what to sync to", func(s engineState) bool { return s.Choice.Finality != nil && s.Choice.Finality.Header == finalized })
		var proof beacon.FinalityProof
		if err := wire.Unmarshal(r.engine.State().Choice.Finality.Proof, &proof); err != nil || proof.Final().Payload != finalized.Hash() {
			t.Fatalf("the proof is not of that payload: %v", err)
		}

		r.engine.Change(func(s *engineState) { s.Payloads[finalized.Hash()] = finalized }) // Its snapshot has come.
		r.awaitEngine("it is at the head", func(s engineState) bool { return s.Head == r.Tip().Payload().Header.Ref() })
	})
}

// slowEngine executes only when let.
type slowEngine struct {
	*consensustest.Engine
	gate chan struct{}
}

func (e slowEngine) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	select {
	case <-e.gate:
	case <-ctx.Done():
	}
	return e.Engine.NewPayloads(ctx, payloads)
}

func TestASlowEngineKeepsItsHeadButItsLeaseIsNotExtended(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		slow := slowEngine{Engine: r.engine, gate: make(chan struct{}, 2)}
		r.start(slow)
		slow.gate <- struct{}{}
		slow.gate <- struct{}{}
		r.GrowFinal(2)
		r.chooseTip(100)
		r.awaitTipFinal()
		before := r.engine.State()

		r.GrowFinal(1)
		r.chooseTip(50)
		r.awaitEngine("a shorter lease passes the execution", func(s engineState) bool { return s.Choice.LeaseUntilMs == 50 })
		r.chooseTip(200)
		for range 2 { // So that a whole heartbeat passes.
			r.engine.Change(func(s *engineState) { s.Report.Slot = 1 })
			r.awaitEngine("settings are exchanged", func(s engineState) bool { return s.Report.Slot == 0 })
		}
		if got := r.engine.State().Choice; got.Head != before.Head.Hash || got.LeaseUntilMs != 50 || got.Finality.Header.Ref() != before.Finalized {
			t.Fatalf("while it executes, it was told %+v", got)
		}
		close(slow.gate)
		r.awaitEngine("the lease is extended", func(s engineState) bool { return s.Choice.LeaseUntilMs == 200 })
		r.awaitTipFinal()
	})
}

func TestCase16LayersThatDifferSaySoAndDoNotFollowUntilMended(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.engine.Change(func(s *engineState) { s.Settings.Threshold++ })
		r.start(r.engine)
		r.GrowFinal(2)
		r.chooseTip(100)
		p2ptest.Await(t, "the mismatch is reported", func() bool { return r.Trouble() != nil })
		if s := r.engine.State(); !strings.Contains(r.Trouble().Error(), "consensus has 1000, engine has 1001") ||
			s.Offered > 0 || s.Choice.LeaseUntilMs != 0 || s.Choice.Finality != nil || r.result(r.Tip()).Verdict != ledger.NoVerdict {
			t.Fatalf("the trouble is %q, and the engine has %+v", r.Trouble(), s)
		}
		if _, err := r.Build(t.Context(), engineapi.PayloadRequest{Parent: r.Terminal.Hash(), TimeMs: 1}); err == nil {
			t.Error("it built a payload")
		}
		r.engine.Change(func(s *engineState) { s.Settings.Threshold-- })
		r.awaitTipFinal()
	})
}

func TestOnlyABacklogUnderAFinalizationIsCalledFinal(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.GrowFinal(100)
		final := len(r.Blocks)
		r.Grow(20)
		r.start(r.engine)
		r.awaitOutcome(r.Tip(), ledger.Valid)
		// An engine that keeps up is left to check everything, final or not.
		for range 5 {
			r.GrowFinal(1)
			r.awaitOutcome(r.Tip(), ledger.Valid)
		}
		var want []wire.Hash
		for _, block := range r.Blocks[1:final] {
			want = append(want, block.Header.Payload)
		}
		if got := r.engine.State().CalledFinal; !slices.Equal(got, want) {
			t.Errorf("%d payloads were called final; want the %d between the transition block and the finalization", len(got), len(want))
		}
	})
}
