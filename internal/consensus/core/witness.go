package core

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file is the part of rule 16, "Clocks", that asks for witnesses.
//
// To a quorum that has rebooted, one fast clock looks just like a blackout, and its here votes would confirm each other.
// Only a validator that stayed up can tell the two apart. The chain has stalled for it, so it signs a here vote in every
// slot, with the true time. A node that is unsure of its clock therefore holds a hearing before it signs anything:
//
//	start   in touch
//	  |--------|------ hearing ------|-- here votes, unless a tenth of the stake has signed an earlier time
//
// Votes that were signed before a blackout show an earlier time too, and anyone can replay them. So only a vote that its
// signer's own host has just sent counts. Package route sees to that.
const (
	// hearingSlots lets a witness notice the stall, and then gives it three chances to be heard.
	hearingSlots = hereAfterSlots + 3
	// longHearingSlots is the wait for a validator that is connected and unheard. It has an end, because a host that stays
	// silent for good must not keep a blackout from ending.
	longHearingSlots = 16
	// touchSlots is how long a node is in touch after a host's word. In a stall, each host that is up speaks in every slot.
	touchSlots = 3
	// witnessDivisor is the part of the stake that must dissent.
	witnessDivisor = 10
	// dissentMs is how long after its slot's end a vote shows another time. It allows for clocks, and as much for a slow link.
	dissentMs = 2 * ClockToleranceMs
)

// HostHeard is word that the host of some validators has just sent to this node itself, so that it is no replay.
type HostHeard struct {
	Keys []bls.PublicKey
	// Unsure says that the host has rebooted or jumped too, and nobody has confirmed its clock since.
	Unsure bool
	// Signed says that the keys have signed a here vote for Slot, and that it has been verified.
	Signed bool
	Slot   beacon.Slot
	// InReach says instead that these are all the keys whose hosts are connected, whether or not they have spoken.
	InReach bool
}

// hearing is what other validators have told a node that is unsure of its clock.
type hearing struct {
	// fromSlot is the first that began after the node jumped, by the old time. A vote that was then on its way may be from
	// one who has jumped since, and two such nodes would hold each other silent for good.
	fromSlot  beacon.Slot
	beganMs   uint64     // Zero while the node is out of touch.
	era       beacon.Era // That in which it began. Until the node knows a witness's era, it cannot hear that witness.
	wordMs    uint64     // When a host last spoke.
	heard     map[bls.PublicKey]testimony
	inReach   map[bls.PublicKey]bool
	over      bool
	overruled bool // A tenth of the stake dissents.
}

// testimony is a witness's vote for a slot that had ended behindMs before, by our clock. The zero value does not dissent.
type testimony struct {
	slot     beacon.Slot
	behindMs int64
}

func (e HostHeard) applyTo(c *Core) error {
	h := &c.trust.hearing
	if !c.needsWitnesses() {
		return nil
	}
	if e.InReach {
		h.inReach = make(map[bls.PublicKey]bool, len(e.Keys))
		for _, key := range e.Keys {
			h.inReach[key] = true
		}
		return nil
	}
	if h.heard == nil {
		h.heard = make(map[bls.PublicKey]testimony)
	}
	h.wordMs = c.nowMs
	given := testimony{slot: e.Slot, behindMs: int64(c.nowMs) - int64(c.config.Clock.StartMs(min(e.Slot, c.slot)+1))}
	for _, key := range e.Keys {
		// Dissent stands until its signer agrees. It outlasts a cut, and a reboot of the witness.
		held := h.heard[key]
		if e.Signed && given.behindMs <= dissentMs {
			held = testimony{}
		} else if e.Signed && !e.Unsure && e.Slot >= h.fromSlot {
			held = given
		}
		h.heard[key] = held
	}
	return nil
}

// shift keeps what was heard true after a step of the clock. A step ahead needs a new hearing, since those who agreed no longer do.
func (h *hearing) shift(jump ClockJumped) {
	for key, held := range h.heard {
		if held != (testimony{}) {
			h.heard[key] = testimony{slot: held.slot, behindMs: held.behindMs + jump.ByMs - jump.SleptMs}
		} else if jump.ByMs > 0 {
			delete(h.heard, key)
		}
	}
	if h.wordMs != 0 {
		h.wordMs = uint64(max(int64(h.wordMs)+jump.ByMs-jump.SleptMs, 0))
	}
	if h.beganMs = uint64(max(int64(h.beganMs)+jump.ByMs, 0)); jump.ByMs > 0 {
		h.beganMs = 0
	}
}

// unsure reports whether the machine has rebooted or its clock has jumped, and nobody has confirmed the clock since.
func (t *clockTrust) unsure() bool {
	return !t.confirmed && (!t.agreed || max(t.driftMs, -t.driftMs) > ClockToleranceMs)
}

// needsWitnesses reports whether a validator's clock may be far enough ahead for a witness to tell.
func (c *Core) needsWitnesses() bool {
	return c.trust.unsure() && c.trust.gapEndMs > c.reachedMs()+dissentMs && c.voter.signers.Count() > 0
}

// awaitsWitnesses reports whether the hearing is still open, or has gone against the clock.
func (c *Core) awaitsWitnesses() bool {
	h := &c.trust.hearing
	return c.needsWitnesses() && (!h.over || h.overruled)
}

// asksWitnesses reports whether the node should dial hosts to hear them. While a quorum is at work, its next certificate will do.
func (c *Core) asksWitnesses() bool {
	stalled := c.slot >= c.certificates.notarizedSlot+hereAfterSlots
	return c.awaitsWitnesses() && stalled && (c.lease.surveyed || c.trust.hearing.beganMs != 0)
}

// weighWitnesses brings the hearing up to date.
func (c *Core) weighWitnesses() {
	h, set := &c.trust.hearing, c.verifier.Newest()
	if !c.needsWitnesses() {
		*h = hearing{}
		return
	}
	// Silence says nothing to a node that hears no host: its network may be down, or the chain may have yet to stall.
	// Nor are its here votes of any use then, unless it has so much stake that they let it take transfers.
	if c.nowMs >= h.wordMs+touchSlots*c.config.Clock.SlotMs && (!c.lease.surveyed || !set.Blocks(c.voter.signers)) {
		h.beganMs = 0
	} else if h.beganMs == 0 || h.era != set.Era {
		h.beganMs, h.era = c.nowMs, set.Era
	}
	heard, dissent, awaited := c.countWitnesses()
	tenth := (set.Total()-1)/witnessDivisor + 1
	h.overruled = dissent >= tenth
	// In a large network the node has asked only a sample by the usual end. If that holds half the dissent that it
	// takes, the hearing lasts until every host has been asked.
	slots := uint64(hearingSlots)
	if dissent > heard/(2*witnessDivisor) {
		slots += uint64(set.Size()) / beacon.HostsAskedPerSlot
	}
	if dissent+awaited >= tenth {
		slots = max(slots, longHearingSlots)
	}
	h.over = set.Total()-heard+dissent < tenth || h.beganMs != 0 && c.nowMs >= h.beganMs+slots*c.config.Clock.SlotMs
}

// countWitnesses returns the stake that is ours or has been heard, that of it which dissents, and the rest that is in reach.
// A time before one that is known to have come is no dissent: that clock is slow.
func (c *Core) countWitnesses() (heard, dissent, awaited ledger.Amount) {
	for i, member := range c.verifier.Newest().Members {
		given, spoke := c.trust.hearing.heard[member.Key]
		if spoke || c.voter.signers.Has(i) {
			heard += member.Stake
		} else if c.trust.hearing.inReach[member.Key] {
			awaited += member.Stake
		}
		if given.behindMs > dissentMs && c.config.Clock.StartMs(given.slot+1) > c.reachedMs() {
			dissent += member.Stake
		}
	}
	return heard, dissent, awaited
}
