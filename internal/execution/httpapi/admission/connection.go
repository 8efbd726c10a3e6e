package admission

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/netip"
	"runtime"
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

// sendBufferBytes bounds what the kernel holds for a client that does not read.
const sendBufferBytes = 128 << 10

// connection is a client's socket, which charges for what is read from it.
type connection struct {
	net.Conn
	gate    *Gate
	address netip.Addr
	peer    *client // The client at address, which may be a proxy.
	account *account
	// ended is done once the connection is closed, whether or not net/http has noticed.
	ended context.Context //nolint:containedctx // It is the connection's own lifetime.
	end   context.CancelFunc
}

func (c *connection) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	if count > 0 {
		cost := count*bytesPerByte + bytes.Count(into[:count], []byte{'\n'})*bytesPerLine
		c.gate.memory.received(c.account, &c.peer.memory, cost, len(into) <= readBufferBytes)
	}
	return count, err
}

// CloseWrite lets net/http finish an answer to a request that it has not read to the end.
func (c *connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}

func (c *connection) Close() error {
	c.gate.memory.close(c.account)
	c.end()
	return c.Conn.Close()
}

type entrance struct {
	net.Listener
	gate *Gate
}

func (e entrance) Accept() (net.Conn, error) {
	runtime.Gosched() // As before a turn: a burst of connections must not crowd the scheduler's queue.
	socket, err := e.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if socket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = socket.SetWriteBuffer(sendBufferBytes)
	}
	address, _ := parseAddress(socket.RemoteAddr().String()) // Whatever is not IP shares the zero address.
	c := &connection{Conn: socket, gate: e.gate, address: address, peer: e.gate.clientAt(address)}
	c.ended, c.end = context.WithCancel(context.Background())
	c.account = &account{evict: func() { _ = c.Close() }}
	e.gate.memory.open(c.account, &c.peer.memory)
	return c, nil
}

type connectionKey struct{}

// withConnection makes the contexts of a connection's requests end when it is closed.
func withConnection(_ context.Context, conn net.Conn) context.Context {
	return context.WithValue(conn.(*connection).ended, connectionKey{}, conn)
}

func (g *Gate) follow(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		g.memory.rest(conn.(*connection).account)
	}
}
