package link

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const (
	// udpHeaderBytes is what IP and UDP add to a datagram.
	udpHeaderBytes = 28
	// arrivedMax plays the part of a socket's buffer.
	arrivedMax = 1024
)

// A mailbox has the datagrams that are on their way to one reader. They meet the same delays, lines and rules as
// streams, and the same fate as [packets]. It has no goroutine: the reader itself waits until the first is due.
type mailbox struct {
	mu      sync.Mutex
	packets packets
	arrived []packet
	reader  waiter
	closed  bool
}

func newMailbox(n *Network) *mailbox {
	return &mailbox{packets: packets{Network: n}, reader: waiter{wake: make(chan struct{}, 1)}}
}

func (m *mailbox) post(p path, delay time.Duration, address netip.AddrPort, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now().Round(0) // Rounding drops the monotonic clock, and a mixture of the two would reorder datagrams.
	if delay > tick {
		delay = now.Add(delay).Round(tick).Sub(now)
	}
	m.packets.send(now, p, delay, packet{data: bytes.Clone(data), headerBytes: udpHeaderBytes, address: address})
	if flying := m.packets.flying; len(flying) > 0 && flying[0].order == m.packets.sent {
		m.reader.nudge()
	}
}

// next waits for a datagram, and for as long as frozen returns a channel. It reports false once the mailbox is closed.
func (m *mailbox) next(frozen func() <-chan struct{}) (_ packet, open bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for !m.closed {
		m.packets.land(time.Now(), func(p packet) {
			if len(m.arrived) < arrivedMax {
				m.arrived = append(m.arrived, p)
			}
		})
		thawed, due := frozen(), time.Time{}
		if len(m.arrived) > 0 && thawed == nil {
			first := m.arrived[0]
			m.arrived = m.arrived[1:]
			return first, true
		}
		if len(m.packets.flying) > 0 {
			due = m.packets.flying[0].due
		}
		m.reader.wait(&m.mu, due, thawed)
	}
	return packet{}, false
}

func (m *mailbox) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	m.reader.nudge()
}

// A packetConn is a UDP socket in [Memory].
type packetConn struct {
	plug    *Plug
	at      netip.AddrPort
	mailbox *mailbox
}

// ListenUDP listens at the process's own address, whatever host is named. Port 0 is chosen as in [Plug.Listen].
func (p *Plug) ListenUDP(_ context.Context, address netip.AddrPort) (sockets.PacketConn, error) {
	port := address.Port()
	if port == 0 {
		port = uint16(p.memory.picked.Add(1))
	}
	c := &packetConn{plug: p, at: netip.AddrPortFrom(p.owner.Address, port), mailbox: newMailbox(p.memory.Network)}
	if _, taken := p.memory.packetConns.LoadOrStore(port, c); taken {
		return nil, &net.OpError{Op: "listen", Net: "udp", Addr: c.LocalAddr(), Err: syscall.EADDRINUSE}
	}
	if !p.adopt(c) {
		_ = c.Close()
	}
	return c, nil
}

func (c *packetConn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.at) }

func (c *packetConn) Close() error {
	c.plug.memory.packetConns.CompareAndDelete(c.at.Port(), c)
	c.plug.forget(c)
	c.mailbox.close()
	return nil
}

func (c *packetConn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	p, open := c.mailbox.next(c.plug.frozen)
	if !open {
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	return copy(into, p.data), p.address, nil
}

// WriteToUDPAddrPort drops what a frozen process sends, since its goroutines only stand in for one that is stopped.
func (c *packetConn) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	open := &c.plug.memory.packetConns
	if own, _ := open.Load(c.at.Port()); own != c {
		return 0, net.ErrClosed
	}
	if far, listening := open.Load(to.Port()); listening && c.plug.frozen() == nil {
		out, delay := c.plug.route(to.String())
		far.(*packetConn).mailbox.post(out, delay, c.at, datagram)
	}
	return len(datagram), nil
}
