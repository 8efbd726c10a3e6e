package p2p

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-yamux/v5"

	"github.com/larchmont-pay/larchmont/internal/platform/datagram"
)

// Yamux keeps each frame that has not been read in a buffer of its own, so a window of one-byte frames takes forty
// times its size. It has no hook for that. So this file follows the frames into yamux, and the bytes out of it, and
// charges what lies between to the connection's [account].

const (
	// A yamux header is a version, a type, two bytes of flags, and four each for the stream and the length.
	yamuxHeaderBytes             = 12
	yamuxData, yamuxWindowUpdate = 0, 1
	yamuxSYN, yamuxRST           = 1, 8

	// frameListBytes is a frame's place in yamux's list and in ours. The lists are up to 2.7 times as long as they
	// need be, and never shrink. framesFree places are part of what any stream costs.
	frameListBytes, framesFree = 80, 64
	// resetStreamBytes is a handler's stack and buffers. Once the far end resets a stream, yamux no longer counts
	// it against any limit, though its handler may be waiting still.
	resetStreamBytes = 16 << 10
	// unacceptedMax bounds the streams that the far end has opened since the last that yamux accepted.
	unacceptedMax = 4 * streamsPerConnectionMax
)

var errStreamsRefused = errors.New("the far end opens a stream under an id that is not free, or too many that are refused")

// A meter is what one stream has unread.
type meter struct {
	id         uint32
	frames     []uint32 // Their lengths, oldest first.
	read       int      // Of the oldest.
	framesPeak int
	reset      bool
	bytes      int // What is charged for it.
}

// bufferBytes is what yamux allocates for a frame.
func bufferBytes(length uint32) int { return 1 << bits.Len32(max(length, 16)-1) }

// A meteredConn is the socket as yamux reads it.
type meteredConn struct {
	net.Conn

	first     *firstWindow
	account   *account
	discarded *atomic.Int64
	// header has as much of the next one as has come, after bodyLeft more bytes. Only yamux's one reader uses them.
	header   []byte
	bodyLeft int64

	mu         sync.Mutex // Guards the fields below, and every meter.
	meters     map[uint32]*meter
	unaccepted []*meter // In the order in which they were opened.
	nextID     uint32   // Odd if we dialled, and otherwise even.
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.first.follow()
	for rest := p[:n]; len(rest) > 0; {
		body := min(c.bodyLeft, int64(len(rest)))
		rest, c.bodyLeft = rest[body:], c.bodyLeft-body
		more := min(yamuxHeaderBytes-len(c.header), len(rest))
		if c.header, rest = append(c.header, rest[:more]...), rest[more:]; len(c.header) < yamuxHeaderBytes {
			break
		}
		bytes, err := c.follow(c.header)
		if err != nil {
			return 0, err
		}
		c.header = c.header[:0]
		if bytes > 0 {
			c.account.charge(bytes)
		}
	}
	return n, err
}

// follow returns what a frame will make us hold.
func (c *meteredConn) follow(header []byte) (bytes int, err error) {
	kind, flags := header[1], binary.BigEndian.Uint16(header[2:])
	id, length := binary.BigEndian.Uint32(header[4:]), binary.BigEndian.Uint32(header[8:])
	if kind != yamuxData && kind != yamuxWindowUpdate {
		return 0, nil
	}
	if kind == yamuxData {
		c.bodyLeft = int64(length)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if flags&yamuxSYN != 0 {
		if id%2 == c.nextID%2 || len(c.unaccepted) == unacceptedMax || c.unacceptedIndex(id) >= 0 {
			return 0, errStreamsRefused
		}
		c.meters[id] = &meter{id: id}
		c.unaccepted = append(c.unaccepted, c.meters[id])
	}
	m := c.meters[id]
	if m == nil { // Yamux discards the frame.
		c.discarded.Add(c.bodyLeft)
		return 0, nil
	}
	if flags&yamuxRST != 0 && !m.reset {
		m.reset, bytes = true, resetStreamBytes
	}
	if kind == yamuxData && length > 0 {
		length = min(length, windowBytesMax) // Yamux keeps no longer one.
		m.frames, bytes = append(m.frames, length), bytes+bufferBytes(length)
		if len(m.frames) > max(m.framesPeak, framesFree) {
			m.framesPeak, bytes = len(m.frames), bytes+frameListBytes
		}
	}
	m.bytes += bytes
	return bytes, nil
}

func (c *meteredConn) unacceptedIndex(id uint32) int {
	return slices.IndexFunc(c.unaccepted, func(m *meter) bool { return m.id == id })
}

// accepted returns the meter of a stream that the far end opened. Yamux has refused those that came before it.
func (c *meteredConn) accepted(id uint32) *meter {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.unacceptedIndex(id)
	m := c.unaccepted[i]
	for _, refused := range c.unaccepted[:i] {
		c.forget(refused)
	}
	c.unaccepted = slices.Delete(c.unaccepted, 0, i+1)
	return m
}

// opening makes the meter of the next stream that we open. The far end can guess its id, and fill it before yamux
// has returned it. Yamux takes ids in order, and at most one for each attempt.
func (c *meteredConn) opening() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meters[c.nextID] = &meter{id: c.nextID}
	c.nextID += 2
}

func (c *meteredConn) opened(id uint32) *meter {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.meters[id]
}

func (c *meteredConn) consumed(m *meter, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	freed := 0
	for m.read += bytes; len(m.frames) > 0 && m.read >= int(m.frames[0]); m.frames = m.frames[1:] {
		m.read, freed = m.read-int(m.frames[0]), freed+bufferBytes(m.frames[0])
	}
	m.bytes -= freed
	c.account.refund(freed)
}

// forget is called with mu held.
func (c *meteredConn) forget(m *meter) {
	if c.meters[m.id] == m {
		delete(c.meters, m.id)
	}
	c.account.refund(m.bytes)
	m.frames, m.bytes = nil, 0
}

// A meteredSession is yamux as libp2p uses it.
type meteredSession struct {
	network.MuxedConn

	session *yamux.Session
	conn    *meteredConn
	carrier *datagram.Conn // Nil with an older host.
}

func (s *meteredSession) As(target any) bool {
	if a, wanted := target.(**account); wanted {
		*a = s.conn.account
		return true
	}
	if c, wanted := target.(**datagram.Conn); wanted {
		*c = s.carrier
		return s.carrier != nil
	}
	return s.MuxedConn.As(target)
}

func (s *meteredSession) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	s.conn.opening()
	s.conn.first.opening.RLock()
	stream, err := s.session.OpenStream(ctx)
	s.conn.first.opening.RUnlock()
	if err != nil {
		return nil, asLibp2p(err)
	}
	return s.wrap(stream, s.conn.opened(stream.StreamID())), nil
}

func (s *meteredSession) AcceptStream() (network.MuxedStream, error) {
	stream, err := s.session.AcceptStream()
	if err != nil {
		return nil, asLibp2p(err)
	}
	return s.wrap(stream, s.conn.accepted(stream.StreamID())), nil
}

func (s *meteredSession) wrap(stream *yamux.Stream, m *meter) *meteredStream {
	metered := &meteredStream{conn: s.conn, meter: m}
	metered.stream.Store(stream)
	return metered
}

type meteredStream struct {
	conn  *meteredConn
	meter *meter
	// stream is nil once it is closed, so that its unread frames are freed though a handler still has this.
	stream atomic.Pointer[yamux.Stream]
}

func (s *meteredStream) use(do func(*yamux.Stream) error) error {
	if stream := s.stream.Load(); stream != nil {
		return asLibp2p(do(stream))
	}
	return network.ErrReset
}

func (s *meteredStream) finish(do func(*yamux.Stream) error) error {
	stream := s.stream.Load()
	if stream == nil {
		return nil
	}
	err := do(stream) // Until this returns, yamux may still buffer frames.
	s.stream.Store(nil)
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.forget(s.meter)
	return asLibp2p(err)
}

func (s *meteredStream) Read(p []byte) (n int, err error) {
	err = s.use(func(stream *yamux.Stream) error { n, err = stream.Read(p); return err })
	s.conn.consumed(s.meter, n)
	return n, err
}

func (s *meteredStream) Write(p []byte) (n int, err error) {
	err = s.use(func(stream *yamux.Stream) error { n, err = stream.Write(p); return err })
	return n, err
}

func (s *meteredStream) CloseRead() error  { return s.use((*yamux.Stream).CloseRead) }
func (s *meteredStream) CloseWrite() error { return s.use((*yamux.Stream).CloseWrite) }
func (s *meteredStream) Close() error      { return s.finish((*yamux.Stream).Close) }
func (s *meteredStream) Reset() error      { return s.finish((*yamux.Stream).Reset) }

func (s *meteredStream) ResetWithError(code network.StreamErrorCode) error {
	return s.finish(func(stream *yamux.Stream) error { return stream.ResetWithError(uint32(code)) })
}

func (s *meteredStream) SetDeadline(t time.Time) error {
	return s.use(func(stream *yamux.Stream) error { return stream.SetDeadline(t) })
}

func (s *meteredStream) SetReadDeadline(t time.Time) error {
	return s.use(func(stream *yamux.Stream) error { return stream.SetReadDeadline(t) })
}

func (s *meteredStream) SetWriteDeadline(t time.Time) error {
	return s.use(func(stream *yamux.Stream) error { return stream.SetWriteDeadline(t) })
}

// asLibp2p turns yamux's errors into those that libp2p's users look for.
func asLibp2p(err error) error {
	if reset, is := errors.AsType[*yamux.StreamError](err); is {
		return &network.StreamError{Remote: reset.Remote, ErrorCode: network.StreamErrorCode(reset.ErrorCode), TransportError: err}
	}
	if gone, is := errors.AsType[*yamux.GoAwayError](err); is {
		return &network.ConnError{Remote: gone.Remote, ErrorCode: network.ConnErrorCode(gone.ErrorCode), TransportError: err}
	}
	if errors.Is(err, yamux.ErrStreamReset) {
		return fmt.Errorf("%w: %w", network.ErrReset, err)
	}
	return err
}
