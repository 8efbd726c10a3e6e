package p2p

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
)

// widenedFor is how long a measurement of the downlink keeps new streams' windows wide.
const widenedFor = 5 * time.Second

// NoteDownlink is told how much the line has just been seen to bring. New streams may then have a second of that on
// their way, even with [Config.NarrowWindows]. A block of 1 MB otherwise takes three round trips, however wide the line is.
func (h *Host) NoteDownlink(bytesPerSecond float64) {
	w := &h.widening
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bytes.Store(uint32(min(bytesPerSecond, windowBytesMin)))
	if w.lapse == nil {
		w.lapse = time.AfterFunc(widenedFor, func() { w.bytes.Store(0) })
	}
	w.lapse.Reset(widenedFor)
}

// widening is the least window that a host's new streams should have. It is usually zero.
type widening struct {
	bytes atomic.Uint32

	mu    sync.Mutex // Guards lapse.
	lapse *time.Timer
}

// A firstWindow is the window with which one connection's streams begin.
//
// Yamux takes that from its settings, with no lock, when we open a stream and when its reader meets one that the far end has
// opened. So each connection has its own settings, and only that reader changes them, while no stream is being opened.
type firstWindow struct {
	settings yamux.Transport
	usual    uint32
	widening *widening
	// opening is held for reading while a stream is being opened.
	opening sync.RWMutex
}

// follow must be called only by yamux's reader. It never waits, so a change may be left to a later call.
func (w *firstWindow) follow() {
	if bytes := max(w.usual, w.widening.bytes.Load()); bytes != w.settings.InitialStreamWindowSize && w.opening.TryLock() {
		w.settings.InitialStreamWindowSize = bytes
		w.opening.Unlock()
	}
}
