package link

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// headerBytes is what IP, TCP and its timestamps add to each segment.
	headerBytes = 52
	// turnBytes is what one connection may put on a limited line before the others have their turn.
	turnBytes = 6 * segmentBytes
	// creditMax is the idle time that a line may make up for. Without it every late
	// wake-up would be bandwidth lost.
	creditMax = 10 * time.Millisecond
	// queueMax is how much of a line's time one connection may have queued, beyond what is on the wire.
	queueMax = 100 * time.Millisecond
	// socketBytes bounds what the kernel takes on the proxy's behalf.
	socketBytes = 64 << 10
)

// line is one direction of a node's access to the network. It serves first come, first
// served, and is fair because a connection asks for its next turn only after its last.
type line struct {
	freeAtNs atomic.Int64
}

// lines are a node's two directions.
type lines struct{ up, down line }

// book queues size bytes, and returns when the last of them will have passed.
func (l *line) book(now time.Time, size int, bitsPerSecond uint64) time.Time {
	return l.bookOnWire(now, size+(size+segmentBytes-1)/segmentBytes*headerBytes, bitsPerSecond)
}

// bookOnWire is book for bytes that include their headers.
func (l *line) bookOnWire(now time.Time, onWire int, bitsPerSecond uint64) time.Time {
	takesNs := int64(uint64(onWire) * 8 * uint64(time.Second) / bitsPerSecond)
	for {
		free := l.freeAtNs.Load()
		passed := max(free, now.Add(-creditMax).UnixNano()) + takesNs
		if l.freeAtNs.CompareAndSwap(free, passed) {
			return now.Add(time.Duration(passed - now.UnixNano()))
		}
	}
}

// Limit gives each of so many nodes that bandwidth in each direction, to share among the
// connections of both its processes. It must come before Serve.
func (n *Network) Limit(nodes int, bitsPerSecond uint64) {
	n.lines, n.bitsPerSecond = make([]lines, nodes), bitsPerSecond
}

func (n *Network) limited() bool { return n.bitsPerSecond > 0 }

// keepsLineOf reports whether a node's bandwidth is limited, and by this host.
func (n *Network) keepsLineOf(node int) bool {
	return n.limited() && node != outside && n.remote[node] == ""
}

// windowBytes is what keeps a limited path busy, with a short queue at its far end.
func (n *Network) windowBytes(delay time.Duration) int64 {
	return max(socketBytes, int64((delay+queueMax).Seconds()*float64(n.bitsPerSecond)/8))
}

// narrowSocket makes a socket push back about as soon as one on a real path. With loopback's
// huge segments the kernel would let a sender write megabytes that nobody has read.
func narrowSocket(raw syscall.RawConn) error {
	var refused error
	err := raw.Control(func(fd uintptr) {
		refused = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, socketBytes))
	})
	return errors.Join(err, refused)
}
