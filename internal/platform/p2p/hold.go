package p2p

import (
	"maps"
	"runtime"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// To wake an idle process costs more than to handle a small message. A user that works in beats can therefore have
// what arrives left in the kernel until its next beat, as a network card holds back its interrupts.
const (
	// A connection is held until it has brought nothing so many times running, or so much at once that a
	// wake-up is nothing beside it.
	heldEmptyMax = 4
	heldBytesLow = 32 << 10
	// readHeldLasts bounds the wait for a reader that is slow.
	readHeldLasts = 5 * time.Millisecond
)

type holder struct {
	mu     sync.Mutex // Guards the fields below, and those of every hold.
	hold   *hold      // Nil unless reads are held.
	lapses *time.Timer
	spared map[PeerID]time.Time // Their connections are not held until then.
}

// A hold is the time between two readings.
type hold struct {
	ended   chan struct{}
	readers int // Those that wait for its end, or have yet to read all that came in it.
	allRead chan struct{}
}

// HoldReads lets messages on busy connections wait unread for so long, or until [Host.ReadHeld]. It does nothing
// while the host relays a topic, where every hop's delay counts, nor on any sockets but Linux's own.
func (h *Host) HoldReads(longest time.Duration) {
	if h.relayed.Load() > 0 {
		return
	}
	h.holder.mu.Lock()
	defer h.holder.mu.Unlock()
	if h.holder.hold == nil {
		h.holder.hold = newHold()
	}
	if h.holder.lapses == nil {
		h.holder.lapses = time.AfterFunc(longest, func() { h.holder.end(false) })
	}
	h.holder.lapses.Reset(longest)
}

// ReadPromptly leaves one host's connections out of the holds, from the next reading and for so long.
func (h *Host) ReadPromptly(from PeerID, lasts time.Duration) {
	h.holder.mu.Lock()
	defer h.holder.mu.Unlock()
	if h.holder.spared == nil {
		h.holder.spared = map[PeerID]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(h.holder.spared, func(_ PeerID, until time.Time) bool { return now.After(until) })
	h.holder.spared[from] = now.Add(lasts)
}

// ReadHeld hands what is being held to its handlers. What comes later is held again.
func (h *Host) ReadHeld() {
	if allRead := h.holder.end(true); allRead != nil {
		await.Signal(h.life, allRead, readHeldLasts)
		runtime.Gosched() // The handlers are ready to run.
	}
}

func newHold() *hold { return &hold{ended: make(chan struct{}), allRead: make(chan struct{})} }

// end returns nil if nothing was held.
func (h *holder) end(renew bool) (allRead <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ended := h.hold
	if ended == nil || renew && ended.readers == 0 {
		return nil
	}
	if h.hold = nil; renew {
		h.hold = newHold()
	}
	close(ended.ended)
	return ended.allRead
}

// pass is called by a reader that has read all there is. It leaves its last hold, and may join the present one.
func (h *holder) pass(last *hold, from PeerID, join bool) *hold {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last != nil {
		if last.readers--; last.readers == 0 {
			close(last.allRead)
		}
	}
	if !join || h.hold == nil || time.Now().Before(h.spared[from]) {
		return nil
	}
	h.hold.readers++
	return h.hold
}
