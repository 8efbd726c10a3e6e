package core

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file says when a block may be made, and by whom (rules 2 and 5, "Blocks" and "Proposing").
//
// Each round has its own ranking of proposers, as in the Internet Computer's consensus. The first rank may
// date its block three turns after the parent, and each later rank one turn after that. But a block takes
// longer to spread than a turn lasts, so if each used its earliest turn there would be three rivals in every
// round. Honest proposers therefore leave a window of four turns to one who has voted lately, and of only
// one turn to one who has not:
//
//	turn    0       1  2  3        4  5  6  7  8  9  10  11
//	rank    parent        1        2           3
//	                      silent   online      online
//	window                [-----)  [--------)  [----------)
//
// Here rank 2 proposes in turn 4, and rank 3 only if it has seen no block by turn 8. Nodes need not
// agree on who is online. If they differ, a block is made that was not needed, or comes a little late.
// Every rank gets a window. If a long one passed over some ranks, a few silent validators could have all
// the windows of a round, and nobody would ever open it.
//
// If the parent comes late, all the windows move with it, and the lowest rank wins whatever its turn. Were
// they fixed by the parent's date, a proposer could skip the honest ranks of the next round by publishing
// late, fill one of its own among them, and do so again for ever (journal/turns-attacked.md).
const (
	// openerGapTurns is the least time from a block to a child that opens a round.
	openerGapTurns = 3
	// fillerGapTurns is the same for a child that opens none.
	fillerGapTurns = beacon.TurnsPerSlot
	// windowTurns allows for a block to reach the next candidate.
	windowTurns = 4
	// The window after a large block has a turn more for each transfersPerTurn in that, up to twice its length.
	transfersPerTurn = 2048
	// onlineSlots is how many slots' votes show who is online.
	onlineSlots = 3
)

// gapTurns returns the least time from a block to a child of some rank that opens a round.
func gapTurns(rank beacon.Rank) beacon.Turn {
	return openerGapTurns + beacon.Turn(rank-beacon.FirstRank)
}

// checkTiming holds a header's turn and rank against its parent's turn.
//
// A block that opens no round has no backups: it takes the first turn of a slot. Otherwise a third of
// the stake, which would find a turn of its own almost at once, could grow a fork nearly as fast as
// the rest, and the longest chain would no longer settle a split vote.
func checkTiming(parent, header *beacon.Header) error {
	switch turn := header.Turn(); {
	case !header.Opens() && (header.TurnInSlot != 0 || turn < parent.Turn()+fillerGapTurns):
		return fmt.Errorf("it opens no round, so it must begin a slot, and be a slot after its parent in slot %d", parent.Slot)
	case !header.Opens():
		return nil
	case turn < parent.Turn()+gapTurns(header.Rank):
		return fmt.Errorf("it has rank %d, but is less than %d turns after its parent in slot %d",
			header.Rank, gapTurns(header.Rank), parent.Slot)
	}
	return nil
}

// window is the turns that are left to one candidate: from its own, until the next candidate's.
type window struct {
	rank        beacon.Rank
	from, until beacon.Turn
}

// nextPosition returns the position that a block on the head could open now, if there is one. An opener is
// nearly always notarized, so for a while its child need not wait to hear of that, and is early.
func (c *Core) nextPosition() (position beacon.Position, opens, early bool) {
	position, certificate := c.reach(c.head)
	switch {
	case position.Less(c.certificates.position):
	case certificate != nil:
		return position, true, false
	case c.head.header.Opens() && c.expectsNotarization():
		return position.NextRound(), true, true
	}
	return c.head.header.Position, false, false
}

// expectsNotarization reports whether the head, an opener, is still likely to be notarized without the help of
// a filler. It gets only a slot, since a hostile first rank can hold its round open until the first filler.
func (c *Core) expectsNotarization() bool { return c.turn < c.entered.turn+fillerGapTurns }

// entry is when the head's position was first opened here. Waits for its notarization run from then, and not
// from the head's own arrival, or a proposer could renew them with one slightly better opener after another.
type entry struct {
	position beacon.Position
	turn     beacon.Turn
}

// startWindows begins the first rank's window whenever there is a new head, or a new position to open on it.
func (c *Core) startWindows(previous *node) {
	if opened := c.head.header.Position; opened != c.entered.position {
		c.entered = entry{position: opened, turn: c.head.admittedIn}
	}
	position, _, _ := c.nextPosition()
	if head := c.head; head != previous || position != head.next {
		if head.next, head.readyIn = position, c.turn; c.voter.proposed.has(c.turn) {
			head.readyIn++ // A second block in this turn would be an offence.
		}
	}
	if reach, _ := c.reach(c.head); reach != c.reached.position {
		parent := c.head.last(func(n *node) bool { return n.header.Position.Less(reach) }) // The head may have opened it.
		c.reached = entry{position: reach, turn: cmp.Or(parent, c.head).firstTurn()}
	}
}

// deferWindows is told of an opener's arrival. If the position is still unopened here and its windows are not running
// on that parent, they begin no sooner than now. Time in which no honest rank could build on the parent must not count,
// or a backup could keep the parent's notarization to itself until its own rank was due, and do so in round after round.
//
// Only the first child counts. If each did, a series of them would keep an honest backup's block from ever falling due.
func (c *Core) deferWindows(parent *node, position beacon.Position) {
	if !parent.opened.Less(position) {
		return
	}
	parent.opened = position
	if c.head.header.Position.Less(position) && (parent != c.head || parent.next != position) {
		parent.readyIn = max(parent.readyIn, c.turn)
	}
}

// setTurn follows the clock. If that went back, so do the waits that began under it (rule 16, "Clocks").
func (c *Core) setTurn(turn beacon.Turn) {
	if turn < c.turn {
		c.entered.turn, c.reached.turn = min(c.entered.turn, turn), min(c.reached.turn, turn)
		for _, n := range c.tree.nodes {
			n.admittedIn, n.readyIn, n.askedIn = min(n.admittedIn, turn), min(n.readyIn, turn), min(n.askedIn, turn)
		}
	}
	c.turn = turn
}

// firstTurn returns the first rank's turn to open a position on n.
func (n *node) firstTurn() beacon.Turn { return max(n.header.Turn()+openerGapTurns, n.readyIn) }

// windowsFrom returns the turn in which the windows to open a position on a parent begin.
//
// Once a head has had the certificate for that position, the windows run on whatever the parent. Otherwise they would
// begin again with each filler that a proposer had kept back, and whenever a parent was trimmed and fetched anew.
func (c *Core) windowsFrom(parent *node, position beacon.Position) beacon.Turn {
	if position == c.reached.position {
		return c.reached.turn
	}
	return parent.firstTurn()
}

// windowAt returns the window that covers a turn, among those to open a position on a parent.
// For a turn that is too soon, it is the first. When every rank has had its turn, the first has another.
func (c *Core) windowAt(parent *node, position beacon.Position, turn beacon.Turn) window {
	cycle := c.windowsFrom(parent, position)
	w := c.windowOf(parent, position, beacon.FirstRank, cycle)
	for w.until <= turn {
		if w.rank < beacon.Ranks {
			w = c.windowOf(parent, position, w.rank+1, w.until)
			continue
		}
		cycle = turn - (turn-cycle)%(w.until-cycle)
		w = c.windowOf(parent, position, beacon.FirstRank, cycle)
	}
	return w
}

// windowOf returns a rank's window, given the turn in which it begins.
func (c *Core) windowOf(parent *node, position beacon.Position, rank beacon.Rank, from beacon.Turn) window {
	duty := beacon.Duty{Slot: from.Slot(), Position: position, Rank: rank}
	if c.voters.has(parent.state.Proposer(c.config.Rules, duty)) {
		return window{rank: rank, from: from, until: from + c.windowAfter(parent)}
	}
	return window{rank: rank, from: from, until: from + 1}
}

// windowAfter returns the length of an online candidate's window. A large parent takes a while to commit, and
// its child is likely to be large too, so that child comes late. A backup would then race with it in most rounds,
// and double everyone's work. The window does not widen while rounds end unfinalized, or an attacker with a run
// of them could make each a second longer.
func (c *Core) windowAfter(parent *node) beacon.Turn {
	if c.unfinalizedRounds() > patienceAfterRounds {
		return windowTurns
	}
	transfers := parent.transfers
	if parent.parent != nil { // A builder that began late makes one small block between large ones.
		transfers = max(transfers, parent.parent.transfers)
	}
	return windowTurns + min(beacon.Turn(transfers/transfersPerTurn), windowTurns)
}

// dueTurn returns the turn from which an opener is voted for: when the windows of all earlier candidates
// have ended. A vote for it before then might be followed by one for an earlier candidate's block, and
// whoever notarizes two blocks may finalize neither.
func (c *Core) dueTurn(opener *node) beacon.Turn {
	if opener == nil || opener.parent == nil {
		return 0
	}
	turn := c.windowsFrom(opener.parent, opener.header.Position)
	for rank := beacon.FirstRank; rank < opener.header.Rank; rank++ {
		turn = c.windowOf(opener.parent, opener.header.Position, rank, turn).until
	}
	return turn
}

// isDue reports whether the opener of n's position has had its turn here, or is notarized. Until then it must not
// be the head. Proposers build only on the head, so the ranks before it would make no block, while everyone waited
// out their windows before voting.
func (c *Core) isDue(n *node) bool {
	opening := n.opening()
	opener := c.tree.nodes[opening.Block]
	if opener == nil || opener.due || opener.header.Rank <= beacon.FirstRank || c.certificates.notarization(opening) != nil {
		return true
	}
	turn := c.dueTurn(opener)
	if opener.due = c.turn >= turn; !opener.due {
		c.wakeAt(turn)
	}
	return opener.due
}

// recentVoters is who has notarized or cast `here` for the newest few slots that anyone has. It goes
// by the votes' slots and not by the clock, so that nobody comes to look absent while voting has stalled.
type recentVoters []slotVoters

type slotVoters struct {
	slot      beacon.Slot
	committee *beacon.Committee
	signers   beacon.Bitmap
}

func (r *recentVoters) note(vote *beacon.Vote, committee *beacon.Committee) {
	slot, newest := vote.Statement.Slot, vote.Statement.Slot
	i := slices.IndexFunc(*r, func(v slotVoters) bool { return v.slot == slot && v.committee.Era == committee.Era })
	if i < 0 {
		i, *r = len(*r), append(*r, slotVoters{slot: slot, committee: committee})
	}
	(*r)[i].signers = (*r)[i].signers.Union(vote.Signers)
	for _, v := range *r {
		newest = max(newest, v.slot)
	}
	*r = slices.DeleteFunc(*r, func(v slotVoters) bool { return v.slot+onlineSlots <= newest })
}

// has reports whether a validator looks online. Until any votes have been seen, all do.
func (r recentVoters) has(key bls.PublicKey) bool {
	return len(r) == 0 || slices.ContainsFunc(r, func(v slotVoters) bool {
		place, member := v.committee.Index(key)
		return member && v.signers.Has(place)
	})
}
