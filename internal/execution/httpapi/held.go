package httpapi

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// heldCall is a call that waits for a transfer's outcome. It has been taken from net/http, which
// would keep two goroutines and two buffers for it, so this and the socket are all that it costs.
type heldCall struct {
	conn        *connection
	id          wire.Hash
	expiresAtMs uint64 // Zero for a caller who gave only the id.
	wish        receiptWish
	arrived     time.Time
	wait        time.Duration
	method      string
	last        bool // The connection ends with the answer.

	timer *time.Timer
	due   bool // Guarded by heldCalls.mu.
}

// heldCalls keeps the calls that wait, and lists those that are due to be looked at. Looking at all
// of them at each finalization would read the store thousands of times a slot in a backlog.
type heldCalls struct {
	// woken signals that takeDue has something.
	woken chan struct{}

	mu     sync.Mutex
	calls  map[*heldCall]struct{}
	due    []*heldCall
	closed bool
}

func newHeldCalls() *heldCalls {
	return &heldCalls{woken: make(chan struct{}, 1), calls: map[*heldCall]struct{}{}}
}

// add wakes the call after that long, if nothing else has. It reports false once the server is stopping.
func (h *heldCalls) add(call *heldCall, after time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.closed {
		h.calls[call] = struct{}{}
		call.timer = time.AfterFunc(after, func() { h.wake(call) })
	}
	return !h.closed
}

func (h *heldCalls) remove(call *heldCall) {
	h.mu.Lock()
	defer h.mu.Unlock()
	call.timer.Stop()
	delete(h.calls, call)
}

func (h *heldCalls) wake(call *heldCall) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, held := h.calls[call]; !held || call.due {
		return
	}
	call.due, h.due = true, append(h.due, call)
	select {
	case h.woken <- struct{}{}:
	default:
	}
}

func (h *heldCalls) takeDue() []*heldCall {
	h.mu.Lock()
	defer h.mu.Unlock()
	due := slices.DeleteFunc(h.due, func(call *heldCall) bool {
		_, held := h.calls[call]
		call.due = false
		return !held
	})
	h.due = nil
	return due
}

func (h *heldCalls) all() []*heldCall {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.AppendSeq(make([]*heldCall, 0, len(h.calls)), maps.Keys(h.calls))
}

func (h *heldCalls) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
}

func (h *heldCalls) len() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.calls)
}
