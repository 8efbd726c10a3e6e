package core

import (
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// The spans of rule 13, "Head or syncing".
const (
	leaseSlots   = 2 // At most this far ahead, so that the lease lapses soon after the process dies.
	overdueSlots = 2
	silenceSlots = beacon.FreshSlots
	raisesMax    = 16
)

// PauseSlots is the longest that a driver may go without a step before it owes a [Paused]. One is asked for in every slot.
const PauseSlots = leaseSlots

// lease is the evidence that the node's head is the network's.
type lease struct {
	surveyed bool
	// quietSlot is when the node will have heard nothing recent enough. It never falls: what showed
	// that the network had not moved on by some slot is still true after our position rises.
	quietSlot beacon.Slot
	// here holds recent here votes for the node's position, newest first.
	here []hereVotes
	// raises are positions that the head does not reach yet, lowest first.
	raises raises
	// finalized are positions of finalizations whose blocks may be yet to come. A finalization
	// raises no position, but it ends the silence, so it must also count as news of a block.
	finalized raises
	// backSlot is when the node came back from its last pause, or its engine from a start. What was said of an earlier slot
	// neither shows that the node is in touch, nor vouches for its head.
	backSlot beacon.Slot
	// unsureSlot is the last slot in which the node was out of touch, or had heard of no quorum for too long.
	unsureSlot beacon.Slot
	// behindMs is when something was last found overdue.
	behindMs uint64
	// stalled is what [Core.stalled] last found.
	stalled bool
}

type hereVotes struct {
	slot    beacon.Slot
	signers beacon.Bitmap
}

type raise struct {
	position beacon.Position
	sinceMs  uint64
}

type raises []raise

func (rs *raises) add(position beacon.Position, sinceMs uint64) {
	if len(*rs) == raisesMax {
		(*rs)[raisesMax-1].position = position // Keeping the earlier time errs towards syncing.
		return
	}
	*rs = append(*rs, raise{position: position, sinceMs: sinceMs})
}

func (Surveyed) applyTo(c *Core) error {
	c.lease.surveyed = true
	return nil
}

func (Disconnected) applyTo(c *Core) error {
	c.lease.surveyed = false
	return nil
}

func (Paused) applyTo(c *Core) error {
	// The slot before counts too, since word of it can only have come during the pause.
	c.lease.backSlot = max(c.lease.backSlot, max(c.slot, 1)-1)
	return nil
}

func (EngineStarted) applyTo(c *Core) error {
	c.lease.backSlot = c.slot
	return nil
}

func (l *lease) hear(slot beacon.Slot) { l.quietSlot = max(l.quietSlot, slot+silenceSlots) }

func (c *Core) confirmedMs() uint64 {
	if !c.trust.confirmed || c.lease.quietSlot == 0 {
		return 0
	}
	return c.config.Clock.StartMs(c.lease.quietSlot - silenceSlots)
}

// expireGrace makes all that the head has yet to take in overdue at once.
func (l *lease) expireGrace() {
	for _, awaited := range []raises{l.raises, l.finalized} {
		for i := range awaited {
			awaited[i].sinceMs = 0
		}
	}
}

func (l *lease) noteRaise(position beacon.Position, sinceMs uint64) {
	l.here = nil
	l.raises.add(position, sinceMs)
}

// awaitedSinceMs dates something that the head has yet to take in. What a survey turns up, or what
// ends a long silence, was there before the node knew, so it gets no grace.
func (c *Core) awaitedSinceMs() uint64 {
	if !c.lease.surveyed || c.slot >= max(c.lease.quietSlot, silenceSlots) {
		return 0
	}
	return c.nowMs
}

// noteHere finds the newest slot since which more than 1/3 of stake has been at the node's position.
func (c *Core) noteHere(vote *beacon.Vote, committee *beacon.Committee) {
	l, slot := &c.lease, vote.Statement.Slot
	if vote.Statement.Position != c.certificates.position || !c.begun(slot) || slot+silenceSlots <= l.quietSlot {
		return
	}
	l.here = slices.DeleteFunc(l.here, func(h hereVotes) bool { return h.slot+silenceSlots <= c.slot })
	i := 0
	for i < len(l.here) && l.here[i].slot > slot {
		i++
	}
	if i == len(l.here) || l.here[i].slot != slot {
		l.here = slices.Insert(l.here, i, hereVotes{slot: slot})
	}
	l.here[i].signers = l.here[i].signers.Union(vote.Signers)

	var since beacon.Bitmap
	timed := false // The newest slot that over a third have reached bears on the clock, whatever the next set is.
	for _, h := range l.here {
		if since = since.Union(h.signers); !committee.Blocks(since) {
			continue
		}
		if !timed {
			timed = true
			c.confirmClock(h.slot)
			c.noteLag(beacon.Statement{Kind: beacon.Here, Slot: h.slot})
		}
		if c.blocksNextEra(since, committee) {
			l.hear(h.slot)
			return
		}
	}
}

// blocksNextEra reports whether the next era too could finalize nothing without some members of this one.
//
// Once the head is past a boundary, others may hold a closing finalization that has not reached these members, and
// may even be made of their votes. They then show where the network stands only if the next set needs them as well.
func (c *Core) blocksNextEra(members beacon.Bitmap, committee *beacon.Committee) bool {
	next := c.head.state.Next()
	if next == nil || next.Era <= committee.Era {
		return true
	}
	var keys []bls.PublicKey
	for i := range members.All() {
		keys = append(keys, committee.Members[i].Key)
	}
	return next.Blocks(next.Pick(keys))
}

// overdueMs returns when something better than the head will have awaited validation for too long.
func (c *Core) overdueMs() uint64 {
	l := &c.lease
	reach, _ := c.reach(c.head)
	l.raises = slices.DeleteFunc(l.raises, func(r raise) bool { return !reach.Less(r.position) })

	sinceMs := uint64(math.MaxUint64)
	if len(l.raises) > 0 {
		sinceMs = l.raises[0].sinceMs
	} else if reach.Less(c.certificates.position) {
		sinceMs = 0 // The head has fallen back.
	}
	l.finalized = slices.DeleteFunc(l.finalized, func(r raise) bool {
		return r.position.Less(reach) || !c.tree.root.header.Position.Less(r.position)
	})
	if len(l.finalized) > 0 {
		sinceMs = min(sinceMs, l.finalized[0].sinceMs)
	}
	if !c.head.validated {
		sinceMs = min(sinceMs, c.head.arrivedMs)
	} else if n := c.wanted.first(func(n *node) bool { return c.better(n, c.head) }); n != nil {
		sinceMs = min(sinceMs, n.arrivedMs)
	}
	if sinceMs == 0 || sinceMs == math.MaxUint64 {
		return sinceMs
	}
	return sinceMs + overdueSlots*c.config.Clock.SlotMs
}

// behind reports whether something is overdue, or the head has yet to take in what came while something was.
// So a node that catches up names no block on the way. What comes later has its grace, or a busy node would never serve again.
func (c *Core) behind(overdueMs uint64) bool {
	l := &c.lease
	if l.behindMs = min(l.behindMs, c.nowMs); c.nowMs >= overdueMs { // The clock may have been put back.
		l.behindMs = c.nowMs
		return true
	}
	return c.announced.LeaseUntilMs == 0 && overdueMs <= l.behindMs+overdueSlots*c.config.Clock.SlotMs
}

// silent reports whether the node lacks recent word from more than a third of the stake.
func (c *Core) silent() bool {
	l := &c.lease
	l.backSlot = min(l.backSlot, c.slot) // The clock may have been put back.
	return l.quietSlot == 0 || c.slot >= l.quietSlot || l.quietSlot < l.backSlot+silenceSlots ||
		!c.trust.confirmed || c.nowMs < c.config.Clock.GenesisMs
}

// stallSlot is when the newest notarized block will be too old to vouch for a head.
func (c *Core) stallSlot() beacon.Slot { return c.certificates.notarizedSlot + silenceSlots }

// stalled reports whether the node lacks a quorum's word on where the head is.
//
// Here votes are no such word. They name no block, both sides of a cut can have a third of them, and their signers may
// be attackers, or have lost their disks. Nor is a notarization from before the node was last out of touch, since
// what a pause or a cut has held up arrives oldest first.
func (c *Core) stalled(silent bool) bool {
	l := &c.lease
	if silent || !l.surveyed || c.slot >= c.stallSlot() {
		l.unsureSlot = c.slot
	}
	stalled := c.certificates.notarizedSlot+1 < l.unsureSlot || c.certificates.notarizedSlot < l.backSlot
	if l.stalled && !stalled {
		l.expireGrace() // The quorum may be on another fork, and the head any length behind it.
	}
	l.stalled = stalled
	return stalled
}

// announce applies rule 13 ("Head or syncing"), and tells the engine of any change.
func (c *Core) announce() {
	root, clock, silent := c.tree.root, c.config.Clock, c.silent()
	choice := ForkChoice{
		Head: c.head.ref(), HeadPayload: c.head.header.Payload, LedgerHead: c.ledgerHead().hash,
		Finalized: root.ref(), FinalizedPayload: root.header.Payload,
		Halt: c.halted(), ClockBehind: c.clockBehind(),
		EmptySlot: c.emptySlot(), Stalled: c.stalled(silent),
	}
	if certified := c.certifiedPayloads(); len(certified) > 0 {
		choice.Certified = certified[0].hash
		choice.Contested = slices.ContainsFunc(certified, func(n *node) bool { return n.extends != certified[0].extends })
	}
	overdueMs, quietMs := c.overdueMs(), clock.StartMs(c.lease.quietSlot)
	if c.lease.surveyed && c.nowMs < overdueMs {
		c.voter.caughtUp = true
	}
	switch clockFault, behind := c.clockFault(), c.behind(overdueMs); {
	case choice.Halt != "":
		choice.Syncing = readiness.Halted.Because(choice.Halt)
	case c.verifier.retired:
		choice.Syncing = readiness.Behind.Because(c.whyRetired())
	case !clockFault.IsZero():
		choice.Syncing = clockFault
	case !c.lease.surveyed:
		choice.Syncing = readiness.Peers.Because("asking peers for their heads")
	case behind:
		choice.Syncing = readiness.Behind.Because("newer blocks are yet to be fetched or executed")
	case silent:
		choice.Syncing = readiness.Peers.Because("no recent word from more than a third of the stake")
	}
	switch {
	case !choice.Syncing.IsZero():
	case choice.Stalled:
		// This lease shows only that the node is in touch. The engine takes transfers under it, and names no head.
		choice.LeaseUntilMs = min(clock.StartMs(c.slot+leaseSlots), overdueMs, quietMs)
	default:
		choice.LeaseUntilMs = min(clock.StartMs(min(c.slot+leaseSlots, c.stallSlot())), overdueMs, quietMs)
	}
	if choice != c.announced {
		c.announced = choice
		c.emit(choice)
	}
}
