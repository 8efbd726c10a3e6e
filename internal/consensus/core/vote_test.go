package core

import (
	"slices"
	"testing"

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
	x, y := b.opener(b.genesis, 1), b.opener(b.genesis, 2)
	b.receive(x)
	b.wantSigned(b.fetched(y)) // A tie goes to the earlier opener.
	b.wantSigned(b.receive(b.block(y, 3)), notarize(y))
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
		b.atTurn(max(b.core.turn, x.Header.Turn()+openerGapTurns))
		b.vote(certificate(notarize(x)))
		x = b.early(x, beacon.FirstRank)
		due := b.core.head.firstTurn() + wait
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
	x, y := b.opener(b.genesis, 1), b.opener(b.genesis, 2)
	for _, block := range []*beacon.Block{x, y, b.block(y, 3), b.block(x, 4), b.block(b.block(x, 4), 5)} {
		b.receive(block)
	}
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

func TestAProposerUsesOnlyFreshSlotsAndEachOnce(t *testing.T) {
	b := newBench(t)
	slot := beacon.Slot(10)
	ours := func(slot beacon.Slot) bool { _, ours := b.core.Proposal(slot); return ours }
	for !ours(slot) {
		slot++
	}
	for startedBefore, want := range []int{0, 0, 0, 1} {
		b.at(slot - beacon.Slot(startedBefore))
		b.safety = Safety{}
		b.restart()
		proposals := actions[Propose](b.step(Surveyed{}))
		for now := b.core.slot; now <= slot; now++ {
			// Others are heard in every slot. The first fresh one confirms the clock, for the slots after it.
			proposals = slices.Concat(proposals, actions[Propose](b.at(now)), actions[Propose](b.vote(signed(here(beacon.Position{}, now), 1, 2, 3))))
		}
		proposals = slices.DeleteFunc(proposals, func(p Propose) bool { return p.Slot != slot })
		if len(proposals) != want {
			t.Fatalf("started %d slots before its turn, it proposed %d times", startedBefore, len(proposals))
		}
	}
	proposal, _ := b.core.Proposal(slot)
	out := b.offer(must(b.core.Assemble(proposal, bls.Signature{}, nil, wire.Hash{})), Proposed)
	if len(actions[Publish](out)) != 1 || len(out.Save.Blocks) != 1 || !out.Save.Sync || !proposedTurns(b.safety.Proposed).has(slot.FirstTurn()) {
		t.Fatalf("the block must be saved and synced, then published: %+v", out)
	}
}

func TestConflictingVotesAreFoundAndCostTheStakeOfThoseInBoth(t *testing.T) {
	b := newBench(t)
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

	proposal, _ := b.core.Proposal(3)
	payload := b.block(x, 3).Payload()
	block := must(b.core.Assemble(proposal, bls.Signature{}, payload, wire.Hash{}))
	b.receive(block)
	b.judge(block, ledger.Valid)
	state := b.core.Status().HeadState
	if v, _ := state.Validator(bls.PublicKey{5}); !v.Slashed {
		t.Error("the offender was not slashed")
	}
	if want := []ledger.Withdrawal{{Payee: ledger.BurnAccount, Amount: 10}}; !slices.Equal(state.Withdrawals(), want) {
		t.Errorf("withdrawals are %v, want %v", state.Withdrawals(), want)
	}
}
