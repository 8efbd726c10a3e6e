package admission

import (
	"net"
	"sync"
	"time"
)

// A returner is a socket that lost its room while it was idle, and has begun to ask again.
type returner struct {
	net.Conn
	begun []byte
}

// returns is the listener by which net/http gets those sockets back, as if they were new.
type returns struct {
	sockets chan returner
	closed  chan struct{}
	closing sync.Once
}

func newReturns() *returns {
	return &returns{sockets: make(chan returner), closed: make(chan struct{})}
}

// letIn reports false once the listener has been closed.
func (r *returns) letIn(socket returner) bool {
	_ = socket.SetDeadline(time.Time{}) // The eviction set one.
	select {
	case r.sockets <- socket:
		return true
	case <-r.closed:
		return false
	}
}

func (r *returns) Accept() (net.Conn, error) {
	select {
	case socket := <-r.sockets:
		return socket, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *returns) Close() error {
	r.closing.Do(func() { close(r.closed) })
	return nil
}

func (r *returns) Addr() net.Addr { return new(net.TCPAddr) }
