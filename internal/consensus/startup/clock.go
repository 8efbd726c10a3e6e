package startup

import (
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

// NoteJump is told that the time of day has been stepped, and how much of the step the machine slept through.
func (g *Gate) NoteJump(byMs, sleptMs int64) {
	t := &g.trust
	t.jumpedMs, t.agreedMs, t.leadMs, t.knownMs = byMs, 0, 0, min(t.knownMs, g.nowMs)
	t.driftMs += byMs - sleptMs
	g.doubtClock()
}

// recallClock takes up what an earlier run knew, so that a restart hides no jump.
func (g *Gate) recallClock() {
	t, past := &g.trust, g.past.Agreed
	if t.vouched, t.knownMs = past.ThisBoot, past.TimeMs; past.ThisBoot {
		t.driftMs = past.DriftMs
	}
}

// NoteTimeTold takes the word of most of the time servers that a time has come.
func (g *Gate) NoteTimeTold(reachedMs uint64) {
	t := &g.trust
	t.knownMs, t.leadMs = max(t.knownMs, reachedMs), g.nowMs-min(reachedMs, g.nowMs)
}

// WeighClock notes when the clock shows a time that is known to have come. It must be the time that it shows now:
// the network also passes, some day, the time that a fast clock showed at the start.
func (g *Gate) WeighClock() {
	t := &g.trust
	if g.nowMs > max(g.clock.GenesisMs, t.certifiedMs, t.knownMs)+ClockToleranceMs {
		return
	}
	if !t.vouched || t.driftMs > 0 {
		t.driftMs = 0
	}
	t.vouched, t.leadMs = true, 0
}

// MayBeFast reports whether the clock shows a time that the node has neither lived through nor been told of.
func (g *Gate) MayBeFast() bool {
	t := &g.trust
	launching := g.past.Agreed.Launch && t.certifiedMs <= g.clock.GenesisMs
	unvouched := !t.vouched && !launching
	return !t.confirmed && (t.driftMs > ClockToleranceMs || unvouched)
}

// FreshSlot returns the first slot that is fresh after a start (rule 12, "Starting"). Counting in time lets a node that starts
// well before genesis find even slot 0 fresh.
func FreshSlot(clock beacon.Clock, startMs uint64) beacon.Slot {
	return clock.SlotAt(startMs + ClockToleranceMs + clock.SlotMs)
}

// doubtClock begins rule 12, "Starting", afresh. A jump may be a machine that was put back with its
// memory, and fresh slots that were counted from a slow clock were not fresh.
func (g *Gate) doubtClock() {
	clock := g.clock
	g.freshSlot = FreshSlot(clock, g.nowMs)
	if g.trust.certifiedMs != 0 {
		g.freshSlot = max(g.freshSlot, clock.SlotAt(g.trust.certifiedMs)+1)
	}
	// Only the clock says that the chain has yet to begin, and a key with no record may have signed at its true launch.
	if len(g.past.Unrecorded) > 0 {
		g.freshSlot = max(g.freshSlot, 1)
	}
	g.proposeFrom, g.caughtUp, g.resumed = g.freshSlot, false, nil
	g.listener = listener{votedSlot: max(g.listener.votedSlot, g.listener.castSlot)}
	g.waivers.restart(g.slot)
	g.quietSlot, g.here = 0, nil
	g.trust.heardSlot, g.trust.newsSlot, g.trust.timelyUntil, g.trust.lateMs = 0, 0, 0, 0
	// Before genesis there is nobody to hear from, and nothing to have forgotten.
	g.trust.confirmed = g.freshSlot == 0
}

// NoteCertified takes a certified block as proof that its slot has begun.
func (g *Gate) NoteCertified(slot beacon.Slot) {
	g.trust.certifiedMs = max(g.trust.certifiedMs, g.clock.StartMs(slot))
	if g.ClockBehind() {
		g.doubtClock()
	}
}

// ClockBehind reports whether a quorum has certified a block from the future of the clock.
func (g *Gate) ClockBehind() bool { return g.trust.certifiedMs > g.nowMs+ClockToleranceMs }

// Begun reports whether a slot may have begun by an honest clock.
func (g *Gate) Begun(slot beacon.Slot) bool {
	latestMs := g.nowMs + ClockToleranceMs
	return latestMs >= g.clock.GenesisMs && slot <= g.clock.SlotAt(latestMs)
}

func (g *Gate) isFreshAndBegun(slot beacon.Slot) bool { return g.IsFresh(slot) && g.Begun(slot) }

// confirmClock is told that more than a third of the stake has just been heard signing for a slot.
// Certificates in blocks, in ranges or on the disk do not come here, because history holds one for any slow clock.
func (g *Gate) confirmClock(slot beacon.Slot) (agrees bool) {
	t := &g.trust
	current := g.isFreshAndBegun(slot) && g.slot < slot+SilenceSlots
	if !current || g.ClockBehind() || g.tooLateToVouch(slot) {
		return false
	}
	if !t.confirmed {
		g.proposeFrom = slot + 1
	}
	t.confirmed, t.jumpedMs, t.knownMs = true, 0, g.nowMs
	g.WeighClock()
	return true
}

// tooLateToVouch reports whether votes for a slot leave it open that the clock is fast. They show only that their slot has come.
// If late ones counted, a third could let in clocks that are seconds fast, one by one, until those made a quorum. A node with
// no keys signs no time, so it takes them for a slow line's, unless its time servers too put its clock ahead.
func (g *Gate) tooLateToVouch(heard beacon.Slot) bool {
	late := g.nowMs > g.clock.StartMs(heard+1)+ClockToleranceMs
	return late && g.MayBeFast() && (len(g.chain.Keys()) > 0 || g.trust.leadMs > ClockToleranceMs)
}

// AgreeClock is [Gate.confirmClock] for a whole quorum, whose time is the network's. A smaller group may
// share a wrong time, and must be able to leave it without delay. It reports whether the clock was unconfirmed until now.
func (g *Gate) AgreeClock(statement beacon.Statement) (first bool) {
	t, first := &g.trust, !g.trust.confirmed
	if !g.confirmClock(statement.Slot) {
		return false
	}
	t.agreedMs, t.driftMs = g.nowMs, 0
	if first && statement.Kind != beacon.Here {
		t.newsSlot = g.clock.SlotAt(g.nowMs+ClockToleranceMs) + 1
	}
	return first
}

// AgreedMs is when a quorum last agreed with the clock, or zero if none has since the node started or the clock jumped.
func (g *Gate) AgreedMs() uint64 { return g.trust.agreedMs }

// mayRestOnOldWord reports whether the certificate that confirmed the clock may have been an old one.
//
// Honest peers repeat the last certificate for as long as a stall lasts, and it is fresh to a slow clock that is just
// passing its slot. A node that had lost its disk would then use its turns in the stall a second time. So it makes no
// block until it has heard of a slot that began later, which no old certificate can show.
func (t *clockTrust) mayRestOnOldWord() bool { return t.heardSlot < t.newsSlot }

// InDoubt reports whether the clock is yet to be confirmed by word that cannot be old.
func (g *Gate) InDoubt() bool { return !g.trust.confirmed || g.trust.mayRestOnOldWord() }

// NoteLag is told that more than a third of the stake was heard signing for a slot, and notes
// how long after its slot ended that is by our clock.
func (g *Gate) NoteLag(slot beacon.Slot, heardMs uint64) {
	t, clock := &g.trust, g.clock
	if !g.Begun(slot) {
		return
	}
	if dueMs := clock.StartMs(slot+1) + ClockToleranceMs; heardMs <= dueMs {
		t.timelyUntil, t.lateMs = g.slot+SilenceSlots, 0
	} else if slot > t.heardSlot {
		t.lateMs = heardMs - dueMs
	}
	t.heardSlot = max(t.heardSlot, slot)
}

// LeadTurns is how far this node dates its blocks back. It is zero unless all word from the network comes late.
//
// That means a fast clock or slow links, and the node cannot tell which. A start bars only the slots that a right
// clock could have reached, so a block that is signed further ahead might be signed again, if the disk were then
// lost or the key moved. To make no block would stop a slow network for good. An earlier date suits both cases.
func (g *Gate) LeadTurns() beacon.Turn {
	if g.slot < g.trust.timelyUntil {
		return 0
	}
	slotMs := g.clock.SlotMs
	return min(beacon.Turn((g.trust.lateMs*beacon.TurnsPerSlot+slotMs-1)/slotMs), g.turn)
}

// clockSilences reports whether the clock forbids even here votes.
func (g *Gate) clockSilences() bool {
	return g.ClockBehind() || g.MayBeFast()
}

// clockFault says what is known to be wrong with the clock, and what to do. It is usually empty.
func (g *Gate) clockFault() readiness.Reason {
	waitsToVote := g.chain.Signers().Count() > 0 && g.caughtUp && g.slot >= g.freshSlot+SilenceSlots
	switch t := &g.trust; {
	case g.ClockBehind():
		return readiness.ClockBehind()
	case g.MayBeFast() && t.leadMs > 0:
		return readiness.Clock.Becausef("the clock is %.0f s ahead of the network's time, by its time servers: %s once the clock is right; "+
			"if it is right and they are wrong, "+resumeRemedy, float64(t.leadMs)/1000, readiness.ClockRemedy)
	case g.MayBeFast() && t.vouched:
		return readiness.Clock.Becausef("the clock has jumped %.0f s ahead of the network's time: %s once the clock is right; "+
			"if the new time is right and no time server answers, "+resumeRemedy, float64(t.driftMs)/1000, readiness.ClockRemedy)
	case g.MayBeFast() && waitsToVote:
		return readiness.Clock.Because("neither the time servers nor a third of the stake have confirmed the clock since the machine booted: " +
			"check consensus.time_servers; or, if the clock is right, " + resumeRemedy)
	case t.jumpedMs != 0 && !t.confirmed:
		return readiness.Clock.Becausef("the clock has jumped by %+.0f s: %s once a third of the stake agrees with the clock",
			float64(t.jumpedMs)/1000, readiness.ClockRemedy)
	}
	return readiness.Reason{}
}
