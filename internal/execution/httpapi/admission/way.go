package admission

import (
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// blockLateAfter is longer than a healthy node spends on a block at the peak.
	blockLateAfter = 100 * time.Millisecond
	// lateCallsPerSecond are let through even so, in case it is the disk that holds the block up.
	lateCallsPerSecond = 50
)

// rightOfWay lets blocks go before clients on a node that is short of CPU.
type rightOfWay struct {
	trickle *rate.Limiter

	mu      sync.Mutex
	working int
	since   time.Time
	cleared chan struct{} // Closed when working falls to zero.
}

func newRightOfWay() *rightOfWay { return &rightOfWay{trickle: rate.NewLimiter(lateCallsPerSecond, 1)} }

// Prefer wraps the handler of the consensus layer's calls. While those run long, clients' new calls
// wait for them, and the ones that wait too long are refused.
func (g *Gate) Prefer(blocks http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer g.way.claim()()
		blocks.ServeHTTP(w, r)
	})
}

func (w *rightOfWay) claim() (release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.working++; w.working == 1 {
		w.since, w.cleared = time.Now(), make(chan struct{})
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.working--; w.working == 0 {
			close(w.cleared)
		}
	}
}

// blocked returns what a call must wait for, or nil if it may go ahead.
func (w *rightOfWay) blocked() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.working == 0 || time.Since(w.since) < blockLateAfter || w.trickle.Allow() {
		return nil
	}
	return w.cleared
}
