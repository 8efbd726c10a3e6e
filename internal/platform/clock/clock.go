// Package clock is how a node reads the time. A machine has two clocks, and they answer different questions.
//
// The wall clock says what time of day it is. It is needed to compare with a time that others share, such
// as a slot or a transfer's expiry. It can be wrong by years and can be stepped at any moment, so nothing
// that is computed from it may be kept: no deadline, floor, or high-water mark.
//
// The monotonic clock says how much time has passed. Every span is counted on it, either through
// [Clock.Mono], or through time.Now, time.Since and timers where no test needs to steer it.
//
// The difference between the two is constant until the wall clock is stepped, which is called a jump.
// The monotonic clock stands still while a machine is suspended, so waking up is a jump too.
// A [Boot] tells that from a step, and shows a step that came while no process was running.
package clock

import (
	"sync"
	"time"
)

// Tolerance is how far honest clocks are assumed to differ at most, and so the largest step that is not a jump.
const Tolerance = 2 * time.Second

// Reading is both clocks at one moment.
type Reading struct {
	Wall time.Time
	Mono time.Time // Only the difference between two of these means anything.
}

// WallMs returns the time of day in Unix milliseconds.
func (r Reading) WallMs() uint64 { return uint64(max(r.Wall.UnixMilli(), 0)) }

// StepSince returns how far the wall clock has been stepped since an earlier reading. A step back is negative.
func (r Reading) StepSince(earlier Reading) time.Duration {
	return r.Wall.Sub(earlier.Wall.Add(r.Mono.Sub(earlier.Mono)))
}

// JumpSince is [Reading.StepSince] if that is by more than [Tolerance], and otherwise zero.
func (r Reading) JumpSince(earlier Reading) time.Duration {
	step := r.StepSince(earlier)
	if step.Abs() <= Tolerance {
		return 0
	}
	return step
}

// Clock reads both clocks. The nil Clock is the system's.
type Clock func() Reading

// Read returns both clocks.
func (c Clock) Read() Reading {
	if c == nil {
		now := time.Now()
		return Reading{Wall: now.Round(0), Mono: now} // Round(0) strips the monotonic part.
	}
	return c()
}

// Now returns the time of day.
func (c Clock) Now() time.Time { return c.Read().Wall }

// NowMs returns the time of day in Unix milliseconds.
func (c Clock) NowMs() uint64 { return c.Read().WallMs() }

// Until returns how long it is to a time of day in Unix milliseconds, which is negative once it has passed.
// The answer can be years, so a caller that sleeps on it must cap it.
func (c Clock) Until(timeMs uint64) time.Duration {
	return time.UnixMilli(int64(min(timeMs, 1<<62))).Sub(c.Now())
}

// Mono returns the monotonic time, from which a span can be counted.
func (c Clock) Mono() time.Time { return c.Read().Mono }

// Since returns how much time has passed since an earlier [Clock.Mono].
func (c Clock) Since(mono time.Time) time.Duration { return c.Mono().Sub(mono) }

// Lease is a permission that lasts for a span of monotonic time. A jump ends it early, because the
// machine may have been suspended for longer than the span. The zero Lease has ended.
type Lease struct {
	from Reading
	span time.Duration
}

// Lease returns a lease that begins at this reading.
func (r Reading) Lease(span time.Duration) Lease { return Lease{from: r, span: span} }

// Left returns how long the lease has to run, and zero if it has ended.
func (l Lease) Left(now Reading) time.Duration {
	if l.span <= 0 || now.JumpSince(l.from) != 0 {
		return 0
	}
	return max(l.span-now.Mono.Sub(l.from.Mono), 0)
}

// Watch notices jumps, including several small steps that add up to one. The zero Watch begins with its
// first reading. It is not safe for concurrent use.
type Watch struct {
	base    Reading
	started bool
}

// Jump returns the size of a jump once, at the first reading after it, and otherwise zero.
func (w *Watch) Jump(now Reading) time.Duration {
	if !w.started {
		w.base, w.started = now, true
	}
	jump := now.JumpSince(w.base)
	if jump != 0 {
		w.base = now
	}
	return jump
}

// Skewed returns the system's clock, with a time of day that is wrong by whatever skew returns.
// It is how a rehearsal steps a node's clock.
func Skewed(skew func() time.Duration) Clock {
	return func() Reading {
		now := Clock(nil).Read()
		now.Wall = now.Wall.Add(skew())
		return now
	}
}

// Steady returns a clock for tests that takes both readings from one source, and so never jumps.
func Steady(now func() time.Time) Clock {
	return func() Reading {
		at := now()
		return Reading{Wall: at, Mono: at}
	}
}

// Fake is a clock for tests that moves only when told to. Its Read method is a [Clock].
type Fake struct {
	mu  sync.Mutex
	now Reading
}

// NewFake returns a fake clock that shows a time of day.
func NewFake(wall time.Time) *Fake { return &Fake{now: Reading{Wall: wall, Mono: wall}} }

// Read returns both clocks.
func (f *Fake) Read() Reading {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.now
}

// Advance lets time pass.
func (f *Fake) Advance(by time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.now = Reading{Wall: f.now.Wall.Add(by), Mono: f.now.Mono.Add(by)}
}

// Step moves the wall clock alone.
func (f *Fake) Step(by time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.now.Wall = f.now.Wall.Add(by)
}
