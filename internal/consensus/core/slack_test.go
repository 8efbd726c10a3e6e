package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// afterExecutions returns a bench whose engine has taken so long over each of some final payloads, and the last of them.
func afterExecutions(t *testing.T, transfers uint32, tookMs ...uint64) (*bench, *beacon.Block) {
	b, head := handedOff(t)
	for _, ms := range tookMs {
		head = b.opener(head, b.core.slot+1, func(block *beacon.Block) { block.Payload().Header.TransferCount = transfers })
		b.atTurn(head.Header.Turn())
		b.offer(head, Gossiped)
		b.step(Executed{Block: head.Header.Hash(), Verdict: ledger.Valid, TookMs: ms})
		b.vote(signed(notarize(head), 0, 1, 2, 3, 4, 5))
		b.vote(certificate(finalize(head)))
	}
	return b, head
}

// firstProposal lets turns pass until the core asks for a block of a rank, and returns the turn in which it did.
func (b *bench) firstProposal(rank beacon.Rank) (beacon.Turn, Propose) {
	b.Helper()
	for turn, last := b.core.turn, b.core.turn+2*pacemaker.ExpectTurns; turn <= last; turn++ {
		for _, proposal := range actions[Propose](b.atTurn(turn)) {
			if proposal.Rank == rank {
				return turn, proposal
			}
		}
	}
	b.Fatalf("rank %d never proposed", rank)
	return 0, Propose{}
}

func TestABusyNodeLeavesProposersLongerWindowsAndFillsForLonger(t *testing.T) {
	for name, c := range map[string]struct {
		transfers uint32
		tookMs    []uint64
		window    beacon.Turn
		fillMs    uint32
	}{
		"time to spare":     {1000, []uint64{120, 120, 120, 120}, 4, 400},
		"one hiccup":        {1000, []uint64{20, 20, 5000, 20}, 4, 400},
		"busy":              {1000, []uint64{500, 20, 600, 20}, 14, 1650},
		"starved":           {1000, []uint64{9000, 9000}, 16, 1900},
		"no longer busy":    {1000, []uint64{900, 900, 20, 20, 20}, 4, 400},
		"only large blocks": {ledger.TransfersMax, []uint64{960, 960, 960, 960}, 8, 600},
	} {
		b, head := afterExecutions(t, c.transfers, c.tookMs...)
		b.hostAll()
		turn, backup := b.firstProposal(2)
		if window := turn - head.Header.Turn() - pacemaker.OpenerGapTurns; window != c.window || backup.FillForMs != c.fillMs {
			t.Errorf("%s: the first rank had %d turns and the builder %d ms, want %d and %d", name, window, backup.FillForMs, c.window, c.fillMs)
		}
	}
}

func TestABlockThatIsAnnouncedAndWithheldHoldsUpOnlyABusyBackupForLong(t *testing.T) {
	for tookMs, want := range map[uint64]beacon.Turn{20: 4 + 2, 500: 14 + 12} {
		b, head := afterExecutions(t, 1000, tookMs, tookMs)
		b.announce(b.early(head, beacon.FirstRank))
		b.hostAll()
		if turn, _ := b.firstProposal(2); turn-head.Header.Turn()-pacemaker.OpenerGapTurns != want {
			t.Errorf("after executions of %d ms the backup proposed in turn %d, want %d turns after the first rank's", tookMs, turn, want)
		}
	}
}

func TestABusyNodeWaitsLongerForANotarizationBeforeItOffersItsHead(t *testing.T) {
	for tookMs, want := range map[uint64]beacon.Turn{20: 3, 420: 11} {
		b, head := afterExecutions(t, 1000, tookMs, tookMs)
		opener := b.opener(head, b.core.slot+1)
		b.atTurn(opener.Header.Turn())
		b.offer(opener, Gossiped)
		b.judge(opener, ledger.Valid)
		waited := beacon.Turn(1)
		for waited < pacemaker.ExpectTurns && len(actions[Offer](b.atTurn(opener.Header.Turn()+waited))) == 0 {
			waited++
		}
		if waited != want {
			t.Errorf("after executions of %d ms it offered its head after %d turns, want %d", tookMs, waited, want)
		}
	}
}

func TestLinksThatStallLengthenWindowsOnlyWhileTheyDo(t *testing.T) {
	for _, c := range []struct {
		stallsMs []uint64
		window   beacon.Turn
	}{{[]uint64{1000}, 12}, {[]uint64{1 << 63}, 16}, {[]uint64{1000, 0}, 4}} {
		b, head := afterExecutions(t, 1000, 20)
		for _, ms := range c.stallsMs {
			b.step(Stalled{Ms: ms})
		}
		b.hostAll()
		if turn, _ := b.firstProposal(2); turn-head.Header.Turn()-pacemaker.OpenerGapTurns != c.window {
			t.Errorf("after stalls of %v ms the backup proposed in turn %d, want a window of %d", c.stallsMs, turn, c.window)
		}
	}
}

func TestTheFirstVoteAfterALongRoundTakesNobodysWindow(t *testing.T) {
	b, head := handedOff(t)
	windows := func() (turns beacon.Turn) {
		for rank := beacon.FirstRank; rank <= 16; rank++ {
			turns += b.core.pacemaker.WindowOf(&b.core.head.timing, head.Header.Position.NextRound(), rank, 100).Until - 100
		}
		return turns
	}
	for slot, all := range []bool{true, false} { // Those who have not voted a slot later are absent after all.
		b.at(head.Header.Slot + hereAfterSlots + beacon.Slot(slot))
		b.vote(signed(here(b.core.certificates.position, b.core.slot), 1))
		if got := windows(); (got == 16*pacemaker.WindowTurns) != all {
			t.Errorf("after %d slots of here votes, 16 ranks have %d turns", slot+1, got)
		}
	}
}
