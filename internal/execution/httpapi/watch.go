package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// watch is a long poll's interest in some transfers.
type watch struct {
	// inquiries is guarded by the lock of the watches. It is only ever appended to.
	inquiries []*inquiry
	// woken signals that one of them has become due.
	woken chan struct{}
	// released is closed, under the lock of the watches, if the caller would do better at another node.
	released chan struct{}
	arrived  time.Time
}

// watches wakes the long polls that a finalization concerns. Waking all of them would read the
// store thousands of times a slot in a backlog.
type watches struct {
	mu       sync.Mutex
	open     map[*watch]struct{}
	height   uint64        // The finalized height that the open watches have been checked against.
	advanced chan struct{} // Closed when height rises.
}

func newWatches() *watches {
	return &watches{open: map[*watch]struct{}{}, advanced: make(chan struct{})}
}

func (ws *watches) latest() (height uint64, advanced <-chan struct{}) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.height, ws.advanced
}

func (ws *watches) add(inquiries []*inquiry, poll longPoll) *watch {
	w := &watch{woken: make(chan struct{}, 1), released: make(chan struct{}), arrived: poll.arrived}
	ws.extend(w, inquiries, poll.readAfter)
	return w
}

// extend takes inquiries whose statuses were read after latest gave that height. If it has risen
// since, a finalization may have slipped between, so they are all due at once.
func (ws *watches) extend(w *watch, inquiries []*inquiry, readAfter uint64) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w.inquiries = append(w.inquiries, inquiries...)
	if ws.open[w] = struct{}{}; ws.height != readAfter {
		watch{inquiries: inquiries, woken: w.woken}.wake(func(*inquiry) bool { return true })
	}
}

func (ws *watches) remove(w *watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.open, w)
}

// release ends the watches of the calls that arrived before a time.
func (ws *watches) release(before time.Time) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for w := range ws.open {
		select {
		case <-w.released:
		default:
			if w.arrived.Before(before) {
				close(w.released)
			}
		}
	}
}

// advance returns copies of the open watches.
func (ws *watches) advance(height uint64) []watch {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	close(ws.advanced)
	ws.height, ws.advanced = height, make(chan struct{})
	open := make([]watch, 0, len(ws.open))
	for w := range ws.open {
		open = append(open, *w)
	}
	return open
}

func (ws *watches) len() int {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return len(ws.open)
}

// transfers counts those that the open calls have waited for.
func (ws *watches) transfers() (count int) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for w := range ws.open {
		count += len(w.inquiries)
	}
	return count
}

func (w watch) wake(concerned func(*inquiry) bool) {
	woken := false
	for _, q := range w.inquiries {
		if concerned(q) {
			q.due.Store(true)
			woken = true
		}
	}
	if woken {
		select {
		case w.woken <- struct{}{}:
		default:
		}
	}
}

// followFinality wakes long polls and streams, and releases long polls in a silence, until ctx ends.
func (s *Server) followFinality(ctx context.Context) {
	var height uint64
	var heard cadence
	silent := time.NewTimer(silenceMin)
	silent.Stop() // Until a block is final, every node is as silent.
	defer silent.Stop()
	for {
		changed := s.Chain.Changed()
		if now := s.Chain.Status(); now.Finalized != nil && now.ServesFinal && now.Finalized.Height > height {
			s.wakeFor(height, now.Finalized)
			s.wakeFollowers(height, now.Finalized.Height)
			height = now.Finalized.Height
			heard.advance(s.Clock.Mono())
			silent.Reset(silenceMin)
		}
		select {
		case <-changed:
		case <-silent.C:
			silent.Reset(s.releaseIfSilent(&heard))
		case <-ctx.Done():
			return
		}
	}
}

// wakeFor wakes the inquiries that may have got their outcome from the blocks after previous, up to final.
func (s *Server) wakeFor(previous uint64, final *ledger.Header) {
	open := s.watches.advance(final.Height)
	if len(open) == 0 {
		s.outcomes.Store(new(query.Outcomes))
		return
	}
	outcomes, whole := s.Chain.Outcomes(previous, *s.outcomes.Load())
	s.outcomes.Store(&outcomes)
	concerned := s.concernedBy(outcomes, whole, final)
	for _, w := range open {
		w.wake(concerned)
	}
}

// concernedBy tells which transfers may have a new outcome. Unless outcomes has the whole of what is newly final, any may.
func (s *Server) concernedBy(outcomes query.Outcomes, whole bool, final *ledger.Header) func(*inquiry) bool {
	return func(q *inquiry) bool {
		if _, found := outcomes.Find(q.id); found || !whole {
			return true
		}
		expiresAtMs, known := q.expiresAtMs, q.expiresAtMs != 0
		if !known {
			expiresAtMs, known = s.Pool.Expiry(q.id)
		}
		return known && expiresAtMs < final.TimeMs
	}
}
