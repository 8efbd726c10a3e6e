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
	// waitAfterJump gives a node that was suspended or paused time to find that its peers have moved on,
	// or have gone. It outlasts the 12 s after which a silent connection is closed.
	waitAfterJump = 14 * time.Second
	// pausedAfter is a silence in the reports on peers that shows the process to have stood still.
	pausedAfter = 5 * time.Second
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

// pauses notices that the process has stood still, as under SIGSTOP or in a frozen container. Both clocks
// go on meanwhile, so there is no jump, yet all that the node knows of its peers is old. It has a lock of
// its own, so that a report which changes nothing need not wait for readers.
type pauses struct {
	mu                   sync.Mutex
	reportedAt, resumeAt time.Time // Monotonic.
}

// report is told of each report on peers.
func (p *pauses) report(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.overdue(now) {
		p.resumeAt = now.Add(waitAfterJump)
	}
	p.reportedAt = now
}

// recent reports whether the process has only just come out of a pause.
func (p *pauses) recent(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.overdue(now) || now.Before(p.resumeAt)
}

func (p *pauses) overdue(now time.Time) bool {
	return !p.reportedAt.IsZero() && now.Sub(p.reportedAt) > pausedAfter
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
