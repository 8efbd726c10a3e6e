package admission

import (
	"container/list"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// refusalsMax sockets may be on their way out. Each keeps a small goroutine, so together they take about 4 MB.
	refusalsMax = 1024
	// idleRefusalTimeout is how long one that was idle is given to ask. Any other has as long as if it had room.
	idleRefusalTimeout = 2 * time.Second
)

// refusals tells the connections that have lost their room why, without net/http and its buffers.
//
// To write the answer and close would not do. Some clients take an answer that comes before its request for an error, and
// a socket that is closed with bytes unread is reset, which can destroy the answer on its way.
//
// One that was idle is let in again if it asks. Its client would only connect again, and at the limit half of all calls would be such.
type refusals struct {
	answer, lateAnswer func() []byte
	returns            *returns
	running            sync.WaitGroup

	mu      sync.Mutex
	sockets list.List // Oldest first.
	stopped bool
}

// A leaver is a connection on its way out.
type leaver struct {
	net.Conn
	// asked says that some of a request has come, and idle that none has since the last answer.
	asked, idle bool
	// mayReturn says that the next byte will be the first of a request.
	mayReturn bool
	// late says that it had room, but its headers did not come in time.
	late bool
	// hurried is set once it may wait no more.
	hurried atomic.Bool
}

func (l *leaver) Read(into []byte) (int, error) {
	count, err := l.Conn.Read(into)
	return readLate(l.Conn, into, count, err)
}

// turnAway takes over a socket. If too many are on their way out, it hurries the oldest, which has had most time.
func (r *refusals) turnAway(l *leaver) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		_ = l.Close()
		return
	}
	if r.sockets.Len() == refusalsMax {
		oldest := r.sockets.Remove(r.sockets.Front()).(*leaver)
		oldest.hurried.Store(true)
		_ = oldest.SetReadDeadline(time.Unix(1, 0))
	}
	limit := readTimeout
	if l.idle {
		limit = idleRefusalTimeout
	}
	_ = l.SetReadDeadline(time.Now().Add(limit))
	entry := r.sockets.PushBack(l)
	r.running.Go(func() {
		begun := r.tell(l)
		r.mu.Lock()
		r.sockets.Remove(entry)
		r.mu.Unlock()
		if begun == nil || !r.returns.letIn(returner{l.Conn, begun}) {
			_ = l.Close()
		}
	})
}

// tell answers a new connection that is hurried even if it has not asked: it is about to, and most clients read only after that.
// It tells one that may return nothing, and returns the start of its request, if that comes.
func (r *refusals) tell(l *leaver) (begun []byte) {
	unread := make([]byte, 1<<10)
	if !l.asked {
		if count, err := l.Read(unread); l.mayReturn && count > 0 {
			return unread[:count]
		} else if err != nil && (l.idle || !l.hurried.Load()) {
			return nil
		}
		r.awaitRest(l)
	}
	answer := r.answer
	if l.late {
		answer = r.lateAnswer
	}
	_ = l.SetWriteDeadline(time.Now().Add(readTimeout))
	_, err := l.Write(answer())
	if socket, isTCP := l.Conn.(*net.TCPConn); isTCP && l.late {
		_ = socket.CloseWrite() // It has had its time, and is only drained so that no reset destroys the answer.
	}
	for rest := io.LimitReader(l, drainBytesMax); err == nil; {
		_, err = rest.Read(unread)
	}
	return nil
}

// awaitRest gives a request that has just begun the time to end.
func (r *refusals) awaitRest(l *leaver) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !l.hurried.Load() {
		_ = l.SetReadDeadline(time.Now().Add(readTimeout))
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
	_ = r.returns.Close()
	r.running.Wait()
}
