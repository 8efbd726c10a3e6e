package admission

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// What a connection is charged. The figures are measured, and a test holds the process to them.
const (
	// connectionBytes covers net/http's two goroutines and three buffers.
	connectionBytes = 24 << 10
	// readBufferBytes is the size of one of those. A larger read goes straight into a body.
	readBufferBytes = 4 << 10
	// bytesPerByte is for a request's text, and for what it is decoded into.
	bytesPerByte = 3
	// bytesPerLine is for a header's entry in a map, which is far larger than a short header.
	bytesPerLine = 100
)

// sendBufferBytes bounds what the kernel holds of an answer that it has sent, until that is acknowledged.
const sendBufferBytes = 128 << 10

// interimAnswer begins what asks a client for its body. The real answer may still follow.
const interimAnswer = "HTTP/1.1 100 "

// ownRefusal follows the status line of the refusals that net/http writes by itself. It has no hook for them.
const ownRefusal = "Content-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n"

// connection is a client's socket, which charges for what is read from it.
type connection struct {
	net.Conn
	gate    *Gate
	address netip.Addr
	peer    *client // The client at address, which may be a proxy.
	account *account
	// begun is the start of a request that came before the connection had room. It is read first.
	begun []byte
	// awaitSent, unless nil, returns when the kernel has sent all that was written. Until then unsent is set.
	awaitSent func() error
	unsent    atomic.Bool
	// asked says that some of a request has come since the last answer.
	asked atomic.Bool
	// awaitsNext says that net/http is waiting for the first bytes of a request, and holdsNone that it has none of them yet.
	// It may have had some with the last request, and that one's connection cannot be begun again.
	awaitsNext, holdsNone atomic.Bool
	// unwatched has net/http's watch for a hang-up, which is its only read of one byte, end at once. See [Call.Unwatch].
	unwatched atomic.Bool
	// served says that there has been an answer.
	served atomic.Bool
	// handled says that the present call's headers have all come, and late that they did not in time.
	handled, late atomic.Bool
	closed        sync.Once
	// ending keeps an eviction from setting a deadline once the socket has passed to [refusals], which sets its own.
	ending sync.Mutex
	// ended is done once the connection is closed, whether or not net/http has noticed.
	ended context.Context //nolint:containedctx // It is the connection's own lifetime.
	end   context.CancelFunc
}

// SetReadDeadline is the only sign that net/http gives of that wait, for which alone it allows idleTimeout.
func (c *connection) SetReadDeadline(at time.Time) error {
	c.awaitsNext.Store(time.Until(at) > idleTimeout/2)
	return c.Conn.SetReadDeadline(at)
}

func (c *connection) Read(into []byte) (int, error) {
	if len(into) == 1 && c.unwatched.Swap(false) {
		return 0, nil
	}
	c.holdsNone.Store(c.awaitsNext.Load() && len(into) == readBufferBytes)
	if c.account.stage.Load() == refused {
		return 0, net.ErrClosed
	}
	count, err := c.readSocket(into)
	if err != nil && c.account.stage.Load() == unanswered {
		count, err = readLate(c.Conn, into, count, err)
	}
	// net/http would close in silence, or take half a header for a malformed one. A late body is the handler's to refuse.
	if errors.Is(err, os.ErrDeadlineExceeded) && c.asked.Load() && !c.handled.Load() && c.gate.config.TooSlow != nil &&
		c.account.stage.CompareAndSwap(unanswered, refused) {
		c.late.Store(true)
	}
	if count > 0 {
		c.asked.Store(true)
		c.holdsNone.Store(false)
		cost := count*bytesPerByte + bytes.Count(into[:count], []byte{'\n'})*bytesPerLine
		c.gate.memory.received(c.account, &c.peer.memory, cost, len(into) <= readBufferBytes)
	}
	return count, err
}

func (c *connection) readSocket(into []byte) (int, error) {
	if count := copy(into, c.begun); count > 0 {
		c.begun = c.begun[count:]
		return count, nil
	}
	return c.Conn.Read(into)
}

// readLate follows a read that gave count and err. A deadline is for a client that is slow, but passes too while the node
// is paused or starved. So what has come by now is still read.
func readLate(socket net.Conn, into []byte, count int, err error) (int, error) {
	if count == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		if count = readArrived(socket, into); count > 0 {
			return count, nil
		}
	}
	return count, err
}

// Write returns only when the kernel has sent the text. Otherwise a call would end, and its charge with it, while
// its answer waited there for a client that never reads. The kernel has one allowance of memory for all TCP
// sockets, and the node's peers need it too.
func (c *connection) Write(text []byte) (int, error) {
	if !bytes.HasPrefix(text, []byte(interimAnswer)) && c.account.stage.CompareAndSwap(unanswered, answering) {
		if _, headers, _ := bytes.Cut(text, []byte("\r\n")); c.gate.config.Unreadable != nil && bytes.HasPrefix(headers, []byte(ownRefusal)) {
			_, err := c.Write(c.gate.config.Unreadable)
			return len(text), err
		}
	}
	if c.account.stage.Load() == refused {
		return 0, net.ErrClosed
	}
	c.unsent.Store(true)
	count, err := c.Conn.Write(text)
	if err == nil && c.awaitSent != nil {
		err = c.awaitSent()
	}
	c.unsent.Store(err != nil)
	return count, err
}

// CloseWrite lets net/http finish an answer to a request that it has not read to the end.
func (c *connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP && c.account.stage.Load() != refused {
		return socket.CloseWrite()
	}
	return nil
}

// evict ends a connection that has lost its room. Unless an answer has begun, net/http is made to let go of
// the socket, and the client is then told why.
func (c *connection) evict() {
	if c.account.stage.Load() != refused {
		_ = c.Close()
		return
	}
	c.ending.Lock()
	defer c.ending.Unlock()
	if c.ended.Err() == nil {
		c.end()
		_ = c.SetDeadline(time.Unix(1, 0))
	}
}

func (c *connection) Close() (err error) {
	c.closed.Do(func() {
		c.gate.memory.close(c.account)
		c.ending.Lock()
		c.end()
		c.ending.Unlock()
		if c.account.stage.Load() == refused && !c.unsent.Load() {
			asked := c.asked.Load()
			idle := c.served.Load() && !asked
			c.gate.refusals.turnAway(&leaver{Conn: c.Conn, asked: asked, idle: idle, mayReturn: idle && c.holdsNone.Load(), late: c.late.Load()})
			return
		}
		if socket, isTCP := c.Conn.(*net.TCPConn); isTCP && c.unsent.Load() {
			_ = socket.SetLinger(0) // Or the kernel would keep the rest for minutes.
		}
		err = c.Conn.Close()
	})
	return err
}

// acceptsAtOnce connections are accepted before whatever else is ready runs, so that a burst does not crowd the scheduler's queue.
// With one at a time, a starved node would leave thousands in the kernel's, where a new payment waits behind those that have given up.
const acceptsAtOnce = 32

type entrance struct {
	net.Listener
	gate     *Gate
	accepted int
}

func (e *entrance) Accept() (net.Conn, error) {
	if e.accepted++; e.accepted%acceptsAtOnce == 0 {
		runtime.Gosched()
	}
	socket, err := e.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if s, returned := socket.(returner); returned {
		return e.gate.admit(s.Conn, s.begun), nil
	}
	return e.gate.admit(socket, nil), nil
}

func (g *Gate) admit(socket net.Conn, begun []byte) *connection {
	address, _ := parseAddress(socket.RemoteAddr().String()) // Whatever is not IP shares the zero address.
	c := &connection{Conn: socket, gate: g, address: address, peer: g.clientAt(address), begun: begun}
	c.asked.Store(len(begun) > 0)
	if socket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = socket.SetWriteBuffer(sendBufferBytes)
		c.awaitSent = watchSending(socket)
	}
	c.ended, c.end = context.WithCancel(context.Background())
	c.account = &account{evict: c.evict}
	g.memory.open(c.account, &c.peer.memory)
	return c
}

type connectionKey struct{}

// withConnection makes the contexts of a connection's requests end when it is closed.
func withConnection(_ context.Context, conn net.Conn) context.Context {
	return context.WithValue(conn.(*connection).ended, connectionKey{}, conn)
}

func (g *Gate) follow(conn net.Conn, state http.ConnState) {
	if c := conn.(*connection); state == http.StateIdle && c.account.stage.CompareAndSwap(answering, unanswered) {
		c.asked.Store(false)
		c.handled.Store(false)
		c.unwatched.Store(false)
		c.served.Store(true)
		g.memory.rest(c.account)
	}
}
