package httpapi

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// idleClientsMax is how many addresses without a connection keep their place in the rate limit.
	idleClientsMax = 8192
	// connectionsMin is the least that all clients together may open. Each costs 25 to 40 kB.
	connectionsMin = 8192
	// plainConnectionsMax is what one client may open besides its waits and streams.
	plainConnectionsMax = 2048
	// reserveConnections lie beyond that total, for clients that have fewer than modestConnections.
	// So it takes a thousand addresses to shut out the rest, and not two.
	reserveConnections = 4096
	modestConnections  = 4
	// bulkyCallsMax is how many of one client's large answers are worked on at once. The rest queue.
	bulkyCallsMax = 4
	burstSeconds  = 2
	ipv6SiteBits  = 64
)

// client is what one address is using.
type client struct {
	requests    *rate.Limiter
	waits       quota
	streams     quota
	bulky       chan struct{}
	connections int // Guarded by clients.mu.
}

func (c *client) takeBulkyTurn(ctx context.Context) (release func(), err error) {
	select {
	case c.bulky <- struct{}{}:
		return func() { <-c.bulky }, nil
	case <-ctx.Done():
		return nil, errStopping()
	}
}

// quota counts things that are open.
type quota struct {
	open atomic.Int64
	max  int64
}

func (q *quota) take(what string) (release func(), err error) {
	if q.open.Add(1) > q.max {
		q.open.Add(-1)
		return nil, rest.NewProblem(rest.CodeBusy, "your address has %d %s open here; let one end, or use another node", q.max, what)
	}
	return func() { q.open.Add(-1) }, nil
}

// clients finds a client when it connects, so that a request needs no look-up.
type clients struct {
	settings home.API

	mu          sync.Mutex
	connected   map[netip.Addr]*client
	idle        *lru.Cache[netip.Addr, *client]
	connections int
}

func newClients(settings home.API) *clients {
	idle, _ := lru.New[netip.Addr, *client](idleClientsMax) // It fails only on a size below 1.
	return &clients{settings: settings, connected: map[netip.Addr]*client{}, idle: idle}
}

func (cs *clients) newClient() *client {
	c := &client{requests: rate.NewLimiter(rate.Inf, 0), bulky: make(chan struct{}, bulkyCallsMax)}
	c.waits.max, c.streams.max = int64(cs.settings.WaitsMax), int64(cs.settings.StreamsMax)
	if perSecond := cs.settings.RequestsPerSecond; perSecond > 0 {
		c.requests = rate.NewLimiter(rate.Limit(perSecond), burstSeconds*perSecond)
	}
	return c
}

// connect returns nil if there is no room. The total is above one client's share, so that no
// single address can shut out the rest.
func (cs *clients) connect(address netip.Addr) *client {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	share := cs.settings.WaitsMax + cs.settings.StreamsMax + plainConnectionsMax
	c := cs.connected[address]
	total := max(share+plainConnectionsMax, connectionsMin)
	if c == nil || c.connections < modestConnections {
		total += reserveConnections
	}
	if cs.connections >= total || c != nil && c.connections >= share {
		return nil
	}
	if c == nil {
		var known bool
		if c, known = cs.idle.Peek(address); !known {
			c = cs.newClient()
		}
		cs.idle.Remove(address)
		cs.connected[address] = c
	}
	c.connections++
	cs.connections++
	return c
}

func (cs *clients) disconnect(address netip.Addr, c *client) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.connections--
	if c.connections--; c.connections == 0 {
		delete(cs.connected, address)
		cs.idle.Add(address, c)
	}
}

// clientAddress treats an IPv6 site as one client, since it has more addresses than we have memory.
func clientAddress(remote net.Addr) netip.Addr {
	addressPort, _ := netip.ParseAddrPort(remote.String()) // Whatever is not IP shares the zero address.
	address := addressPort.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6SiteBits).Masked().Addr()
	}
	return address
}

// limitedListener closes the connections for which there is no room.
type limitedListener struct {
	net.Listener
	clients *clients
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		address := clientAddress(conn.RemoteAddr())
		if c := l.clients.connect(address); c != nil {
			return &clientConn{Conn: conn, client: c, leave: sync.OnceFunc(func() { l.clients.disconnect(address, c) })}, nil
		}
		_ = conn.Close()
	}
}

type clientConn struct {
	net.Conn
	client *client
	leave  func()
}

func (c *clientConn) Close() error {
	c.leave()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a 413 before it drops a connection that is still sending.
func (c *clientConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

type clientKey struct{}

func withClient(ctx context.Context, conn net.Conn) context.Context {
	limited, _ := conn.(*clientConn)
	return context.WithValue(ctx, clientKey{}, limited.client)
}

func clientOf(r *http.Request) *client {
	c, _ := r.Context().Value(clientKey{}).(*client)
	return c
}
