package clock

import (
	"testing"
	"time"
)

func TestAWatchReportsEachJumpOnceAndAddsUpSmallSteps(t *testing.T) {
	fake, watch := NewFake(time.Unix(1e9, 0)), Watch{}
	for i, c := range []struct{ advance, step, want time.Duration }{
		{},
		{advance: 240 * time.Hour},
		{step: Tolerance},
		{step: time.Millisecond, want: Tolerance + time.Millisecond},
		{advance: time.Second},
		{advance: time.Second, step: -30 * 365 * 24 * time.Hour, want: -30 * 365 * 24 * time.Hour},
		{},
	} {
		fake.Advance(c.advance)
		fake.Step(c.step)
		if got := watch.Jump(fake.Read()); got != c.want {
			t.Errorf("case %d: the jump is %v, not %v", i, got, c.want)
		}
	}
}

func TestALeaseRunsOnTheMonotonicClockAndEndsAtAJump(t *testing.T) {
	for name, c := range map[string]struct{ advance, step, want time.Duration }{
		"time passes":           {advance: time.Second, want: 3 * time.Second},
		"it runs out":           {advance: time.Minute},
		"a small step back":     {advance: time.Second, step: -time.Second, want: 3 * time.Second},
		"the clock is set back": {step: -time.Hour},
		"the machine has slept": {step: time.Hour},
	} {
		fake := NewFake(time.Unix(1e9, 0))
		lease := fake.Read().Lease(4 * time.Second)
		fake.Advance(c.advance)
		fake.Step(c.step)
		if got := lease.Left(fake.Read()); got != c.want {
			t.Errorf("%s: %v is left, not %v", name, got, c.want)
		}
	}
}

func TestAChangeOfSkewIsAJump(t *testing.T) {
	var skew time.Duration
	skewed := Skewed(func() time.Duration { return skew })
	before := skewed.Read()
	skew = -time.Hour
	if jump := skewed.Read().JumpSince(before); jump.Round(time.Minute) != skew {
		t.Errorf("the jump is %v, not %v", jump, skew)
	}
}
