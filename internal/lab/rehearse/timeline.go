package rehearse

import (
	"context"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// event is something that happens once.
type event struct {
	once     sync.Once
	happened chan struct{}
	at       time.Time // Set before happened closes.
}

func newEvent() *event { return &event{happened: make(chan struct{})} }

func (e *event) mark(at time.Time) {
	e.once.Do(func() {
		e.at = at
		close(e.happened)
	})
}

func (e *event) time() (at time.Time, happened bool) {
	select {
	case <-e.happened:
		return e.at, true
	default:
		return time.Time{}, false
	}
}

// timeline turns a scenario's times into real ones.
type timeline struct {
	start, forecast    time.Time
	terminal, finality *event
	runUntil           scenario.Time
}

// resolve knows nothing of times after the terminal block until that has been seen.
func (t *timeline) resolve(when scenario.Time) (at time.Time, known bool) {
	switch when.Anchor {
	case scenario.Start:
		return t.start.Add(when.Offset), true
	case scenario.Forecast:
		return t.forecast.Add(when.Offset), true
	case scenario.Terminal:
		at, known = t.terminal.time()
		return at.Add(when.Offset), known
	default:
		return t.resolve(t.runUntil)
	}
}

// await reports false if ctx ended first.
func (t *timeline) await(ctx context.Context, when scenario.Time) bool {
	if _, known := t.resolve(when); !known {
		select {
		case <-t.terminal.happened:
		case <-ctx.Done():
			return false
		}
	}
	at, _ := t.resolve(when)
	return await.Sleep(ctx, time.Until(at))
}

// patiencesMax ends the wait for a chain that only crawls, as when an attacker's cheap blocks are all that it gains.
const patiencesMax = 20

// awaitTerminal reports false if ctx ended first, if past the forecast the total
// work did not rise for the span of patience, or after [patiencesMax] such spans.
func (t *timeline) awaitTerminal(ctx context.Context, patience time.Duration, totalWork func() uint64) bool {
	if _, seen := t.terminal.time(); seen {
		return true // The deadline may be long past, if a test has been steering the run.
	}
	var most uint64
	ctx, cancel := context.WithDeadline(ctx, t.forecast.Add(patiencesMax*patience))
	defer cancel()
	for deadline := t.forecast.Add(patience); time.Now().Before(deadline); {
		select {
		case <-t.terminal.happened:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(time.Second):
		}
		if work := totalWork(); work > most {
			if most = work; time.Now().After(t.forecast) {
				deadline = time.Now().Add(patience)
			}
		}
	}
	return false
}

// awaitSpan waits for from. Mining is random, and a terminal block that comes early
// can put the span's end before its beginning; the span then begins at that block.
func (t *timeline) awaitSpan(ctx context.Context, from, until scenario.Time) bool {
	begin, known := t.resolve(from)
	if _, endKnown := t.resolve(until); known && !endKnown {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(time.Until(begin)):
		case <-t.terminal.happened:
			if end, _ := t.resolve(until); !end.After(begin) {
				return true
			}
		}
	}
	return t.await(ctx, from)
}
