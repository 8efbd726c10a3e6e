package pacemaker

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A block's budget is a count of transfers and a time, and both are decided in this file. The engine only obeys.
// Neither is a rule: nobody checks them.

const (
	// WholeTransfersMax is few enough to be gossiped whole. While mempools differ, any larger block needs a round trip more.
	WholeTransfersMax = 64
	// StallSlots is how long finality must stand still before the chain counts as stalled.
	StallSlots = 8
	// shrunkRounds is how many later rounds a late block still counts in.
	shrunkRounds = 2
	// earlierLateMax leaves room for twice the peak, so validators who make their own blocks late on
	// purpose cannot hold later rounds below it.
	earlierLateMax = 2
)

// roomAfterLate is the room in an opener after so many late blocks.
var roomAfterLate = [...]uint32{ledger.TransfersMax, 8192, 4096, 1024, WholeTransfersMax}

// SizeLimit is how many transfers the node's block for a duty should hold.
//
// Most of what a round costs does not depend on its transfers, so a network that is short of time does best with few
// and large blocks. An opener is therefore full, unless size is what delays blocks: a proposer announced its block, and
// that had still not arrived when a backup's turn came. Each such block makes the next smaller, until one gets through.
//
// The first openers after a stall are small too. After a cut or a power loss mempools differ, so a full one would
// take seconds to spread, and all the transfers of the stall wait for it.
func (p *Pacemaker) SizeLimit(duty beacon.Duty, finalized *Block, unsureSlot beacon.Slot) uint32 {
	if p.endsAStall(finalized, unsureSlot) {
		return WholeTransfersMax
	}
	earlier := 0
	for b, rounds := p.chain.Head(), 0; b != nil && rounds < shrunkRounds; b, rounds = b.parent, rounds+1 {
		earlier += p.lateOpeners(b.position, b.rank)
	}
	late := p.lateOpeners(duty.Position, duty.Rank) + min(earlier, earlierLateMax)
	if late == 0 {
		// Beyond the usual room, blocks at most double. The engine keeps to the limits of the version and of its machine.
		return min(max(roomAfterLate[0], 2*p.chain.Head().largestLately()), ledger.TransfersMaxEver)
	}
	return roomAfterLate[min(late, len(roomAfterLate)-1)]
}

// largestLately is the most transfers in b and the two blocks before it. A proposer who follows itself has had no link to
// wait for, and so makes a small block between large ones.
func (b *Block) largestLately() (transfers uint32) {
	for left := 3; b != nil && left > 0; b, left = b.parent, left-1 {
		transfers = max(transfers, b.Transfers)
	}
	return transfers
}

// lateOpeners counts the ranks before a given one that have announced a payload for a position. If the given rank
// is needed, their blocks did not arrive in time.
func (p *Pacemaker) lateOpeners(position beacon.Position, before beacon.Rank) (count int) {
	var counted [beacon.Ranks + 1]bool
	p.chain.AnySeen(func(header *beacon.Header) bool {
		earlier := header.Position == position && header.Rank < before
		if earlier && !header.Payload.IsZero() && !counted[header.Rank] {
			counted[header.Rank] = true
			count++
		}
		return false
	})
	return count
}

// endsAStall reports whether finality has stood still, and the node has lacked a quorum's word meanwhile. Rounds that
// go on without finalizing are no stall: on a busy network they are common, and small blocks would add to its backlog.
func (p *Pacemaker) endsAStall(finalized *Block, unsureSlot beacon.Slot) bool {
	since := finalized.turn.Slot()
	return finalized.hasPayload && p.turn.Slot() >= since+StallSlots && unsureSlot > since
}

// FillForMs is how long the engine may go on adding transfers to a payload. A healthy one needs less. A slow one
// stops short, since a part of a backlog now is better than a missed turn.
//
// The time grows with the proposer's window. If it did not, a busy network would carry less in each block just as its
// blocks came further apart.
func (p *Pacemaker) FillForMs() uint32 {
	const usualMs, msPerLargeTurn, msPerSlackTurn = 400, 50, 125
	return usualMs + msPerLargeTurn*uint32(p.largeBlockTurns(p.chain.Head())) + msPerSlackTurn*uint32(p.slackTurns())
}
