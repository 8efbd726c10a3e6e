package datagram

import (
	"encoding/binary"
	"os"
	"slices"
	"sort"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// A record is three varints and some bytes of the stream: their length, how many were skipped before them, and how many
	// more the sender acknowledges. The largest fits one of Noise's messages.
	recordHeaderBytesMax = 3 * binary.MaxVarintLen64
	recordBytesMax       = 65_000
	// Write waits while no carrier has taken backlogBytesMax.
	backlogBytesMax = 32 << 10
	// windowBytes is how far datagrams may run ahead of the acknowledgement.
	windowBytes = 512 << 10
	// What TCP has taken is kept until it is acknowledged, unless the endpoint's links keep keptBytesMax between them.
	// At twice that, they send no datagrams.
	keptBytesMax = 8 << 20
	// chunkBytesMin lets small writes share a buffer, so that a backlog of them takes little more than its size.
	chunkBytesMin = 128

	// A link whose datagrams have been behind its writes for behindMax, and which TCP outruns, rests on TCP alone.
	behindMax = 2 * time.Second
	restLasts = 3 * time.Second
	// clogsAfter is about a round trip of a long link, which is how long a burst may wait for the window of a sound one.
	clogsAfter = time.Second
)

// sender is a [Conn]'s outgoing half. Its offsets count from the stream's first byte.
type sender struct {
	chunks    []chunk // What may yet have to be sent, up to written.
	keptBytes int
	written   uint64
	acked     uint64
	gapEnd    uint64 // The far end lacks all from acked to this, and has what follows.
	deadline  time.Time
	writable  chan struct{}

	// TCP has taken all before tcpAt, and is to take all before tcpDue. It skips only what is acknowledged,
	// so its reader never has to wait for a datagram.
	tcpAt, tcpDue uint64
	tcpAcked      uint64        // What the last record acknowledged.
	tcpBrought    uint64        // How far the far end last said that TCP had got,
	tcpMovedAt    time.Duration // and when that changed, or TCP was given more to do.
	tcpBusy       bool
	tcpWanted     chan struct{}

	codedAt     uint64 // Datagrams have taken all before it.
	encoder     encoder
	flights     []flight
	repeatedTo  uint64        // The end of the last gap that was repeated,
	repeatedAt  time.Duration // and when that left.
	share       *rate.Limiter
	behindSince time.Duration // Zero unless datagrams are behind.
	restsUntil  time.Duration

	mark     uint64 // What had been written at markedAt.
	markedAt time.Duration
	clogged  bool
}

// A chunk is a write, or several small ones.
type chunk struct {
	piece

	endsRecord bool
}

// A flight is datagrams that await their acknowledgement.
type flight struct {
	end    uint64
	sentAt time.Duration
}

// SetWriteDeadline applies to writes that begin after it.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return nil
}

func (c *Conn) Write(p []byte) (written int, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for part := range slices.Chunk(p, recordBytesMax) {
		if err := c.awaitRoom(); err != nil {
			return written, err
		}
		last := c.chunkFor(len(part))
		last.bytes, c.written, written = append(last.bytes, part...), c.written+uint64(len(part)), written+len(part)
		c.advance(c.endpoint.now())
	}
	return written, nil
}

// chunkFor returns the last chunk, which is new unless TCP has yet to take the old one and that has room.
func (c *Conn) chunkFor(bytes int) *chunk {
	if n := len(c.chunks); n > 0 {
		if last := &c.chunks[n-1]; last.end() > c.tcpAt && len(last.bytes)+bytes <= cap(last.bytes) {
			return last
		}
	}
	buffer := pool.Get(max(bytes, chunkBytesMin))
	c.keep(cap(buffer))
	c.chunks = append(c.chunks, chunk{piece: piece{offset: c.written, bytes: buffer[:0], pooled: buffer}})
	return &c.chunks[len(c.chunks)-1]
}

func (c *Conn) awaitRoom() error {
	var late <-chan time.Time
	for c.failure == nil && c.written-max(c.tcpFrom(), c.codedAt) >= backlogBytesMax {
		if !c.deadline.IsZero() {
			if !time.Now().Before(c.deadline) {
				return os.ErrDeadlineExceeded
			}
			late = time.After(time.Until(c.deadline))
		}
		c.wait(c.writable, late)
	}
	return c.failure
}

// Rest keeps the link on TCP for a while. It is for bulk, which needs congestion control and can wait.
func (c *Conn) Rest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.restsUntil = max(c.restsUntil, c.endpoint.now()+restLasts)
}

// IsClogged reports whether a backlog waits for a carrier or for TCP's window, and some of it has for clogsAfter. The kernel
// takes megabytes, and gives none back, so a sender of what goes stale should stop. The answer is up to clogsAfter old.
func (c *Conn) IsClogged() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := c.endpoint.now(); now-c.markedAt >= clogsAfter {
		lags := func(left uint64) bool { return left < c.mark && c.written-left >= backlogBytesMax }
		c.clogged = lags(max(c.acked, c.codedAt)) && lags(c.leftByTCP())
		c.mark, c.markedAt = c.written, now
	}
	return c.clogged
}

// leftByTCP is about how much of the stream the kernel has sent.
func (c *Conn) leftByTCP() uint64 {
	if c.link.Kernel == nil {
		return c.tcpAt
	}
	return c.tcpAt - min(c.tcpAt, uint64(c.link.Kernel.Unsent()))
}

func (c *Conn) tcpFrom() uint64 { return max(c.tcpAt, c.acked) }

func (c *Conn) keep(bytes int) {
	c.keptBytes += bytes
	c.endpoint.keptBytes.Add(int64(bytes))
}

// acknowledge reports false if the far end claims more than was written.
func (c *Conn) acknowledge(offset uint64) (possible bool) {
	if offset > c.acked && offset <= c.written {
		c.acked = offset
		for len(c.flights) > 0 && c.flights[0].end <= offset {
			c.flights = c.flights[1:]
		}
		c.trim()
		await.Nudge(c.writable)
	}
	return offset <= c.written
}

func (c *Conn) trim() {
	for len(c.chunks) > 0 {
		first := &c.chunks[0]
		crowded := c.keptBytes > 2*windowBytes || c.endpoint.keptBytes.Load() > keptBytesMax
		if needless := first.end() <= c.acked || crowded && first.end() <= c.tcpAt; !needless {
			return
		}
		c.keep(-cap(first.pooled))
		pool.Put(first.pooled)
		*first, c.chunks = chunk{}, c.chunks[1:]
	}
}

// chunksFrom returns those that end after an offset.
func (c *Conn) chunksFrom(offset uint64) []chunk {
	return c.chunks[sort.Search(len(c.chunks), func(i int) bool { return c.chunks[i].end() > offset }):]
}

// dispatch gives each byte to a carrier, or to both.
func (c *Conn) dispatch(now time.Duration) {
	protected := c.isProtected(now)
	coded := protected && c.code(now)
	switch {
	case coded || !protected:
		c.behindSince = 0
	case c.behindSince == 0:
		c.behindSince = now
	case now-c.behindSince > behindMax && c.acked > c.codedAt:
		c.endpoint.count.outruns.Inc()
		c.restsUntil = now + restLasts
	}
	if needsTCP := !coded || c.path.doubtedAt != 0 || c.swamped; needsTCP && c.tcpDue < c.written {
		c.tcpDue = c.written
		await.Nudge(c.tcpWanted)
	}
}

// code sends as datagrams what they have not yet taken, and reports whether the budget allowed it all.
func (c *Conn) code(now time.Duration) (whole bool) {
	from := max(c.codedAt, c.acked, c.keptFrom())
	if end := c.codeRange(now, from, c.written); end > from {
		c.codedAt, c.flights = end, append(c.flights, flight{end: end, sentAt: now + c.endpoint.queueDelay()})
		await.Nudge(c.writable)
	}
	return max(c.codedAt, c.acked) == c.written
}

func (c *Conn) keptFrom() uint64 {
	if len(c.chunks) == 0 {
		return c.written
	}
	return c.chunks[0].offset
}

// codeRange returns how far it got.
func (c *Conn) codeRange(now time.Duration, at, until uint64) uint64 {
	for bytes := make([]byte, 0, pieceBytesMax); at < until; {
		size := min(pieceBytesMax, until-at)
		if at+size > c.acked+windowBytes || !c.affords(int(size)) {
			break
		}
		bytes, _ = c.gather(bytes[:0], at, at+size)
		c.emit(now, &packet{kind: shardKind, shard: c.encoder.add(at, bytes)}, c.path.to)
		if at += size; len(c.encoder.data) == groupShardsMax {
			c.finishGroup(now)
		}
	}
	return at
}

// affords leaves half of the endpoint's queue to the links that have sent little, such as those that carry only votes.
func (c *Conn) affords(bytes int) bool {
	room := 1.0
	if c.share.Tokens() < windowBytes/2 {
		room = 0.5
	}
	return c.endpoint.hasRoom(room) && c.endpoint.keptBytes.Load() < 2*keptBytesMax && c.share.AllowN(time.Now(), bytes)
}

// gather appends the stream's bytes between two offsets, and returns the last chunk that it took from.
func (c *Conn) gather(b []byte, from, until uint64) (_ []byte, last *chunk) {
	for rest := c.chunksFrom(from); from < until; rest = rest[1:] {
		last = &rest[0]
		end := min(until, last.end())
		b, from = append(b, last.bytes[from-last.offset:end-last.offset]...), end
	}
	return b, last
}

func (c *Conn) finishGroup(now time.Duration) {
	for _, parity := range c.encoder.finish() {
		c.emit(now, &packet{kind: shardKind, shard: parity}, c.path.to)
	}
}

// checkTimeout repeats only the first gap as datagrams. To repeat all that follows would fill the queue, and cause the
// next timeout. TCP does get it all, in case the path is gone.
func (c *Conn) checkTimeout(now time.Duration) {
	if len(c.flights) == 0 || now-c.flights[0].sentAt <= c.path.timeout() {
		return
	}
	// As in NewReno (RFC 6582), a gap that the last repeat has laid bare waits for no timeout of its own.
	if isNext := c.acked >= c.repeatedTo && c.gapEnd > c.acked; !isNext && now-c.repeatedAt <= c.path.timeout() {
		return
	}
	c.endpoint.count.timeouts.Inc()
	c.repeatedTo = min(max(c.gapEnd, c.flights[0].end), c.codedAt)
	if c.path.doubt(now); c.isProtected(now) {
		c.codeRange(now, max(c.acked, c.keptFrom()), c.repeatedTo)
	}
	c.repeatedAt = now + c.endpoint.queueDelay()
}

// writeRecords is the only writer of TCP, so that a full socket does not hold up datagrams. It closes the socket.
func (c *Conn) writeRecords(ticket []byte) {
	_, err := c.Conn.Write(ticket)
	c.mu.Lock()
	for err == nil {
		if c.tcpBusy = c.tcpFrom() < c.tcpDue; c.tcpBusy {
			record := c.nextRecord()
			c.mu.Unlock()
			_, err = c.Conn.Write(record)
			pool.Put(record)
			c.mu.Lock()
			c.maybeProbe(len(record))
			c.trim()
		} else if c.closed {
			break
		} else {
			c.wait(c.tcpWanted, nil)
		}
	}
	c.fail(err)
	c.acknowledge(c.written) // Nothing will be sent again.
	for !c.closed {          // The reader may have more to read.
		c.tcpBusy = false
		c.wait(c.tcpWanted, nil)
	}
	c.mu.Unlock()
	_ = c.Conn.Close()
}

func (c *Conn) nextRecord() []byte {
	if c.tcpAt == c.tcpBrought {
		c.tcpMovedAt = c.endpoint.now()
	}
	from := c.tcpFrom()
	until := min(c.tcpDue, from+recordBytesMax)
	record := binary.AppendUvarint(pool.Get(recordHeaderBytesMax + int(until-from))[:0], until-from)
	record = binary.AppendUvarint(binary.AppendUvarint(record, from-c.tcpAt), c.have-c.tcpAcked)
	record, last := c.gather(record, from, until)
	last.endsRecord = last.end() == until
	c.tcpAt, c.tcpAcked = until, c.have
	await.Nudge(c.writable)
	return record
}
