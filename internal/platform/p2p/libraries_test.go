package p2p

// These tests pin what this package assumes of its libraries beyond their interfaces, so that an upgrade which
// breaks an assumption fails here. That gossipsub heeds what its inspector changes in a packet is pinned by
// TestAMessageIsPassedOnWithoutWhatARelayerAddedToIt.

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-yamux/v5"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func made[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// tappedHost shows each write on the streams that it opens.
type tappedHost struct {
	host.Host
	tap func([]byte)
}

type tappedStream struct {
	network.Stream
	tap func([]byte)
}

func (h tappedHost) NewStream(ctx context.Context, id PeerID, names ...protocol.ID) (network.Stream, error) {
	stream, err := h.Host.NewStream(ctx, id, names...)
	return tappedStream{stream, h.tap}, err
}

func (s tappedStream) Write(p []byte) (int, error) {
	s.tap(p)
	return s.Stream.Write(p)
}

// [gossipStream.Write] drops a write whole, which would garble the stream if a write were not a packet.
func TestGossipsubWritesOneWholePacketAtATime(t *testing.T) {
	const largeBytes, rounds = 300_000, 8
	var large atomic.Int32
	tap := func(written []byte) {
		if length, n := binary.Uvarint(written); n+int(length) != len(written) {
			t.Errorf("a write of %d bytes begins a packet of %d", len(written), length)
		} else if length > largeBytes {
			large.Add(1)
		}
	}
	var hosts [2]host.Host
	var topic *pubsub.Topic
	for i := range hosts {
		hosts[i] = made(libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.DisableMetrics()))
		t.Cleanup(func() { _ = hosts[i].Close() })
		topic = made(made(pubsub.NewGossipSub(t.Context(), tappedHost{hosts[i], tap}, pubsub.WithFloodPublish(true))).Join(testTopic))
		made(topic.Subscribe())
	}
	if err := hosts[0].Connect(t.Context(), *host.InfoFromHost(hosts[1])); err != nil {
		t.Fatal(err)
	}
	eventually(t, "they share the topic", func() bool { return len(topic.ListPeers()) > 0 })
	for range rounds {
		for _, size := range []int{1, 100, largeBytes} {
			if err := topic.Publish(t.Context(), make([]byte, size)); err != nil {
				t.Fatal(err)
			}
		}
	}
	eventually(t, "all is written", func() bool { return large.Load() >= rounds })
}

// bufferSpy adds up the buffers into which yamux reads the bodies of frames.
type bufferSpy struct {
	*meteredConn
	allocated atomic.Int64
	inBody    bool
}

func (s *bufferSpy) Read(p []byte) (int, error) {
	if s.bodyLeft > 0 && !s.inBody {
		s.allocated.Add(int64(cap(p)))
	}
	s.inBody = s.bodyLeft > 0
	return s.meteredConn.Read(p)
}

func TestTheMeterChargesWhatYamuxAllocates(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		near, far := net.Pipe()
		conn := newRawConn(t)
		conn.Conn = near
		spy := &bufferSpy{meteredConn: conn.meteredConn}
		config := yamux.DefaultConfig()
		config.LogOutput, config.ReadBufSize = io.Discard, 0
		receiver, sender := made(yamux.Server(spy, config, nil)), made(yamux.Client(far, config, nil))
		defer receiver.Close()
		defer sender.Close()
		stream, sent := made(sender.OpenStream(t.Context())), 0
		for _, size := range []int{16, 17, 1000, 4096, 4097, 40_000, 100_000} {
			sent += made(stream.Write(make([]byte, size)))
			synctest.Wait()
			allocated := int(spy.allocated.Load())
			if conn.wantHeld(allocated); allocated < sent {
				t.Fatalf("%d bytes were sent, and buffers for only %d were seen", sent, allocated)
			}
		}
	})
}

// Yamux offers a window that is wider than its protocol's 256 KiB as it accepts a stream, and charges none of that.
func TestAStreamsWindowIsWideBeforeAnythingIsRead(t *testing.T) {
	sender, receiver := newTestHost(t, nil), newTestHost(t, nil)
	receiver.Stream(StreamConfig{Name: "wide/1"}) // Its host is not running, so it reads nothing.
	sender.remember(receiver.self)
	stream := made(sender.open(t.Context(), receiver.ID(), sender.protocol("wide/1")))
	_ = stream.SetWriteDeadline(time.Now().Add(time.Minute))
	if n, err := stream.Write(make([]byte, windowBytesMin-1<<10)); err != nil {
		t.Fatalf("%d bytes were taken: %v", n, err)
	}
}

func TestALargeMachinesNarrowWindowTakesThreeOfTheLargestCompactBlocks(t *testing.T) {
	sender := newTestHost(t, nil)
	receiver := made(New(Config{Layer: "test", Identity: NewIdentity(), Listen: "127.0.0.1:0", TestNetwork: true, NarrowWindows: true, Scale: 4}))
	t.Cleanup(receiver.Close)
	receiver.Stream(StreamConfig{Name: "wide/1"})
	sender.remember(receiver.self)
	stream := made(sender.open(t.Context(), receiver.ID(), sender.protocol("wide/1")))
	_ = stream.SetWriteDeadline(time.Now().Add(time.Minute))
	if n, err := stream.Write(make([]byte, 3*590_000)); err != nil {
		t.Fatalf("%d bytes were taken: %v", n, err)
	}
}
