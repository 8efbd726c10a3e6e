package p2p

import (
	"errors"
	"net"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

const (
	// A subnet may have this many connections to us, and make new ones at this pace. Every other limit
	// that is set for each connection or identity thereby becomes a limit on the subnet.
	subnetConnectionsMax       = 24
	subnetConnectionsPerSecond = 1
	subnetConnectionsBurst     = 2 * subnetConnectionsMax

	// A stream's window is what its sender may make us hold unread. It starts wide enough for 10,000 transfers a second
	// over a round trip of a second, times the machine's scale. Yamux widens one that is too narrow, but not by enough to
	// rely on. A window is only a promise: what is really held is bounded by [heldBytesMax].
	windowBytesMin, windowBytesMax = 4 << 20, 32 << 20
	// scaleMax gives first windows of 16 MiB, which carry 60,000 transfers a second. More would only let strangers hold more.
	scaleMax = 4
	// subnetWindowBytesMax bounds a subnet's streams, at 256 KiB each, and the growth of their windows, which may take half.
	subnetWindowBytesMax = 40 << 20
	// streamsPerConnectionMax bounds the streams that the far end has open.
	streamsPerConnectionMax = 64

	// newStreamPriority is the priority with which yamux reserves a window that it cannot do without.
	newStreamPriority = 255
)

var errSubnetFull = errors.New("its subnet has its share of this host")

// A side is a subnet's connections in one direction, so that its callers cannot crowd out a peer that we dialled.
type side struct {
	subnet  Subnet
	inbound bool
}

// muxer is yamux, with each connection and each stream's window charged to its subnet, and what is unread
// to a budget. It is the first thing to see a connection after the handshake.
type muxer struct {
	host        *Host
	yamux       yamux.Transport
	arrivals    *fairshare.Rates[Subnet]
	connections *fairshare.Quota[side]
	windows     *fairshare.Quota[side]
	// The two directions have a budget each, so that callers cannot cost us a host that we dialled.
	callers, dialled budget
	// proxied has the address that each socket to the proxy leads on to, by the socket's own. The store of
	// addresses would not do, since a host can replace its entry there.
	proxied *lru.Cache[string, ma.Multiaddr]
}

func newMuxer(h *Host) *muxer {
	m := &muxer{
		host: h, yamux: *yamux.DefaultTransport,
		arrivals:    fairshare.NewRates[Subnet](subnetConnectionsPerSecond, subnetConnectionsBurst),
		connections: fairshare.NewQuota[side](subnetConnectionsMax),
		windows:     fairshare.NewQuota[side](subnetWindowBytesMax),
	}
	m.proxied, _ = lru.New[string, ma.Multiaddr](connectionsMax) // It fails only for a size below 1.
	m.yamux.InitialStreamWindowSize, m.yamux.MaxStreamWindowSize = windowBytesMin, windowBytesMax
	m.yamux.MaxIncomingStreams = streamsPerConnectionMax
	m.yamux.KeepAliveInterval, m.yamux.ConnectionWriteTimeout = pingAfter, deadAfter-pingAfter
	if scale := min(h.config.Scale, scaleMax); scale > 1 {
		m.yamux.InitialStreamWindowSize = uint32(scale * windowBytesMin)
		m.callers.extraBytes, m.dialled.extraBytes = int64(scale-1)*heldBytesMax, int64(scale-1)*heldBytesMax
	}
	if h.config.NarrowWindows {
		m.yamux.InitialStreamWindowSize = yamux.DefaultTransport.InitialStreamWindowSize << (min(max(h.config.Scale, 1), scaleMax) - 1)
	}
	return m
}

func (m *muxer) NewConn(conn net.Conn, inbound bool, scope network.PeerScope) (network.MuxedConn, error) {
	return m.newConn(conn, inbound, scope, false)
}

func (m *muxer) newConn(conn net.Conn, inbound bool, scope network.PeerScope, withDatagrams bool) (network.MuxedConn, error) {
	location, err := manet.FromNetAddr(conn.RemoteAddr())
	if err != nil {
		return nil, err
	}
	if target, found := m.proxied.Peek(conn.LocalAddr().String()); found && !inbound {
		location = target
	}
	m.host.reach.enter(zoneOf(location))
	payer := side{subnet: m.host.subnetAt(scope.Peer(), location), inbound: inbound}
	if inbound && !m.arrivals.Of(payer.subnet).Allow() || !m.connections.Take(payer, 1) {
		m.host.metrics.refusals.Inc()
		return nil, errSubnetFull
	}
	charged := &chargedConn{Conn: conn, muxer: m, payer: payer}
	budget, firstID := &m.dialled, uint32(1)
	if inbound {
		budget, firstID = &m.callers, 2
	}
	charged.account = budget.open(m.host.life, payer.subnet, func() {
		m.host.metrics.shed.Inc()
		_ = conn.Close() // That ends yamux's session, which closes the rest.
	})
	first := &firstWindow{settings: m.yamux, usual: m.yamux.InitialStreamWindowSize, widening: &m.host.widening}
	metered := &meteredSession{conn: &meteredConn{
		Conn: charged, first: first, account: charged.account, discarded: &m.host.discarded,
		meters: map[uint32]*meter{}, nextID: firstID,
	}}
	if withDatagrams {
		metered.carrier = m.host.carry(conn, scope.Peer(), location, inbound, charged.account)
		charged.Conn = metered.carrier
	}
	if metered.MuxedConn, err = first.settings.NewConn(metered.conn, inbound, windowScope{PeerScope: scope, conn: charged}); err != nil {
		_ = charged.Close()
		return nil, err
	}
	metered.MuxedConn.As(&metered.session)
	return metered, nil
}

// A chargedConn returns all that it took from its subnet's quotas when it is closed.
type chargedConn struct {
	net.Conn

	muxer   *muxer
	payer   side
	account *account

	mu          sync.Mutex // Guards the fields below, and those of its windows.
	closed      bool
	windowBytes int
}

func (c *chargedConn) Close() error {
	c.mu.Lock()
	if !c.closed {
		c.closed = true
		c.muxer.connections.Return(c.payer, 1)
		c.muxer.windows.Return(c.payer, c.windowBytes)
	}
	c.mu.Unlock()
	c.account.close()
	return c.Conn.Close()
}

// windowScope is how yamux asks for memory: it begins a span for each stream.
type windowScope struct {
	network.PeerScope

	conn *chargedConn
}

func (s windowScope) BeginSpan() (network.ResourceScopeSpan, error) {
	return &window{conn: s.conn}, nil
}

type window struct {
	network.NullScope

	conn  *chargedConn
	bytes int
	done  bool
}

// ReserveMemory refuses what the subnet has no room for. If that is a stream which the far end has
// opened, yamux closes the connection.
func (w *window) ReserveMemory(bytes int, priority uint8) error {
	c, free := w.conn, 0
	if priority < newStreamPriority {
		free = subnetWindowBytesMax / 2
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || w.done || !c.muxer.windows.TakeLeaving(c.payer, bytes, free) {
		return errSubnetFull
	}
	w.bytes, c.windowBytes = w.bytes+bytes, c.windowBytes+bytes
	return nil
}

func (w *window) Done() {
	c := w.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed && !w.done {
		c.muxer.windows.Return(c.payer, w.bytes)
		c.windowBytes -= w.bytes
	}
	w.done = true
}
