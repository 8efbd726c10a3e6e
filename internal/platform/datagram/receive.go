package datagram

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// TCP is left unread while readAheadBytes wait for Read.
	readAheadBytes = 32 << 10
	// piecesMax bounds those that wait behind a gap, and again those that wait for Read.
	piecesMax = 1024
	// What datagrams bring is acknowledged twice, since an acknowledgement can be lost too.
	acksEach = 2
	ackEvery = 2 * tickEvery
	// decodersMax groups span the 64 datagrams by which one may be overtaken, if they are full, and else a quarter of a second.
	decodersMax = 4
)

var errBadRecord = errors.New("the far end sent a record that is too long, follows a gap, or acknowledges what was never sent")

// receiver is a [Conn]'s incoming half.
type receiver struct {
	have       uint64  // All before this offset has come.
	brought    uint64  // The end of the last record.
	ready      []piece // What Read has yet to return.
	readyBytes int
	early      []piece // What lies beyond a gap, by offset.
	// decoders are for the newest groups. A shard that is overtaken by more is of no use for rebuilding.
	decoders          [decodersMax]decoder
	chargedBytes      int
	acksOwed          int
	ended             error // Why TCP will bring no more.
	readable, drained chan struct{}
}

func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.ready) == 0 && c.ended == nil && !c.closed {
		c.wait(c.readable, nil)
	}
	if c.closed {
		return 0, net.ErrClosed
	}
	if len(c.ready) == 0 {
		return 0, c.ended
	}
	first, wasFull := &c.ready[0], c.isFull()
	size := copy(p, first.bytes)
	if first.bytes = first.bytes[size:]; len(first.bytes) == 0 {
		pool.Put(first.pooled)
		c.ready = slices.Delete(c.ready, 0, 1)
	}
	if c.readyBytes -= size; wasFull && !c.isFull() {
		await.Nudge(c.drained)
	}
	return size, nil
}

func (c *Conn) isFull() bool { return c.readyBytes >= readAheadBytes || len(c.ready) >= piecesMax }

// deliver takes a piece that follows no gap, and the early ones that it makes room for.
func (c *Conn) deliver(p piece) {
	for {
		if end := p.end(); end > c.have {
			p.bytes, c.have = p.bytes[c.have-p.offset:], end
			c.ready, c.readyBytes = append(c.ready, p), c.readyBytes+len(p.bytes)
		} else {
			pool.Put(p.pooled)
		}
		if len(c.early) == 0 || c.early[0].offset > c.have {
			break
		}
		p, c.early[0], c.early = c.early[0], piece{}, c.early[1:]
	}
	c.stopExpecting()
	await.Nudge(c.readable)
}

func (c *Conn) takeShard(s *shard) {
	if s.count == 0 {
		c.takePiece(pieceOf(s.bytes))
	}
	for _, p := range c.decoders[s.group%decodersMax].add(s) {
		c.endpoint.count.rebuilt.Inc()
		c.takePiece(p)
	}
	c.charge()
}

// takePiece drops what it has no room for. That is then sent again, by TCP too.
func (c *Conn) takePiece(p piece) {
	c.acksOwed = acksEach
	full := len(c.ready) >= piecesMax || c.readyBytes >= windowBytes
	switch {
	case full || len(p.bytes) == 0 || p.offset > c.have+windowBytes:
	case p.offset <= c.have:
		c.deliver(p)
	case len(c.early) < piecesMax:
		i, known := slices.BinarySearchFunc(c.early, p.offset, func(e piece, offset uint64) int { return cmp.Compare(e.offset, offset) })
		if !known {
			c.early = slices.Insert(c.early, i, p)
		} else if len(p.bytes) > len(c.early[i].bytes) {
			c.early[i] = p
		}
	}
}

// charge counts each early piece as a whole datagram, since it may be a sliver of one.
func (c *Conn) charge() {
	held := len(c.early) * datagramBytesMax
	for i := range c.decoders {
		held += c.decoders[i].heldBytes
	}
	if held != c.chargedBytes {
		c.link.Charge(held - c.chargedBytes)
		c.chargedBytes = held
	}
}

func (c *Conn) readRecords() {
	var theirs ticket
	_, err := io.ReadFull(c.Conn, theirs[:])
	if err == nil {
		c.mu.Lock()
		c.out = newSeal(&theirs, c.link.Own, c.link.Far)
		c.advance(c.endpoint.now())
		c.mu.Unlock()
	}
	for r := (&recordReader{from: c.Conn}); err == nil; {
		var p piece
		if p, err = r.next(); err == nil {
			err = c.takeRecord(p, r.acked)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = err
	await.Nudge(c.readable)
}

func (c *Conn) takeRecord(p piece, acked uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.offset > c.have || !c.acknowledge(acked) {
		return errBadRecord
	}
	c.brought = p.end()
	c.deliver(p)
	c.charge()
	if c.path.valid {
		c.remind(c.endpoint.now())
	}
	for c.isFull() {
		if c.closed {
			return net.ErrClosed
		}
		c.wait(c.drained, nil)
	}
	return nil
}

// A recordReader needs no buffer, since the secured connection has one.
type recordReader struct {
	from      io.Reader
	one       [1]byte
	at, acked uint64
}

func (r *recordReader) ReadByte() (byte, error) {
	_, err := io.ReadFull(r.from, r.one[:])
	return r.one[0], err
}

func (r *recordReader) next() (_ piece, err error) {
	var header [3]uint64
	for i := range header {
		if header[i], err = binary.ReadUvarint(r); err != nil {
			return piece{}, err
		}
	}
	length, skipped, acked := header[0], header[1], header[2]
	if length > recordBytesMax {
		return piece{}, errBadRecord
	}
	buffer := pool.Get(int(length))
	p := piece{offset: r.at + skipped, bytes: buffer, pooled: buffer}
	r.at, r.acked = p.end(), r.acked+acked
	_, err = io.ReadFull(r.from, buffer)
	return p, err
}
