package chain

import (
	"fmt"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
)

const (
	// The consensus layer gives no lease that is longer than both of these.
	leaseMaxMs    = 4000
	leaseSlotsMax = 2
	// waitAfterJump gives a machine that was suspended time to find that its peers have gone, or moved on.
	waitAfterJump = 10 * time.Second
	// clockBehindFor outlasts the pause between two fork choices.
	clockBehindFor = 5 * time.Second

	clockRemedy = "check this machine's time service (timedatectl, chronyc tracking); the node resumes by itself"
)

// markClockBehind keeps the consensus layer's word only for a while, in case that process then stops.
func (c *Chain) markClockBehind(behind bool) clock.Lease {
	if !behind {
		return clock.Lease{}
	}
	return c.config.Clock.Read().Lease(clockBehindFor)
}

// leaseUntil turns the end of a lease, which crosses the engine API as a time of day so that a call
// which was delayed gains nothing, into a span on the monotonic clock.
func (c *Chain) leaseUntil(untilMs uint64) clock.Lease {
	now, longestMs := c.config.Clock.Read(), max(leaseMaxMs, leaseSlotsMax*c.slotMs())
	leftMs := untilMs - min(untilMs, now.WallMs())
	if leftMs > longestMs+uint64(clock.Tolerance.Milliseconds()) {
		return clock.Lease{} // The clock has been set back since it was given.
	}
	return now.Lease(time.Duration(min(leftMs, longestMs)) * time.Millisecond)
}

// jumps remembers the last jump of the clock. It has a lock of its own, because any reader may be the first to notice.
type jumps struct {
	mu    sync.Mutex
	watch clock.Watch
	count uint64
	last  time.Duration
	at    time.Time // Monotonic.
}

// noticeJumps returns how often the clock has jumped, and describes the last time if that was a moment ago.
func (c *Chain) noticeJumps() (count uint64, recent string) {
	j := &c.jumps
	j.mu.Lock()
	defer j.mu.Unlock()
	now := c.config.Clock.Read()
	if jump := j.watch.Jump(now); jump != 0 {
		j.count, j.last, j.at = j.count+1, jump.Round(time.Second), now.Mono
		c.log.Warn("the clock has jumped; check this machine's time service", "by", j.last)
	}
	if j.count > 0 && now.Mono.Sub(j.at) < waitAfterJump {
		recent = fmt.Sprintf("the clock has jumped by %v: %s", j.last, clockRemedy)
	}
	return j.count, recent
}
