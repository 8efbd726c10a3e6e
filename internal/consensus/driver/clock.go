package driver

import (
	"cmp"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// How old the two parts of [core.Core.ClockNotes] may grow on disk.
const (
	renewKnownMs = 60 * 60 * 1000
	renewJumpMs  = 10_000
)

// readClock returns the time of day, having first told the core of any jump or pause.
func (d *Driver) readClock() (nowMs uint64) {
	now := d.config.Clock.Read()
	if d.core == nil {
		d.boot = d.config.Uptime.Boot(now.Wall)
	}
	if jump := d.jumps.Jump(now); jump != 0 {
		d.log.Warn("the clock has jumped", "by", jump.Round(time.Millisecond))
		d.config.Metrics.clockJumps.Inc()
		event, before := core.ClockJumped{ByMs: jump.Milliseconds()}, d.boot
		d.boot, d.agreedKept = d.config.Uptime.Boot(now.Wall), false
		if steppedMs, known := d.boot.SteppedSince(before); known {
			event.SleptMs = event.ByMs - steppedMs
		}
		d.stepAt(now.WallMs(), event)
	}
	pausedAfter := time.Duration(core.PauseSlots*d.config.Core.Clock.SlotMs) * time.Millisecond
	if !d.steppedAt.IsZero() && now.Mono.Sub(d.steppedAt) > pausedAfter {
		d.stepAt(now.WallMs(), core.Paused{})
	}
	d.steppedAt = now.Mono
	return now.WallMs()
}

// agreedClock is what a new core is told of the clock's past.
func (d *Driver) agreedClock() core.AgreedClock {
	driftMs, sameBoot := d.boot.SteppedSince(d.config.Agreed.Boot)
	jump := core.Jump{ByMs: d.config.Agreed.JumpedByMs, ShownMs: d.config.Agreed.ShownMs}
	return core.AgreedClock{TimeMs: d.config.Agreed.TimeMs, ThisBoot: sameBoot, DriftMs: driftMs, Jump: jump}
}

// keepAgreedClock saves how the clock is set, once after each start or jump, when a quorum has agreed with it.
// A failure stops nothing: at worst the next start counts as a reboot, or waits for others to confirm its clock.
func (d *Driver) keepAgreedClock(atMs uint64) {
	if d.config.KeepAgreed == nil {
		return
	}
	if atMs == 0 || d.agreedKept {
		d.renewClockNotes()
		return
	}
	boot := d.boot
	if steppedMs, _ := d.boot.SteppedSince(d.config.Agreed.Boot); core.SetBack(steppedMs) {
		boot = d.config.Agreed.Boot
	}
	d.agreedKept = true
	d.saveAgreedClock(home.AgreedClock{Boot: boot, TimeMs: atMs})
}

// renewClockNotes keeps the rest of that file fresh, for a start after a reboot.
func (d *Driver) renewClockNotes() {
	kept := d.config.Agreed
	knownMs, jump := d.core.ClockNotes()
	if knownMs < kept.TimeMs+renewKnownMs && jump.ByMs == kept.JumpedByMs && jump.ShownMs < kept.ShownMs+renewJumpMs {
		return
	}
	kept = cmp.Or(d.config.ReadAgreed(), kept) // `validator resume` may have written it since.
	d.saveAgreedClock(home.AgreedClock{Boot: kept.Boot, TimeMs: max(knownMs, kept.TimeMs), JumpedByMs: jump.ByMs, ShownMs: jump.ShownMs})
}

func (d *Driver) saveAgreedClock(agreed home.AgreedClock) {
	d.config.Agreed = agreed
	if err := d.config.KeepAgreed(agreed); err != nil {
		d.log.Warn("could not save how the clock is set", "why", err)
	}
}
