package datagram

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A probe follows a record. A link is due one after probeSegments, which bounds what probes add to its cost, or after
	// quietProbeEvery. Its probes are probeEvery apart at least, and further as the host uses up its probesPerSecond.
	probeSegments, segmentBytes = 6, 1400
	probeEvery, quietProbeEvery = 250 * time.Millisecond, 2 * time.Second
	probesPerSecond             = 20
	// A record of idleBytesMax is no more than a ping.
	idleBytesMax = 24
	// keepAliveEvery is less than a NAT's patience. Yamux's pings see to it that there are records.
	keepAliveEvery = 20 * time.Second

	// A stall is only a sign of loss, and protects a link for long enough that gaps can confirm it.
	stallLasts = 4 * time.Second
	lossLasts  = 10 * time.Second
	// askLasts is how long the far end's flags count. It repeats them when a record comes, every remindEvery.
	askLasts    = 5 * time.Second
	remindEvery = time.Second
	// busyLook is how soon to look again at a socket that has bytes unread. A host may hold those for a beat.
	busyLook = 200 * time.Millisecond
	looksMax = 6

	// A link has a standing queue once so many datagrams running, over so long, have all been late by queueDelay.
	queueDelayMs   = 60
	queuedCountMin = 8
	queuedLasts    = 2 * time.Second
	// The least delay is raised by a millisecond every driftEvery, since clocks drift and routes change.
	driftEvery = 2 * time.Second

	// alarmWithin is how close together two links must begin to lose.
	alarmWithin = 2 * time.Second
)

// watch is what a [Conn] knows of its link's health.
type watch struct {
	losesUntil atomic.Int64 // A time.Duration. The alarm reads it without the lock.
	askedUntil time.Duration
	emittedAt  time.Duration
	unprobed   int // The segments that TCP has taken since the last probe.

	expected  uint64 // What a probe says should have come, or zero.
	looks     int
	starvedAt uint64 // One more than what had come at the last look, if the socket was empty then.
	looker    *time.Timer

	leastDelayMs uint32 // With the difference of the two clocks in it.
	driftedAt    time.Duration
	queuedSince  time.Duration
	queuedCount  int
}

func (c *Conn) isLosing(now time.Duration) bool {
	return now < time.Duration(max(c.losesUntil.Load(), c.endpoint.alarm.until.Load()))
}

func (c *Conn) isProtected(now time.Duration) bool {
	return c.path.valid && now >= c.restsUntil && (now < c.askedUntil || c.isLosing(now))
}

func (c *Conn) flags(now time.Duration) (flags uint8) {
	if c.isLosing(now) {
		flags |= losingFlag
	}
	if c.queuedCount >= queuedCountMin && now-c.queuedSince >= queuedLasts {
		flags |= queuedFlag
	}
	return flags
}

// heed takes the far end's flags and clock from its newest packet.
func (c *Conn) heed(now time.Duration, p *packet) {
	if c.askedUntil = 0; p.flags&losingFlag != 0 {
		c.askedUntil = now + askLasts
	}
	if p.flags&queuedFlag != 0 {
		if c.isProtected(now) {
			c.endpoint.count.queues.Inc()
		}
		c.restsUntil = now + restLasts
	}
	drift := (now - c.driftedAt) / driftEvery
	delayMs := uint32(now.Milliseconds()) - p.clockMs
	if c.leastDelayMs += uint32(drift); c.driftedAt == 0 || int32(delayMs-c.leastDelayMs) < 0 {
		c.leastDelayMs = delayMs
	}
	c.driftedAt += drift * driftEvery
	if c.queuedCount++; delayMs-c.leastDelayMs < queueDelayMs {
		c.queuedSince, c.queuedCount = now, 0
	}
}

// remind asks for datagrams, if the link loses and the far end may not know.
func (c *Conn) remind(now time.Duration) {
	if c.isLosing(now) && now-c.emittedAt >= remindEvery {
		c.announce(now)
	}
}

// announce tells the far end at once, and resends what TCP may be holding up.
func (c *Conn) announce(now time.Duration) {
	if c.path.valid && !c.closed {
		c.acksOwed = acksEach
		c.emit(now, &packet{kind: probeKind}, c.path.to)
		c.advance(now)
	}
}

func (c *Conn) noteLoss(now, lasts time.Duration) {
	until := time.Duration(c.losesUntil.Swap(max(c.losesUntil.Load(), int64(now+lasts))))
	c.endpoint.noteLoss(now, c, now >= until)
	if now >= until {
		c.announce(now)
	}
}

// maybeProbe follows a record, when both ends are awake anyway.
func (c *Conn) maybeProbe(recordBytes int) {
	if recordBytes > idleBytesMax {
		c.unprobed += 1 + recordBytes/segmentBytes
	}
	now, probes := c.endpoint.now(), c.endpoint.probes
	silence := now - c.emittedAt
	isDue := c.unprobed >= probeSegments || c.unprobed > 0 && silence >= quietProbeEvery
	keepsAlive := c.isDialled() && silence >= keepAliveEvery
	if c.path.valid && (keepsAlive || isDue && silence.Seconds()*probes.Tokens() >= probeEvery.Seconds()*probesPerSecond && probes.Allow()) {
		c.unprobed = 0
		c.emit(now, &packet{kind: probeKind, departed: c.departed()}, c.path.to)
	}
}

// departed is the end of the last record that has wholly left the kernel. What waits for TCP's window or pace is not lost.
func (c *Conn) departed() (offset uint64) {
	left := c.tcpAt
	if c.link.Kernel != nil {
		left -= min(left, uint64(c.link.Kernel.Unsent()))
	}
	for i := len(c.chunks) - 1; i >= 0; i-- {
		if chunk := &c.chunks[i]; chunk.endsRecord && chunk.end() <= left {
			return chunk.end()
		}
	}
	return 0
}

func (c *Conn) expect(offset uint64) {
	if offset > c.have && c.expected == 0 {
		c.expected, c.looks, c.starvedAt = offset, 0, 0
		c.look()
	}
}

func (c *Conn) stopExpecting() {
	if c.expected != 0 && c.have >= c.expected {
		c.expected = 0
		c.looker.Stop()
	}
}

// look finds TCP stalled if twice running its socket is empty, and nothing has come between. A host that is merely
// slow to read must not take that for loss, since datagrams would slow it further.
func (c *Conn) look() {
	next, last := busyLook, c.starvedAt
	if c.starvedAt = 0; len(c.ready) == 0 && (c.link.Kernel == nil || c.link.Kernel.Unread() == 0) {
		next, c.starvedAt = tickEvery, c.have+1
	}
	switch c.looks++; {
	case last != 0 && last == c.starvedAt:
		c.expected = 0
		c.endpoint.count.stalls.Inc()
		c.noteLoss(c.endpoint.now(), stallLasts)
	case c.looks > looksMax:
		c.expected = 0
	case c.looker != nil:
		c.looker.Reset(next)
	default:
		c.looker = time.AfterFunc(next, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.expected != 0 && !c.closed {
				c.look()
			}
		})
	}
}

// An alarm protects all of a host's links, so that each need not first lose a packet of its own.
// It takes a link that the host dialled to raise it, since anyone can call and feign a loss.
type alarm struct {
	until atomic.Int64 // A time.Duration.

	mu sync.Mutex
	// The last link that began to lose, and the last of those that were dialled.
	onset, dialledOnset onset
	countedAt           time.Duration
}

type onset struct {
	name uint64
	at   time.Duration
}

func (e *Endpoint) noteLoss(now time.Duration, c *Conn, isOnset bool) {
	a := &e.alarm
	a.mu.Lock()
	defer a.mu.Unlock()
	other := a.dialledOnset
	if c.isDialled() {
		other = a.onset
	}
	rings := isOnset && other.name != c.in.name && now-other.at < alarmWithin
	if isOnset {
		if a.onset = (onset{c.in.name, now}); c.isDialled() {
			a.dialledOnset = a.onset
		}
	}
	if !rings && now-a.countedAt >= remindEvery {
		a.countedAt, rings = now, e.mostLose(now)
	}
	if rings && time.Duration(a.until.Swap(int64(now+stallLasts))) <= now {
		e.count.alarms.Inc()
		go e.announceAll()
	}
}

func (e *Endpoint) mostLose(now time.Duration) bool {
	dialled, losing := 0, 0
	for _, c := range e.all() {
		if c.isDialled() {
			if dialled++; now < time.Duration(c.losesUntil.Load()) {
				losing++
			}
		}
	}
	return losing > 1 && 2*losing > dialled
}

func (e *Endpoint) announceAll() {
	for _, c := range e.all() {
		c.mu.Lock()
		c.announce(e.now())
		c.mu.Unlock()
	}
}
