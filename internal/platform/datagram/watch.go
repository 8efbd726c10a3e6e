package datagram

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A probe follows a record. A link is due one after probeSegments, which bounds what probes add to its cost, or after
	// quietProbeEvery. Its probes are probeEvery apart at least, and further as the host uses up its probesPerSecond.
	probeSegments, segmentBytes = 6, 1400
	probeEvery, quietProbeEvery = 250 * time.Millisecond, 2 * time.Second
	probesPerSecond             = 12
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
	looksMax = 16

	// A queue holds up every datagram, and jitter only some. So, as in CoDel (RFC 8289), a link has a standing queue once
	// so many datagrams running, over so long, have all been held up by queueDelayMs.
	queueDelayMs   = 60
	queuedCountMin = 8
	queuedLasts    = 2 * time.Second
	// Parity cannot be relied on once swampedLostMin of the last 64 were lost. If a queue has then stood for overflowLasts, the line overflows.
	swampedLostMin = 10
	overflowLasts  = 300 * time.Millisecond
	// Probes are too few to show a queue that comes and goes, so one late datagram must do. It is late if it was held up by queueDelayMs, and
	// by lateTimesUsual what is usual on its link. That is a mean over usualSamples, which are probeEvery apart at least.
	lateTimesUsual, usualSamples = 3, 16
	// A queue or an overflow keeps both its ends on TCP for fullLasts. To try again soon would fill the line again before TCP has recovered.
	fullLasts = 30 * time.Second
	// No link begins to be protected within calmAfter of a late datagram on any, since the queue may be on the host's own line.
	calmAfter = 3 * time.Second
	// A stall shows nothing for recoveryLasts, since on a long link TCP takes that to mend what the queue has dropped.
	recoveryLasts = 9 * time.Second
	// But the delay may be a peer's, or feigned. So each dialled link may hold the others back for only so many milliseconds,
	// and so may all callers between them.
	holdMsMax, holdMsPerSecond = 9000, 50
	// The least delay is raised by a millisecond every driftEvery, since clocks drift and routes change.
	driftEvery = 2 * time.Second
)

// watch is what a [Conn] knows of its link's health.
type watch struct {
	losesUntil atomic.Int64 // A time.Duration. The endpoint reads it without the lock.

	swamped                bool // The far end's last word. TCP then carries everything too.
	askedUntil, stuckUntil time.Duration
	emittedAt              time.Duration
	unprobed               int // The segments that TCP has taken since the last probe.

	expected uint64 // What a probe says should have come, or zero.
	looks    int
	drySince time.Duration // Zero unless the socket was dry at the last look.
	dryAt    uint64        // What had come by then.
	looker   *time.Timer

	leastDelayMs uint32 // With the difference of the two clocks in it.
	driftedAt    time.Duration
	usualMs      float64 // How long datagrams are held up, beyond the least delay.
	samples      int
	sampledAt    time.Duration
	lateAt       time.Duration
	holds        *rate.Limiter
	queuedSince  time.Duration
	queuedCount  int
	fullUntil    time.Duration // The far end is told until then.
}

func (c *Conn) isLosing(now time.Duration) bool {
	return now < time.Duration(max(c.losesUntil.Load(), c.endpoint.alarm.until.Load()))
}

func (c *Conn) isProtected(now time.Duration) bool {
	return c.path.valid && now >= c.restsUntil && (now < max(c.askedUntil, c.stuckUntil) || c.isLosing(now))
}

func (c *Conn) flags(now time.Duration) (flags uint8) {
	if c.isLosing(now) {
		flags |= losingFlag
	}
	if now < c.fullUntil {
		flags |= queuedFlag
	}
	if c.in.lostLately() >= swampedLostMin {
		flags |= swampedFlag
	}
	return flags
}

// heed takes the far end's flags and clock from its newest packet.
func (c *Conn) heed(now time.Duration, p *packet) {
	if c.swamped = p.flags&swampedFlag != 0; p.kind == probeKind {
		c.followTCP(now, p.brought)
	}
	if c.askedUntil = 0; p.flags&losingFlag != 0 {
		c.askedUntil = now + askLasts
	}
	c.noteDelay(now, uint32(now.Milliseconds())-p.clockMs)
	if c.hasQueue(now) {
		c.fullUntil, c.acksOwed = now+askLasts, acksEach
	}
	if now < c.fullUntil || p.flags&queuedFlag != 0 {
		if c.isProtected(now) {
			c.endpoint.count.queues.Inc()
		}
		c.restsUntil = now + fullLasts
	}
}

// noteDelay takes a datagram's time on its way, with the difference of the two clocks in it.
func (c *Conn) noteDelay(now time.Duration, delayMs uint32) {
	drift := (now - c.driftedAt) / driftEvery
	if c.leastDelayMs += uint32(drift); c.driftedAt == 0 || int32(delayMs-c.leastDelayMs) < 0 {
		c.leastDelayMs = delayMs
	}
	c.driftedAt += drift * driftEvery
	heldMs := float64(delayMs - c.leastDelayMs)
	if c.queuedCount++; heldMs < queueDelayMs {
		c.queuedCount = 0
	} else if c.queuedCount == 1 {
		c.queuedSince = now
	}
	lateMs := float64(queueDelayMs)
	if c.samples == usualSamples { // The first may all be of the queue that TCP's slow start makes.
		lateMs = max(lateMs, lateTimesUsual*c.usualMs)
	}
	if heldMs >= lateMs {
		c.noteLate(now)
	}
	if now-c.sampledAt >= probeEvery && !c.hasQueue(now) {
		c.sampledAt, c.samples = now, min(c.samples+1, usualSamples)
		c.usualMs += (min(heldMs, 2*lateMs) - c.usualMs) / float64(c.samples) // One long pause must not hide the queues that follow.
	}
}

func (c *Conn) hasQueue(now time.Duration) bool {
	lasts := queuedLasts
	if c.in.lostLately() >= swampedLostMin {
		lasts = overflowLasts
	}
	return c.queuedCount >= queuedCountMin && now-c.queuedSince >= lasts
}

// followTCP keeps a link protected while TCP is stuck. That doubles its wait at each loss of a packet, and so can be the last to recover.
func (c *Conn) followTCP(now time.Duration, brought uint64) {
	if brought != c.tcpBrought {
		c.tcpBrought, c.tcpMovedAt = brought, now
	} else if brought < c.tcpAt && now-c.tcpMovedAt > c.path.timeout() && c.isProtected(now) {
		c.stuckUntil = now + stallLasts
	}
}

// noteLate holds back the host's other links too.
func (c *Conn) noteLate(now time.Duration) {
	c.lateAt = now
	longer := min(now-time.Duration(c.endpoint.lateAt.Load()), calmAfter)
	if longer >= tickEvery && c.holds.AllowN(time.Now(), int(longer.Milliseconds())) {
		c.endpoint.lateAt.Store(int64(now))
	}
}

func newHolds() *rate.Limiter { return rate.NewLimiter(holdMsPerSecond, holdMsMax) }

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

// noteLoss is told of a gap in the datagrams, or else of a stall.
func (c *Conn) noteLoss(now time.Duration, isGap bool) {
	calm, lasts := recoveryLasts, stallLasts
	if isGap {
		calm, lasts = calmAfter, lossLasts
	}
	if !c.isProtected(now) && now-max(c.lateAt, time.Duration(c.endpoint.lateAt.Load())) < calm {
		return // The line has just had a queue, which may have dropped the packet.
	}
	c.endpoint.alarm.noteSign(now, isGap)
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
	left := c.leftByTCP()
	for i := len(c.chunks) - 1; i >= 0; i-- {
		if chunk := &c.chunks[i]; chunk.endsRecord && chunk.end() <= left {
			return chunk.end()
		}
	}
	return 0
}

func (c *Conn) expect(offset uint64) {
	if offset > c.have && c.expected == 0 {
		c.expected, c.looks, c.drySince = offset, 0, 0
		c.look()
	}
}

func (c *Conn) stopExpecting() {
	if c.expected != 0 && c.have >= c.expected {
		c.expected = 0
		c.looker.Stop()
	}
}

// look finds TCP stalled if its socket stays dry, and nothing comes meanwhile. A host that is merely
// slow to read must not take that for loss, since datagrams would slow it further.
func (c *Conn) look() {
	now, next := c.endpoint.now(), tickEvery
	if isDry := len(c.ready) == 0 && (c.link.Kernel == nil || c.link.Kernel.IsDry()); !isDry {
		next, c.drySince = busyLook, 0
	} else if c.drySince == 0 || c.dryAt != c.have {
		c.drySince, c.dryAt = now, c.have
	}
	switch c.looks++; {
	case c.drySince != 0 && now-c.drySince >= c.endpoint.alarm.patience(now):
		c.expected = 0
		c.endpoint.count.stalls.Inc()
		c.noteLoss(now, false)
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
