package core

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file and fillers_head.go are all that versions 1 and 2 of the rules need beyond version 3 (docs/old-rules.md). While a
// round is stalled, their chains grow by *fillers*, which are blocks that open no round. A release that no longer follows
// those versions can delete both files, and each call of what they define.
//
// Nothing can be dropped until something is final, so fillers come more rarely as their round ages. Each doubling of its
// age then adds only as many as the last. That is a rule of validity, or a small staker that used all its slots would
// outgrow everyone else.
//
// But fillers are also what settles a split vote, and once a quorum is back that must not wait. So a filler may take any
// slot if it shows that a quorum is here.
const (
	// fullRateMs is how long a round has a filler in every slot, which is a little over an hour.
	fullRateMs = 4_096_000
	// presenceSlots is how long a here certificate shows that. Where aggregators fail, one forms only every 8 slots.
	presenceSlots = 16
	// fillerGapTurns is the least time from a block to a filler on it.
	fillerGapTurns = beacon.TurnsPerSlot
	// LateFillerTransfersMax is 128 transfers a second if only half the slots have a block.
	LateFillerTransfersMax = 512
)

// fillerState is what the core keeps for these versions alone.
type fillerState struct {
	// settling is [Core.isSettling], as of the last choice of a head.
	settling bool
	spoiled  spoiledRanks
	// presence is the newest here certificate, for a filler that needs one.
	presence *beacon.Vote
}

// hasFillers reports whether n's era has them.
func (n *node) hasFillers() bool { return n.childVersion(false).HasFillers() }

// gapTurns returns the least time from a block to an opener on it, which here is a turn more for each rank.
func gapTurns(rank beacon.Rank) beacon.Turn {
	return openerGapTurns + beacon.Turn(rank-beacon.FirstRank)
}

// attachFiller gives a filler what its chain's opener has.
func (c *Core) attachFiller(n *node) {
	n.openedIn, n.openerRank = n.parent.openedIn, n.parent.openerRank
	if n.secondFiller = n.parent.secondFiller; c.noteFiller(n) {
		n.secondFiller = n
	}
}

// checkFiller holds a block that opens no round against its parent, and any other against a here certificate.
//
// A filler has no backups: it takes the first turn of a slot. Otherwise a third of
// the stake, which would find a turn of its own almost at once, could grow a fork nearly as fast as
// the rest, and the longest chain would no longer settle a split vote.
func (c *Core) checkFiller(parent *node, block *beacon.Block) error {
	switch header, payload := &block.Header, block.Payload(); {
	case header.Opens():
	case !parent.hasFillers():
		return errNoRank
	case len(block.Body.Closings) > 0:
		return errors.New("it closes an era, but has no rank")
	case header.TurnInSlot != 0 || header.Turn() < parent.header.Turn()+fillerGapTurns:
		return fmt.Errorf("it opens no round, so it must begin a slot, and be a slot after its parent in slot %d", parent.header.Slot)
	case payload != nil && parent.isLate(header.Slot) && len(payload.Body.Transfers) > LateFillerTransfersMax:
		return fmt.Errorf("it is a late filler with over %d transfers", LateFillerTransfersMax)
	}
	return c.checkPresence(parent, block)
}

// dueFiller is [Core.dueProposal] while no round can be opened.
func (c *Core) dueFiller() (proposal Propose, due bool) {
	if !c.head.hasFillers() {
		return proposal, false
	}
	turn := (c.turn - c.leadTurns()).Slot().FirstTurn()
	return c.proposal(c.head.header.Position, 0, turn), turn >= c.head.header.Turn()+fillerGapTurns && c.mayFill(turn.Slot())
}

// presenceFor returns the here certificate that a proposal needs, if it needs one.
func (c *Core) presenceFor(parent *node, p Propose) []beacon.Vote {
	if presence := c.fillers.presence; presence != nil && p.Rank == 0 && c.needsPresence(parent, p.Slot) {
		return []beacon.Vote{*presence}
	}
	return nil
}

// fillerSizeLimit has room for an ordinary day's load. The next opener often passes a filler over, and if the network
// is cut in two, nothing can be final until the lesser side has fetched all the fillers of the other.
func (c *Core) fillerSizeLimit() uint32 {
	if c.outnumbered() {
		return wholeTransfersMax
	}
	return LateFillerTransfersMax
}

// outnumbered reports whether at most half of the stake has been heard from lately. The rest may be growing
// a longer chain behind a cut, and whatever our fillers hold would then have to be fetched by them and undone
// by us before anything became final. So they are kept small too, and transfers wait in the mempool.
func (c *Core) outnumbered() bool {
	committee := c.verifier.Newest()
	return c.slot >= c.lease.quietSlot || committee.Stake(c.voters.in(committee)) <= committee.Total()/2
}

// isNewFiller reports whether a block is a filler of about now that gossip carries. Those always stay too, since
// one may be all that leads to the chain that settles the round.
func (c *Core) isNewFiller(header *beacon.Header) bool {
	const keptSlots = 2
	return !header.Opens() && header.Slot+keptSlots >= c.slot && c.begun(header.Slot) && c.wasGossiped(header)
}

// needsPresence reports whether a filler on n may take a slot only with a here certificate.
func (c *Core) needsPresence(n *node, slot beacon.Slot) bool {
	ageMs := uint64(slot-min(slot, n.opening().Slot)) * c.config.Clock.SlotMs
	return slot%(1<<bits.Len64(ageMs/fullRateMs)) != 0
}

// showsPresence reports whether a certificate, which may be nil, lets a filler on n take a slot.
func (n *node) showsPresence(certificate *beacon.Vote, slot beacon.Slot) bool {
	if certificate == nil {
		return false
	}
	s := certificate.Statement
	return s.Kind == beacon.Here && s.Position == n.header.Position && max(s.Slot, slot)-min(s.Slot, slot) <= presenceSlots
}

// checkPresence requires a block to have a here certificate exactly if it needs one.
func (c *Core) checkPresence(parent *node, block *beacon.Block) error {
	slot, presence := block.Header.Slot, block.Body.Presence
	switch needed := !block.Header.Opens() && c.needsPresence(parent, slot); {
	case !needed && len(presence) > 0:
		return errors.New("it has a here certificate, and needs none")
	case needed && (len(presence) == 0 || !parent.showsPresence(&presence[0], slot)):
		return errors.New("its round has stalled for so long that a filler in its slot needs a recent here certificate")
	}
	return nil
}

// isLate reports whether a filler on n in a slot must be small.
//
// Honest ones are small by then anyway. Others can be dated in any past slot of their maker's, on each of the forks that
// a node stores, and after a cut one side must execute all that the other has taken.
func (n *node) isLate(slot beacon.Slot) bool { return slot >= n.opening().Slot+stallSlots }

// mayFill reports whether this node could make a filler on its head in a slot.
func (c *Core) mayFill(slot beacon.Slot) bool {
	return !c.needsPresence(c.head, slot) || c.head.showsPresence(c.fillers.presence, slot)
}

// keepPresence remembers the newest here certificate of the node's position.
func (c *Core) keepPresence(certificate *beacon.Vote) {
	s := certificate.Statement
	if s.Position != c.certificates.position || !c.begun(s.Slot) {
		return
	}
	// One from the future was kept under a clock that has been put back since.
	if old := c.fillers.presence; old == nil || old.Statement.Position != s.Position || old.Statement.Slot < s.Slot || !c.begun(old.Statement.Slot) {
		c.fillers.presence = certificate
	}
}
