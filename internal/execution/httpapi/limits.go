package httpapi

import (
	"context"
	"net"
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
	// reserveWaits lie beyond one client's share, for clients that have fewer than modestWaits.
	// So it takes hundreds of addresses to leave the rest polling, and not one.
	reserveWaits = 4096
	modestWaits  = 16
	// bulkyCallsMax is how many of one client's large answers are in line or being sent. The rest queue.
	bulkyCallsMax = 4
	burstSeconds  = 2
	ipv6SiteBits  = 64
)

// client is what one address is using.
type client struct {
	address  netip.Addr
	requests *rate.Limiter
	bulky    chan struct{}

	waits, streams atomic.Int64
	connections    int // Guarded by clients.mu.
	places         int // Guarded by places.mu.
}

func (c *client) takeBulkyTurn(ctx context.Context) (release func(), err error) {
	select {
	case c.bulky <- struct{}{}:
		return func() { <-c.bulky }, nil
	case <-ctx.Done():
		return nil, errStopping()
	}
}

// clients finds a client when it connects, so that a request needs no look-up.
type clients struct {
	settings home.API
	waits    atomic.Int64

	mu        sync.Mutex
	connected map[netip.Addr]*client
	idle      *lru.Cache[netip.Addr, *client]
}

func newClients(settings home.API) *clients {
	idle, _ := lru.New[netip.Addr, *client](idleClientsMax) // It fails only on a size below 1.
	return &clients{settings: settings, connected: map[netip.Addr]*client{}, idle: idle}
}

func (cs *clients) newClient(address netip.Addr) *client {
	c := &client{address: address, requests: rate.NewLimiter(rate.Inf, 0), bulky: make(chan struct{}, bulkyCallsMax)}
	if perSecond := cs.settings.RequestsPerSecond; perSecond > 0 {
		c.requests = rate.NewLimiter(rate.Limit(perSecond), burstSeconds*perSecond)
	}
	return c
}

func (cs *clients) connect(address netip.Addr) *client {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.connected[address]
	if c == nil {
		var known bool
		if c, known = cs.idle.Peek(address); !known {
			c = cs.newClient(address)
		}
		cs.idle.Remove(address)
		cs.connected[address] = c
	}
	c.connections++
	return c
}

func (cs *clients) disconnect(c *client) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.connections--; c.connections == 0 {
		delete(cs.connected, c.address)
		cs.idle.Add(c.address, c)
	}
}

// openWait counts a wait against its client and against the node, until [clients.closeWait].
func (cs *clients) openWait(c *client) error {
	own, all, share := c.waits.Add(1), cs.waits.Add(1), int64(cs.settings.WaitsMax)
	switch {
	case own > share:
		cs.closeWait(c)
		return errShareUsed(share, "waits")
	case all > share+reserveWaits, all > share && own > modestWaits:
		cs.closeWait(c)
		return rest.NewProblem(rest.CodeBusy, "this node holds as many waits as it can; ask without one, or use another node")
	}
	return nil
}

func (cs *clients) closeWait(c *client) {
	c.waits.Add(-1)
	cs.waits.Add(-1)
}

// openStream has no limit for the whole node, since each stream keeps one of its places.
func (cs *clients) openStream(c *client) (release func(), err error) {
	if share := int64(cs.settings.StreamsMax); c.streams.Add(1) > share {
		c.streams.Add(-1)
		return nil, errShareUsed(share, "streams")
	}
	return func() { c.streams.Add(-1) }, nil
}

func errShareUsed(share int64, what string) error {
	return rest.NewProblem(rest.CodeBusy, "your address has %d %s open here; let one end, or use another node", share, what)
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
