package core

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A block's budget is a count of transfers and a time, and both are decided in this file. The engine only obeys.
// Neither is a rule: nobody checks them.

const (
	// wholeTransfersMax is few enough to be gossiped whole. While mempools differ, any larger block needs a round trip more.
	wholeTransfersMax = 64
	// stallSlots is how long finality must stand still before the chain counts as stalled.
	stallSlots = 8
	// shrunkRounds is how many later rounds a late block still counts in.
	shrunkRounds = 2
	// earlierLateMax leaves room for twice the peak, so validators who make their own blocks late on
	// purpose cannot hold later rounds below it.
	earlierLateMax = 2
)

// roomAfterLate is the room in an opener after so many late blocks.
var roomAfterLate = [...]uint32{ledger.TransfersMax, 8192, 4096, 1024, wholeTransfersMax}

// sizeLimit is how many transfers the node's block for a duty should hold.
//
// Most of what a round costs does not depend on its transfers, so a network that is short of time does best with few
// and large blocks. An opener is therefore full, unless size is what delays blocks: a proposer announced its block, and
// that had still not arrived when a backup's turn came. Each such block makes the next smaller, until one gets through.
//
// The first openers after a stall are small too. After a cut or a power loss mempools differ, so a full one would
// take seconds to spread, and all the transfers of the stall wait for it.
func (c *Core) sizeLimit(duty beacon.Duty) uint32 {
	if c.endsAStall() {
		return wholeTransfersMax
	}
	earlier := 0
	for n, rounds := c.head, 0; n != nil && rounds < shrunkRounds; n, rounds = n.parent, rounds+1 {
		earlier += c.lateOpeners(n.header.Position, n.header.Rank)
	}
	late := c.lateOpeners(duty.Position, duty.Rank) + min(earlier, earlierLateMax)
	if late == 0 {
		// Beyond the usual room, blocks at most double. The engine keeps to the limits of the version and of its machine.
		return min(max(roomAfterLate[0], 2*c.head.largestLately()), ledger.TransfersMaxEver)
	}
	return roomAfterLate[min(late, len(roomAfterLate)-1)]
}

// largestLately is the most transfers in n and the two blocks before it. A proposer who follows itself has had no link to
// wait for, and so makes a small block between large ones.
func (n *node) largestLately() (transfers uint32) {
	for left := 3; n != nil && left > 0; n, left = n.parent, left-1 {
		transfers = max(transfers, n.transfers)
	}
	return transfers
}

// lateOpeners counts the ranks before a given one that have announced a payload for a position. If the given rank
// is needed, their blocks did not arrive in time.
func (c *Core) lateOpeners(position beacon.Position, before beacon.Rank) (count int) {
	var counted [beacon.Ranks + 1]bool
	for header := range c.seenLately {
		if header.Position == position && header.Rank < before && !header.Payload.IsZero() && !counted[header.Rank] {
			counted[header.Rank] = true
			count++
		}
	}
	return count
}

// endsAStall reports whether finality has stood still, and the node has lacked a quorum's word meanwhile. Rounds that
// go on without finalizing are no stall: on a busy network they are common, and small blocks would add to its backlog.
func (c *Core) endsAStall() bool {
	finalized := &c.tree.root.header
	return !finalized.Payload.IsZero() && c.slot >= finalized.Slot+stallSlots && c.lease.unsureSlot > finalized.Slot
}

// fillForMs is how long the engine may go on adding transfers to a payload. A healthy one needs less. A slow one
// stops short, since a part of a backlog now is better than a missed turn.
//
// The time grows with the proposer's window. If it did not, a busy network would carry less in each block just as its
// blocks came further apart.
func (c *Core) fillForMs() uint32 {
	const usualMs, msPerLargeTurn, msPerSlackTurn = 400, 50, 125
	return usualMs + msPerLargeTurn*uint32(c.largeBlockTurns(c.head)) + msPerSlackTurn*uint32(c.slackTurns())
}
