package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestUnderVersion4ALoneDoubleSignatureIsReportedOnceByKeyAndCostsNothing(t *testing.T) {
	b := newBench(t)
	votes := doubleVote()
	b.vote(&votes[0])
	found := actions[FoundEvidence](b.vote(&votes[1]))
	if len(found) != 1 || found[0].Kept || !slices.Equal(found[0].Keys, []bls.PublicKey{{3}}) {
		t.Fatalf("it reported %+v", found)
	}
	evidence := must(b.core.Verifier().Evidence(&beacon.Evidence{Votes: votes}))
	if out := b.step(evidence); out.Relay || len(actions[FoundEvidence](out)) > 0 {
		t.Error("it was kept, or reported again")
	}
	b.wantNextBlockToSlash(-1)
}

// Each member's ballot is full of lone votes by then, as forkers would arrange.
func TestUnderVersion4TwoCertificatesConvictThoseWhoSignedBothErasLater(t *testing.T) {
	b := newBenchWith(t, [validators]ledger.Amount{10, 10, 10, 30, 10, 20})
	votes := doubleVote()
	for _, vote := range votes {
		b.vote(signed(vote.Statement, 3))
	}
	b.vote(signed(votes[0].Statement, 0, 1, 2, 3))
	found := actions[FoundEvidence](b.vote(signed(votes[1].Statement, 3, 4, 5)))
	if len(found) != 1 || !found[0].Kept {
		t.Fatalf("it reported %+v", found)
	}
	b.closeEras(4)
	b.wantNextBlockToSlash(3)
}

func TestUnderVersion4ASecondBlockInATurnIsRelayedOnlyIfItCouldDoubleItsRank(t *testing.T) {
	b := newBench(t)
	first := b.opener(b.genesis, 1)
	second := b.opener(b.genesis, 1, variant(1))
	b.receive(first)
	if !b.core.Wants(&second.Header) {
		t.Error("it would not be relayed in its round")
	}
	if b.vote(certificate(notarize(first))); b.receive(second).Relay {
		t.Error("it was relayed after its round")
	}
}
