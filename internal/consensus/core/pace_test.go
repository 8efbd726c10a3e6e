package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// rounds describes the recent past of a node.
type rounds struct {
	tripsMs   []uint64 // In a cycle.
	transfers uint32
	tookMs    uint64
}

func (r rounds) fill(block *beacon.Block) {
	block.Payload().Header.TransferCount = r.transfers
}

// play returns a node that has heard everyone vote, and its head, which is yet to be notarized.
func (r rounds) play(t *testing.T) (b *bench, head *beacon.Block) {
	b = rankedBench(t)
	head = b.genesis
	for round := range pacemaker.PacedRounds + 1 {
		if round == 0 {
			head = b.opener(head, 1, transition, r.fill)
		} else {
			b.nowMs += r.tripsMs[round%len(r.tripsMs)]
			b.vote(signed(notarize(head), 0, 1, 2, 3, 4, 5))
			b.vote(certificate(finalize(head)))
			head = b.opener(head, beacon.Slot(round+1), r.fill)
		}
		b.at(head.Header.Slot)
		b.offer(head, Gossiped)
		b.step(Executed{Block: head.Header.Hash(), Verdict: ledger.Valid, Terminal: terminalBlock(), TookMs: r.tookMs})
	}
	return b, head
}

// nextProposal lets turns pass until the node asks for a block.
func (b *bench) nextProposal() Propose {
	b.Helper()
	for range 4 * beacon.TurnsPerSlot {
		if proposals := actions[Propose](b.atTurn(b.core.turn + 1)); len(proposals) > 0 {
			return proposals[0]
		}
	}
	b.Fatal("the node proposes nothing")
	return Propose{}
}

// A quick round, in which a hostile proposer has the votes ready, or a slow one, does not move the median.
func TestTheGapIsTheTimeThatRoundsTakeUnlessTheNodeIsBusy(t *testing.T) {
	for name, c := range map[string]struct {
		rounds

		want beacon.Turn
	}{
		"fast links":              {rounds{[]uint64{20}, 10, 5}, 1},
		"a trip just over a turn": {rounds{[]uint64{300}, 10, 5}, 1},
		"a trip of two turns":     {rounds{[]uint64{330}, 10, 5}, 2},
		"slow links":              {rounds{[]uint64{1500}, 10, 5}, 3},
		"a third are slow":        {rounds{[]uint64{200, 200, 1500}, 10, 5}, 1},
		"a third are quick":       {rounds{[]uint64{700, 700, 1}, 10, 5}, 3},
		"large blocks":            {rounds{[]uint64{20}, pacemaker.TransfersPerTurn, 5}, 3},
		"an engine that is busy":  {rounds{[]uint64{20}, 10, 50}, 2},
		"an engine that is slow":  {rounds{[]uint64{20}, 10, 70}, 3},
	} {
		b, head := c.play(t)
		b.hostAll()
		if p := b.nextProposal(); p.Turn != head.Header.Turn()+c.want || p.OnlyWithTransfers {
			t.Errorf("with %s it asks for %+v, want any block %d turns after turn %d", name, p, c.want, head.Header.Turn())
		}
	}
}

func TestOnAnIdleNetworkOnlyABlockWithTransfersComesEarly(t *testing.T) {
	b, head := rounds{tripsMs: []uint64{20}}.play(t)
	b.hostAll()
	empty, loaded := new(ledger.Block), &ledger.Block{Header: ledger.Header{TransferCount: 1}}
	for gap := beacon.Turn(1); gap <= pacemaker.OpenerGapTurns; gap++ {
		p := b.nextProposal()
		if p.Turn != head.Header.Turn()+gap || p.Rank != beacon.FirstRank || !p.Worth(loaded) || p.Worth(empty) != (gap == pacemaker.OpenerGapTurns) {
			t.Fatalf("%d turns after an empty block it asks for %+v", gap, p)
		}
		b.step(NothingToCarry{Parent: p.Parent, Turn: p.Turn})
	}
}

func TestWindowsAreShortOnlyWhileQuickBlocksAreSureAndNoBackupHasRaced(t *testing.T) {
	const long = pacemaker.OpenerGapTurns + pacemaker.WindowTurns
	for name, c := range map[string]struct {
		rounds

		raced bool
		want  beacon.Turn
	}{
		"quick and loaded": {rounds{[]uint64{20}, 10, 5}, false, 1 + pacemaker.BriskWindowTurns},
		"after a race":     {rounds{[]uint64{20}, 10, 5}, true, long},
		"idle":             {rounds{[]uint64{20}, 0, 5}, false, long},
		"slower":           {rounds{[]uint64{400}, 10, 5}, false, long},
	} {
		b, head := c.play(t)
		if c.raced {
			rival := head.SignedHeader()
			rival.Header.Rank++
			b.step(VerifiedCompactBlock{signed: rival})
		}
		if got := b.core.pacemaker.WindowAt(&b.core.head.timing, head.Header.Position.NextRound(), 0).Until - head.Header.Turn(); got != c.want {
			t.Errorf("%s: the first backup is due %d turns after the parent, want %d", name, got, c.want)
		}
	}
}

// The old schedule's proposer would have nothing to carry at first, and in its next turn the rank would be another's.
// That one, which had not tried, would still take the first turn to be due. So neither would make the block.
func TestARankThatChangesHandsWithTheScheduleIsOnlyTheNewProposers(t *testing.T) {
	b, first := handedOff(t)
	boundary := b.opener(b.aged(first, ledger.Valid), eraSlots) // Those rounds give the next era a seed of its own.
	head := b.block(boundary, eraSlots+1, carrying(certificate(finalize(boundary))))
	for _, block := range []*beacon.Block{boundary, head} {
		b.notarizeByAll(block)
		b.vote(certificate(finalize(block)))
	}
	switchSlot := b.core.Status().HeadState.Current().AnchorSlot + beacon.Slot(network.EraEpochsMin*b.config.Rules.EpochSlots)
	for slot := head.Header.Slot + 1; slot < switchSlot; slot++ {
		head = b.opener(head, slot, func(block *beacon.Block) {
			block.Header.TurnInSlot = beacon.TurnsPerSlot - 2
			extending(head.Header.Payload)(block)
		})
		b.atTurn(head.Header.Turn())
		b.offer(head, Gossiped)
		b.judge(head, ledger.Valid)
		b.vote(signed(notarize(head), 0, 1, 2, 3, 4, 5))
		b.vote(certificate(finalize(head)))
	}
	b.wantHead(head)
	position := head.Header.Position.NextRound()
	before, after := b.core.proposal(position, beacon.FirstRank, head.Header.Turn()+1), b.core.proposal(position, beacon.FirstRank, switchSlot.FirstTurn())
	if before.Proposer == after.Proposer {
		t.Fatal("the rank does not change hands, so the test shows nothing")
	}
	b.core.config.Keys = []bls.PublicKey{after.Proposer}
	if p := b.nextProposal(); p.Rank != beacon.FirstRank || p.Turn != after.Turn {
		t.Errorf("the new proposer asks for rank %d in turn %d, and not for the first in turn %d", p.Rank, p.Turn, after.Turn)
	}
}

// They voted a round ago, so they still look online.
func TestAfterAnEmptyWindowARankThatDidNotSignTheParentGetsOneTurn(t *testing.T) {
	for name, c := range map[string]struct {
		tripMs uint64
		died   bool
		want   beacon.Turn
	}{
		"has signed it":                {400, false, pacemaker.WindowTurns},
		"has not":                      {400, true, 1},
		"has not, in a network behind": {2500, true, pacemaker.WindowTurns},
	} {
		b, head := rounds{[]uint64{c.tripMs}, 10, 5}.play(t)
		position := head.Header.Position.NextRound()
		proposer := func(rank beacon.Rank) int {
			return int(b.core.proposal(position, rank, head.Header.Turn()+1).Proposer[0])
		}
		b.nowMs += c.tripMs
		b.vote(signed(notarize(head), slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5}, func(i int) bool {
			return c.died && (i == proposer(1) || i == proposer(2))
		})...))
		first := b.core.pacemaker.WindowAt(&b.core.head.timing, position, 0)
		second := b.core.pacemaker.WindowAt(&b.core.head.timing, position, first.Until)
		if first.Until-first.From < pacemaker.WindowTurns || second.Rank != 2 || second.Until-second.From != c.want {
			t.Errorf("a second rank that %s has %+v after %+v, want %d turns", name, second, first, c.want)
		}
	}
}
