package catchup

import (
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
)

const (
	// A leg that comes within quickLeg would also have come in time beside one more.
	quickLeg = 8 * time.Second
	// A leg that is still out after slowLeg halves the window, and does so again after each narrowEvery.
	slowLeg     = 20 * time.Second
	narrowEvery = 10 * time.Second
)

// A window is how many legs may be on their way at once. Legs that share a line or a server finish together,
// so with too many none arrives before its request times out. It outlasts the fetch that such a timeout ends.
type window struct {
	mu         sync.Mutex
	narrowed   int
	narrowedAt time.Time
}

func (w *window) legs() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return planner.WindowLegs - w.narrowed
}

// watch sizes the window by one leg. Call done when its fetch ends.
func (w *window) watch() (done func(err error)) {
	began, ended := time.Now(), make(chan struct{})
	go func() {
		for wait := slowLeg; ; wait = narrowEvery {
			select {
			case <-ended:
				return
			case <-time.After(wait):
				w.narrow()
			}
		}
	}()
	return func(err error) {
		if close(ended); err == nil && time.Since(began) < quickLeg {
			w.widen()
		}
	}
}

// narrow counts as one the legs that are slow together.
func (w *window) narrow() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.narrowedAt) >= narrowEvery/2 {
		w.narrowed += (planner.WindowLegs - w.narrowed) / 2
		w.narrowedAt = time.Now()
	}
}

func (w *window) widen() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.narrowed = max(w.narrowed-1, 0)
}
