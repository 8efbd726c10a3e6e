package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// restarted starts the bench's node in slot 10 with an empty disk, so that slot 12 is the first fresh one.
// The others have gone on without it, and x is their block of that slot.
func restarted(t *testing.T) (b *bench, old, x *beacon.Block) { return newBench(t).restarted() }

func (b *bench) restarted() (_ *bench, old, x *beacon.Block) {
	old = b.opener(b.genesis, 11)
	x = b.opener(old, 12)
	b.at(10)
	b.safety = Safety{}
	b.restart()
	b.step(Surveyed{})
	b.receive(old)
	b.receive(x)
	return b, old, x
}

func foundTwin(out Output) bool { return len(actions[FoundTwin](out)) > 0 }

func TestAStartingNodeFindsATwinThatWasTooSlowForTheCertificate(t *testing.T) {
	b, _, x := newBenchOfVersion3(t).restarted()
	if foundTwin(b.vote(certificate(notarize(x)))) {
		t.Fatal("found a twin in a certificate without our key")
	}
	y := b.opener(x, 13)
	b.wantSigned(b.receive(y))
	out := b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5))
	if len(out.Then) == 0 || !foundTwin(Output{Then: out.Then[:1]}) {
		t.Errorf("the twin must be reported before all else, but the actions are %v", out.Then)
	}
}

func TestNoReplayOfItsOwnVotesSilencesANodeThatLostItsDisk(t *testing.T) {
	b, old, x := restarted(t)
	future := b.opener(x, 40)
	for _, statement := range []beacon.Statement{
		notarize(old), finalize(old), here(x.Header.Position, 12), notarize(future),
	} {
		if foundTwin(b.vote(signed(statement, 0, 1, 2))) {
			t.Errorf("took %s for a twin's", statement)
		}
	}
}

func TestANodeWhoseClockWasSetBackDoesNotTakeItsLastVoteForATwins(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	x := b.opener(b.genesis, 12)
	b.wantSigned(b.receive(x), notarize(x))
	b.at(10)
	b.restart()
	b.at(12)
	if foundTwin(b.vote(signed(notarize(x), 0, 1, 2))) {
		t.Error("took its own vote for a twin's")
	}
}

// putBackAfterAFastClock has the node vote in slot 12, and then start in slot 10 with an older record, or with none.
func (b *bench) putBackAfterAFastClock(lost bool) (x *beacon.Block) {
	b.vote(certificate(notarize(b.genesis)))
	x, old := b.opener(b.genesis, 12), b.safety
	b.wantSigned(b.receive(x), notarize(x))
	b.at(10)
	if b.safety = old; lost {
		b.safety, b.config.Unrecorded = Safety{}, b.config.Keys
	}
	b.restart()
	b.step(Surveyed{})
	b.at(12)
	return x
}

// A quorum shared the fast clock, so honest peers have the vote, and repeat it.
func TestANodeThatVotedOnAFastClockAndLostItsRecordListensAgainAndThenVotes(t *testing.T) {
	for _, lost := range []bool{false, true} {
		b := newBench(t)
		x := b.putBackAfterAFastClock(lost)
		own, head, voted := signed(notarize(x), 0, 1, 2, 3), x, false
		b.receive(x)
		for slot := beacon.Slot(13); slot <= 23 && !voted; slot++ {
			if foundTwin(b.vote(own)) {
				t.Fatal("it gave up its key")
			}
			head = b.opener(head, slot)
			if voted = didSign(b.receive(head), notarize(head)); voted && slot < 20 {
				t.Fatalf("it votes in slot %d, before a twin could have been heard again", slot)
			}
			b.vote(certificate(notarize(head)))
		}
		if !voted {
			t.Errorf("it stays silent (its record was lost: %t)", lost)
		}
	}
}

// Version 3 would slash a real twin that was given the benefit of the doubt. docs/limits.md names this test.
func TestUnderVersion3ANodeThatVotedOnAFastClockAndLostItsRecordTakesThatVoteForATwins(t *testing.T) {
	for _, lost := range []bool{false, true} {
		b := newBenchOfVersion3(t)
		if x := b.putBackAfterAFastClock(lost); !foundTwin(b.vote(signed(notarize(x), 0, 1, 2, 3))) {
			t.Errorf("it kept its key (its record was lost: %t)", lost)
		}
	}
}

func TestATwinThatIsTooSlowForCertificatesIsFoundByItsSecondVoteBeforeTheNodeCastsAny(t *testing.T) {
	b, _, x := restarted(t)
	b.vote(certificate(notarize(x)))
	b.wantSigned(b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5)))
	for slot := beacon.Slot(13); slot <= 15; slot++ {
		x = b.opener(x, slot)
		b.wantSigned(b.receive(x))
		b.wantSigned(b.vote(certificate(notarize(x))))
	}
	if out := b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5)); len(out.Then) == 0 || !foundTwin(Output{Then: out.Then[:1]}) {
		t.Errorf("the twin must be reported before all else, but the actions are %v", out.Then)
	}
}

func TestUnderVersion4ProbationHoldsNoKeyBackAndItsVotesAreNoTwins(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	x := b.opener(b.genesis, 1)
	b.config.OnProbation = b.config.Keys
	if !didSign(b.startInStall(x), notarize(x)) {
		t.Error("it did not vote")
	}
	if y := b.opener(x, b.core.slot); foundTwin(b.vote(signed(notarize(y), 0, 1, 2, 3))) {
		t.Error("it took its own vote for a twin's")
	}
}

func TestListeningEndsWithTheLateVotesAndANodeThatHasVotedNeverYields(t *testing.T) {
	b, _, x := restarted(t)
	b.vote(certificate(notarize(x)))
	since, y := b.core.turn, b.early(x, beacon.FirstRank)
	b.atTurn(since + 1)
	b.wantSigned(b.offer(y, Fetched))
	b.wantSigned(b.vote(signed(notarize(x), 1, 2, 3))) // A thin sample, too soon to be an honest one.
	b.wantSigned(b.atTurn(since + startup.ListenTurnsMin - 1))
	b.wantSigned(b.atTurn(since+startup.ListenTurnsMin), notarize(y))

	b.at(14)
	if foundTwin(b.vote(signed(notarize(b.opener(y, 14)), 0, 1, 2))) {
		t.Error("the older node yielded to a quicker twin")
	}
}

func TestListeningEndsWithoutASampleInTimeAndAtOnceIfVotingStalls(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		b, _, x := restarted(t)
		b.vote(certificate(notarize(x)))
		since, y := b.core.turn, b.opener(x, 13)
		b.receive(y)
		b.wantSigned(b.atTurn(since + startup.ListenTurnsMax - 1))
		if b.core.mayPropose(b.config.Keys[0], b.core.slot) {
			t.Error("it may propose while it listens")
		}
		if stalls {
			b.wantSigned(b.vote(certificate(here(y.Header.Position, b.core.slot))), notarize(y))
		} else {
			b.wantSigned(b.atTurn(since+startup.ListenTurnsMax), notarize(y))
		}
	}
}

func TestAnImportedRecordBarsTheVotesThatCouldContradictIt(t *testing.T) {
	b := newBench(t)
	b.config.Imported = Imported{NotarizeFrom: beacon.Position{Round: 2}, FinalizeFrom: beacon.Position{Round: 3}}
	b.nowMs = genesisMs - 2*slotMs
	b.restart()
	b.step(Surveyed{})
	x1 := b.opener(b.genesis, 1)
	x2 := b.opener(x1, 2)
	x3 := b.opener(x2, 3)
	b.wantSigned(b.receive(x1))
	b.wantSigned(b.receive(x2), notarize(x2))
	b.wantSigned(b.vote(certificate(notarize(x2))))
	b.wantSigned(b.receive(x3), notarize(x3))
	b.wantSigned(b.vote(certificate(notarize(x3))), finalize(x3))
}

func TestAKeyOnProbationNeitherVotesNorProposesUntilThatEnds(t *testing.T) {
	b := newBenchOfVersion3(t)
	b.vote(certificate(notarize(b.genesis)))
	x := b.opener(b.genesis, 1)
	b.wantSigned(b.receive(x), notarize(x))
	b.config.OnProbation = b.config.Keys
	if out := b.startInStall(x); didSign(out, notarize(x)) || len(actions[Propose](out)) > 0 {
		t.Error("it signed on probation")
	}
	if !didSign(b.step(ProbationEnded{Keys: b.config.Keys}), notarize(x)) {
		t.Error("it did not vote afterwards")
	}
}

func TestAClearanceLetsAKeyWithNoRecordIntoItsOwnRoundOnly(t *testing.T) {
	for round := range beacon.Round(3) {
		b := newBenchOfVersion3(t)
		x := b.opener(b.genesis, 1)
		b.config.Unrecorded, b.config.OnProbation = b.config.Keys, b.config.Keys
		b.config.Cleared = startup.Clearance{Position: beacon.Position{Round: round}, Keys: b.config.Keys}
		want := b.config.Cleared.Position == x.Header.Position
		if didSign(b.startInStall(x), notarize(x)) || (len(b.core.Cleared().Keys) > 0) != want {
			t.Errorf("cleared for round %d, it should not vote on probation, and be cleared again: %t", round, want)
		}
		if didSign(b.step(ProbationEnded{Keys: b.config.Keys}), notarize(x)) != want {
			t.Errorf("cleared for round %d, it should vote: %t", round, want)
		}
	}
}
