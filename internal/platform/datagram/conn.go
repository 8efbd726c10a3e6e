package datagram

import (
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// tickEvery is how long a group gathers shards, and so the longest that a lost one is late.
	tickEvery = 60 * time.Millisecond
	// closeLingers is for the last bytes to reach the kernel.
	closeLingers = time.Second
	// linkShare of the endpoint's pace is the most that one link's data may take.
	linkShare = 4
	// arrivalsPerSecond bounds the work that one link can cause. It is far more than an honest one sends.
	arrivalsPerSecond = 5000
)

// Link is what a host knows of a connection.
type Link struct {
	// Own and Far are the identities that securing it has proved. None may be the beginning of another.
	Own, Far string
	// Dialled is the address that this host called. It is zero if the far end called.
	Dialled netip.AddrPort
	// Charge is told each change in the memory that the far end's datagrams take. It must not call the [Conn].
	Charge func(bytes int)
	// Kernel may be nil.
	Kernel Kernel
}

// Kernel tells what waits at either end of a TCP socket. Such bytes are late, but not for loss.
type Kernel interface {
	Unsent() int
	// IsDry reports whether the socket is empty, and its reader has handled all that it read.
	IsDry() bool
}

// A Conn is a connection with two carriers. One goroutine at a time may read it, and one write. A read has no deadline.
type Conn struct {
	net.Conn

	endpoint *Endpoint
	link     Link

	mu      sync.Mutex // Guards all that follows. Nothing waits under it.
	failure error      // Why it can no longer be written.
	closed  bool
	in, out *seal // Out is nil until the far end's ticket has come, and only the endpoint's sender uses it.
	sender
	receiver
	watch
	path     path
	arrivals *rate.Limiter
	ticker   *time.Timer
	ticking  bool
}

// Carry takes over a secured connection, whose far end must do the same.
func (e *Endpoint) Carry(conn net.Conn, link Link) *Conn {
	var own ticket
	_, _ = rand.Read(own[:]) // Documented never to fail.
	signal := func() chan struct{} { return make(chan struct{}, 1) }
	c := &Conn{
		Conn: conn, endpoint: e, link: link, in: newSeal(&own, link.Far, link.Own), path: path{candidate: link.Dialled},
		sender: sender{
			writable: signal(), tcpWanted: signal(), tcpBusy: true,
			share: rate.NewLimiter(rate.Limit(e.config.BytesPerSecond/linkShare), windowBytes),
		},
		receiver: receiver{readable: signal(), drained: signal()},
		arrivals: rate.NewLimiter(arrivalsPerSecond, arrivalsPerSecond),
	}
	if c.holds = e.holds; c.isDialled() {
		c.holds = newHolds()
	}
	e.linksMu.Lock()
	e.links[c.in.name] = c
	e.linksMu.Unlock()
	go c.writeRecords(own[:])
	go c.readRecords()
	return c
}

// Close does not wait. TCP is still given what the far end may lack.
func (c *Conn) Close() error {
	c.endpoint.linksMu.Lock()
	delete(c.endpoint.links, c.in.name)
	c.endpoint.linksMu.Unlock()
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return nil
	}
	c.closed, c.tcpDue = true, c.written
	c.fail(net.ErrClosed)
	lingers := c.tcpBusy || c.tcpFrom() < c.written
	c.mu.Unlock()
	await.Nudge(c.readable)
	await.Nudge(c.drained)
	await.Nudge(c.tcpWanted)
	if lingers {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(closeLingers)) // It fails only if the socket is closed already.
		return nil
	}
	return c.Conn.Close()
}

func (c *Conn) fail(err error) {
	if c.failure == nil {
		c.failure = err
	}
	await.Nudge(c.writable)
}

func (c *Conn) isDialled() bool { return c.link.Dialled.IsValid() }

// wait lets go of mu until there is a signal, or a time comes.
func (c *Conn) wait(signal <-chan struct{}, until <-chan time.Time) {
	c.mu.Unlock()
	defer c.mu.Lock()
	if until == nil {
		<-signal
		return
	}
	select {
	case <-signal:
	case <-until:
	}
}

// emit sends a packet, which also carries the acknowledgement and the flags.
func (c *Conn) emit(now time.Duration, p *packet, to netip.AddrPort) {
	if c.out == nil || !c.endpoint.hasRoom(2) {
		return
	}
	p.flags, p.acked, p.brought = c.flags(now), c.have, c.brought
	if len(c.early) > 0 {
		p.gap = uint32(c.early[0].offset - c.have)
	}
	c.emittedAt, c.acksOwed = now, max(c.acksOwed-1, 0)
	c.endpoint.post(outgoing{packet: *p, seal: c.out, to: to, dialled: c.isDialled()})
}

func (c *Conn) takeDatagram(datagram []byte, from netip.AddrPort) (taken bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := c.in.newest == 0
	plain, ahead := c.in.open(datagram)
	p, valid := parsePacket(plain)
	if c.closed || !valid || !c.arrivals.Allow() || !c.acknowledge(p.acked) {
		return false
	}
	now := c.endpoint.now()
	if ahead > 0 {
		c.gapEnd = p.acked + uint64(p.gap)
		c.heed(now, &p)
	}
	// A full queue drops packets too, and more packets are no remedy for that. What follows such a loss comes late.
	isLate := c.lateAt == now
	if ahead > 1 && !first {
		if c.endpoint.count.lost.Add(float64(min(ahead-1, arrivalsPerSecond))); !isLate {
			c.noteLoss(now, true)
		}
	}
	c.followPath(now, &p, from, ahead > 0)
	switch {
	case p.kind == probeKind && !isLate:
		c.expect(p.departed)
	case p.kind == shardKind:
		c.takeShard(&p.shard)
	}
	c.advance(now)
	return true
}

// advance does what is due after any event. A link that is not protected sets no timer.
func (c *Conn) advance(now time.Duration) {
	if c.closed {
		return
	}
	c.checkTimeout(now)
	c.testPath(now)
	c.dispatch(now)
	hasWork := c.path.valid && (c.acksOwed > 0 || len(c.flights) > 0 || c.behindSince != 0)
	if hasWork && !c.ticking {
		if c.ticking = true; c.ticker == nil {
			c.ticker = time.AfterFunc(tickEvery, c.tick)
		} else {
			c.ticker.Reset(tickEvery)
		}
	}
}

func (c *Conn) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.endpoint.now()
	if c.ticking = false; c.closed || !c.path.valid {
		return
	}
	c.finishGroup(now)
	if c.acksOwed > 0 && now-c.emittedAt >= ackEvery {
		c.emit(now, &packet{kind: probeKind}, c.path.to)
	}
	c.advance(now)
}
