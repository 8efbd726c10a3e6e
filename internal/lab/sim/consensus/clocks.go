package consensus

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	hourMs = 60 * 60 * 1000
	yearMs = 365 * 24 * hourMs
	// shortErrorMaxMs is the largest error that is drawn in seconds.
	shortErrorMaxMs = 30_000
	// noticeMs is how long a driver with nothing to do may take to look at its clock.
	noticeMs = 500
)

// machineClock is a node's clock, as the amounts by which it differs from the world's.
type machineClock struct {
	skewMs  int64 // Within what the rules assume.
	errorMs int64 // Beyond that.
	// errorOutlivesProcess is false for an error that only a running machine picks up.
	errorOutlivesProcess bool
	// lostMs is how far the monotonic clock has been put back along with the machine's memory.
	lostMs uint64
	// putBackMs is when that last happened.
	putBackMs uint64
	// agreed is what the home holds of the last time that a quorum agreed with the clock, and agreedSetMs how that was set.
	agreed      startup.AgreedClock
	agreedSetMs int64
}

// setMs is how far the time of day is ahead of the time since boot, less a constant.
func (n *node) setMs() int64 { return int64(n.nowMs()) - int64(n.w.nowMs-n.lostMs) }

// keepAgreedClock does what the driver does after each step.
func (n *node) keepAgreedClock() {
	if n.agreedKept {
		return
	}
	if atMs := n.core.Status().AgreedMs; atMs != 0 {
		n.agreedSetMs = n.setMs()
		n.agreed, n.agreedKept = startup.AgreedClock{TimeMs: atMs, ThisBoot: true}, true
	}
}

// agreedClock is what a new core is told.
func (n *node) agreedClock() startup.AgreedClock {
	agreed := n.agreed
	agreed.DriftMs = n.setMs() - n.agreedSetMs
	return agreed
}

// askTimeServers does what the node does while its clock may be fast. Their answer is true when they give it, and then late.
func (n *node) askTimeServers() {
	slot := n.w.clock().SlotAt(n.w.nowMs)
	if n.w.noTimeServers || n.askedIn == slot+1 || !n.core.Status().ClockUnvouched {
		return
	}
	n.askedIn = slot + 1
	n.w.counts["time servers asked"]++
	told := core.TimeTold{ReachedMs: n.w.nowMs}
	if n.w.serversAreMisled && n.errorMs > 0 {
		told.ReachedMs = n.nowMs() + slotMs
	}
	n.after(20+n.w.nowMs%380, func() { n.step(told) })
}

func (n *node) nowMs() uint64 { return uint64(max(int64(n.w.nowMs)+n.skewMs+n.errorMs, 0)) }

// reading is both clocks, given how far the monotonic one has been put back.
func (n *node) reading(lostMs uint64) clock.Reading {
	return clock.Reading{Wall: time.UnixMilli(int64(n.nowMs())), Mono: time.UnixMilli(int64(n.w.nowMs - lostMs))}
}

// noticeJump does what the driver does before each step.
func (n *node) noticeJump() {
	if jump := n.jumps.Jump(n.reading(n.lostMs)); jump != 0 {
		n.w.counts["clock jumps noticed"]++
		n.wakeMs, n.startedIn, n.agreedKept = 0, 0, false
		n.step(core.ClockJumped{ByMs: jump.Milliseconds()})
		n.after(slotMs, n.survey) // A node that says syncing asks its peers for their heads.
	}
}

func (n *node) setClockError(errorMs int64) {
	if n.errorMs != errorMs {
		n.w.note("%s has a clock that is wrong by %d ms", n.name, errorMs)
		n.errorMs = errorMs
		n.after(n.w.between(0, noticeMs), func() { n.step(core.Tick{}) })
	}
}

// skewClock keeps any two clocks less than a slot apart, as the rules assume.
func (w *world) skewClock() {
	w.counts["clock skews"]++
	n := w.anyNode()
	n.skewMs = int64(w.between(1, slotMs-1)) - slotMs/2
	w.note("%s has a clock %d ms ahead", n.name, n.skewMs)
}

// drawClockError returns an error of seconds, hours or years, either way. A clock that is
// hours or years slow shows 1970, which is not long before the world's genesis.
func (w *world) drawClockError() int64 {
	size := int64([]uint64{w.between(2*slotMs, shortErrorMaxMs), w.between(hourMs, 24*hourMs), w.between(yearMs, 50*yearMs)}[w.rand.IntN(3)])
	if w.chance(0.5) {
		return size
	}
	return -min(size, int64(w.nowMs)-slotMs)
}

// badTime lets one bad time source be about for a while. It reports false if another is already.
func (w *world) badTime() bool {
	if w.timeIsBad {
		return false
	}
	w.timeIsBad = true
	w.briefly(w.putClocksRight)
	return true
}

func (w *world) putClocksRight() {
	w.timeIsBad, w.fewAreMisled, w.manyAreMisled, w.serversAreMisled = false, false, false, false
	for _, n := range w.nodes {
		n.setClockError(0)
	}
}

// stepClocks gives the same wrong time to some or all of the nodes that are running with the network.
func (w *world) stepClocks() {
	if !w.badTime() {
		return
	}
	w.counts["steps of running clocks"]++
	errorMs, share := w.drawClockError(), []float64{0.2, 0.6, 1}[w.rand.IntN(3)]
	for _, n := range w.nodes {
		if n.up() && n.keptTime && w.chance(share) {
			n.errorOutlivesProcess = false
			n.setClockError(errorMs)
		}
	}
}

// bootWithWrongClocks starts some or all of the nodes again with one wrong time, some of them on old disks.
func (w *world) bootWithWrongClocks() {
	if !w.badTime() {
		return
	}
	w.counts["boots with wrong clocks"]++
	errorMs, struck := w.drawClockError(), make([]bool, len(w.cast.hosts))
	reboot := w.chance(0.5)
	misled := func(host int) bool { return struck[host] || w.cast.hosts[host].attacks() } // Attackers vote for any time.
	for _, host := range w.rand.Perm(len(struck))[:1+w.rand.IntN(len(struck))] {
		struck[host] = true
	}
	in, out := w.cast.worstCase(misled)
	w.serversAreMisled = in < 2*out // Less than a quorum must do no harm even so.
	if w.fewAreMisled, w.manyAreMisled = 2*in <= out, 2*in > out; in >= 2*out {
		w.counts["starts of a quorum with one wrong clock"]++
	}
	for _, n := range w.nodes {
		if struck[n.host] && n.up() {
			n.crash()
			if n.conduct == forgetful && w.chance(0.7) {
				w.replaceDisk(n)
			}
			n.errorOutlivesProcess, n.agreed.ThisBoot = true, n.agreed.ThisBoot && !reboot
			n.setClockError(errorMs)
			w.after(w.between(1, 2*slotMs), n.start)
		}
	}
}

// awaitProposals is the last act, for the nodes that signed a block under a fast clock, in a turn that has
// still not come. Each must use its turns as first rank all the same. Finality does not show whether it does,
// since its backups cover for it. It may miss a turn or two while it waits for the engine.
func (w *world) awaitProposals() {
	const missesMax = 2
	for _, n := range w.nodes {
		signed := n.disk.safety.Proposed
		if !n.up() || n.conduct.attacks() || len(signed) == 0 || signed[len(signed)-1].Last <= w.clock().TurnAt(n.nowMs()) {
			continue
		}
		w.counts["healed nodes with a block signed ahead"]++
		w.runUntil(w.nowMs+2*slotMs, nil) // It proposes only in slots after the one that confirmed its clock.
		before, missed := n.proposals, map[wire.Hash]bool{}
		w.runUntil(w.nowMs+2*epochMs, func() bool {
			if n.proposals == before && n.isDue() {
				missed[n.choice.Head.Hash] = true
			}
			return n.proposals > before || len(missed) > missesMax
		})
		if len(missed) > missesMax {
			w.audit.fail("live", "%s let %d turns as first rank pass, though its clock is right again", n.name, len(missed))
		}
	}
}

// isDue reports whether a node serves a head on which it should have opened the next round by now.
func (n *node) isDue() bool {
	status, now := n.core.Status(), n.w.clock().TurnAt(n.nowMs())
	next := status.Forecast(n.w.rules, now, 1)[0]
	return n.choice.LeaseUntilMs > n.nowMs() && status.Position == status.Head.Position.NextRound() &&
		next.Turn == now && slices.Contains(n.keys, next.Proposer)
}

// input is one step of a core. The core is deterministic, so its inputs are as good as its memory.
type input struct {
	nowMs uint64
	event core.Event
}

// putBack takes a snapshot of a forgetful machine, and later puts the machine back to it, memory and
// disk, so that no process starts. Its time of day is right afterwards, or nothing could tell.
func (w *world) putBack() {
	for _, n := range w.nodes {
		if n.conduct != forgetful || !n.up() {
			continue
		}
		taken, life := n.snapshot(), n.lives
		n.after(w.between(3*slotMs, epochMs), func() {
			if w.stormOver || w.timeIsBad || n.lives != life {
				return
			}
			// If the snapshot's clock was fast by just its age, the machine comes back with its clock too. That is a known issue.
			if watch := taken.process.jumps; watch.Jump(n.reading(n.lostMs+w.nowMs-taken.atMs)) == 0 {
				w.counts["snapshots left out, as their clocks would show no jump"]++
				return
			}
			n.putBack(taken)
		})
	}
}

// snapshot is a forgetful machine's memory and disk.
type snapshot struct {
	process process
	writes  int
	record  core.Safety
	atMs    uint64
}

func (n *node) snapshot() snapshot {
	return snapshot{process: n.process, writes: len(n.disk.log), record: n.record, atMs: n.w.nowMs}
}

func (n *node) putBack(to snapshot) {
	w := n.w
	w.counts["machines put back with their memory"]++
	w.note("%s is put back %d ms, with its memory", n.name, w.nowMs-to.atMs)
	n.lives, n.disksLost, n.lostMs = n.lives+1, n.disksLost+1, n.lostMs+w.nowMs-to.atMs
	n.disk, n.doomed, n.putBackMs = replay(w.genesis, n.disk.log[:to.writes]), nil, w.nowMs
	n.disk.sync()
	n.record = to.record
	n.resume(to.process)
}

// cannotKnowOwnVote reports a limit of version 3 (docs/limits.md): the vote is from before the node was put back, and its
// clock is so slow that the vote's slot seems fresh. To go on would risk its stake.
func (n *node) cannotKnowOwnVote(vote beacon.Statement) bool {
	return !n.core.Verifier().Newest().Version.SlashesOnlyForks() && n.errorMs < -toleranceMs && n.w.clock().StartMs(vote.Slot) <= n.putBackMs
}

// resume rebuilds the process of a snapshot, whose connections and calls are all dead.
func (n *node) resume(saved process) {
	c, _ := saved.newCore()
	n.process = newProcess(c, saved.newCore, saved.heardMs)
	n.inputs, n.jumps, n.choice = saved.inputs[:len(saved.inputs):len(saved.inputs)], saved.jumps, saved.choice
	var executions []core.Execute
	for _, in := range saved.inputs {
		for _, action := range c.Step(in.nowMs, in.event).Then {
			if execution, ok := action.(core.Execute); ok && execution.Block.Slot >= saved.choice.Finalized.Slot {
				executions = append(executions, execution)
			}
		}
	}
	for _, execution := range executions {
		n.engine.request(execution)
	}
	n.step(core.Tick{})
}
