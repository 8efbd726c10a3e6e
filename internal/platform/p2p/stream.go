package p2p

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

const (
	// laneIdleAfter is how long a stream stays open with nothing to send.
	laneIdleAfter = 2 * time.Minute
	// laneGivesUpAfter is how long messages wait for a host that is out of reach.
	laneGivesUpAfter = 10 * time.Second
	laneRetryEvery   = 500 * time.Millisecond
	// receivingMax is a connection's streams of one protocol: the one in use, and one that it replaces.
	receivingMax = 2
)

// StreamConfig describes a one-way message protocol.
type StreamConfig struct {
	Name            string // With a version, such as "votes/1".
	MessageBytesMax int
	// QueueBytesMax bounds what waits for each destination; beyond it the
	// oldest messages are dropped. Default: four of the largest, or 256 KiB.
	QueueBytesMax int
	// PerSecond and Burst limit the messages of each peer, and of each subnet's transient hosts together.
	// Senders are slowed to that pace. Defaults: 200, 400.
	PerSecond float64
	Burst     int
	// Answers says that the receiver draws these messages by asking. They are then paced like the answers of an
	// urgent [Service], since a short question must not buy much of the uplink.
	Answers bool
	// Taken, unless nil, is called when the messages that waited for a host have left its queue. With [Stream.Waiting] it lets
	// a sender make its messages as they are needed, and so lose none to a full queue.
	Taken func(to PeerID)
	// Handle receives one message, which it may keep. Calls are in order for
	// one sender, and concurrent between senders. Blocking slows the sender.
	Handle func(from PeerID, message []byte) error
}

// A Stream carries messages to chosen hosts, over one long-lived stream to
// each, which is opened again when it fails. Delivery is in order and at most
// once: what was in flight on a failed stream is lost.
type Stream struct {
	host       *Host
	config     StreamConfig
	allowances *fairshare.Rates[payer]
	receiving  *fairshare.Quota[network.Conn]
	count      messageCounters

	mu    sync.Mutex // Guards lanes and their queues.
	lanes map[PeerID]*lane
}

// A lane is the queue for one destination. It has a goroutine while it exists.
type lane struct {
	queue [][]byte
	bytes int
	ready chan struct{}
}

// Stream registers a one-way message protocol. Call it before Run.
func (h *Host) Stream(config StreamConfig) *Stream {
	config.QueueBytesMax = max(config.MessageBytesMax, cmp.Or(config.QueueBytesMax, max(4*config.MessageBytesMax, 256<<10)))
	s := &Stream{
		host:       h,
		config:     config,
		allowances: fairshare.NewRates[payer](cmp.Or(config.PerSecond, 200), cmp.Or(config.Burst, 400)),
		receiving:  fairshare.NewQuota[network.Conn](receivingMax),
		count:      h.metrics.countersFor(config.Name),
		lanes:      map[PeerID]*lane{},
	}
	h.libp2p.SetStreamHandler(h.protocol(config.Name), s.receive)
	return s
}

// ListedBy reports whether a host has named the protocol as one of its own. Hosts do that a round trip after they connect.
func (s *Stream) ListedBy(id PeerID) bool {
	listed, _ := s.host.libp2p.Peerstore().FirstSupportedProtocol(id, s.host.protocol(s.config.Name)) // In memory, it cannot fail.
	return listed != ""
}

// Waiting returns the bytes in a host's queue.
func (s *Stream) Waiting(to PeerID) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.lanes[to]; l != nil {
		return l.bytes
	}
	return 0
}

// Send queues a message, which must not be changed afterwards, and dials the
// host if need be (see Learn). It reports whether nothing had to be dropped.
func (s *Stream) Send(to PeerID, message []byte) bool {
	if tap := s.host.tap.Load(); tap != nil {
		(*tap)(message, func(other []byte) { s.send(to, other) })
	}
	return s.send(to, message)
}

func (s *Stream) send(to PeerID, message []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lanes[to]
	if to == s.host.ID() || len(message) > s.config.MessageBytesMax || (l == nil && len(s.lanes) >= connectionsMax) {
		s.count.dropped.Inc()
		return false
	}
	if l == nil {
		l = &lane{ready: make(chan struct{}, 1)}
		s.lanes[to] = l
		go s.runLane(to, l)
	}
	kept := true
	for len(l.queue) > 0 && l.bytes+len(message) > s.config.QueueBytesMax {
		l.bytes -= frameHeaderBytes + len(l.queue[0])
		l.queue[0], l.queue = nil, l.queue[1:]
		s.count.dropped.Inc()
		kept = false
	}
	l.queue = append(l.queue, message)
	l.bytes += frameHeaderBytes + len(message)
	await.Nudge(l.ready)
	return kept
}

func (s *Stream) runLane(to PeerID, l *lane) {
	var stream *outbound
	defer func() {
		if stream != nil {
			_ = stream.Close()
		}
	}()
	var broken <-chan struct{}
	idle := time.NewTimer(laneIdleAfter)
	defer idle.Stop()
	for {
		select {
		case <-s.host.life.Done():
			return
		case <-idle.C:
			if s.retire(to, l) {
				return
			}
		case <-l.ready:
		}
		idle.Reset(laneIdleAfter)
		if stream != nil && (isClosed(broken) || stream.Conn().IsClosed()) {
			_ = stream.Reset()
			stream = nil
		}
		if stream == nil {
			stream, broken = s.reopen(to)
		}
		messages, frames := s.take(l)
		if s.config.Taken != nil && messages > 0 {
			s.config.Taken(to)
		}
		if stream != nil && messages > 0 {
			s.host.touch(to)
			if s.write(stream, frames) == nil {
				pool.Put(frames)
				s.count.sent.Add(float64(messages))
				continue
			}
			_ = stream.Reset()
			stream = nil
		}
		s.count.dropped.Add(float64(messages))
	}
}

func (s *Stream) write(stream *outbound, frames []byte) error {
	deadline := time.Now().Add(deadAfter)
	_ = stream.SetWriteDeadline(deadline)
	if !s.config.Answers {
		_, err := stream.Write(frames)
		return err
	}
	ctx, cancel := context.WithDeadline(s.host.life, deadline)
	defer cancel()
	return s.host.writeAnswer(ctx, stream, s.host.remoteOn(stream.Conn()), frames, true, nil)
}

// reopen returns a stream and a channel that closes when the far end drops it,
// or nil if the host stays out of reach.
func (s *Stream) reopen(to PeerID) (*outbound, <-chan struct{}) {
	for deadline := time.Now().Add(laneGivesUpAfter); time.Now().Before(deadline); {
		stream, err := s.host.open(s.host.life, to, s.host.protocol(s.config.Name))
		if err == nil {
			broken := make(chan struct{})
			go func() {
				_, _ = io.CopyN(io.Discard, stream, 1) // The receiver never writes.
				close(broken)
			}()
			return stream, broken
		}
		if !await.Sleep(s.host.life, laneRetryEvery) {
			return nil, nil
		}
	}
	return nil, nil
}

// take empties a lane into one buffer, so that a backlog costs one write.
func (s *Stream) take(l *lane) (messages int, frames []byte) {
	s.mu.Lock()
	queue, bytes := l.queue, l.bytes
	l.queue, l.bytes = nil, 0
	s.mu.Unlock()
	frames = pool.Get(bytes)[:0]
	for _, message := range queue {
		frames = appendFrame(frames, message)
	}
	return len(queue), frames
}

func (s *Stream) retire(to PeerID, l *lane) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(l.queue) > 0 {
		return false
	}
	delete(s.lanes, to)
	return true
}

func (s *Stream) receive(stream network.Stream) {
	defer func() { _ = stream.Reset() }()
	if !s.receiving.Take(stream.Conn(), 1) {
		return
	}
	defer s.receiving.Return(stream.Conn(), 1)
	if !s.host.handlers.enter(s.host.life) {
		return
	}
	defer s.host.handlers.leave()
	sender := s.host.remoteOn(stream.Conn())
	from, reader, account := sender.ID, bufio.NewReader(stream), accountOf(stream.Conn())
	for ; s.allowances.Of(sender.payer()).Wait(account.life) == nil; sender.IsPeer = s.host.isPeer(from) {
		// It may be banned for an earlier message, which its handler had only queued.
		if !s.receiveOne(from, reader, account) || s.host.Banned(from) {
			return
		}
	}
}

// receiveOne charges a message to its connection from its first byte until it has been handled.
func (s *Stream) receiveOne(from PeerID, reader *bufio.Reader, account *account) (received bool) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return false
	}
	bytes := min(int(binary.LittleEndian.Uint32(header)), s.config.MessageBytesMax)
	account.charge(bytes)
	defer account.refund(bytes)
	message, err := readFrame(reader, s.config.MessageBytesMax)
	if err != nil {
		s.host.banIfMisbehaved(from, err)
		return false
	}
	s.count.received.Inc()
	s.host.touch(from)
	s.host.banIfMisbehaved(from, s.config.Handle(from, message))
	return true
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
