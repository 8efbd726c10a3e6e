package httpapi

import (
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// waiters wakes the calls that wait on a transfer, and only those. Waking all of them at each
// finalization would have a backlog's thousands of calls read the store again every slot.
type waiters struct {
	mu   sync.Mutex
	byID map[wire.Hash]*wakeup
}

// wakeup is shared by the calls that wait on one transfer.
type wakeup struct {
	woken chan struct{}
	calls int
}

// watch returns a channel that is closed when the transfer's status may have become final. Watch
// first and read the status after, so that nothing can slip between.
func (w *waiters) watch(id wire.Hash) (woken <-chan struct{}, cancel func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	up := w.byID[id]
	if up == nil {
		up = &wakeup{woken: make(chan struct{})}
		w.byID[id] = up
	}
	up.calls++
	return up.woken, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if up.calls--; up.calls == 0 && w.byID[id] == up {
			delete(w.byID, id)
		}
	}
}

func (w *waiters) wake(ids []wire.Hash) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		if up := w.byID[id]; up != nil {
			close(up.woken)
			delete(w.byID, id)
		}
	}
}

func (w *waiters) ids() []wire.Hash {
	w.mu.Lock()
	defer w.mu.Unlock()
	ids := make([]wire.Hash, 0, len(w.byID))
	for id := range w.byID {
		ids = append(ids, id)
	}
	return ids
}

func (w *waiters) len() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.byID)
}
