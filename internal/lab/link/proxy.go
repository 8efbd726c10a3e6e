package link

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/proxy"
	"golang.org/x/sync/semaphore"
)

const (
	// dialTimeout ends a dial across a partition, as giving up on SYNs would.
	dialTimeout = 20 * time.Second
	// handshakeMax is more than any real round trip. In a small network one link stands for a
	// journey of many hops, which a SYN never makes, and nodes rightly give up on one after 3 s.
	handshakeMax = 2 * time.Second
	chunkBytes   = 32 << 10
	// chunksInFlightMax plays the part of TCP's window: a full queue stops the sender.
	chunksInFlightMax = 512
	// tick is the grain of delivery. Rounding to it lets many writes share one wake-up.
	tick = 4 * time.Millisecond

	socksVersion   = 5
	socksConnect   = 1
	socksAssociate = 3
	socksSucceeded = 0
	socksRefused   = 5
	socksIPv4      = 1
	socksName      = 3
	socksIPv6      = 4
)

// Serve is the SOCKS5 proxy of one node's process. It closes the listener and
// returns when ctx ends.
func (n *Network) Serve(ctx context.Context, listener net.Listener, node int, layer Layer) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	if socket, ok := listener.(syscall.Conn); ok && n.limited() {
		raw, err := socket.SyscallConn()
		if err == nil {
			err = narrowSocket(raw)
		}
		if err != nil {
			return fmt.Errorf("proxy of node %d: %w", node, err)
		}
	}
	for {
		near, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		// Running out of files passes. Giving up would strand the node for good, and look like its fault.
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if err != nil {
			return fmt.Errorf("proxy of node %d: %w", node, err)
		}
		connections.Go(func() { n.connect(ctx, near, node, layer) })
	}
}

func (n *Network) connect(ctx context.Context, near net.Conn, node int, layer Layer) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = near.Close() })

	command, address, err := readRequest(near)
	if err != nil {
		return
	}
	if command == socksAssociate {
		n.relay(near, address, node, layer)
		return
	}
	out, far, err := n.dial(ctx, node, layer, address)
	if err != nil {
		_ = reply(near, socksRefused)
		return
	}
	context.AfterFunc(ctx, func() { _ = far.Close() })
	if reply(near, socksSucceeded) != nil {
		return
	}
	// Peers never half-close, so the connection ends when either end's close has crossed it.
	var directions sync.WaitGroup
	directions.Go(func() { n.carry(ctx, hangUp, out, near, far) })
	directions.Go(func() { n.carry(ctx, hangUp, out.reversed(), far, near) })
	directions.Wait()
}

func (n *Network) dial(ctx context.Context, node int, layer Layer, address string) (path, net.Conn, error) {
	to, known := n.nodeAt(address)
	if !known {
		return path{}, nil, errors.New("no node listens there")
	}
	out := path{node, to, layer}
	if to == node {
		out = path{from: outside, to: node} // It is in no layer, so no rule touches it.
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if !n.shakeHands(ctx, out, n.delay(out)) {
		return path{}, nil, ctx.Err()
	}
	var dialer net.Dialer
	if n.limited() {
		dialer.Control = func(_, _ string, raw syscall.RawConn) error { return narrowSocket(raw) }
	}
	far, err := dialer.DialContext(ctx, "tcp", cmp.Or(n.remote[to], address))
	if err != nil || n.remote[to] == "" {
		return out, far, err
	}
	onward, _ := proxy.SOCKS5("tcp", n.remote[to], nil, dialled{far}) // It never fails.
	_, err = onward.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	return out, far, err
}

// dialled hands a SOCKS5 client a connection that is already open.
type dialled struct{ conn net.Conn }

func (d dialled) Dial(_, _ string) (net.Conn, error) { return d.conn, nil }

// chunk is bytes in flight. Nil data is the end of the stream.
type chunk struct {
	due  time.Time
	data []byte
}

// flight is the bytes under way in one direction of a connection.
type flight struct {
	path
	chunks chan chunk
	// window counts their bytes where bandwidth is limited, and is nil elsewhere.
	window *semaphore.Weighted
}

// carry moves bytes one way until the stream or ctx ends, and then hangs up.
func (n *Network) carry(ctx context.Context, hangUp func(), p path, from io.Reader, to io.Writer) {
	f := flight{path: p, chunks: make(chan chunk, chunksInFlightMax)}
	if n.limited() {
		f.window = semaphore.NewWeighted(n.windowBytes(n.delay(p)))
	}
	var reader sync.WaitGroup
	reader.Go(func() { n.launch(ctx, f, from) })
	n.deliver(ctx, f, to)
	hangUp()
	reader.Wait()
}

func (n *Network) launch(ctx context.Context, f flight, from io.Reader) {
	defer close(f.chunks)
	delay := n.delay(f.path)
	buffer := make([]byte, chunkBytes)
	if n.limited() {
		buffer = buffer[:turnBytes]
	}
	for {
		size, _ := from.Read(buffer) // A connection returns bytes or an error, never both.
		if n.limited() && f.window.Acquire(ctx, int64(size)) != nil ||
			n.keepsLineOf(f.from) && !n.pass(ctx, &n.lines[f.from].up, size) {
			return
		}
		c := chunk{due: time.Now()}
		if wait := delay + n.retransmission(f.path, delay, size); wait > 0 {
			c.due = c.due.Add(wait).Round(tick)
		}
		if size > 0 {
			c.data = bytes.Clone(buffer[:size])
		}
		select {
		case f.chunks <- c:
		case <-ctx.Done():
			return
		}
		if size == 0 {
			return
		}
	}
}

func (n *Network) deliver(ctx context.Context, f flight, to io.Writer) {
	var broken bool
	next := <-f.chunks
	for sleepUntil(next.due, ctx.Done()) && n.awaitOpen(f.path, ctx.Done()) && next.data != nil {
		batch, size := net.Buffers{next.data}, len(next.data)
		now, waiting := time.Now(), false
		for len(f.chunks) > 0 && !waiting {
			next = <-f.chunks
			if waiting = next.data == nil || next.due.After(now) || n.limited() && size+len(next.data) > turnBytes; !waiting {
				batch, size = append(batch, next.data), size+len(next.data)
			}
		}
		if n.limited() {
			if n.keepsLineOf(f.to) && !n.pass(ctx, &n.lines[f.to].down, size) {
				return
			}
			f.window.Release(int64(size))
		}
		// If the receiver has gone, its last bytes may still be on their way back, so
		// hanging up is left to that direction.
		if !broken {
			_, err := batch.WriteTo(to)
			broken = err != nil
		}
		if !waiting {
			next = <-f.chunks
		}
	}
}

// pass waits for size bytes to get through a line. It reports false if ctx ended first.
func (n *Network) pass(ctx context.Context, l *line, size int) bool {
	return sleepUntil(l.book(time.Now(), size, n.bitsPerSecond), ctx.Done())
}

func sleepUntil(t time.Time, done <-chan struct{}) bool {
	wait := time.Until(t)
	if wait <= 0 {
		return true
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-done:
		return false
	}
}

// readRequest plays the server's part in RFC 1928 up to a CONNECT or a UDP ASSOCIATE, and returns its host:port.
func readRequest(conn io.ReadWriter) (command byte, address string, err error) {
	take := func(size int) []byte {
		field := make([]byte, size)
		if err == nil {
			_, err = io.ReadFull(conn, field)
		}
		return field
	}
	greeting := take(2)
	take(int(greeting[1])) // The methods offered: every client can do without authentication.
	if err == nil {
		_, err = conn.Write([]byte{socksVersion, 0})
	}
	request := take(4)
	var host string
	switch request[3] {
	case socksIPv4:
		host = netip.AddrFrom4([4]byte(take(4))).String()
	case socksIPv6:
		host = netip.AddrFrom16([16]byte(take(16))).Unmap().String()
	case socksName:
		host = string(take(int(take(1)[0])))
	}
	port := binary.BigEndian.Uint16(take(2))
	if err != nil {
		return 0, "", err
	}
	if greeting[0] != socksVersion || request[1] != socksConnect && request[1] != socksAssociate || host == "" {
		return 0, "", errors.New("not a request of SOCKS5's that this proxy serves")
	}
	return request[1], net.JoinHostPort(host, strconv.Itoa(int(port))), nil
}

func reply(conn io.Writer, code byte) error {
	_, err := conn.Write([]byte{socksVersion, code, 0, socksIPv4, 0, 0, 0, 0, 0, 0})
	return err
}
