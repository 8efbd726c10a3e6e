package core

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// handedOff returns a bench whose head is a final payload, for which everyone has voted.
func handedOff(t *testing.T) (*bench, *beacon.Block) {
	b := newBench(t)
	x := b.opener(b.genesis, 1, transition)
	b.notarizeByAll(x)
	b.vote(certificate(finalize(x)))
	return b, x
}

func (b *bench) notarizeByAll(block *beacon.Block) {
	b.Helper()
	b.receive(block)
	b.judge(block, ledger.Valid)
	b.vote(signed(notarize(block), 0, 1, 2, 3, 4, 5))
	b.wantHead(block)
}

// announce gossips a compact block whose transfers never come.
func (b *bench) announce(block *beacon.Block) {
	b.step(VerifiedCompactBlock{signed: block.SignedHeader()})
}

// wantRoom checks the size of a rank's opener on the head.
func (b *bench) wantRoom(rank beacon.Rank, want uint32) {
	b.Helper()
	duty := beacon.Duty{Slot: b.core.slot, Position: b.core.head.header.Position.NextRound(), Rank: rank}
	if got := b.core.sizeLimit(duty); got != want {
		b.Fatalf("rank %d of %s has room for %d transfers, want %d", rank, duty.Position, got, want)
	}
}

func TestOpenersShrinkWithEachThatDoesNotArriveAndAreFullAgainInTheNextRound(t *testing.T) {
	b, head := handedOff(t)
	b.wantRoom(7, ledger.TransfersMax) // Ranks that are silent say nothing of size.
	for i, want := range []uint32{8192, 4096, 1024, 64, 64, 64} {
		rank := beacon.FirstRank + beacon.Rank(i)
		b.announce(b.early(head, rank))
		b.wantRoom(rank+1, want)
	}
	b.wantRoom(beacon.FirstRank, ledger.TransfersMax) // Nor do backups that come before their turns.

	head = b.early(head, 7)
	b.notarizeByAll(head)
	for range 3 {
		b.wantRoom(beacon.FirstRank, ledger.TransfersMax)
		head = b.early(head, beacon.FirstRank)
		b.notarizeByAll(head)
	}
}

func TestRivalsThatLoseAndRoundsThatAreNotFinalizedLeaveOpenersFull(t *testing.T) {
	b, head := handedOff(t)
	for range pacemaker.StallSlots {
		next := b.opener(head, head.Header.Slot+2)
		b.announce(b.early(head, 2))
		head = next
		b.notarizeByAll(head)
		b.wantRoom(beacon.FirstRank, ledger.TransfersMax)
	}
}

func TestAfterAStallOpenersGoWholeUntilOneIsFinalAndThenGrowSlowly(t *testing.T) {
	b, head := handedOff(t)
	b.at(head.Header.Slot + 2*pacemaker.StallSlots)
	b.wantRoom(beacon.FirstRank, pacemaker.WholeTransfersMax)
	head = b.opener(head, b.core.slot)
	b.notarizeByAll(head)
	b.wantRoom(beacon.FirstRank, pacemaker.WholeTransfersMax)
	b.vote(certificate(finalize(head)))
	b.wantRoom(beacon.FirstRank, 4096) // Mempools still differ.
	b.playRounds(head, []timedRound{{4096, true, 0, 5120}, {5120, true, 0, 6400}, {6400, true, 10, 5120}, {5120, true, 0, 6400}}...)
}

func TestRoomDoublesAfterLargeBlocksUntilOneIsLate(t *testing.T) {
	b, head := handedOff(t)
	b.core.head.timing.Transfers = ledger.TransfersMax
	b.wantRoom(beacon.FirstRank, 2*ledger.TransfersMax)
	b.core.head.timing.Transfers = ledger.TransfersMaxEver
	b.wantRoom(beacon.FirstRank, ledger.TransfersMaxEver)
	b.announce(b.early(head, beacon.FirstRank))
	b.wantRoom(beacon.FirstRank+1, 8192)
}

func TestTheFirstPayloadsHaveRoomForAFewSecondsOfThePeakHoweverSlowTheFirstWas(t *testing.T) {
	b, x := opened(t)
	b.wantRoom(beacon.FirstRank, 4096)
	for i, want := range []uint32{4096, 700} {
		options := []blockOption{transition, func(block *beacon.Block) { block.Payload().Header.TransferCount = 1400 }}
		x = b.opener(x, b.core.slot+1, options[i:]...)
		b.receive(x)
		b.at(b.core.slot + 2)
		b.step(Executed{Block: x.Header.Hash(), Verdict: ledger.Valid, Terminal: terminalBlock(), TookMs: 4000})
		b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5))
		b.wantRoom(beacon.FirstRank, want)
	}
}

// A timedRound is a block, how long after its date it is notarized, and the room that it leaves.
type timedRound struct {
	transfers uint32
	full      bool
	tookTurns beacon.Turn
	room      uint32
}

func loaded(transfers uint32, full bool) blockOption {
	return func(block *beacon.Block) {
		if block.Payload().Header.TransferCount = transfers; full {
			block.Payload().Header.MarkFull()
		}
	}
}

func (b *bench) playRounds(head *beacon.Block, rounds ...timedRound) *beacon.Block {
	b.Helper()
	for _, r := range rounds {
		head = b.opener(head, b.core.slot+1, loaded(r.transfers, r.full))
		b.atTurn(head.Header.Turn())
		b.finalizeIn(head, head.Header.Turn()+r.tookTurns)
		b.wantRoom(beacon.FirstRank, r.room)
	}
	return head
}

func (b *bench) finalizeIn(block *beacon.Block, turn beacon.Turn) {
	b.offer(block, Gossiped)
	b.judge(block, ledger.Valid)
	b.atTurn(turn)
	b.vote(signed(notarize(block), 0, 1, 2, 3, 4, 5))
	b.vote(certificate(finalize(block)))
}

func TestRoomIsWhatTheBestOfTheLastThreeRoundsHandledInTwoSeconds(t *testing.T) {
	b, head := handedOff(t)
	b.playRounds(head, []timedRound{
		{6000, false, 16, ledger.TransfersMax},
		{6000, false, 24, ledger.TransfersMax},
		{6000, false, 32, 3000},
		{0, false, 20, 3000}, // It was not its size that made this one slow.
		{1000, true, 30, 2000},
		{1000, true, 30, 1500},
		{1000, true, 30, 512},
		{512, true, 0, 2048},
		{2048, true, 4, 4096},
		{4096, true, 2, ledger.TransfersMax},
	}...)
}

// One host holds a backlog, and the other proposers make small blocks between its own.
func TestQuickSmallBlocksRestoreTheRoomOnlyOnceNoBlockHasLatelyBeenFull(t *testing.T) {
	b, head := handedOff(t)
	head = b.playRounds(head, []timedRound{
		{ledger.TransfersMax, true, 40, 8192},
		{200, false, 0, 8192},
		{8192, true, 12, 8192},
		{200, false, 0, 8192},
		{8192, true, 40, 4096},
	}...)
	head = b.playRounds(head, slices.Repeat([]timedRound{{200, false, 0, 4096}}, 14)...)
	b.playRounds(head, timedRound{200, false, 0, ledger.TransfersMax})
}

func TestAProposerThatHoldsBackASmallBlockTakesNoRoomAway(t *testing.T) {
	b, head := handedOff(t)
	for range 4 {
		head = b.playRounds(head, []timedRound{
			{4000, true, 40, ledger.TransfersMax}, {4000, true, 40, ledger.TransfersMax}, {200, false, 0, ledger.TransfersMax},
		}...)
	}
}

// Its transfers were fetched while its parent's were, so that its own round looks quick.
func TestABlockThatWasMadeDuringASlowRoundVouchesForNoLargerOne(t *testing.T) {
	b, head := handedOff(t)
	slow := b.playRounds(head, timedRound{ledger.TransfersMax, true, 40, 8192})
	child := b.opener(slow, slow.Header.Slot+1, loaded(ledger.TransfersMax, true))
	b.finalizeIn(child, b.core.turn+1)
	b.wantRoom(beacon.FirstRank, 8192)
}

// A trip of votes takes 750 ms, and a round 4 s whatever its block holds.
func TestKnownIssueAfterAStallBlocksShrinkThoughTheirRoundsGetNoShorter(t *testing.T) {
	const tripTurns, roundTurns = 3, 16
	b, head := handedOff(t)
	b.at(head.Header.Slot + 2*pacemaker.StallSlots)
	play := func(transfers uint32, full bool, turns beacon.Turn) {
		head = b.opener(head, b.core.slot+1, loaded(transfers, full))
		b.atTurn(head.Header.Turn())
		b.offer(head, Gossiped)
		b.judge(head, ledger.Valid)
		b.atTurn(head.Header.Turn() + turns)
		b.vote(signed(notarize(head), 0, 1, 2, 3, 4, 5))
		b.atTurn(head.Header.Turn() + turns + tripTurns)
		b.vote(certificate(finalize(head)))
	}
	for range 3 {
		play(pacemaker.WholeTransfersMax, true, 2*tripTurns)
	}
	room := func() uint32 {
		return b.core.sizeLimit(beacon.Duty{Slot: b.core.slot, Position: b.core.head.header.Position.NextRound(), Rank: beacon.FirstRank})
	}
	first := room()
	for range 6 {
		play(room(), true, roundTurns)
	}
	var symptom error
	if room() < first {
		symptom = fmt.Errorf("the room fell from %d to %d", first, room())
	}
	knownissue.Shows(t, symptom)
}
