package query

import (
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
)

const (
	// waitAfterJump gives a node that was suspended or paused time to find that its peers have moved on,
	// or have gone. It outlasts the 12 s after which a silent connection is closed.
	waitAfterJump = 14 * time.Second
	// pausedAfter is a silence in the reports on peers that shows the process to have stood still.
	pausedAfter = 5 * time.Second
)

// pauses notices that the process has stood still, as under SIGSTOP or in a frozen container. Both clocks
// go on meanwhile, so there is no jump, yet all that the node knows of its peers is old.
type pauses struct {
	mu                   sync.Mutex
	reportedAt, resumeAt time.Time // Monotonic.
	ended                uint64
}

// report is told of each report on peers.
func (p *pauses) report(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.overdue(now) {
		p.resumeAt = now.Add(waitAfterJump)
		p.ended++
	}
	p.reportedAt = now
}

// recent reports whether the process has only just come out of a pause.
func (p *pauses) recent(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.overdue(now) || now.Before(p.resumeAt)
}

// Pauses counts the times that the process has stood still since it started.
func (r *Reader) Pauses() uint64 {
	p := &r.pauses
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.overdue(r.config.Clock.Mono()) {
		return p.ended + 1
	}
	return p.ended
}

func (p *pauses) overdue(now time.Time) bool {
	return !p.reportedAt.IsZero() && now.Sub(p.reportedAt) > pausedAfter
}

// jumps remembers the last jump of the clock. Any reader may be the first to notice one.
type jumps struct {
	mu    sync.Mutex
	watch clock.Watch
	count uint64
	last  time.Duration
	at    time.Time // Monotonic.
}

// instant is all that readiness needs of the clocks.
type instant struct {
	at clock.Reading
	// jumps counts those since the start, and jumped describes the last if that was a moment ago.
	jumps  uint64
	jumped readiness.Reason
	paused bool
}

func (r *Reader) readClock() instant {
	j := &r.jumps
	j.mu.Lock()
	defer j.mu.Unlock()
	at := r.config.Clock.Read()
	if jump := j.watch.Jump(at); jump != 0 {
		j.count, j.last, j.at = j.count+1, jump.Round(time.Second), at.Mono
		r.config.Logger.Warn("the clock has jumped; check this machine's time service", "by", j.last)
	}
	now := instant{at: at, jumps: j.count, paused: r.pauses.recent(at.Mono)}
	if j.count > 0 && at.Mono.Sub(j.at) < waitAfterJump {
		now.jumped = readiness.Clock.Becausef("the clock has jumped by %v: %s", j.last, readiness.ClockRemedy)
	}
	return now
}
