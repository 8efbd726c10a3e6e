package core

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// rankedBench is in round 1, which no block has opened yet.
func rankedBench(t *testing.T) *bench {
	b := newBench(t)
	b.core.config.Keys = nil // So that it proposes nothing, and still votes.
	b.vote(certificate(notarize(b.genesis)))
	b.at(1)
	return b
}

func (b *bench) offered(block *beacon.Block) Output {
	return b.step(must(b.core.Verifier().Offer(block)))
}

func (b *bench) wantOffers(out Output, want ...*beacon.Block) {
	b.Helper()
	offers := actions[Offer](out)
	if len(offers) != len(want) {
		b.Fatalf("it made %d offers, want %d", len(offers), len(want))
	}
	for i, offer := range offers {
		if _, err := b.core.Verifier().Offer(offer.Outline); err != nil || offer.Outline.Header != want[i].Header {
			b.Fatalf("it offered %s, want %s (%v)", offer.Outline.Header.Ref(), want[i].Header.Ref(), err)
		}
	}
}

// stall lets so many slots pass with no notarization, and returns how many blocks the node has added. In each, a quorum may say `here`.
func (b *bench) stall(slots beacon.Slot, present bool) int {
	before := b.core.Status().Blocks
	for last := (b.core.slot + slots).FirstTurn(); b.core.turn < last; {
		proposals := actions[Propose](b.atTurn(b.core.turn + 1))
		if present && b.core.turn%beacon.TurnsPerSlot == beacon.TurnsPerSlot-1 {
			proposals = append(proposals, actions[Propose](b.vote(certificate(here(b.core.certificates.position, b.core.slot))))...)
		}
		for _, proposal := range proposals {
			b.offer(must(b.core.Assemble(proposal, bls.Signature{}, nil, wire.Hash{})), Gossiped)
		}
	}
	return b.core.Status().Blocks - before
}

func TestNoBlockWithoutARankIsTakenOrMade(t *testing.T) {
	b := rankedBench(t)
	x := b.opener(b.genesis, 1)
	b.receive(x)
	filler := &beacon.Block{Header: beacon.Header{Parent: x.Header.Hash(), Height: 2, Slot: 3, Position: x.Header.Position}}
	filler.Header.Proposer = b.core.head.state.Proposer(b.config.Rules, filler.Header.Duty())
	commit(filler)
	b.at(3)
	if _, err := b.core.Verifier().Block(filler); !errors.Is(err, errNoRank) {
		t.Errorf("the verifier says %v", err)
	}
	if out := b.step(BlockRecalled{Block: filler}); !errors.Is(out.Refused, errNoRank) {
		t.Errorf("the core says %v", out.Refused)
	}
	b.hostAll()
	for _, slot := range []beacon.Slot{4, 48 * hourSlots} {
		b.at(slot)
		if added := b.stall(100, false) + b.stall(100, true); added != 0 {
			t.Errorf("from slot %d on, with a quorum here and without, it added %d blocks", slot, added)
		}
	}
}

func TestANodeOffersAtOnceWhatGossipHasNotCarriedAndItsHeadWhileTheRoundIsOverdue(t *testing.T) {
	b := rankedBench(t)
	b.vote(certificate(notarize(b.opener(b.genesis, 1)))) // The round begins now, on a block that it then receives.
	x := b.opener(b.genesis, 1)
	b.offer(x, Gossiped)
	first, second := b.opener(x, 2), b.opener(x, 2, ranked(2))
	b.at(2)
	b.wantOffers(b.offer(second, Gossiped))
	b.wantHead(second)
	b.wantOffers(b.offer(first, Fetched), first)
	b.wantOffers(b.atTurn(b.core.turn + 3))
	b.wantOffers(b.at(3), first)
	b.wantOffers(b.atTurn(b.core.turn + offerEveryTurns - 1))
	b.wantOffers(b.atTurn(b.core.turn+1), first)
	b.vote(certificate(notarize(first)))
	b.wantOffers(b.at(5))
}

func TestAnOfferedBlockIsFetchedOnlyIfItWouldWin(t *testing.T) {
	b := rankedBench(t)
	b.at(5)
	b.receive(b.opener(b.genesis, 1, ranked(3)))
	for name, c := range []struct {
		block   *beacon.Block
		fetched bool
	}{
		{b.opener(b.genesis, 2, ranked(4)), false},
		{b.opener(b.genesis, 2, ranked(2)), true},
		{b.opener(b.genesis, 3, ranked(2)), false}, // It doubles its rank.
		{b.opener(b.genesis, 50), false},
	} {
		if out := b.offered(c.block); (len(actions[Fetch](out)) == 1) != c.fetched || out.Relay != c.fetched {
			t.Errorf("offer %d: %v", name, out.Then)
		}
	}
}

func TestAnOfferNeedsItsProposersSignatureAndItsParentsCertificate(t *testing.T) {
	b := rankedBench(t)
	x := b.opener(b.genesis, 1)
	for name, spoil := range map[string]blockOption{
		"no certificate":        func(o *beacon.Block) { o.Notarizations = nil },
		"a rival's":             func(o *beacon.Block) { o.Notarizations[0].Statement.Block = wire.Hash{1} },
		"another round's":       func(o *beacon.Block) { o.Notarizations[0].Statement.Position.Round++ },
		"too few signers":       func(o *beacon.Block) { o.Notarizations[0] = *signed(notarize(x), 1, 2, 3) },
		"a forged certificate":  func(o *beacon.Block) { o.Notarizations[0].Signature[0] = 1 },
		"a forged signature":    func(o *beacon.Block) { o.Signature[0] = 1 },
		"another's proposer":    func(o *beacon.Block) { o.Header.Proposer = bls.PublicKey{99} },
		"a closing of no use":   func(o *beacon.Block) { o.Body.Closings = []beacon.Vote{*certificate(finalize(x))} },
		"a rank beyond the end": func(o *beacon.Block) { o.Header.Rank = beacon.Ranks + 1 },
	} {
		outline := b.opener(x, 2)
		spoil(outline)
		if _, err := b.core.Verifier().Offer(outline); err == nil {
			t.Errorf("it took an offer with %s", name)
		}
	}
}

func TestADoubledRankSitsOutALapAndThenComesLast(t *testing.T) {
	b := rankedBench(t)
	first, again, backup := b.opener(b.genesis, 1), b.opener(b.genesis, 2), b.opener(b.genesis, 9, ranked(beacon.Ranks))
	b.receive(first)
	b.at(2)
	b.wantOffers(b.offered(again), first, again)
	b.wantHead(b.genesis)
	b.offer(again, Fetched)
	doubledIn := b.core.turn
	b.atTurn(doubledIn + lapTurns - 1)
	b.wantHead(b.genesis)
	b.wantSigned(b.atTurn(doubledIn+lapTurns), notarize(again))
	b.wantSigned(b.offer(backup, Fetched), notarize(backup))
}

func TestAfterItsLapADoubledRankSitsOutEveryOtherSpellAndHonestRanksPropose(t *testing.T) {
	b := rankedBench(t)
	b.receive(b.opener(b.genesis, 1))
	again := b.opener(b.genesis, 2)
	b.receive(again)
	b.atTurn(10*spellTurns + spellTurns - 1)
	b.wantHead(again)
	b.atTurn(11 * spellTurns)
	b.wantHead(b.genesis)
	if _, due := b.core.dueProposal(); !due {
		t.Error("no rank may propose")
	}
	b.atTurn(12 * spellTurns)
	b.wantHead(again)
}

func TestADoubledRanksBlockIsTheHeadOnceItIsNotarized(t *testing.T) {
	b := rankedBench(t)
	first, again := b.opener(b.genesis, 1), b.opener(b.genesis, 2)
	b.receive(first)
	b.receive(again)
	b.wantHead(b.genesis)
	b.vote(certificate(notarize(first)))
	b.wantHead(first)
}

func TestDoubledRanksWhoseWindowsAreYetToComeAreNotOffered(t *testing.T) {
	b := rankedBench(t)
	for rank := beacon.Rank(20); rank <= 40; rank++ {
		for slot := range beacon.Slot(2) {
			b.wantOffers(b.offered(b.opener(b.genesis, 10+slot, ranked(rank))))
		}
	}
}

// Every block of the round is invalid, as after a bug in every engine.
func TestARankProposesOnceInARoundUntilALapHasBroughtNoValidBlock(t *testing.T) {
	b := rankedBench(t)
	x := b.opener(b.genesis, 1, transition)
	b.receive(x)
	b.judge(x, ledger.Valid)
	b.vote(certificate(notarize(x)))
	b.vote(signed(here(beacon.Position{Round: 2}, 5), 0)) // The others look absent, so that the windows come round soon.
	b.hostAll()
	made, began := map[beacon.Rank]int{}, b.windowsBegan()
	for b.core.turn < began+2*lapTurns {
		for _, p := range actions[Propose](b.atTurn(b.core.turn + 1)) {
			payload := &ledger.Block{Header: ledger.Header{Parent: p.ParentPayload, Kind: ledger.KindStaked, TimeMs: p.TimeMs, Version: p.Version}}
			payload.Header.BodyHash = payload.Body.Hash()
			block := must(b.core.Assemble(p, bls.Signature{}, payload, wire.Hash{}))
			b.offer(block, Proposed)
			b.judge(block, ledger.Invalid)
			if made[p.Rank]++; made[p.Rank] > 1 && b.core.turn < began+lapTurns {
				t.Fatalf("rank %d proposed twice within a lap", p.Rank)
			}
		}
	}
	if made[beacon.FirstRank] < 2 {
		t.Errorf("the first rank never tried again: %v", made)
	}
}

func TestARankThatHasNotVotedHasNoWindowOnlyWhileAllIsWell(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(b *bench, absent beacon.Rank)
		turns beacon.Turn
	}{
		"all is well":           {func(*bench, beacon.Rank) {}, 0},
		"the round has stalled": {func(b *bench, _ beacon.Rank) { b.at(hereAfterSlots) }, 1},
		"it is the node's own":  {func(b *bench, _ beacon.Rank) { b.hostAll() }, 1},
		"it has proposed":       {func(b *bench, absent beacon.Rank) { b.offered(b.opener(b.genesis, 1, ranked(absent))) }, 1},
		"under two thirds are heard": {func(b *bench, _ beacon.Rank) {
			b.core.pacemaker.ForgetVotes()
			b.vote(signed(here(b.core.certificates.position, 1), 1, 2, 3))
		}, 1},
		"rounds end unfinalized": {func(b *bench, _ beacon.Rank) {
			b.vote(certificate(beacon.Statement{Kind: beacon.Notarize, Position: beacon.Position{Round: pacemaker.PatienceAfterRounds}, Block: wire.Hash{1}}))
		}, 1},
	} {
		b, absent := rankedBench(t), beacon.FirstRank
		window := func() pacemaker.Window {
			return b.core.pacemaker.WindowOf(&b.core.head.timing, beacon.Position{Round: 1}, absent, 10)
		}
		for window().Until == 10+pacemaker.WindowTurns {
			absent++
		}
		if c.then(b, absent); window().Until != 10+c.turns {
			t.Errorf("if %s, its window is %+v", name, window())
		}
	}
}
