package catchup

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
)

const progressLogEvery = 5 * time.Second

// Unit is what a fetch counts.
type Unit string

// A snapshot is counted in accounts, and all else in blocks.
const (
	Accounts Unit = "accounts"
	Blocks   Unit = "blocks"
)

// Progress describes a long fetch.
type Progress struct {
	// Doing is empty when there is none.
	Doing       string
	Unit        Unit
	Done, Total uint64
	// Left is an estimate from the pace so far, and zero until there is one.
	Left time.Duration
}

func (p Progress) String() string {
	switch {
	case p.Total == 0:
		return p.Doing
	case p.Left == 0:
		return fmt.Sprintf("%s: %d of %d %s", p.Doing, p.Done, p.Total, p.Unit)
	}
	return fmt.Sprintf("%s: %d of %d %s, about %v left", p.Doing, p.Done, p.Total, p.Unit, p.Left)
}

type tracker struct {
	log *slog.Logger
	// onChange is called when a stage begins or ends.
	onChange func()

	mu      sync.Mutex // Guards current, and the stages' fields.
	current *stage
}

// A stage is one long fetch. The nil stage reports nothing.
type stage struct {
	tracker  *tracker
	progress Progress
	began    time.Time
	loggedAt time.Time
	// estimated is set once the first estimate has been logged.
	estimated bool
	// resumedAt was done before this stage began, and says nothing of its pace.
	resumedAt uint64
	started   bool
	// fromHeight is where a fetch of blocks whose tip moves began.
	fromHeight uint64
}

func (t *tracker) begin(doing string, unit Unit, total uint64) *stage {
	now := time.Now()
	s := &stage{tracker: t, progress: Progress{Doing: doing, Unit: unit, Total: total}, began: now, loggedAt: now}
	t.mu.Lock()
	t.current = s
	t.mu.Unlock()
	if total == 0 || total > planner.ShortGapMax {
		t.log.Info("catching up", "progress", s.progress.String())
	}
	t.onChange()
	return s
}

func (t *tracker) read() Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current == nil {
		return Progress{}
	}
	return t.current.progress
}

func (s *stage) advance(more uint64) {
	if s != nil {
		s.started = true
		s.set(s.progress.Done+more, s.progress.Total)
	}
}

// aim moves a fetch of blocks on: it has those up to one height, and is to end at another.
func (s *stage) aim(doing string, heldHeight, endHeight uint64) {
	if s == nil {
		return
	}
	if !s.started || heldHeight < s.fromHeight {
		s.fromHeight = heldHeight
	}
	s.tracker.mu.Lock()
	s.progress.Doing = doing
	s.tracker.mu.Unlock()
	s.set(heldHeight-s.fromHeight, endHeight-s.fromHeight)
}

// reach completes a fetch of blocks, if it was to end at that height or below.
func (s *stage) reach(height uint64) {
	if s != nil && height >= s.fromHeight+s.progress.Total {
		s.set(s.progress.Total, s.progress.Total)
	}
}

func (s *stage) set(done, total uint64) {
	s.tracker.mu.Lock()
	defer s.tracker.mu.Unlock()
	if !s.started {
		s.started, s.resumedAt = true, done
	}
	s.progress.Done, s.progress.Total = done, total
	if done > s.resumedAt {
		left := float64(time.Since(s.began)) * float64(total-done) / float64(done-s.resumedAt)
		s.progress.Left = time.Duration(left).Round(time.Second)
	}
	// The first estimate does not wait for the timer, or the log of a quick fetch would lack what `status` showed.
	firstEstimate := !s.estimated && s.progress.Left > 0 && total > planner.ShortGapMax
	if firstEstimate || time.Since(s.loggedAt) >= progressLogEvery {
		s.loggedAt, s.estimated = time.Now(), s.estimated || firstEstimate
		s.tracker.log.Info("catching up", "progress", s.progress.String())
	}
}

func (s *stage) end() {
	if s == nil {
		return
	}
	s.tracker.mu.Lock()
	if s.tracker.current == s {
		s.tracker.current = nil
	}
	s.tracker.mu.Unlock()
	if p := s.progress; p.Done == p.Total && p.Total > planner.ShortGapMax {
		s.tracker.log.Info("finished "+p.Doing, string(p.Unit), p.Total, "took", time.Since(s.began).Round(time.Millisecond))
	}
	s.tracker.onChange()
}
