package httpapi

import (
	"context"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// finalizedBlocksMax is the most blocks worth reading to find which long polls a finalization concerns.
const finalizedBlocksMax = 32

// watch is a long poll's interest in some transfers.
type watch struct {
	// inquiries is guarded by the lock of the watches. It is only ever appended to.
	inquiries []*inquiry
	// woken signals that one of them has become due.
	woken chan struct{}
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

func (ws *watches) add(inquiries []*inquiry, readAfter uint64) *watch {
	w := &watch{woken: make(chan struct{}, 1)}
	ws.extend(w, inquiries, readAfter)
	return w
}

// extend takes inquiries whose statuses were read after latest gave that height. If it has risen
// since, a finalization may have slipped between, so they are all due at once.
func (ws *watches) extend(w *watch, inquiries []*inquiry, readAfter uint64) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w.inquiries = append(w.inquiries, inquiries...)
	if ws.open[w] = struct{}{}; ws.height != readAfter {
		watch{inquiries, w.woken}.wake(func(*inquiry) bool { return true })
	}
}

func (ws *watches) remove(w *watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.open, w)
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

// followFinality wakes long polls and streams, until ctx ends.
func (s *Server) followFinality(ctx context.Context) {
	var height uint64
	for {
		changed := s.Chain.Changed()
		if now := s.Chain.Status(); now.Finalized != nil && now.ServesFinal && now.Finalized.Height > height {
			if open := s.watches.advance(now.Finalized.Height); len(open) > 0 {
				concerned := s.concernedBy(height, now.Finalized)
				for _, w := range open {
					w.wake(concerned)
				}
			}
			height = now.Finalized.Height
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// concernedBy tells which transfers may have got their outcome from the blocks after previous, up to final.
func (s *Server) concernedBy(previous uint64, final *ledger.Header) func(*inquiry) bool {
	included := make(map[wire.Hash]struct{}, final.TransferCount)
	for height := previous + 1; height <= final.Height; height++ {
		block := s.Chain.Block(s.Chain.HashAt(height))
		if block == nil || final.Height-previous > finalizedBlocksMax || len(included) > 2*ledger.TransfersMax {
			return func(*inquiry) bool { return true }
		}
		for _, id := range block.Body.IDs(s.Chain.ChainID()) {
			included[id] = struct{}{}
		}
	}
	return func(q *inquiry) bool {
		if _, found := included[q.id]; found {
			return true
		}
		expiresAtMs, known := q.expiresAtMs, q.expiresAtMs != 0
		if !known {
			expiresAtMs, known = s.Pool.Expiry(q.id)
		}
		return known && expiresAtMs < final.TimeMs
	}
}
