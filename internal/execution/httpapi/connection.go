package httpapi

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// requestLinesMax bounds what a client may send before it has an answer. net/http limits only the
// bytes of headers, and 12 kB of very short ones become a map of 300 kB.
const requestLinesMax = 128

var errTooManyLines = errors.New("the request has too many lines")

// connection is a client's socket. Either net/http serves it, and it has one of the [places], or it is a held call's.
type connection struct {
	*net.TCPConn
	client  *client
	clients *clients
	closing sync.Once
	lines   atomic.Int64
	// resting is set from the answer to a held call until the next request begins.
	resting bool
}

func (c *connection) Read(into []byte) (int, error) {
	if c.lines.Load() > requestLinesMax {
		return 0, errTooManyLines
	}
	if c.resting {
		// To net/http the connection is new, and would have only the time for one request.
		c.resting = false
		_ = c.SetReadDeadline(time.Now().Add(idleTimeout))
		defer func() { _ = c.SetReadDeadline(time.Now().Add(readTimeout)) }()
	}
	count, err := c.TCPConn.Read(into)
	if c.lines.Add(int64(bytes.Count(into[:count], []byte{'\n'}))) > requestLinesMax {
		return 0, errTooManyLines
	}
	return count, err
}

func (c *connection) Close() error {
	c.closing.Do(func() { c.clients.disconnect(c.client) })
	return c.TCPConn.Close()
}

// hungUp looks without waiting, and leaves unread whatever has come.
func (c *connection) hungUp() bool {
	var count int
	err := c.control(func(socket int) (err error) {
		count, _, err = syscall.Recvfrom(socket, make([]byte, 1), syscall.MSG_PEEK)
		return err
	})
	return count <= 0 && !errors.Is(err, syscall.EAGAIN)
}

// writeAtOnce reports whether the kernel took all of a short text. It does unless the client has stopped reading.
func (c *connection) writeAtOnce(text []byte) bool {
	var count int
	err := c.control(func(socket int) (err error) {
		count, err = syscall.Write(socket, text)
		return err
	})
	return err == nil && count == len(text)
}

// control never blocks, because Go's sockets do not.
func (c *connection) control(call func(socket int) error) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = raw.Control(func(socket uintptr) { callErr = call(int(socket)) })
	return errors.Join(err, callErr)
}

type connectionKey struct{}

func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, conn)
}

func connectionOf(r *http.Request) *connection {
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	return c
}

func clientOf(r *http.Request) *client { return connectionOf(r).client }

// entrance gives net/http the new connections for which there is a place, and turns the others away.
type entrance struct {
	*net.TCPListener
	clients  *clients
	places   *places
	doorstep *doorstep
}

func (e entrance) Accept() (net.Conn, error) {
	for {
		socket, err := e.AcceptTCP()
		if err != nil {
			return nil, err
		}
		c := &connection{TCPConn: socket, client: e.clients.connect(clientAddress(socket.RemoteAddr())), clients: e.clients}
		displaced, admitted := e.places.admit(c)
		if displaced != nil {
			_ = displaced.Close()
		}
		if admitted {
			return c, nil
		}
		e.doorstep.turnAway(c)
	}
}

// reentrance gives net/http back the connections whose held calls have been answered.
type reentrance struct {
	address net.Addr
	queue   chan *connection
	closed  chan struct{}
	close   func()
}

func newReentrance(address net.Addr) *reentrance {
	r := &reentrance{address: address, queue: make(chan *connection), closed: make(chan struct{})}
	r.close = sync.OnceFunc(func() { close(r.closed) })
	return r
}

func (r *reentrance) send(c *connection) bool {
	c.resting = true
	select {
	case r.queue <- c:
		return true
	case <-r.closed:
		return false
	}
}

func (r *reentrance) Accept() (net.Conn, error) {
	select {
	case c := <-r.queue:
		return c, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *reentrance) Close() error {
	r.close()
	return nil
}

func (r *reentrance) Addr() net.Addr { return r.address }
