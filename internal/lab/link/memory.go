package link

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// backlog is how many connections may wait to be accepted, as on Linux.
	backlog = 4096
	// Callers' ports are numbered from firstCallerPort, and begin again after callerPorts.
	firstCallerPort, callerPorts = 32768, 28000
)

// Memory is a [Network] without sockets or proxies, for processes that share a testing/synctest
// bubble. All its waits are on channels and timers, so the bubble's clock can move while they last.
//
// A listener is found by its port alone, or by its path. No two processes may use the same one.
type Memory struct {
	*Network

	calls, picked atomic.Uint32 // The ports given to callers, and to listeners that asked for any.
	listeners     sync.Map      // Of *listener, by key.
	packetConns   sync.Map      // By port.
}

// NewMemory delays and limits the connections to the layout's nodes. It has no use for the proxies.
func NewMemory(layout Layout) *Memory {
	m := &Memory{Network: layout.network()}
	if layout.BitsPerSecond > 0 {
		m.Limit(len(layout.Nodes), layout.BitsPerSecond)
	}
	return m
}

// An Owner is a process that is to be plugged in.
type Owner struct {
	Address netip.Addr
	// Node and Layer say which rules and delays apply when it dials a node's peer port. With no Layer, none do.
	Node  int
	Layer Layer
	// Delay applies each way on every other connection that it dials. It must not be zero, or a
	// caller who asks again as soon as it is answered would keep the bubble's clock from moving.
	Delay time.Duration
}

// A Plug is the sockets of one process.
type Plug struct {
	owner  Owner
	memory *Memory
	thawed atomic.Pointer[chan struct{}] // Nil unless it is frozen.

	mu   sync.Mutex
	open map[io.Closer]bool // Nil once it is unplugged.
}

// Plug gives a process its sockets.
func (m *Memory) Plug(owner Owner) *Plug {
	return &Plug{owner: owner, memory: m, open: map[io.Closer]bool{}}
}

// Unplug closes all that is open, as the kernel does for a process that has died. Nothing can be opened after it.
func (p *Plug) Unplug() {
	p.mu.Lock()
	open := p.open
	p.open = nil
	p.mu.Unlock()
	for socket := range open {
		if l, listens := socket.(*listener); listens {
			l.withdraw() // Its owner is meant to be dead, and need not be told.
		} else {
			_ = socket.Close()
		}
	}
	p.Thaw()
}

// Freeze holds back all bytes to and from the process until Thaw.
func (p *Plug) Freeze() { p.thawed.CompareAndSwap(nil, new(make(chan struct{}))) }

// Thaw undoes Freeze.
func (p *Plug) Thaw() {
	if thawed := p.thawed.Swap(nil); thawed != nil {
		close(*thawed)
	}
}

// frozen returns nil, or a channel that closes at the thaw.
func (p *Plug) frozen() <-chan struct{} {
	if thawed := p.thawed.Load(); thawed != nil {
		return *thawed
	}
	return nil
}

// adopt reports false if the process is unplugged.
func (p *Plug) adopt(socket io.Closer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open != nil {
		p.open[socket] = true
	}
	return p.open != nil
}

func (p *Plug) forget(socket io.Closer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.open, socket)
}

// resolve returns an address, and the key by which its listener is found.
func resolve(kind, address string) (_ net.Addr, key string, _ error) {
	if kind == "unix" {
		return &net.UnixAddr{Net: kind, Name: address}, address, nil
	}
	parsed, err := netip.ParseAddrPort(address)
	return net.TCPAddrFromAddrPort(parsed), fmt.Sprint(parsed.Port()), err
}

// Listen listens at the process's own address, whatever host is named. Port 0 takes the next of 1, 2, 3…
func (p *Plug) Listen(_ context.Context, kind, address string) (net.Listener, error) {
	at, key, err := resolve(kind, address)
	if err != nil {
		return nil, err
	}
	if tcp, isTCP := at.(*net.TCPAddr); isTCP {
		if tcp.IP = p.owner.Address.AsSlice(); tcp.Port == 0 {
			tcp.Port = int(p.memory.picked.Add(1))
			key = fmt.Sprint(tcp.Port)
		}
	}
	l := &listener{plug: p, at: at, key: key, waiting: make(chan net.Conn, backlog), closed: make(chan struct{})}
	if _, taken := p.memory.listeners.LoadOrStore(key, l); taken {
		return nil, &net.OpError{Op: "listen", Net: kind, Addr: at, Err: syscall.EADDRINUSE}
	}
	if !p.adopt(l) {
		l.withdraw() // Its owner is meant to be dead, and need not be told.
	}
	return l, nil
}

// route has a zero path if no rule applies on the way to an address.
func (p *Plug) route(address string) (out path, delay time.Duration) {
	if node, known := p.memory.nodeAt(address); known && p.owner.Layer != 0 {
		out = path{p.owner.Node, node, p.owner.Layer}
		delay = p.memory.delay(out)
	}
	return out, max(delay, p.owner.Delay)
}

// DialContext takes a round trip, and waits while the path is cut.
func (p *Plug) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	to, key, err := resolve(kind, address)
	if err != nil {
		return nil, err
	}
	m := p.memory
	out, delay := p.route(address)
	if !m.shakeHands(ctx, out, delay) {
		return nil, ctx.Err()
	}
	refused := &net.OpError{Op: "dial", Net: kind, Addr: to, Err: syscall.ECONNREFUSED}
	found, listening := m.listeners.Load(key)
	if !listening {
		return nil, refused
	}
	l, from := found.(*listener), to
	if kind != "unix" {
		port := uint16(firstCallerPort + m.calls.Add(1)%callerPorts)
		from = net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.owner.Address, port))
	}
	there, back := newPipe(out, delay, p, l.plug), newPipe(out.reversed(), delay, l.plug, p)
	near := &conn{in: back, out: there, local: from, remote: to}
	far := &conn{in: there, out: back, local: l.at, remote: from}
	if !p.adopt(near) || !l.plug.adopt(far) || !l.offer(far) {
		_, _ = near.Close(), far.Close()
		return nil, refused
	}
	return near, nil
}

type listener struct {
	plug    *Plug
	at      net.Addr
	key     string
	waiting chan net.Conn

	closed  chan struct{}
	closing sync.Once

	mu        sync.Mutex // Keeps a connection from being queued once the queue has been emptied for good.
	withdrawn bool
}

func (l *listener) Addr() net.Addr { return l.at }

func (l *listener) offer(c net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.withdrawn || len(l.waiting) == backlog {
		return false
	}
	l.waiting <- c
	return true
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.waiting:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.withdraw()
	l.closing.Do(func() { close(l.closed) })
	return nil
}

// withdraw frees the port, and turns away the callers who are waiting.
func (l *listener) withdraw() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.withdrawn = true
	l.plug.memory.listeners.CompareAndDelete(l.key, l)
	l.plug.forget(l)
	for {
		select {
		case c := <-l.waiting:
			_ = c.Close()
		default:
			return
		}
	}
}
