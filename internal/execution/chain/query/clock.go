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
	// backlogRead is long enough for a process that runs again to have read the calls that came meanwhile.
	backlogRead = 5 * time.Second
)

// pauses notices that the process has stood still, as under SIGSTOP or in a frozen container. Both clocks
// go on meanwhile, so there is no jump, yet all that the node knows of its peers is old.
type pauses struct {
	mu                   sync.Mutex
	reportedAt, resumeAt time.Time // Monotonic.
	ended                uint64
	// lastWall is the time of day of the last report.
	lastWall time.Time
	// gap is the latest silence in the reports, with any that came just before it. It ended at gapEnd, which is monotonic.
	gap    time.Duration
	gapEnd time.Time
}

// report is told of each report on peers.
func (p *pauses) report(at clock.Reading) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := at.Mono
	if p.overdue(now) {
		p.resumeAt = now.Add(waitAfterJump)
		p.ended++
	}
	if p.silence(at) > 0 {
		p.gap, p.gapEnd = p.sinceBegan(at), now
	}
	p.reportedAt, p.lastWall = now, at.Wall
}

// silence is how long there has been no report, by either clock, or zero if that is usual. The monotonic one stops in a suspension.
func (p *pauses) silence(at clock.Reading) time.Duration {
	if span := max(at.Mono.Sub(p.reportedAt), at.Wall.Sub(p.lastWall)); !p.reportedAt.IsZero() && span > clock.Tolerance {
		return span
	}
	return 0
}

func (p *pauses) sinceBegan(at clock.Reading) time.Duration {
	if ran := p.reportedAt.Sub(p.gapEnd); p.gap > 0 && ran < backlogRead {
		return p.gap + ran + max(at.Mono.Sub(p.reportedAt), p.silence(at))
	}
	return p.silence(at)
}

// SincePauseBegan is how long a call that is read now may have lain in its socket. It is zero unless the process has
// just stood still, or the machine slept.
func (r *Reader) SincePauseBegan() time.Duration {
	r.pauses.mu.Lock()
	defer r.pauses.mu.Unlock()
	return r.pauses.sinceBegan(r.config.Clock.Read())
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
