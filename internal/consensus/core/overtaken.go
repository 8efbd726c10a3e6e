package core

import "github.com/larchmont-pay/larchmont/protocol/beacon"

// This file keeps back one of the node's own blocks that could only spoil its round (rule 5, "Proposing").
//
// A node that lags comes to its turn after the others have gone on to a later rank. Its block would still beat that one, so
// everyone who had yet to see the notarization would vote again, and could then finalize neither. The round would be lost
// just when the network is short of time. journal/late-proposers.md has the run that showed it.

// Overtaken reports whether a block whose payload has just been built should be dropped. A hostile backup can show its
// header at any time, so that proves nothing by itself: the node must also have missed its window by its own count.
// This holds only while rounds are ending without the node, so it cannot keep a stall going.
func (c *Core) Overtaken(p Propose) bool {
	parent := c.tree.nodes[p.Parent]
	if parent == nil || !c.roundsAreEnding() {
		return false
	}
	// The others leave one turn at most to a node that has been away, and do not wait for it to execute the parent.
	away := c.voter.wasAway(c.turn) && !c.voters.has(p.Proposer)
	passedOver := away && parent.readyIn > parent.afterGap(parent.admittedIn+1)
	slow := away || c.turn >= p.askedIn+windowTurns
	return c.anySeen(func(other *beacon.Header) bool {
		if other.Parent != p.Parent || other.Position != p.Position || other.Rank <= p.Rank || c.seatOf(other).doubled() {
			return false
		}
		return passedOver || slow && c.turn >= c.rankDueTurn(parent, other)
	})
}

// wasAway reports whether the others are right to take the node for absent: it has not notarized for as long as they
// look back, or has only just begun again.
func (v *voter) wasAway(turn beacon.Turn) bool {
	return v.isSilent(turn) || turn < v.backIn+overdueTurns
}

func (v *voter) isSilent(turn beacon.Turn) bool {
	return turn >= v.notarizedIn+onlineSlots*beacon.TurnsPerSlot
}
