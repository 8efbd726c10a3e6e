package admission

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

const (
	// headerBytesMax leaves room for a feed of a hundred accounts.
	headerBytesMax  = 8 << 10
	readTimeout     = 10 * time.Second
	shutdownTimeout = 2 * time.Second
	// idleTimeout outlasts the usual gap between a merchant's payments, which then need no handshake. It costs other
	// clients nothing, since an idle connection is the first to lose its room.
	idleTimeout = 10 * time.Minute

	// clientsMax is how many clients are remembered, so that connecting again brings no new allowance.
	clientsMax   = 16384
	burstSeconds = 2
	// ipv6SiteBits is the prefix that one customer of a provider can get for nothing.
	ipv6SiteBits = 48
	// ipv4SubnetBits is the smallest block that can be routed, and so the usual one to own or rent.
	ipv4SubnetBits = 24
	// ipv6SubnetBits is what a registry gives a provider, who can then call from 65,536 sites.
	ipv6SubnetBits = 32
)

// Config is the operator's choices.
type Config struct {
	// MemoryBytes is the budget of all clients together.
	MemoryBytes int
	// Backlog is optional, and must not block. It gives the bytes of accepted work that the node still
	// holds. They come out of the same budget, but leave clients at least a third of it.
	Backlog func() int
	// Scale is how many times the smallest machine, of two cores, this one is. Zero means one.
	Scale int
	// RequestsPerSecond limits each client. Zero is no limit.
	RequestsPerSecond int
	// TrustedProxies are believed when they say, in X-Forwarded-For, whose call they pass on.
	TrustedProxies []netip.Prefix
	// NoRoom returns the whole HTTP answer to a call that has no place in the budget. It must close the connection.
	NoRoom func() []byte
	// TooSlow, unless nil, likewise returns the answer to a request whose headers do not come in time.
	TooSlow func() []byte
	// Unreadable, unless nil, is likewise the answer to a request that net/http refuses by itself.
	Unreadable []byte
	Logger     *slog.Logger
}

func (c Config) budget() int {
	if c.Backlog == nil {
		return c.MemoryBytes
	}
	return max(c.MemoryBytes-c.Backlog(), c.MemoryBytes/3)
}

// Gate admits the connections and calls of one HTTP server.
type Gate struct {
	config   Config
	clients  *lru.Cache[netip.Addr, *client]
	subnets  *lru.Cache[netip.Addr, *subnet]
	memory   *memory
	turns    *turns
	chores   *turns
	refusals *refusals

	pressed     episode
	sharedReads *rate.Limiter
}

// client is what one address is using. Each share is guarded by the lock of what it is a share of.
type client struct {
	subnet   *subnet
	requests *rate.Limiter
	memory   memoryShare
	time     timeShare
	chores   timeShare
}

// subnet is what the clients of one subnet are using together.
type subnet struct {
	name                uint64 // See [Call.Subnet].
	reads, healthChecks *rate.Limiter

	memory subnetMemory
	time   subnetTime
	chores subnetTime
}

// New returns a gate with no clients.
func New(config Config) *Gate {
	clients, _ := lru.New[netip.Addr, *client](clientsMax) // It fails only on a size below 1.
	subnets, _ := lru.New[netip.Addr, *subnet](clientsMax)
	config.Scale = max(config.Scale, 1)
	calls := newTurns(max(turnsMax, 2*config.Scale))
	calls.spare = config.Scale - 1
	return &Gate{
		config: config, clients: clients, subnets: subnets,
		memory: newMemory(config.budget), turns: calls, chores: newTurns(1),
		refusals:    &refusals{answer: config.NoRoom, lateAnswer: config.TooSlow, returns: newReturns()},
		sharedReads: newReads(sharedReadsPerSecond),
	}
}

// Serve gives calls to the handler until ctx ends, and then gives them a moment to finish. The
// handler must [Gate.Begin] each. When Serve returns no turn is being taken, and none will be,
// so whatever the calls read may be closed.
func (g *Gate) Serve(ctx context.Context, handler http.Handler, listeners ...net.Listener) error {
	server := &http.Server{
		Handler:        handler,
		ConnContext:    withConnection,
		ConnState:      g.follow,
		MaxHeaderBytes: headerBytesMax,
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(g.config.Logger.Handler(), slog.LevelDebug),

		DisableGeneralOptionsHandler: true, // It would answer "OPTIONS *" without a turn.
	}
	listeners = append(slices.Clip(listeners), g.refusals.returns)
	failed := make(chan error, len(listeners))
	for _, listener := range listeners {
		go func() { failed <- server.Serve(&entrance{Listener: listener, gate: g}) }()
	}
	var err error
	select {
	case err = <-failed:
		err = fmt.Errorf("serve the HTTP API: %w", err)
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if errors.Is(server.Shutdown(grace), context.DeadlineExceeded) {
		_ = server.Close()
	}
	g.refusals.stop()
	g.chores.stop()
	g.turns.stop()
	return err
}

// HeadersTooLong applies the limit exactly, where net/http allows 4 kB more.
func HeadersTooLong(r *http.Request) bool {
	size := 0
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return size > headerBytesMax
}

// Prefer wraps the handler of the consensus layer's calls. While those run long, clients' new calls
// wait for them, and the ones that wait too long are refused.
func (g *Gate) Prefer(blocks http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.turns.countBlocks(+1)
		defer g.turns.countBlocks(-1)
		began := time.Now()
		blocks.ServeHTTP(w, r)
		took := time.Since(began) / time.Duration(min(g.config.Scale, blockScaleMax))
		g.pressed.noteIf(took > pressedAfter)
	})
}

// AtBlock reports whether a call that [Gate.Prefer] wraps is under way.
func (g *Gate) AtBlock() bool {
	g.turns.mu.Lock()
	defer g.turns.mu.Unlock()
	return g.turns.blocks > 0
}

// Usage is what clients hold.
type Usage struct{ Connections, Bytes int }

// Usage returns how many connections are open, and the bytes that they are charged.
func (g *Gate) Usage() Usage { return g.memory.usage() }

func (g *Gate) clientAt(address netip.Addr) *client {
	if address.Is6() {
		address = netip.PrefixFrom(address, ipv6SiteBits).Masked().Addr()
	}
	if known, found := g.clients.Get(address); found {
		return known
	}
	fresh, around := &client{requests: rate.NewLimiter(rate.Inf, 0)}, g.subnetAt(address)
	fresh.subnet = around
	fresh.memory.subnet, fresh.time.subnet, fresh.chores.subnet = &around.memory, &around.time, &around.chores
	if perSecond := g.config.RequestsPerSecond; perSecond > 0 {
		fresh.requests = rate.NewLimiter(rate.Limit(perSecond), burstSeconds*perSecond)
	}
	if rival, found, _ := g.clients.PeekOrAdd(address, fresh); found {
		return rival
	}
	return fresh
}

func (g *Gate) subnetAt(address netip.Addr) *subnet {
	bits := ipv4SubnetBits
	if address.Is6() {
		bits = ipv6SubnetBits
	}
	address = netip.PrefixFrom(address, bits).Masked().Addr()
	wide := address.As16() // An IPv4 subnet is in its second half, and any other in the first.
	fresh := &subnet{name: binary.BigEndian.Uint64(wide[:8]) | binary.BigEndian.Uint64(wide[8:])}
	fresh.reads, fresh.healthChecks = newReads(subnetReadsPerSecond), newReads(subnetReadsPerSecond)
	if known, found, _ := g.subnets.PeekOrAdd(address, fresh); found {
		return known
	}
	return fresh
}

// origin finds who made a request that came from peer. Each proxy adds its own caller to the end of
// X-Forwarded-For, so the list is true from its end back to the first address that we do not trust.
func (g *Gate) origin(peer netip.Addr, header http.Header) netip.Addr {
	trusted := func(proxies netip.Prefix) bool { return proxies.Contains(peer) }
	if !slices.ContainsFunc(g.config.TrustedProxies, trusted) {
		return peer
	}
	for _, hop := range slices.Backward(strings.Split(strings.Join(header["X-Forwarded-For"], ","), ",")) {
		caller, valid := parseAddress(strings.TrimSpace(hop))
		if !valid {
			break
		}
		if peer = caller; !slices.ContainsFunc(g.config.TrustedProxies, trusted) {
			break
		}
	}
	return peer
}

// parseAddress takes an IP address with or without a port.
func parseAddress(text string) (netip.Addr, bool) {
	address, err := netip.ParseAddr(text)
	if withPort, portErr := netip.ParseAddrPort(text); portErr == nil {
		address, err = withPort.Addr(), nil
	}
	return address.Unmap().WithZone(""), err == nil
}
