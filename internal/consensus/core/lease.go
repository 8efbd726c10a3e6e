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
	// unseenFrom is the last slot in which the node was out of touch, and zero once its head is known to be newer.
	unseenFrom beacon.Slot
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

func (l *lease) hear(slot beacon.Slot) { l.quietSlot = max(l.quietSlot, slot+silenceSlots) }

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
// ends a long silence such as a pause, was there before the node knew, so it gets no grace.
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

// seesChainGrow reports whether a node that was out of touch has the chain that the others are extending.
//
// Here votes name a position and no block. In a stall the position stays as it was, so they are just as true for a node
// that lacks an hour of fillers. A new filler of another node's does show the chain, since its ancestors come with it.
// But that node may have been cut off too, so a higher block whose ancestors are still to come counts against it. Any
// validator can make one up, so it counts only for a while.
func (c *Core) seesChainGrow() bool {
	head, from := &c.head.header, c.lease.unseenFrom
	higher := func(h heldBlock) bool {
		return c.tree.nodes[h.block.Header.Parent] == nil && h.block.Header.Height > head.Height
	}
	switch {
	case head.Slot < from, c.slot < from+gossipSlots && slices.ContainsFunc(c.inbox.held, higher):
		return false
	case slices.Contains(c.config.Keys, head.Proposer):
		return c.verifier.Newest().Blocks(c.voter.signers) // There may then be nobody else.
	}
	return true
}

// announce applies rule 13 ("Head or syncing"), and tells the engine of any change.
func (c *Core) announce() {
	root, clock := c.tree.root, c.config.Clock
	choice := ForkChoice{
		Head: c.head.ref(), HeadPayload: c.head.header.Payload,
		Finalized: root.ref(), FinalizedPayload: root.header.Payload,
		Halt: c.halted(), ClockBehind: c.clockBehind(),
		EmptySlot: c.emptySlot(), Stalled: c.slot >= c.certificates.notarizedSlot+silenceSlots,
	}
	if certified := c.certifiedPayloads(); len(certified) > 0 {
		choice.Certified = certified[0].hash
		choice.Contested = slices.ContainsFunc(certified, func(n *node) bool { return n.extends != certified[0].extends })
	}
	overdueMs, quietMs := c.overdueMs(), clock.StartMs(c.lease.quietSlot)
	if c.lease.surveyed && c.nowMs < overdueMs {
		c.voter.caughtUp = true
	}
	silent := c.nowMs >= quietMs || c.lease.quietSlot == 0 || !c.trust.confirmed || c.nowMs < clock.GenesisMs
	if silent || !c.lease.surveyed {
		c.lease.unseenFrom = c.slot
	} else if !choice.Stalled || c.seesChainGrow() {
		c.lease.unseenFrom = 0
	}
	switch clockFault := c.clockFault(); {
	case choice.Halt != "":
		choice.Syncing = readiness.Halted.Because(choice.Halt)
	case !clockFault.IsZero():
		choice.Syncing = clockFault
	case !c.lease.surveyed:
		choice.Syncing = readiness.Peers.Because("asking peers for their heads")
	case c.nowMs >= overdueMs:
		choice.Syncing = readiness.Behind.Because("newer blocks are yet to be fetched or executed")
	case silent:
		choice.Syncing = readiness.Peers.Because("no recent word from more than a third of the stake")
	case c.lease.unseenFrom != 0:
		choice.Syncing = readiness.Behind.Because("voting has stalled, and it waits for a new block to show that it has the others' chain")
	default:
		choice.LeaseUntilMs = min(clock.StartMs(c.slot+leaseSlots), overdueMs, quietMs)
	}
	if choice != c.announced {
		c.announced = choice
		c.emit(choice)
	}
}
