package httpapi

import (
	"net/http"
	"sync"
	"time"
)

const (
	// blockLateAfter is longer than a healthy node spends on a block at the peak.
	blockLateAfter = 100 * time.Millisecond
	// giveWayMax leaves clients 50 calls a second, in case it is the disk that holds the block up.
	giveWayMax = turnsMax * 20 * time.Millisecond
)

// rightOfWay is what lets blocks go before clients on a node that is short of CPU.
type rightOfWay struct {
	lateAfter, pauseMax time.Duration

	mu      sync.Mutex
	working int
	since   time.Time
	cleared chan struct{} // Closed when working falls to zero.
}

// Prefer wraps the handler of the consensus layer's calls. While those run long, clients' calls are
// slowed to a trickle, and the ones that wait too long are told busy.
func (s *Server) Prefer(blocks http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer s.way.claim()()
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

func (w *rightOfWay) yield() {
	w.mu.Lock()
	late, cleared := w.working > 0 && time.Since(w.since) >= w.lateAfter, w.cleared
	w.mu.Unlock()
	if late {
		select {
		case <-cleared:
		case <-time.After(w.pauseMax):
		}
	}
}
