package core

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestOnlyAGenuineQuorumVouchesAndOnlyForWhatItsBlockCovers(t *testing.T) {
	b := newBench(t)
	// A false reveal shows whether reveals were checked.
	falseReveal := func(block *beacon.Block) { block.Body.Reveal[0] = 1 }
	first := b.opener(b.genesis, 1, falseReveal)
	second := b.opener(first, 2)
	rival, third := b.opener(first, 3, falseReveal), b.opener(second, 4, falseReveal)
	carrier := func(change func(*beacon.Vote)) *beacon.Block {
		vote := certificate(notarize(second))
		change(vote)
		return &beacon.Block{Notarizations: []beacon.Vote{*vote}}
	}
	unsigned := *second
	unsigned.Signature[0] = 1
	swapped := *second // No hash covers its notarization, so the block is the same.
	swapped.Notarizations = []beacon.Vote{second.Notarizations[0]}
	swapped.Notarizations[0].Signature[0] = 1

	for _, c := range []struct {
		name  string
		run   []*beacon.Block
		block *beacon.Block
		want  error
	}{
		{"an ancestor", []*beacon.Block{first, second, third}, first, nil},
		{"the carrier itself", []*beacon.Block{first, second, third}, third, beacon.ErrBadSignature},
		{"a rival", []*beacon.Block{first, rival, second, third}, rival, beacon.ErrBadSignature},
		{"a proposer's signature", []*beacon.Block{first, &unsigned, third}, &unsigned, beacon.ErrBadSignature},
		{"a notarization", []*beacon.Block{first, &swapped, third}, &swapped, beacon.ErrBadSignature},
		{"a broken link", []*beacon.Block{first, third}, first, beacon.ErrBadSignature},
		{"a forgery", []*beacon.Block{first, second, carrier(func(v *beacon.Vote) { v.Signature[0] = 1 })}, first, beacon.ErrBadSignature},
		{"a minority", []*beacon.Block{first, second, carrier(func(v *beacon.Vote) { *v = *signed(v.Statement, 1, 2, 3) })}, first, beacon.ErrBadSignature},
	} {
		if _, err := b.core.Verifier().ForRun(c.run, nil).Block(c.block); !errors.Is(err, c.want) {
			t.Errorf("%s gave %v, want %v", c.name, err, c.want)
		}
	}
}

func TestAVoteThatCameWithARunVouchesOnlyIfItCertifiesTheLastBlock(t *testing.T) {
	b := newBench(t)
	first := b.opener(b.genesis, 1)
	last := b.opener(first, 2, func(block *beacon.Block) { block.Body.Reveal[0] = 1 })
	here := notarize(last)
	here.Kind = beacon.Here
	for name, c := range map[string]struct {
		vote *beacon.Vote
		want error
	}{
		"its certificate":          {certificate(notarize(last)), nil},
		"its parent's certificate": {certificate(notarize(first)), beacon.ErrBadSignature},
		"a minority":               {signed(notarize(last), 1, 2, 3), beacon.ErrBadSignature},
		"a roll call":              {certificate(here), beacon.ErrBadSignature},
	} {
		verifier := b.core.Verifier()
		given := VerifiedVote{vote: c.vote, committee: verifier.Newest()}
		if _, err := verifier.ForRun([]*beacon.Block{first, last}, &given).Block(last); !errors.Is(err, c.want) {
			t.Errorf("%s gave %v, want %v", name, err, c.want)
		}
	}
}

func TestAnEarlierErasQuorumDoesNotVouchForALaterErasCertificate(t *testing.T) {
	b := newBench(t)
	boundary := b.opener(b.closeEras(1), 9000)
	forged := b.block(boundary, 9001, carrying(certificate(finalize(boundary))))
	forged.Body.Closings[0].Signature[0] = 1
	commit(forged)
	byOldSet := certificate(beacon.Statement{Kind: beacon.Notarize, Slot: forged.Header.Slot, Block: forged.Header.Hash()})
	carrier := &beacon.Block{Notarizations: []beacon.Vote{*byOldSet}}
	if _, err := b.core.Verifier().ForRun([]*beacon.Block{forged, carrier}, nil).Block(forged); !errors.Is(err, beacon.ErrBadSignature) {
		t.Errorf("got %v", err)
	}
}
