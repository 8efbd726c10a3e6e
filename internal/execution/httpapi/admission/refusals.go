package admission

import (
	"container/list"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// refusalsMax sockets may be on their way out. Each keeps a small goroutine, so together they take about 4 MB.
	refusalsMax = 1024
	// refusalTimeout is how long such a socket is given to ask, and then again to hang up.
	refusalTimeout = 2 * time.Second
)

// refusals tells the connections that have lost their room why, without net/http and its buffers.
//
// To write the answer and close would not do. A client takes an answer that comes before its request for an error, and
// a socket that is closed with bytes unread is reset, which can destroy the answer on its way.
type refusals struct {
	answer  func() []byte
	running sync.WaitGroup

	mu      sync.Mutex
	sockets list.List // Oldest first.
	stopped bool
}

// turnAway takes over a socket. If too many are on their way out, it closes the oldest, which has had most time.
func (r *refusals) turnAway(socket net.Conn, asked bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		_ = socket.Close()
		return
	}
	if r.sockets.Len() == refusalsMax {
		_ = r.sockets.Remove(r.sockets.Front()).(net.Conn).Close()
	}
	entry := r.sockets.PushBack(socket)
	r.running.Go(func() {
		r.tell(socket, asked)
		_ = socket.Close()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sockets.Remove(entry)
	})
}

func (r *refusals) tell(socket net.Conn, asked bool) {
	_ = socket.SetDeadline(time.Now().Add(refusalTimeout))
	unread := make([]byte, 1<<10)
	if !asked {
		if _, err := socket.Read(unread); err != nil {
			return
		}
		_ = socket.SetDeadline(time.Now().Add(refusalTimeout))
	}
	_, err := socket.Write(r.answer())
	for rest := io.LimitReader(socket, drainBytesMax); err == nil; {
		_, err = rest.Read(unread)
	}
}

// drainBytesMax is more than any request that a node takes.
const drainBytesMax = 2 << 20

func (r *refusals) stop() {
	r.mu.Lock()
	r.stopped = true
	for entry := r.sockets.Front(); entry != nil; entry = entry.Next() {
		_ = entry.Value.(net.Conn).Close()
	}
	r.mu.Unlock()
	r.running.Wait()
}
