package driver

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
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
	pausedAfter := time.Duration(startup.PauseSlots*d.config.Core.Clock.SlotMs) * time.Millisecond
	if !d.steppedAt.IsZero() && now.Mono.Sub(d.steppedAt) > pausedAfter {
		d.stepAt(now.WallMs(), core.Paused{})
	}
	d.steppedAt = now.Mono
	return now.WallMs()
}

// agreedClock is what a new core is told of the clock's past.
func (d *Driver) agreedClock() startup.AgreedClock {
	driftMs, sameBoot := d.boot.SteppedSince(d.config.Agreed.Boot)
	launch := d.config.Agreed.TimeMs == 0 && !d.config.HasTimeServers
	return startup.AgreedClock{TimeMs: d.config.Agreed.TimeMs, ThisBoot: sameBoot, DriftMs: driftMs, Launch: launch}
}

// TimeTold takes the time servers' word that a time has come.
func (d *Driver) TimeTold(ctx context.Context, reached time.Time) {
	d.submit(ctx, func() { d.step(core.TimeTold{ReachedMs: uint64(max(reached.UnixMilli(), 0))}) })
}

// keepAgreedClock saves how the clock is set, once after each start or jump, when a quorum has agreed with it.
// A failure stops nothing: at worst the next start counts as a reboot, or waits for others to confirm its clock.
func (d *Driver) keepAgreedClock(atMs uint64) {
	if d.config.KeepAgreed == nil || atMs == 0 || d.agreedKept {
		return
	}
	d.agreedKept, d.config.Agreed = true, home.AgreedClock{Boot: d.boot, TimeMs: atMs}
	if err := d.config.KeepAgreed(d.config.Agreed); err != nil {
		d.log.Warn("could not save how the clock is set", "why", err)
	}
}
