package p2p

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	libp2prate "github.com/libp2p/go-libp2p/x/rate"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multistream"
	"golang.org/x/net/proxy"
)

const (
	// connectTimeout is short because the kernel resends a lost SYN at growing
	// intervals: after a cut, a fresh attempt gets through sooner.
	connectTimeout = 3 * time.Second
	dialTimeout    = 15 * time.Second

	// An idle connection is pinged, and closed if the answer is late.
	pingAfter = 4 * time.Second
	deadAfter = 12 * time.Second

	connectionsMax = 4096
	// handshakesMax bounds the callers that have yet to say who they are.
	handshakesMax = 1024
	// addressConnectionsMax is for one IPv4 address, or one IPv6 /56.
	addressConnectionsMax = 8
)

func (h *Host) openTransport() error {
	listen, err := parseLocation(h.config.Listen)
	if err != nil {
		return fmt.Errorf("listening address: %w", err)
	}
	var advertise ma.Multiaddr
	if h.config.Advertise != "" {
		if advertise, err = parseLocation(h.config.Advertise); err != nil {
			return fmt.Errorf("advertised address: %w", err)
		}
	}
	basic, err := h.assemble(func(bound []ma.Multiaddr) []ma.Multiaddr { return oneLocation(advertise, bound) })
	if err != nil {
		return err
	}
	h.libp2p = basic
	if err := h.addTCP(basic.Network().(*swarm.Swarm)); err != nil {
		return err
	}
	if err := basic.Network().Listen(listen); err != nil {
		return fmt.Errorf("listen for peers on %s (if the port is taken, choose another): %w", h.config.Listen, err)
	}
	basic.Start()
	locations := h.libp2p.Addrs()
	if len(locations) == 0 {
		return fmt.Errorf("found no address of this machine for %s; set one to advertise", h.config.Listen)
	}
	h.self = contact{id: h.libp2p.ID(), location: locations[0]}
	return nil
}

// assemble builds a host from libp2p's parts. Its own constructor would link in QUIC and WebRTC, which no node uses.
func (h *Host) assemble(publish basichost.AddrsFactory) (*basichost.BasicHost, error) {
	resources, err := newResourceManager(h.config.TestNetwork)
	if err != nil {
		return nil, fmt.Errorf("set connection limits: %w", err)
	}
	addresses, err := newLocations()
	if err != nil {
		return nil, fmt.Errorf("make the store of addresses: %w", err)
	}
	id, key, events := h.config.Identity.PeerID(), h.config.Identity.key(), eventbus.NewBus()
	if err := errors.Join(addresses.AddPrivKey(id, key), addresses.AddPubKey(id, key.GetPublic())); err != nil {
		return nil, err
	}
	connections, err := swarm.NewSwarm(id, addresses, events,
		swarm.WithResourceManager(resources), swarm.WithConnectionGater(gater{h.bans, h}),
		swarm.WithMetrics(&byteCounter{bytes: h.metrics.bytes}),
		swarm.WithDialTimeout(dialTimeout), swarm.WithDialTimeoutLocal(dialTimeout), swarm.WithDialRanker(swarm.NoDelayDialRanker),
		// After 100 failed dials this would let one in 100 through, and a long cut would outlast itself by minutes.
		swarm.WithIPv6BlackHoleSuccessCounter(nil),
	)
	if err != nil {
		return nil, err
	}
	return basichost.NewHost(connections, &basichost.HostOpts{EventBus: events, AddrsFactory: publish, UserAgent: "larchmont"})
}

// addTCP gives a host its one transport: TCP, then Noise, then yamux, over datagrams too if the far end has them.
func (h *Host) addTCP(connections *swarm.Swarm) error {
	muxer, resources := newMuxer(h), connections.ResourceManager()
	options, err := tcpOptions(h.config.Proxy, muxer.proxied)
	if err != nil {
		return err
	}
	muxers := []upgrader.StreamMuxer{{ID: datagramMuxerID, Muxer: datagramMuxer{muxer}}, {ID: yamux.ID, Muxer: muxer}}
	secured, err := noise.New(h.protocol(fmt.Sprintf("%x/%s/noise", h.config.ChainID, h.config.Layer)), h.config.Identity.key(), muxers)
	if err != nil {
		return err
	}
	upgrades, err := upgrader.New([]sec.SecureTransport{&security{secured, h}}, muxers, nil, resources, gater{h.bans, h})
	if err != nil {
		return err
	}
	if h.config.Sockets != nil {
		return connections.AddTransport(TransportOver(h.config.Sockets, upgrades, resources))
	}
	system, err := tcp.NewTCPTransport(upgrades, resources, nil, options...)
	if err != nil {
		return err
	}
	return connections.AddTransport(system)
}

// oneLocation picks the single address to publish. A loopback address beside a
// real one would send other machines to dial themselves.
func oneLocation(advertise ma.Multiaddr, bound []ma.Multiaddr) []ma.Multiaddr {
	if advertise != nil {
		return []ma.Multiaddr{advertise}
	}
	for _, location := range bound {
		if !manet.IsIPLoopback(location) {
			return []ma.Multiaddr{location}
		}
	}
	return bound[:min(1, len(bound))]
}

func tcpOptions(proxyAddress string, proxied *lru.Cache[string, ma.Multiaddr]) ([]tcp.Option, error) {
	// Reusing the port would let two nodes bind the same one unnoticed.
	options := []tcp.Option{tcp.DisableReuseport(), tcp.WithConnectionTimeout(connectTimeout)}
	if proxyAddress == "" {
		return options, nil
	}
	if _, _, err := net.SplitHostPort(proxyAddress); err != nil {
		return nil, fmt.Errorf("proxy %q is not host:port: %w", proxyAddress, err)
	}
	socks, err := proxy.SOCKS5("tcp", proxyAddress, nil, &net.Dialer{})
	if err != nil {
		return nil, fmt.Errorf("proxy %s: %w", proxyAddress, err)
	}
	return append(options, tcp.WithDialerForAddr(func(target ma.Multiaddr) (tcp.ContextDialer, error) {
		dialled := func(conn net.Conn) { proxied.Add(conn.LocalAddr().String(), target) }
		return proxyDialer{address: proxyAddress, socks: socks.(socksHandshaker), dialled: dialled}, nil
	})), nil
}

type socksHandshaker interface {
	DialWithConn(ctx context.Context, conn net.Conn, network, address string) (net.Addr, error)
}

// proxyDialer returns the bare TCP connection to the proxy, since libp2p logs
// an error for each wrapped one on which it cannot set keep-alives.
type proxyDialer struct {
	address string
	socks   socksHandshaker
	dialled func(net.Conn)
}

func (d proxyDialer) DialContext(ctx context.Context, _, target string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", d.address)
	if err != nil {
		return nil, err
	}
	if _, err := d.socks.DialWithConn(ctx, conn, "tcp", target); err != nil {
		_ = conn.Close()
		return nil, err
	}
	d.dialled(conn)
	return conn, nil
}

// newResourceManager sets fixed limits. libp2p's own scale with the machine's
// memory, and on a small one refuse a boot node's or an aggregator's callers.
func newResourceManager(testNetwork bool) (network.ResourceManager, error) {
	limits := rcmgr.PartialLimitConfig{
		System:      rcmgr.ResourceLimits{Conns: connectionsMax},
		Transient:   rcmgr.ResourceLimits{ConnsInbound: handshakesMax},
		PeerDefault: rcmgr.ResourceLimits{Conns: 8, StreamsInbound: 2 * streamsPerConnectionMax},
	}.Build(rcmgr.InfiniteLimits)
	// These act before the handshake, on the socket's address. The muxer's act after it.
	perSubnet := func(addressBits, subnetBits int) []rcmgr.ConnLimitPerSubnet {
		return []rcmgr.ConnLimitPerSubnet{
			{PrefixLength: addressBits, ConnCount: addressConnectionsMax},
			{PrefixLength: subnetBits, ConnCount: 2 * subnetConnectionsMax},
		}
	}
	ipv4, ipv6 := perSubnet(32, 24), perSubnet(56, 48)
	if testNetwork {
		ipv4 = []rcmgr.ConnLimitPerSubnet{{PrefixLength: 32, ConnCount: math.MaxInt}}
		ipv6 = ipv4
	}
	resources, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits), rcmgr.WithMetricsDisabled(),
		rcmgr.WithLimitPerSubnet(ipv4, ipv6), rcmgr.WithConnRateLimiters(&libp2prate.Limiter{})) // See [pacedCallers].
	if err != nil || testNetwork {
		return resources, err
	}
	return paceCallers(resources), nil
}

// dial returns a connection to id, new only if there is none. It sets aside libp2p's back-off, which
// grows to minutes during a long cut; callers pace themselves. Forcing a direct dial would do that
// too, but libp2p panics if the host closes during one.
func (h *Host) dial(ctx context.Context, id PeerID) (network.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	h.libp2p.Network().(*swarm.Swarm).Backoff().Clear(id)
	return h.libp2p.Network().DialPeer(ctx, id)
}

// An outbound stream can be written at once. libp2p's own would first wait a
// round trip to learn which protocols the other side speaks.
type outbound struct {
	network.Stream
	negotiated multistream.LazyConn
}

func (h *Host) open(ctx context.Context, id PeerID, name protocol.ID) (*outbound, error) {
	h.touch(id)
	conn, err := h.dial(ctx, id)
	if err != nil {
		return nil, err
	}
	return openOn(ctx, conn, name)
}

func openOn(ctx context.Context, conn network.Conn, name protocol.ID) (*outbound, error) {
	stream, err := conn.NewStream(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.SetProtocol(name); err != nil {
		_ = stream.Reset()
		return nil, err
	}
	return &outbound{Stream: stream, negotiated: multistream.NewMSSelect(stream, name)}, nil
}

func (o *outbound) Read(p []byte) (int, error)  { return o.negotiated.Read(p) }
func (o *outbound) Write(p []byte) (int, error) { return o.negotiated.Write(p) }
