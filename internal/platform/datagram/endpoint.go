package datagram

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const (
	// queueLasts is how much of the pace may wait to be sent. paceBurstBytes may go at once.
	queueLasts     = 250 * time.Millisecond
	paceBurstBytes = 64 << 10
	// paceGrain lets several datagrams share a wake-up.
	paceGrain = 4 * time.Millisecond
	// ipBytes is what IP and UDP add.
	ipBytes = 28

	// Beyond junkPerSecond the socket is left unread, so a flood costs little time, and links go back to TCP.
	junkPerSecond = 10_000
)

// Config describes an [Endpoint].
type Config struct {
	// BytesPerSecond is the pace of all its datagrams, with their parity and headers.
	BytesPerSecond int
	// Proxy is the host:port of a SOCKS5 proxy. The datagrams of dialled links then go through it, or not at all.
	Proxy   string
	Metrics prometheus.Registerer
}

// An Endpoint is the UDP socket that all of a host's links share.
type Endpoint struct {
	config    Config
	startedAt time.Time
	count     counters
	relay     atomic.Pointer[netip.AddrPort] // The proxy's, while it has granted one.
	alarm     alarm
	probes    *rate.Limiter
	holds     *rate.Limiter // Its callers share it.
	lateAt    atomic.Int64  // When its own line last seemed to have a queue, as a time.Duration.
	keptBytes atomic.Int64  // What its links hold in case it must be sent again.

	linksMu sync.RWMutex // No link's lock is taken under it.
	links   map[uint64]*Conn

	queueMu     sync.Mutex
	queue       []outgoing
	queuedBytes atomic.Int64
	queued      chan struct{}
}

// An outgoing packet is sealed and dated as it leaves, so that the far end does not take our own queue for the line's.
type outgoing struct {
	packet  packet
	seal    *seal
	to      netip.AddrPort
	dialled bool
}

func (o *outgoing) bytes() int {
	return ipBytes + datagramBytesMax - shardBytesMax + len(o.packet.shard.bytes)
}

// New returns an endpoint whose links use TCP alone until [Endpoint.Serve] is called.
func New(config Config) *Endpoint {
	e := &Endpoint{config: config, startedAt: time.Now().Add(-time.Hour), links: map[uint64]*Conn{}, queued: make(chan struct{}, 1)}
	e.count, e.probes = newCounters(config.Metrics, e), rate.NewLimiter(probesPerSecond, probesPerSecond)
	e.holds = newHolds()
	return e
}

// now is on the monotonic clock. It begins at an hour, so that zero is long ago.
func (e *Endpoint) now() time.Duration { return time.Since(e.startedAt) }

// Serve sends and receives until ctx ends, and then closes the socket.
func (e *Endpoint) Serve(ctx context.Context, socket sockets.PacketConn) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { e.receive(ctx, socket) })
	if e.config.Proxy != "" {
		tasks.Go(func() { e.keepRelay(ctx, socket.LocalAddr()) })
	}
	tasks.Go(func() { e.send(ctx, socket) })
	<-ctx.Done()
	_ = socket.Close()
}

func (e *Endpoint) receive(ctx context.Context, socket sockets.PacketConn) {
	junk, buffer := rate.NewLimiter(junkPerSecond, junkPerSecond), make([]byte, 2*datagramBytesMax)
	for ctx.Err() == nil {
		size, from, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && e.take(buffer[:size], netip.AddrPortFrom(from.Addr().Unmap(), from.Port())) {
			e.count.received.Inc()
			e.count.receivedBytes.Add(float64(size))
			continue
		}
		e.count.refused.Inc()
		keepPace(ctx, junk, 1)
	}
}

func keepPace(ctx context.Context, pace *rate.Limiter, tokens int) {
	if wait := pace.ReserveN(time.Now(), tokens).Delay(); wait > 0 {
		await.Sleep(ctx, wait+paceGrain)
	}
}

func (e *Endpoint) take(datagram []byte, from netip.AddrPort) (taken bool) {
	if relay := e.relay.Load(); relay != nil && *relay == from {
		_, datagram = CutRelayHeader(datagram)
	}
	if len(datagram) < clearBytes+tagBytes || len(datagram) > datagramBytesMax {
		return false
	}
	e.linksMu.RLock()
	c := e.links[binary.LittleEndian.Uint64(datagram)]
	e.linksMu.RUnlock()
	return c != nil && c.takeDatagram(datagram, from)
}

func (e *Endpoint) queueDelay() time.Duration {
	return time.Duration(e.queuedBytes.Load()) * time.Second / time.Duration(e.config.BytesPerSecond)
}

// hasRoom reports whether the queue is under a share of its usual limit.
func (e *Endpoint) hasRoom(share float64) bool {
	return e.queueDelay().Seconds() < share*queueLasts.Seconds()
}

func (e *Endpoint) post(o outgoing) {
	e.queuedBytes.Add(int64(o.bytes()))
	e.queueMu.Lock()
	e.queue = append(e.queue, o)
	e.queueMu.Unlock()
	await.Nudge(e.queued)
}

func (e *Endpoint) send(ctx context.Context, socket sockets.PacketConn) {
	pace, buffer := rate.NewLimiter(rate.Limit(e.config.BytesPerSecond), paceBurstBytes), make([]byte, 0, 2*datagramBytesMax)
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.queued:
		}
		e.queueMu.Lock()
		batch := e.queue
		e.queue = nil
		e.queueMu.Unlock()
		for i := range batch {
			keepPace(ctx, pace, batch[i].bytes())
			e.write(socket, &batch[i], buffer)
			e.queuedBytes.Add(-int64(batch[i].bytes()))
		}
	}
}

// write sends the datagram of a dialled link the way that its connection went.
func (e *Endpoint) write(socket sockets.PacketConn, o *outgoing, datagram []byte) {
	to := o.to
	if o.dialled && e.config.Proxy != "" {
		relay := e.relay.Load()
		if relay == nil {
			return
		}
		datagram, to = append(datagram, RelayHeader(to)...), *relay
	}
	o.packet.clockMs = uint32(e.now().Milliseconds())
	size, _ := socket.WriteToUDPAddrPort(o.seal.close(datagram, &o.packet), to) // One that the kernel refuses is lost like any other.
	e.count.sent.Inc()
	e.count.sentBytes.Add(float64(max(size, 0)))
}

func (e *Endpoint) all() []*Conn {
	e.linksMu.RLock()
	defer e.linksMu.RUnlock()
	return slices.Collect(maps.Values(e.links))
}

// A Census counts links: all, those whose far end datagrams reach, and those that are protected now.
type Census struct{ Links, Reached, Protected int }

// Census counts the endpoint's links.
func (e *Endpoint) Census() (census Census) {
	for _, c := range e.all() {
		c.mu.Lock()
		if census.Links++; c.path.valid {
			census.Reached++
		}
		if c.isProtected(e.now()) {
			census.Protected++
		}
		c.mu.Unlock()
	}
	return census
}
