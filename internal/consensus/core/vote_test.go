package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAnOrdinaryRoundEndsInASyncedFinalization(t *testing.T) {
	b := newBench(t)
	b.wantSigned(b.vote(certificate(notarize(b.genesis))), finalize(b.genesis))
	x := b.opener(b.genesis, 1)
	b.wantSigned(b.receive(x), notarize(x))
	b.wantSigned(b.vote(signed(notarize(x), 1, 2, 3)))

	out := b.vote(certificate(notarize(x)))
	b.wantSigned(out, finalize(x))
	if len(actions[Forward](out)) != 1 || len(actions[Forward](b.vote(certificate(notarize(x))))) != 0 {
		t.Error("a certificate must be forwarded exactly when it raises the position")
	}
	if out = b.vote(certificate(finalize(x))); !out.Save.Sync || b.choice.Finalized != x.Header.Ref() {
		t.Fatalf("finalized %s, synced: %t", b.choice.Finalized, out.Save.Sync)
	}
	if err := b.config.Checker.Finality(b.checkpoint.State.Current(), b.checkpoint.Proof); err != nil {
		t.Error(err)
	}
}

func TestAValidatorThatNotarizedARivalDoesNotFinalize(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	x, y := b.opener(b.genesis, 1, ranked(2)), b.opener(b.genesis, 2)
	b.wantSigned(b.receive(x), notarize(x))
	b.wantSigned(b.receive(y), notarize(y))
	b.wantSigned(b.vote(certificate(notarize(y))))
}

func TestNotarizeWaitsForTheEngineButFinalizeDoesNot(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	x := b.opener(b.genesis, 1, transition)
	b.wantSigned(b.receive(x))
	b.wantSigned(b.judge(x, ledger.NoVerdict))
	b.wantSigned(b.vote(certificate(notarize(x))), finalize(x))
}

func TestPatienceGoesInCyclesWhosePeaksGrowToEightSlots(t *testing.T) {
	b := newBench(t)
	x := b.genesis
	waits := []beacon.Turn{0, 0, 4, 8, 12}
	for _, peak := range []beacon.Turn{16, 20, 24, 28, 32, 36, 40, 44, 48, 52, 56, 60, 64, 64} {
		waits = append(waits, 0, 4, 8, peak)
	}
	for round, wait := range waits {
		b.atTurn(max(b.core.turn, x.Header.Turn()+pacemaker.OpenerGapTurns))
		b.vote(certificate(notarize(x)))
		x = b.early(x, beacon.FirstRank)
		due := max(b.core.head.timing.FirstTurn(), x.Header.Turn()) + wait
		out := b.offer(x, Fetched)
		for b.core.turn < due {
			b.wantSigned(out)
			out = b.atTurn(b.core.turn + 1)
		}
		t.Logf("round %d", round+1)
		b.wantSigned(out, notarize(x))
	}
	b.vote(certificate(notarize(x)))
	b.vote(certificate(finalize(x)))
	x = b.opener(x, b.core.slot+1)
	b.wantSigned(b.receive(x), notarize(x))
}

func TestAStalledNodeRepeatsTheVoteForItsHeadEvenIfThatWasNotItsLatest(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	x, y := b.opener(b.genesis, 1, ranked(2)), b.opener(b.genesis, 2)
	for _, block := range []*beacon.Block{x, y} {
		b.wantSigned(b.receive(block), notarize(block))
	}
	b.receive(b.opener(b.genesis, 5)) // It doubles y's rank.
	out := b.at(6)
	signs, forwards := actions[Sign](out), actions[Forward](out)
	if len(signs) != 2 || signs[0].Statement != notarize(x) || !signs[0].Again || signs[1].Statement != here(x.Header.Position, 6) {
		t.Errorf("signed %v", signs)
	}
	if len(forwards) != 1 || forwards[0].Certificate.Statement != notarize(b.genesis) {
		t.Errorf("forwarded %v", forwards)
	}
	if signs := actions[Sign](b.atTurn(beacon.Slot(6).FirstTurn() + 1)); len(signs) != 0 {
		t.Errorf("signed %v a second time in one slot", signs)
	}
}

func TestAfterARestartNotarizeAwaitsAFreshCertificateAndFinalizeTwoRoundsMore(t *testing.T) {
	b := newBench(t)
	x1 := b.opener(b.genesis, 1)
	b.at(10)
	b.safety = Safety{}
	b.restart()
	if signs := actions[Sign](b.at(12)); len(signs) != 0 {
		t.Fatalf("signed %v before asking its peers", signs)
	}
	b.step(Surveyed{})
	b.wantSigned(b.receive(x1))
	b.wantSigned(b.vote(certificate(here(x1.Header.Position, 10))))
	b.wantSigned(b.vote(certificate(here(x1.Header.Position, 12))), notarize(x1))

	x2 := b.opener(x1, 13)
	x3 := b.opener(x2, 14)
	b.at(14)
	b.wantSigned(b.vote(certificate(notarize(x1))))
	b.wantSigned(b.vote(certificate(notarize(x2))))
	b.wantSigned(b.vote(certificate(notarize(x3))), finalize(x3))
}

func TestARestartedNodeDoesNotNotarizeBelowTheRoundThatFreedIt(t *testing.T) {
	b := newBench(t)
	b.at(10)
	b.safety = Safety{}
	b.restart()
	b.step(Surveyed{})
	b.at(12)
	b.wantSigned(b.vote(certificate(here(beacon.Position{Round: 2}, 12))))
	b.wantSigned(b.receive(b.opener(b.genesis, 12)))
}

func TestAProposerUsesOnlyFreshSlotsAndEachTurnOnce(t *testing.T) {
	const started, fresh = 10, 13
	b := newBench(t)
	b.at(started)
	b.safety = Safety{}
	b.restart()
	b.hostAll()
	b.vote(certificate(notarize(b.genesis)))
	proposals := actions[Propose](b.step(Surveyed{}))
	for now := b.core.slot; now <= fresh; now++ {
		// Others are heard in every slot. The first fresh one confirms the clock, for the slots after it.
		proposals = slices.Concat(proposals, actions[Propose](b.hearOthers(now)), b.proposalsUntil((now+1).FirstTurn()-1))
	}
	for i, p := range proposals {
		if p.Slot != fresh || i > 0 && p.Turn <= proposals[i-1].Turn {
			t.Fatalf("started in slot %d, it proposed for turn %d", started, p.Turn)
		}
	}
	if len(proposals) == 0 {
		t.Fatal("it did not propose in the first fresh slot")
	}
	out := b.offer(must(b.core.Assemble(proposals[0], bls.Signature{}, nil, wire.Hash{})), Proposed)
	if len(actions[Publish](out)) != 1 || len(out.Save.Blocks) != 1 || !out.Save.Sync || !proposedTurns(b.safety.Proposed).has(proposals[0].Turn) {
		t.Fatalf("the block must be saved and synced, then published: %+v", out)
	}
}

func TestConflictingVotesAreFoundAndCostTheStakeOfThoseInBoth(t *testing.T) {
	b := newBenchOfVersion3(t)
	x, y := b.opener(b.genesis, 1, transition), b.opener(b.genesis, 2)
	b.receive(x)
	b.judge(x, ledger.Valid)
	b.vote(signed(notarize(x), 4, 5))
	if accused := actions[FoundEvidence](b.vote(signed(notarize(y), 4, 5))); len(accused) != 0 {
		t.Fatal("notarizing two blocks is no offence")
	}
	accused := actions[FoundEvidence](b.vote(signed(finalize(x), 3, 5)))
	if len(accused) != 1 || b.step(must(b.core.Verifier().Evidence(accused[0].Evidence))).Relay {
		t.Fatalf("want one accusation, and no second relay of it; got %v", accused)
	}

	b.vote(certificate(notarize(x)))
	proposal, _ := b.core.Proposal(3)
	payload := b.block(x, 3).Payload()
	block := must(b.core.Assemble(proposal, bls.Signature{}, payload, wire.Hash{}))
	b.receive(block)
	b.judge(block, ledger.Valid)
	state := b.core.Status().HeadState
	if v, _ := state.Validator(bls.PublicKey{5}); !v.Slashed || v.Forfeit() != 2 { // A sixth of the stake loses two sevenths.
		t.Errorf("the offender is left with %+v", v)
	}
	if len(state.Withdrawals()) > 0 {
		t.Errorf("%v is burned before its payout", state.Withdrawals())
	}
}
