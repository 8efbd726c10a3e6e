package startup

import (
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// The spans of rule 13, "Head or syncing".
const (
	LeaseSlots   = 2 // At most this far ahead, so that the lease lapses soon after the process dies.
	OverdueSlots = 2
	SilenceSlots = beacon.FreshSlots
	raisesMax    = 16
)

// PauseSlots is the longest that a driver may go without a step before it owes a [Lease.NotePause]. One is asked for in every slot.
const PauseSlots = LeaseSlots

// Lease decides for how long the node's head may be served as the network's. It is not safe for concurrent use.
type Lease struct {
	gate     *Gate
	surveyed bool
	// raises are positions that the head does not reach yet, lowest first.
	raises raises
	// finalized are positions of finalizations whose blocks may be yet to come. A finalization
	// raises no position, but it ends the silence, so it must also count as news of a block.
	finalized raises
	// superseding are positions of finalizations that the engine's head has yet to reach.
	superseding raises
	// backSlot is when the node came back from its last pause, or its engine from a start. What was said of an earlier slot
	// neither shows that the node is in touch, nor vouches for its head.
	backSlot beacon.Slot
	// unsureSlot is the last slot in which the node was out of touch, or had heard of no quorum for too long.
	unsureSlot beacon.Slot
	// behindMs is when something was last found overdue.
	behindMs uint64
	// These are what the last [Lease.Renew] found.
	wasStalled, granted bool
}

// NewLease returns a lease that has lapsed. It goes by the gate's clock and witnesses.
func NewLease(gate *Gate) *Lease { return &Lease{gate: gate} }

// SetSurveyed says whether peers have been asked for their heads since the node was last cut off.
func (l *Lease) SetSurveyed(surveyed bool) { l.surveyed = surveyed }

// NotePause is told that the process has stood still. The slot before counts too, since word of it can only have come during the pause.
func (l *Lease) NotePause() { l.backSlot = max(l.backSlot, max(l.gate.slot, 1)-1) }

// NoteEngineStart is told that the engine has answered under a new name.
func (l *Lease) NoteEngineStart() { l.backSlot = l.gate.slot }

// NoteRaise is told of each position that the node rises to.
func (l *Lease) NoteRaise(position beacon.Position) { l.raises.add(position, l.AwaitedSinceMs()) }

// NoteFinalization is told of each that is the highest yet.
func (l *Lease) NoteFinalization(position beacon.Position) {
	l.finalized.add(position, l.AwaitedSinceMs())
	l.superseding.add(position, l.AwaitedSinceMs())
}

// SupersededMs is when the node learned that a block after the engine's head is final, or zero if it knows of none.
// The lease outlasts that by [OverdueSlots], so that a busy node stays ready, but a read of the head must not.
func (l *Lease) SupersededMs() uint64 {
	if len(l.superseding) == 0 {
		return 0
	}
	return max(l.superseding[0].sinceMs, 1)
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

// ExpireGrace makes all that the head has yet to take in overdue at once.
func (l *Lease) ExpireGrace() {
	for _, awaited := range []raises{l.raises, l.finalized, l.superseding} {
		for i := range awaited {
			awaited[i].sinceMs = 0
		}
	}
}

// AwaitedSinceMs dates something that the head has yet to take in. What a survey turns up, or what
// ends a long silence, was there before the node knew, so it gets no grace.
func (l *Lease) AwaitedSinceMs() uint64 {
	if !l.surveyed || l.gate.slot >= max(l.gate.quietSlot, SilenceSlots) {
		return 0
	}
	return l.gate.nowMs
}

// overdueMs returns when something better than the head will have awaited validation for too long.
func (l *Lease) overdueMs(head Head) uint64 {
	reach := head.Reach
	l.raises = slices.DeleteFunc(l.raises, func(r raise) bool { return !reach.Less(r.position) })

	sinceMs := uint64(math.MaxUint64)
	if len(l.raises) > 0 {
		sinceMs = l.raises[0].sinceMs
	} else if reach.Less(l.gate.chain.Position()) {
		sinceMs = 0 // The head has fallen back.
	}
	l.finalized = slices.DeleteFunc(l.finalized, func(r raise) bool {
		return r.position.Less(reach) || !head.Finalized.Less(r.position)
	})
	if len(l.finalized) > 0 {
		sinceMs = min(sinceMs, l.finalized[0].sinceMs)
	}
	if head.Executing {
		sinceMs = min(sinceMs, head.ExecutingSinceMs)
	}
	if sinceMs == 0 || sinceMs == math.MaxUint64 {
		return sinceMs
	}
	return sinceMs + OverdueSlots*l.gate.clock.SlotMs
}

// behind reports whether something is overdue, or the head has yet to take in what came while something was.
// So a node that catches up names no block on the way. What comes later has its grace, or a busy node would never serve again.
func (l *Lease) behind(overdueMs uint64) bool {
	if l.behindMs = min(l.behindMs, l.gate.nowMs); l.gate.nowMs >= overdueMs { // The clock may have been put back.
		l.behindMs = l.gate.nowMs
		return true
	}
	return !l.granted && overdueMs <= l.behindMs+OverdueSlots*l.gate.clock.SlotMs
}

// silent reports whether the node lacks recent word from more than a third of the stake.
func (l *Lease) silent() bool {
	l.backSlot = min(l.backSlot, l.gate.slot) // The clock may have been put back.
	g := l.gate
	heard := g.slot < g.quietSlot && g.quietSlot >= l.backSlot+SilenceSlots
	return !heard || !g.trust.confirmed || g.nowMs < g.clock.GenesisMs
}

// StallSlot is when the newest notarized block will be too old to vouch for a head.
func StallSlot(notarizedSlot beacon.Slot) beacon.Slot { return notarizedSlot + SilenceSlots }

// stalled reports whether the node lacks a quorum's word on where the head is.
//
// Here votes are no such word. They name no block, both sides of a cut can have a third of them, and their signers may
// be attackers, or have lost their disks. Nor is a notarization from before the node was last out of touch, since
// what a pause or a cut has held up arrives oldest first.
func (l *Lease) stalled(silent bool, notarizedSlot beacon.Slot) bool {
	if silent || !l.surveyed || l.gate.slot >= StallSlot(notarizedSlot) {
		l.unsureSlot = l.gate.slot
	}
	stalled := notarizedSlot+1 < l.unsureSlot || notarizedSlot < l.backSlot
	if l.wasStalled && !stalled {
		l.ExpireGrace() // The quorum may be on another fork, and the head any length behind it.
	}
	l.wasStalled = stalled
	return stalled
}

// Head is how far the node's chain has got.
type Head struct {
	// Reach is the highest position that a child of the head could have, and Finalized is the finalized block's.
	Reach, Finalized beacon.Position
	// Executed is the position of the block that the engine is to call its head, or zero if it has yet to execute that.
	Executed beacon.Position
	// NotarizedSlot is that of the newest block known to be notarized.
	NotarizedSlot beacon.Slot
	// Executing says that the head, or a better block, has awaited the engine since ExecutingSinceMs.
	Executing        bool
	ExecutingSinceMs uint64
	// Stopped says why the core serves nothing in any case. It is usually empty.
	Stopped readiness.Reason
}

// Grant is the answer of rule 13, "Head or syncing".
type Grant struct {
	// UntilMs is zero if there is no lease, and Syncing then says why.
	UntilMs uint64
	Syncing readiness.Reason
	// Stalled says that no notarization is recent enough to vouch for the head. The lease then shows only that the
	// node is in touch: the engine takes transfers under it, and names no head.
	Stalled bool
	// StalledSinceMs is when the newest notarization became too old. It is zero if that is still to come.
	StalledSinceMs uint64
	// InTouchUntilMs is zero unless a stall would begin at UntilMs. The lease then goes on as a stalled one until this time,
	// so that the node does not seem cut off while the first lease of the stall is on its way.
	InTouchUntilMs uint64
}

// Renew applies the rule. The first time that nothing is overdue, it also lets the gate know that the node has caught up.
func (l *Lease) Renew(head Head) (grant Grant) {
	g, silent := l.gate, l.silent()
	grant.Stalled = l.stalled(silent, head.NotarizedSlot)
	stallMs := g.clock.StartMs(StallSlot(head.NotarizedSlot))
	if grant.Stalled && stallMs <= g.nowMs {
		grant.StalledSinceMs = stallMs
	}
	overdueMs := l.overdueMs(head)
	l.superseding = slices.DeleteFunc(l.superseding, func(r raise) bool { return !head.Executed.Less(r.position) })
	if l.surveyed && g.nowMs < overdueMs {
		g.caughtUp = true
	}
	switch clockFault, behind := g.clockFault(), l.behind(overdueMs); {
	case !head.Stopped.IsZero():
		grant.Syncing = head.Stopped
	case !clockFault.IsZero():
		grant.Syncing = clockFault
	case !l.surveyed:
		grant.Syncing = readiness.Peers.Because("asking peers for their heads")
	case behind:
		grant.Syncing = readiness.Behind.Because("newer blocks are yet to be fetched or executed")
	case silent:
		grant.Syncing = readiness.Peers.Because("no recent word from more than a third of the stake")
	default:
		grant.UntilMs = min(g.clock.StartMs(min(g.slot+LeaseSlots, g.quietSlot)), overdueMs)
		if !grant.Stalled && stallMs < grant.UntilMs {
			grant.UntilMs, grant.InTouchUntilMs = stallMs, grant.UntilMs
		}
	}
	l.granted = grant.UntilMs != 0
	return grant
}
