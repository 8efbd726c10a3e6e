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
