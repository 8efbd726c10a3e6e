package link

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipeBytes plays the part of TCP's window where bandwidth is not limited.
const pipeBytes = 1 << 20

// A pipe is one direction of a connection in [Memory]. It has no goroutine: the reader itself waits
// until the first chunk is due.
type pipe struct {
	*Network
	path           path // Zero if no rule applies.
	delay          time.Duration
	writer, reader *Plug
	read, write    waiter

	mu                     sync.Mutex // Guards what follows, and the waiters' deadlines.
	chunks                 []chunk
	unreadBytes            int64
	firstPassed            bool // The first chunk has had its turn on the reader's line.
	writerGone, readerGone bool
}

// A waiter is the one goroutine that may be reading a pipe, or writing it.
type waiter struct {
	wake     chan struct{}
	timer    *time.Timer
	deadline time.Time
}

func newPipe(p path, delay time.Duration, writer, reader *Plug) *pipe {
	return &pipe{
		Network: writer.memory.Network, path: p, delay: delay, writer: writer, reader: reader,
		read: waiter{wake: make(chan struct{}, 1)}, write: waiter{wake: make(chan struct{}, 1)},
	}
}

func (w *waiter) nudge() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *waiter) late(now time.Time) bool { return !w.deadline.IsZero() && !now.Before(w.deadline) }

// wait lets go of mu until the waiter is nudged, its deadline or a time that is not zero comes, or also closes.
func (w *waiter) wait(mu *sync.Mutex, until time.Time, also <-chan struct{}) {
	if until.IsZero() || !w.deadline.IsZero() && w.deadline.Before(until) {
		until = w.deadline
	}
	var rings <-chan time.Time
	if !until.IsZero() {
		if w.timer == nil {
			w.timer = time.NewTimer(time.Hour)
		}
		w.timer.Reset(time.Until(until))
		rings = w.timer.C
	}
	mu.Unlock()
	defer mu.Lock()
	select {
	case <-w.wake:
	case <-rings:
	case <-also:
	}
}

// obstacle returns nil if bytes can pass now, and otherwise a channel that closes when they may.
func (p *pipe) obstacle() <-chan struct{} {
	for _, plug := range []*Plug{p.writer, p.reader} {
		if thawed := plug.frozen(); thawed != nil {
			return thawed
		}
	}
	return p.cut(p.path)
}

func (p *pipe) metered() bool { return p.limited() && p.path.layer != 0 }

func (p *pipe) Read(into []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch now := time.Now(); {
		case p.readerGone:
			return 0, net.ErrClosed
		case p.read.late(now):
			return 0, os.ErrDeadlineExceeded
		case len(p.chunks) == 0:
			p.read.wait(&p.mu, time.Time{}, nil)
		case p.chunks[0].due.After(now):
			p.read.wait(&p.mu, p.chunks[0].due, nil)
		default:
			if lifted := p.obstacle(); lifted != nil {
				p.read.wait(&p.mu, time.Time{}, lifted)
			} else if first := &p.chunks[0]; p.metered() && !p.firstPassed {
				first.due, p.firstPassed = p.lines[p.path.to].down.book(now, len(first.data), p.bitsPerSecond), true
			} else {
				return p.take(into)
			}
		}
	}
}

func (p *pipe) take(into []byte) (int, error) {
	first := &p.chunks[0]
	if first.data == nil {
		return 0, io.EOF
	}
	size := copy(into, first.data)
	if first.data = first.data[size:]; len(first.data) == 0 {
		*first = chunk{}
		p.chunks, p.firstPassed = p.chunks[1:], false
	}
	p.unreadBytes -= int64(size)
	p.write.nudge()
	return size, nil
}

func (p *pipe) Write(data []byte) (written int, _ error) {
	window, turn := int64(pipeBytes), pipeBytes/4
	if p.metered() {
		window, turn = p.windowBytes(p.delay), turnBytes
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for nextTurn := (time.Time{}); written < len(data); {
		switch now := time.Now(); {
		case p.writerGone:
			return written, net.ErrClosed
		case p.write.late(now):
			return written, os.ErrDeadlineExceeded
		case p.readerGone && p.obstacle() == nil:
			return written, syscall.ECONNRESET
		case nextTurn.After(now):
			p.write.wait(&p.mu, nextTurn, nil)
		case p.unreadBytes >= window:
			p.write.wait(&p.mu, time.Time{}, p.obstacle())
		default:
			part := data[written:min(written+turn, len(data))]
			if nextTurn = now; p.metered() {
				nextTurn = p.lines[p.path.from].up.book(now, len(part), p.bitsPerSecond)
			}
			p.launch(nextTurn, bytes.Clone(part))
			written += len(part)
		}
	}
	return written, nil
}

// launch needs p.mu. Nil data is the end of the stream.
func (p *pipe) launch(at time.Time, data []byte) {
	due := at.Add(p.delay + p.retransmission(p.path, p.delay, len(data)))
	if p.delay > tick {
		due = due.Round(tick)
	}
	if p.chunks = append(p.chunks, chunk{due: due, data: data}); len(p.chunks) == 1 {
		p.read.nudge()
	}
	p.unreadBytes += int64(len(data))
}

// edit changes the pipe, and has both its waiters look at it again.
func (p *pipe) edit(change func()) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.read.nudge()
	p.write.nudge()
	return nil
}

// conn is one end of a connection in [Memory].
type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(into []byte) (int, error)  { return c.in.Read(into) }
func (c *conn) Write(data []byte) (int, error) { return c.out.Write(data) }
func (c *conn) LocalAddr() net.Addr            { return c.local }
func (c *conn) RemoteAddr() net.Addr           { return c.remote }

func (c *conn) Close() error {
	c.in.reader.forget(c)
	_ = c.in.edit(func() { c.in.readerGone, c.in.chunks, c.in.unreadBytes = true, nil, 0 })
	return c.out.edit(func() {
		if !c.out.writerGone {
			c.out.writerGone = true
			c.out.launch(time.Now(), nil)
		}
	})
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.in.edit(func() { c.in.read.deadline = t })
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.out.edit(func() { c.out.write.deadline = t })
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}
