package core

import (
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file is rule 16, "Clocks". Slots, fresh slots and leases are all read off the node's own clock, which
// may be wrong by years. So the core treats its clock as a claim. Until more than a third of the stake has
// been heard to agree with it, the node serves no head and signs nothing but here votes, which are never
// slashable. When the clock is seen to be wrong, everything that was derived from it is dropped.

const (
	// ClockToleranceMs is how far honest clocks are assumed to differ at most.
	ClockToleranceMs = 2000
	// CorrectionMaxMs is the largest jump ahead that a quorum follows by itself. If the new time is wrong the chain halts
	// for that long, and still returns within three epochs.
	CorrectionMaxMs = 35_000
	// gapMaxMs is the longest gap that a node takes from its clock alone, after a reboot.
	gapMaxMs = 14 * 24 * 60 * 60 * 1000

	resumeRemedy = "run `larchmont validator resume`, and restart the consensus process"
)

// AgreedClock is what is known of the last time that a quorum agreed with the node's clock. It may be zero.
type AgreedClock struct {
	// TimeMs is a time that the node has known to have come.
	TimeMs uint64
	// ThisBoot says that the machine has not booted since. DriftMs is then how far its clock is set ahead of the
	// agreed time; see [SetBack].
	ThisBoot bool
	DriftMs  int64
	// Jump is the one for which the node was silent when it last ran, if any.
	Jump Jump
}

// A Jump is a step of the clock, too far ahead for a correction, that nobody has confirmed.
type Jump struct {
	ByMs int64
	// ShownMs is the last that the clock showed after it.
	ShownMs uint64
}

// outlasts reports whether a clock that shows this time after a reboot is likely to be as far ahead as before. It may
// also be right, but then the machine was off for longer than the jump, where otherwise it was off for less.
func (j Jump) outlasts(nowMs uint64) bool {
	return j.ByMs > 0 && nowMs+ClockToleranceMs >= j.ShownMs && nowMs < j.ShownMs+uint64(j.ByMs)
}

// SetBack reports whether a clock is so far behind the agreed time that the old time is kept, though a quorum agrees with the
// new one. A whole quorum can share a slow clock too, and must not need operators when that is put right. Small steps back
// are not kept, since they would add up on a clock that runs fast.
func SetBack(driftMs int64) bool { return driftMs < -CorrectionMaxMs }

// clockTrust is what the node knows about its own clock.
type clockTrust struct {
	// confirmed says that others have agreed with the clock since it was last in doubt.
	confirmed bool
	// certifiedMs is the time of the newest block that a quorum has certified. The true time is no earlier.
	certifiedMs uint64
	// jumpedMs is the size of the jump that put the clock in doubt, if one did.
	jumpedMs int64

	// agreed says that a quorum has agreed with the clock since the machine booted, and driftMs is how far the clock is set
	// ahead of the agreed time. agreedMs is when one last did, or zero if the node has since started or jumped.
	agreed   bool
	driftMs  int64
	agreedMs uint64
	// holdUntilMs ends the silence that follows a jump ahead of the agreed time.
	holdUntilMs uint64
	// knownMs is what the clock showed when it was last confirmed. gapEndMs is when that was, or the start if that
	// came later, by the clock as it is set now.
	knownMs, gapEndMs uint64

	hearing hearing

	// heardSlot is the newest slot for which votes have been heard.
	heardSlot beacon.Slot
	// newsSlot is the first slot that was yet to begin when a certified block confirmed the clock, or zero.
	newsSlot beacon.Slot
	// timelyUntil is when the last votes that came on time stop counting, and lateMs how late any since then were.
	timelyUntil beacon.Slot
	lateMs      uint64
}

func (e ClockJumped) applyTo(c *Core) error {
	t := &c.trust
	t.jumpedMs, t.agreedMs = e.ByMs, 0
	t.gapEndMs = uint64(max(int64(t.gapEndMs)+e.ByMs, 0))
	if t.hearing.shift(e); !t.unsure() && e.ByMs > 0 {
		t.hearing.fromSlot = c.config.Clock.SlotAt(c.nowMs-uint64(e.ByMs)+ClockToleranceMs) + 1
	}
	c.drift(e.ByMs - e.SleptMs)
	c.doubtClock()

	// What was waiting is now of unknown age, and so gets no grace.
	c.inbox, c.voters, c.present = newInbox(), nil, nil
	c.lease.expireGrace()
	for _, n := range c.tree.nodes {
		n.arrivedMs = 0
	}
	return nil
}

// recallClock takes up what an earlier run knew, so that neither a restart nor a quick reboot hides a jump.
func (c *Core) recallClock() {
	t, past := &c.trust, c.config.Agreed
	t.agreed, t.knownMs, t.gapEndMs = past.ThisBoot, past.TimeMs, c.nowMs
	if !past.ThisBoot && past.Jump.outlasts(c.nowMs) {
		t.agreed, past.DriftMs = true, past.Jump.ByMs
	}
	c.drift(past.DriftMs)
}

// ClockNotes returns what a run after a reboot should be told: the latest time that is known to have come, and any [Jump].
// No block shows the first in a stall.
func (c *Core) ClockNotes() (knownMs uint64, jump Jump) {
	t := &c.trust
	if !t.agreed {
		return t.knownMs + c.nowMs - min(t.gapEndMs, c.nowMs), jump
	}
	if t.holdUntilMs == math.MaxUint64 {
		jump = Jump{ByMs: t.driftMs, ShownMs: c.nowMs}
	}
	return c.nowMs - min(uint64(max(t.driftMs, 0)), c.nowMs), jump
}

// drift takes note of a step of the clock.
//
// If one bad time source has moved most clocks ahead, their here votes would confirm each other, and a block from the
// future would become final and halt the chain until that time came. So a node that leaves the agreed time stays silent
// until nodes that did not jump confirm the new one. If all have jumped, they wait for their operators. Only to a small
// correction do they give in, once the wait has cost as much as a wrong one would.
func (c *Core) drift(byMs int64) {
	t := &c.trust
	if !t.agreed {
		return
	}
	switch t.driftMs += byMs; {
	case t.driftMs > CorrectionMaxMs:
		t.holdUntilMs = math.MaxUint64
	case t.driftMs > ClockToleranceMs:
		t.holdUntilMs = c.nowMs + uint64(t.driftMs)
	default:
		t.holdUntilMs = 0
	}
}

// gapTooLong reports whether a machine that has rebooted shows a time far beyond any that the node knows to have come.
//
// After a reboot, a fast clock looks just like a network that was off. A network must return from a blackout by itself,
// so a node that finds no witness believes its clock, but not for a gap so long that an error is likelier.
func (c *Core) gapTooLong() bool {
	t := &c.trust
	return !t.agreed && t.gapEndMs > c.reachedMs()+gapMaxMs
}

// reachedMs is the latest time that the node knows to have come.
func (c *Core) reachedMs() uint64 {
	return max(c.config.Clock.GenesisMs, c.trust.certifiedMs, c.trust.knownMs)
}

// FreshSlot returns the first slot that is fresh after a start (rule 12, "Starting"). Counting in time lets a node that starts
// well before genesis find even slot 0 fresh.
func FreshSlot(clock beacon.Clock, startMs uint64) beacon.Slot {
	return clock.SlotAt(startMs + ClockToleranceMs + clock.SlotMs)
}

// doubtClock begins rule 12, "Starting", afresh. A jump may be a machine that was put back with its
// memory, and fresh slots that were counted from a slow clock were not fresh.
func (c *Core) doubtClock() {
	v, clock := &c.voter, c.config.Clock
	v.freshSlot = FreshSlot(clock, c.nowMs)
	if c.trust.certifiedMs != 0 {
		v.freshSlot = max(v.freshSlot, clock.SlotAt(c.trust.certifiedMs)+1)
	}
	// Only the clock says that the chain has yet to begin, and a key with no record may have signed at its true launch.
	if len(c.config.Unrecorded) > 0 {
		v.freshSlot = max(v.freshSlot, 1)
	}
	v.proposeFrom, v.caughtUp, v.resumed = v.freshSlot, false, nil
	v.listener = listener{votedSlot: max(v.listener.votedSlot, v.listener.castSlot)}
	v.waivers.restart(c.slot)
	c.lease.quietSlot, c.lease.here = 0, nil
	c.trust.heardSlot, c.trust.newsSlot, c.trust.timelyUntil, c.trust.lateMs = 0, 0, 0, 0
	// Before genesis there is nobody to hear from, and nothing to have forgotten.
	c.trust.confirmed = v.freshSlot == 0
}

// noteCertified takes a certified block as proof that its slot has begun. A set that has retired
// proves nothing, since its keys may have been sold.
func (c *Core) noteCertified(statement beacon.Statement) {
	if statement.Position.Era < c.tree.root.header.Position.Era {
		return
	}
	c.trust.certifiedMs = max(c.trust.certifiedMs, c.config.Clock.StartMs(statement.Slot))
	if c.clockBehind() {
		c.doubtClock()
	}
}

func (c *Core) clockBehind() bool { return c.trust.certifiedMs > c.nowMs+ClockToleranceMs }

// begun reports whether a slot may have begun by an honest clock.
func (c *Core) begun(slot beacon.Slot) bool {
	latestMs := c.nowMs + ClockToleranceMs
	return latestMs >= c.config.Clock.GenesisMs && slot <= c.config.Clock.SlotAt(latestMs)
}

// confirmClock is told that more than a third of the stake has just been heard signing for a slot.
// Certificates in blocks, in ranges or on the disk do not come here, because history holds one for any slow clock.
func (c *Core) confirmClock(slot beacon.Slot) (agrees bool) {
	t := &c.trust
	if slot < c.voter.freshSlot || !c.begun(slot) || slot+silenceSlots <= c.slot || c.clockBehind() {
		return false
	}
	if !t.confirmed {
		// After a blackout all nodes get here at about the same time, however far apart they started.
		c.voter.proposeFrom, c.head.readyIn, c.reached = slot+1, c.turn, entry{}
	}
	t.confirmed, t.jumpedMs, t.holdUntilMs = true, 0, 0
	t.knownMs, t.gapEndMs = c.nowMs, c.nowMs
	return true
}

// agreeClock is [Core.confirmClock] for a whole quorum, whose time is the network's. A smaller group may
// share a wrong time, and must be able to leave it without delay.
func (c *Core) agreeClock(statement beacon.Statement) {
	t, first := &c.trust, !c.trust.confirmed
	if !c.confirmClock(statement.Slot) {
		return
	}
	t.agreed, t.agreedMs = true, c.nowMs
	if !SetBack(t.driftMs) {
		t.driftMs = 0
	}
	if first && statement.Kind != beacon.Here {
		t.newsSlot = c.config.Clock.SlotAt(c.nowMs+ClockToleranceMs) + 1
	}
}

// mayRestOnOldWord reports whether the certificate that confirmed the clock may have been an old one.
//
// Honest peers repeat the last certificate for as long as a stall lasts, and it is fresh to a slow clock that is just
// passing its slot. A node that had lost its disk would then use its turns in the stall a second time. So it makes no
// block until it has heard of a slot that began later, which no old certificate can show.
func (t *clockTrust) mayRestOnOldWord() bool { return t.heardSlot < t.newsSlot }

// inDoubt reports whether the clock is yet to be confirmed by word that cannot be old.
func (t *clockTrust) inDoubt() bool { return !t.confirmed || t.mayRestOnOldWord() }

// noteLag is told that more than a third of the stake has just been heard making a statement, and notes
// how long after its slot ended that is by our clock.
//
// Where links are slow every certificate is late, and yet the block that it names came on time. So for
// another's block, what counts is when that entered the chain.
func (c *Core) noteLag(statement beacon.Statement) {
	t, clock, slot := &c.trust, c.config.Clock, statement.Slot
	if !c.begun(slot) {
		return
	}
	heardMs := c.nowMs
	if n := c.tree.nodes[statement.Block]; n != nil && n.parent != nil && n.arrivedMs != 0 && !slices.Contains(c.config.Keys, n.header.Proposer) {
		heardMs = n.arrivedMs
	}
	if dueMs := clock.StartMs(slot+1) + ClockToleranceMs; heardMs <= dueMs {
		t.timelyUntil, t.lateMs = c.slot+silenceSlots, 0
	} else if slot > t.heardSlot {
		t.lateMs = heardMs - dueMs
	}
	t.heardSlot = max(t.heardSlot, slot)
}

// leadTurns is how far this node dates its blocks back. It is zero unless all word from the network comes late.
//
// That means a fast clock or slow links, and the node cannot tell which. A start bars only the slots that a right
// clock could have reached, so a block that is signed further ahead might be signed again, if the disk were then
// lost or the key moved. To make no block would stop a slow network for good. An earlier date suits both cases.
func (c *Core) leadTurns() beacon.Turn {
	if c.slot < c.trust.timelyUntil {
		return 0
	}
	slotMs := c.config.Clock.SlotMs
	return min(beacon.Turn((c.trust.lateMs*beacon.TurnsPerSlot+slotMs-1)/slotMs), c.turn)
}

// clockSilences reports whether the clock forbids even here votes.
func (c *Core) clockSilences() bool {
	return c.clockBehind() || c.gapTooLong() || c.awaitsWitnesses() || c.nowMs < c.trust.holdUntilMs
}

// clockFault says what is known to be wrong with the clock, and what to do. It is usually empty.
func (c *Core) clockFault() readiness.Reason {
	switch t := &c.trust; {
	case c.clockBehind():
		return readiness.ClockBehind()
	case c.nowMs < t.holdUntilMs:
		return readiness.Clock.Becausef("the clock has jumped %.0f s ahead of the network's time: %s once the clock is right; "+
			"if the new time is right and most validators jumped together, "+resumeRemedy,
			float64(t.driftMs)/1000, readiness.ClockRemedy)
	case t.hearing.overruled:
		return readiness.Clock.Because("the clock is ahead of the network's time, as signed by a tenth of the stake that stayed up: " +
			readiness.ClockRemedy + " once the clock is right; if it is right and they are wrong, " + resumeRemedy)
	case c.gapTooLong() && c.voter.signers.Count() > 0 && c.voter.caughtUp && c.slot >= c.voter.freshSlot+silenceSlots:
		return readiness.Clock.Becausef("the clock is over two weeks ahead of the network's time as last known: %s once the clock is right; "+
			"if it is right and the whole network was off, "+resumeRemedy, readiness.ClockRemedy)
	case t.jumpedMs != 0 && !t.confirmed:
		return readiness.Clock.Becausef("the clock has jumped by %+.0f s: %s once a third of the stake agrees with the clock",
			float64(t.jumpedMs)/1000, readiness.ClockRemedy)
	}
	return readiness.Reason{}
}
