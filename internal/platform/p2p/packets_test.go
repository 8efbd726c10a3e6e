package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/network"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	testTopic        = "blocks"
	kademliaProtocol = "/larchmont/kad/1.0.0"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// A gossiper is a running host that accepts every message.
type gossiper struct {
	*Host

	topic *Topic
	heard sync.Map
}

func newGossiper(t *testing.T, boot ...*gossiper) *gossiper {
	g := &gossiper{Host: newTestHost(t, nil)}
	for _, other := range boot {
		g.table.addBootNode(g.locate(other.self))
	}
	accept := func(_ context.Context, _ PeerID, message []byte) Verdict {
		g.heard.Store(string(message[:min(len(message), 64)]), true)
		return Accept
	}
	var err error
	if g.topic, err = g.Join(TopicConfig{Name: testTopic, Handle: accept}); err != nil {
		t.Fatal(err)
	}
	go func() { _ = g.Run(t.Context()) }()
	return g
}

// intrude becomes a peer of the victim, and returns a way to send it any bytes as a packet of gossip.
func intrude(t *testing.T, victim *gossiper) (send func(packet []byte)) {
	attacker := newTestHost(t, nil)
	attacker.end() // Or its own gossipsub would open a stream, which would replace ours.
	attacker.remember(victim.self)
	request, _ := json.Marshal(hello{Self: referral{Address: attacker.Address()}})
	if _, err := attacker.greeter.Request(t.Context(), victim.ID(), request); err != nil || !victim.isPeer(attacker.ID()) {
		t.Fatal("the attacker was turned away", err)
	}
	var stream *outbound
	return func(packet []byte) {
		if stream == nil {
			var err error
			if stream, err = attacker.open(t.Context(), victim.ID(), pubsub.GossipSubID_v13); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := stream.Write(protowire.AppendBytes(nil, packet)); err != nil {
			stream = nil
		}
	}
}

func field(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

// published encodes a packet with one message, which has some more fields after its own.
func published(data string, more []byte) []byte {
	return field(2, bytes.Join([][]byte{field(2, []byte(data)), field(4, []byte(testTopic)), more}, nil))
}

// allocatedBy counts for the whole process, so a test that uses it must not be parallel.
func allocatedBy(work func()) (mebibytes uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 20
}

func TestAMessageIsPassedOnWithoutWhatARelayerAddedToIt(t *testing.T) {
	victim := newGossiper(t)
	beyond := newGossiper(t, victim)
	subscription, err := beyond.topic.topic.Subscribe()
	if err != nil {
		t.Fatal(err)
	}
	send := intrude(t, victim)
	for _, padding := range []int{0, 10_000} {
		var arrivedBytes atomic.Int64
		sent := 0
		go func() {
			for {
				message, err := subscription.Next(t.Context())
				if err != nil {
					return
				}
				if bytes.HasPrefix(message.GetData(), fmt.Append(nil, padding)) {
					arrivedBytes.Store(int64(proto.Size(message.Message)))
					return
				}
			}
		}()
		eventually(t, "a message has been passed on", func() bool {
			sent++
			send(published(fmt.Sprint(padding, sent), field(99, make([]byte, padding))))
			time.Sleep(100 * time.Millisecond)
			return arrivedBytes.Load() > 0
		})
		if size := arrivedBytes.Load(); size > 100 {
			t.Errorf("a message of a few bytes, padded with %d, went on as %d", padding, size)
		}
	}
}

func TestAPacketOfGossipCostsLittleMoreMemoryThanItsSize(t *testing.T) {
	victim := newGossiper(t)
	send, markers := intrude(t, victim), 0
	for name, packet := range map[string][]byte{
		"one large message":   published(string(make([]byte, GossipBytesMax)), nil),
		"empty messages":      bytes.Repeat(field(2, nil), 250_000),
		"empty subscriptions": bytes.Repeat(field(1, nil), 250_000),
		"empty offers":        field(3, bytes.Repeat(field(1, nil), 250_000)),
	} {
		mebibytes := allocatedBy(func() {
			send(packet)
			eventually(t, "what follows is heard", func() bool {
				markers++
				send(published(fmt.Sprint(markers), nil))
				time.Sleep(100 * time.Millisecond)
				_, heard := victim.heard.Load(fmt.Sprint(markers))
				return heard
			})
		})
		if t.Logf("%s: %d MiB", name, mebibytes); mebibytes > 8+10*uint64(len(packet))>>20 {
			t.Errorf("%s: a packet of %d KiB cost %d MiB", name, len(packet)>>10, mebibytes)
		}
	}
}

func TestAQuestionToKademliaCostsNoMemoryForTheLengthThatItClaims(t *testing.T) {
	victim, attacker := newGossiper(t), newTestHost(t, nil)
	attacker.remember(victim.self)
	for _, claimed := range []uint64{100, network.MessageSizeMax} {
		var askers sync.WaitGroup
		mebibytes := allocatedBy(func() {
			for range 25 {
				stream, err := attacker.open(t.Context(), victim.ID(), kademliaProtocol)
				if err != nil {
					t.Fatal(err)
				}
				askers.Go(func() {
					defer func() { _ = stream.Reset() }()
					_, _ = stream.Write(binary.AppendUvarint(nil, claimed))
					_ = stream.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
					_, _ = io.Copy(io.Discard, stream)
				})
			}
			askers.Wait()
		})
		if t.Logf("%d: %d MiB", claimed, mebibytes); mebibytes > 16 {
			t.Errorf("25 claims of %d bytes cost %d MiB", claimed, mebibytes)
		}
	}
}

// A host passes its callers' addresses on to every newcomer, in an answer of limited size.
func TestACallersAddressCannotKeepOthersFromJoining(t *testing.T) {
	for name, location := range map[string]string{
		"an ordinary name":          "/dns/localhost/tcp/1",
		"the longest name":          "/dns/" + strings.Repeat("a", 253) + "/tcp/1",
		"a name as long as a hello": "/dns/" + strings.Repeat("a", helloBytesMax-150) + "/tcp/1",
		"a name that JSON swells":   "/dns/" + strings.Repeat("<", 3000) + "/tcp/1",
	} {
		victim, attacker := newGossiper(t), newTestHost(t, nil)
		attacker.remember(victim.self)
		request := fmt.Appendf(nil, `{"self":{"address":"%s/p2p/%s"}}`, location, attacker.ID())
		_, _ = attacker.greeter.Request(t.Context(), victim.ID(), request)
		if answer, err := newTestHost(t, nil).sayHello(victim.self); err != nil || !answer.Welcome {
			t.Errorf("after %s, a newcomer was turned away: %v", name, err)
		}
	}
}
