package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// hostile reports whether a duty is drawn for validator 4 or 5, who have a third of the stake.
func (b *bench) hostile(duty beacon.Duty) bool {
	return b.checkpoint.State.Proposer(b.config.Rules, duty)[0] >= 4
}

// orphan makes a block that is signed by the right proposer, on a parent that does not exist.
func (b *bench) orphan(position beacon.Position, rank beacon.Rank, turn beacon.Turn) *beacon.Block {
	block := &beacon.Block{Header: beacon.Header{
		Parent: wire.Hash{1}, Height: 1000, Position: position, Rank: rank,
		Slot: turn.Slot(), TurnInSlot: uint8(turn % beacon.TurnsPerSlot),
	}}
	block.Header.Proposer = b.checkpoint.State.Proposer(b.config.Rules, block.Header.Duty())
	commit(block)
	return block
}

// The junk is dated one block to a turn, so none of it is an offence, and one has the turn that the
// honest block will have.
func TestAFullInboxKeepsTheOpenerThatWaitsForTheHeadsNotarization(t *testing.T) {
	for _, flooded := range []bool{false, true} {
		b := newBench(t)
		head, junkTurn := b.genesis, beacon.Turn(0)
		rounds := beacon.Slot(10)
		for b.hostile(beacon.Duty{Position: beacon.Position{Round: beacon.Round(rounds + 1)}, Rank: beacon.FirstRank}) {
			rounds++
		}
		for round := beacon.Slot(1); round <= rounds; round++ {
			head = b.opener(head, round)
			b.fetched(head)
			for rank := beacon.FirstRank; rank <= orphanRanksMax && flooded && round+7 > rounds; rank++ {
				duty := beacon.Duty{Position: head.Header.Position.NextRound().NextRound(), Rank: rank}
				for i := 0; i < blocksPerTurnMax && b.hostile(duty) && len(b.core.inbox.held) < heldMax; i++ {
					b.offer(b.orphan(duty.Position, rank, rounds.FirstTurn()+junkTurn), Gossiped)
					junkTurn++
				}
			}
		}
		if flooded && len(b.core.inbox.held) < heldMax {
			t.Fatalf("only %d blocks are held, so this shows nothing", len(b.core.inbox.held))
		}
		next := b.early(head, beacon.FirstRank)
		b.receive(next)
		if b.vote(certificate(notarize(head))); b.choice.Head != next.Header.Ref() {
			t.Errorf("flooded: %t; the first rank's block was lost", flooded)
		}
	}
}

func TestBackupsAreNotPassedOnLongBeforeTheirRanksAreDue(t *testing.T) {
	b, x := opened(t)
	for rank := beacon.FirstRank; rank <= beacon.Ranks-openerGapTurns; rank++ {
		block := b.early(x, rank)
		if relayed := b.offer(block, Gossiped).Relay; relayed != (rank <= orphanRanksMax) {
			t.Fatalf("as its parent comes, rank %d is relayed: %t", rank, relayed)
		}
	}
	last := b.early(x, beacon.Ranks)
	if b.atTurn(last.Header.Turn()); !b.offer(last, Gossiped).Relay {
		t.Error("the last rank is not relayed in its turn")
	}
}

// A duty has two proposers around the slot in which a new set's schedule takes over, and the date of a
// block picks between them.
func TestBlocksOfAnotherScheduleDoNotUseUpARanksAllowance(t *testing.T) {
	b, x := opened(t)
	y := b.early(x, beacon.FirstRank)
	for i := range beacon.Slot(blocksPerTurnMax) {
		other := y.SignedHeader()
		other.Header.Slot += 1 + i
		other.Header.Proposer[0] = (other.Header.Proposer[0] + 1) % validators
		b.step(VerifiedCompactBlock{signed: other})
	}
	if !b.receive(y).Relay {
		t.Error("the first rank's block was turned away")
	}
}
