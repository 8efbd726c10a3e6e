package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file is rule 16, "Clocks". Slots, fresh slots and leases are all read off the node's own clock, which
// may be wrong by years. So the core treats its clock as a claim. Until more than a third of the stake has
// been heard to agree with it, the node serves no head and signs nothing but here votes, which are never
// slashable. When the clock is seen to be wrong, everything that was derived from it is dropped.
//
// Here votes must wait too, if the clock may be fast. To validators that have rebooted, an hour's blackout and a clock
// that is an hour fast look the same. If they confirmed each other, a block from the future would become final, and halt
// the chain until its time came. So after a reboot or a jump ahead, a node signs nothing until it knows that the time on
// its clock has come: from over a third of the stake, from most of its time servers, or from its operator.

const (
	// ClockToleranceMs is how far honest clocks are assumed to differ at most.
	ClockToleranceMs = 2000

	resumeRemedy = "run `larchmont validator resume`, and restart the consensus process"
)

// AgreedClock is what is known of the last time that a quorum agreed with the node's clock. It may be zero.
type AgreedClock struct {
	// TimeMs is a time that the node has known to have come.
	TimeMs uint64
	// ThisBoot says that the machine has not booted since. DriftMs is then how far its clock is set ahead of the
	// agreed time.
	ThisBoot bool
	DriftMs  int64
	// Launch says that the home has never known the time, and has no time server. Its operator's start then vouches
	// for the clock, until the chain has a certified block.
	Launch bool
}

// clockTrust is what the node knows about its own clock.
type clockTrust struct {
	// confirmed says that others have agreed with the clock since it was last in doubt.
	confirmed bool
	// certifiedMs is the time of the newest block that a quorum has certified. The true time is no earlier.
	certifiedMs uint64
	// jumpedMs is the size of the jump that put the clock in doubt, if one did.
	jumpedMs int64

	// vouched says that the clock was known not to be fast at some time since the machine booted, and driftMs is how far it
	// has been set ahead since. agreedMs is when a quorum last agreed with it, or zero if the node has since started or jumped.
	vouched  bool
	driftMs  int64
	agreedMs uint64
	// knownMs is a time that has come: what the clock showed when it was last confirmed, or what the time servers said.
	knownMs uint64
	// leadMs is how far the clock was ahead of the time servers, if they have answered since it last jumped.
	leadMs uint64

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
	t.jumpedMs, t.agreedMs, t.leadMs, t.knownMs = e.ByMs, 0, 0, min(t.knownMs, c.nowMs)
	t.driftMs += e.ByMs - e.SleptMs
	c.doubtClock()

	// What was waiting is now of unknown age, and so gets no grace.
	c.inbox, c.voters, c.present = newInbox(), nil, nil
	c.lease.expireGrace()
	for _, n := range c.tree.nodes {
		n.arrivedMs = 0
	}
	return nil
}

// recallClock takes up what an earlier run knew, so that a restart hides no jump.
func (c *Core) recallClock() {
	t, past := &c.trust, c.config.Agreed
	if t.vouched, t.knownMs = past.ThisBoot, past.TimeMs; past.ThisBoot {
		t.driftMs = past.DriftMs
	}
}

// TimeTold is the word of most of the time servers that a time has come. That stays true however late the word is,
// and whatever the clock has done since they were asked.
type TimeTold struct{ ReachedMs uint64 }

func (e TimeTold) applyTo(c *Core) error {
	t := &c.trust
	t.knownMs, t.leadMs = max(t.knownMs, e.ReachedMs), c.nowMs-min(e.ReachedMs, c.nowMs)
	return nil
}

// weighClock notes when the clock shows a time that is known to have come. It must be the time that it shows now:
// the network also passes, some day, the time that a fast clock showed at the start.
func (c *Core) weighClock() {
	t := &c.trust
	if c.nowMs > max(c.config.Clock.GenesisMs, t.certifiedMs, t.knownMs)+ClockToleranceMs {
		return
	}
	if !t.vouched || t.driftMs > 0 {
		t.driftMs = 0
	}
	t.vouched, t.leadMs = true, 0
}

// mayBeFast reports whether the clock shows a time that the node has neither lived through nor been told of.
func (c *Core) mayBeFast() bool {
	t := &c.trust
	launching := c.config.Agreed.Launch && t.certifiedMs <= c.config.Clock.GenesisMs
	return !t.confirmed && (t.driftMs > ClockToleranceMs || !t.vouched && !launching)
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
	if slot < c.voter.freshSlot || !c.begun(slot) || slot+silenceSlots <= c.slot || c.clockBehind() || c.tooLateToVouch(slot) {
		return false
	}
	if !t.confirmed {
		// After a blackout all nodes get here at about the same time, however far apart they started.
		c.voter.proposeFrom, c.head.readyIn, c.reached = slot+1, c.turn, entry{}
	}
	t.confirmed, t.jumpedMs, t.knownMs = true, 0, c.nowMs
	c.weighClock()
	return true
}

// tooLateToVouch reports whether votes for a slot leave it open that the clock is fast. They show only that their slot has come.
// If late ones counted, a third could let in clocks that are seconds fast, one by one, until those made a quorum. A node with
// no keys signs no time, so it takes them for a slow line's, unless its time servers too put its clock ahead.
func (c *Core) tooLateToVouch(heard beacon.Slot) bool {
	late := c.nowMs > c.config.Clock.StartMs(heard+1)+ClockToleranceMs
	return late && c.mayBeFast() && (len(c.config.Keys) > 0 || c.trust.leadMs > ClockToleranceMs)
}

// agreeClock is [Core.confirmClock] for a whole quorum, whose time is the network's. A smaller group may
// share a wrong time, and must be able to leave it without delay.
func (c *Core) agreeClock(statement beacon.Statement) {
	t, first := &c.trust, !c.trust.confirmed
	if !c.confirmClock(statement.Slot) {
		return
	}
	t.agreedMs, t.driftMs = c.nowMs, 0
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
	return c.clockBehind() || c.mayBeFast()
}

// clockFault says what is known to be wrong with the clock, and what to do. It is usually empty.
func (c *Core) clockFault() readiness.Reason {
	switch t := &c.trust; {
	case c.clockBehind():
		return readiness.ClockBehind()
	case c.mayBeFast() && t.leadMs > 0:
		return readiness.Clock.Becausef("the clock is %.0f s ahead of the network's time, by its time servers: %s once the clock is right; "+
			"if it is right and they are wrong, "+resumeRemedy, float64(t.leadMs)/1000, readiness.ClockRemedy)
	case c.mayBeFast() && t.vouched:
		return readiness.Clock.Becausef("the clock has jumped %.0f s ahead of the network's time: %s once the clock is right; "+
			"if the new time is right and no time server answers, "+resumeRemedy, float64(t.driftMs)/1000, readiness.ClockRemedy)
	case c.mayBeFast() && c.voter.signers.Count() > 0 && c.voter.caughtUp && c.slot >= c.voter.freshSlot+silenceSlots:
		return readiness.Clock.Because("neither the time servers nor a third of the stake have confirmed the clock since the machine booted: " +
			"check consensus.time_servers; or, if the clock is right, " + resumeRemedy)
	case t.jumpedMs != 0 && !t.confirmed:
		return readiness.Clock.Becausef("the clock has jumped by %+.0f s: %s once a third of the stake agrees with the clock",
			float64(t.jumpedMs)/1000, readiness.ClockRemedy)
	}
	return readiness.Reason{}
}
