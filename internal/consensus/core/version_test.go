package core

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// nextVersion stands for the rules of a later release.
const nextVersion = ledger.NewestVersion + 1

func under(version ledger.Version) blockOption {
	return func(block *beacon.Block) { block.Payload().Header.Version = version }
}

// beforeNewRules returns a bench whose program knows a version, at the boundary after which the rules change.
func beforeNewRules(t *testing.T, known ledger.Version) (b *bench, boundary *beacon.Block) {
	b = newBench(t)
	b.config.Rules.NoticeSlots, b.config.KnownVersion = 1, known
	b.maker.config, b.core.config, b.core.verifier.knownVersion = b.config, b.config, known
	ready := life(0, 0, 1, 2, 3, 4, 5)
	ready.Ready = true
	opener, _ := b.nextEra(b.genesis, transition, showing(ready))
	boundary = b.opener(opener, 2*4096)
	b.fetched(boundary)
	b.judge(boundary, ledger.Valid)
	return b, boundary
}

func TestNewRulesBeginWithTheErasFirstBlockAndNoProposerChoosesThem(t *testing.T) {
	b, boundary := beforeNewRules(t, nextVersion)
	closing, parent := certificate(finalize(boundary)), b.maker.tree.nodes[boundary.Header.Hash()]
	slot := boundary.Header.Slot + 1
	last, first := b.opener(boundary, slot), b.block(boundary, slot, carrying(closing))
	under(nextVersion)(last)
	under(ledger.NewestVersion)(first)
	for _, block := range []*beacon.Block{last, first} {
		if _, _, err := b.maker.derive(parent, block); err == nil || !strings.Contains(err.Error(), "of the rules") {
			t.Errorf("a block at %s with %s: %v", block.Header.Position, block.Payload().Header.Version, err)
		}
	}
	b.vote(closing)
	if proposal, _ := b.core.Proposal(slot); proposal.Version != nextVersion || b.choice.Halt != "" {
		t.Errorf("it would propose under %s; halted: %q", proposal.Version, b.choice.Halt)
	}
}

func TestAnOldProgramClosesItsLastEraAndThenTakesAndSignsNothing(t *testing.T) {
	b, boundary := beforeNewRules(t, ledger.NewestVersion)
	b.wantSigned(b.vote(certificate(notarize(boundary))), finalize(boundary))
	closing := certificate(finalize(boundary))
	if out := b.vote(closing); len(actions[Forward](out)) != 1 || b.choice.Finalized != boundary.Header.Ref() {
		t.Fatal("it did not finalize the boundary and pass that on")
	}
	first := b.block(boundary, boundary.Header.Slot+1, carrying(closing))
	for range 2 { // The second time, after a restart.
		b.hostAll()
		if out := b.at(b.core.slot + 10); len(actions[Sign](out))+len(actions[Propose](out)) > 0 {
			t.Errorf("it asked for %v", out.Then)
		}
		if b.wantSyncing(); !strings.Contains(b.choice.Halt, nextVersion.String()+" from era 2") {
			t.Errorf("it says %q", b.choice.Halt)
		}
		_, blockErr := b.core.Verifier().Block(first)
		_, voteErr := b.core.Verifier().Vote(certificate(finalize(first)))
		if !errors.Is(blockErr, ErrNewerRules) || !errors.Is(voteErr, ErrNewerRules) {
			t.Errorf("the new era's block: %v; its finalization: %v", blockErr, voteErr)
		}
		b.restart()
	}
}

func TestUnderRetiredRulesANodeTakesAndSignsNothingAndNamesTheReleaseThatCan(t *testing.T) {
	for _, rules := range []ledger.Version{ledger.Version1, ledger.Version2} {
		b := newBenchUnder(t, rules, [validators]ledger.Amount{10, 10, 10, 10, 10, 10})
		b.hostAll()
		x := b.opener(b.genesis, 1)
		_, blockErr := b.core.Verifier().Block(x)
		_, voteErr := b.core.Verifier().Vote(certificate(notarize(x)))
		if !errors.Is(blockErr, ErrRetiredRules) || !errors.Is(voteErr, ErrRetiredRules) {
			t.Errorf("under %s, a block: %v; a vote: %v", rules, blockErr, voteErr)
		}
		// That is how catch-up hears that a peer is ahead.
		if _, err := b.core.Verifier().Vote(certificate(here(beacon.Position{Era: 1}, 1))); !errors.Is(err, ErrUnknownEra) {
			t.Errorf("under %s, a vote of a later era: %v", rules, err)
		}
		if out := b.step(BlockRecalled{Block: x}); out.Refused != nil || b.core.Status().Blocks != 1 {
			t.Errorf("under %s, it judged a stored block: %v", rules, out.Refused)
		}
		if out := over(1, 20, b.at); len(actions[Sign](out))+len(actions[Propose](out)) > 0 {
			t.Errorf("under %s, it asked for %v", rules, out.Then)
		}
		b.wantSyncing()
		if status := b.core.Status(); !status.Retired || b.choice.Halt != "" || !strings.Contains(b.choice.Syncing.Text, "70e3f0b2") ||
			status.NotFinalizing != b.choice.Syncing.Text {
			t.Errorf("under %s, it says %+v, and %q", rules, b.choice, status.NotFinalizing)
		}
	}
}

// Release 70e3f0b2 relays both of these, and must not be banned for it.
func TestTheVerifierBlamesNobodyForWhatTheLastReleaseRelays(t *testing.T) {
	b := newBench(t)
	present := b.opener(b.genesis, 1)
	present.Body.Presence = []beacon.Vote{*certificate(here(beacon.Position{}, 1))}
	commit(present)
	if _, err := b.core.Verifier().Block(present); err != nil {
		t.Errorf("a block with a genuine here certificate: %v", err)
	}
	present.Body.Presence[0].Signature[0] = 1
	commit(present)
	if _, err := b.core.Verifier().Block(present); !errors.Is(err, beacon.ErrBadSignature) {
		t.Errorf("one with a forged certificate, for which that release would ban us: %v", err)
	}

	b.closeEras(1)
	verifier := *b.core.Verifier()
	last := verifier.committees[0].Set
	last.Version = ledger.Version2
	verifier.committees = []*beacon.Committee{must(beacon.NewCommittee(last)), verifier.Newest()}
	if _, err := verifier.Block(b.orphan(beacon.Position{Round: 1}, 0, beacon.TurnsPerSlot)); !errors.Is(err, ErrPastEra) {
		t.Errorf("a block with no rank, from the last era of version 2: %v", err)
	}
}
