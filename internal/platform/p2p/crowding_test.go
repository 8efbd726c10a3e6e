package p2p_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestACallerWhoSitsInEveryPlaceMustGiveOneUp(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const places = 8 // A service has that many even if it asks for fewer.
		var sitting atomic.Int32
		serve := func(boot ...*p2p.Host) (*p2p.Host, *p2p.Service) {
			host := p2ptest.New(t, p2ptest.Config(boot...))
			service := host.Serve(p2p.ServiceConfig{
				Name: "sit/1", RequestBytesMax: 8, ResponseBytesMax: 8, ConcurrentMax: places / 2,
				Handle: func(ctx context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
					if string(request) == "sit" {
						sitting.Add(1)
						<-ctx.Done()
					}
					return nil, ctx.Err()
				},
			})
			p2ptest.Start(t, host.Run)
			return host, service
		}
		victim, _ := serve()
		hog, hogs := serve(victim)
		honest, asks := serve(victim)
		p2ptest.Await(t, "both are peers", func() bool { return arePeers(hog, victim)() && arePeers(honest, victim)() })
		ended := make(chan error, places)
		for range places {
			go func() {
				_, err := hogs.Request(t.Context(), victim.ID(), []byte("sit"))
				ended <- err
			}()
		}
		p2ptest.Await(t, "every place is taken", func() bool { return sitting.Load() == places })
		if _, err := hogs.Request(t.Context(), victim.ID(), nil); !errors.Is(err, p2p.ErrBusy) {
			t.Errorf("one more from the hog: got %v", err)
		}
		if _, err := asks.Request(t.Context(), victim.ID(), nil); err != nil {
			t.Fatalf("another caller: got %v", err)
		}
		if err := <-ended; !errors.Is(err, p2p.ErrBusy) {
			t.Errorf("the request that lost its place: got %v", err)
		}
	})
}

func TestGossipThatWaitsToBeJudgedIsBoundedInBytesAndOthersStillPass(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const messageBytes, messages = 2 << 20, 24
		var waitingBytes atomic.Int64
		var heard sync.Map
		join := func(boot ...*p2p.Host) (publish func(message []byte), _ *p2p.Host) {
			host := p2ptest.New(t, p2ptest.Config(boot...))
			topic, err := host.Join(p2p.TopicConfig{Name: "blocks", Handle: func(ctx context.Context, _ p2p.PeerID, got []byte) p2p.Verdict {
				if len(boot) == 0 && len(got) == messageBytes {
					waitingBytes.Add(messageBytes)
					<-ctx.Done()
				} else if len(boot) == 0 {
					heard.Store(string(got), true)
				}
				return p2p.Ignore
			}})
			if err != nil {
				t.Fatal(err)
			}
			p2ptest.Start(t, host.Run)
			return func(message []byte) {
				p2ptest.Await(t, "the victim has joined", func() bool { return arePeers(host, boot[0])() && slices.Contains(topic.Peers(), boot[0].ID()) })
				if err := topic.Publish(t.Context(), message); err != nil {
					t.Fatal(err)
				}
			}, host
		}
		_, victim := join()
		flood, flooder := join(victim)
		var marker *p2p.Topic
		for _, host := range []*p2p.Host{victim, flooder} {
			var err error
			marker, err = host.Join(p2p.TopicConfig{Name: "marker", Handle: func(context.Context, p2p.PeerID, []byte) p2p.Verdict {
				heard.Store("marker", true)
				return p2p.Ignore
			}})
			if err != nil {
				t.Fatal(err)
			}
		}
		await := func(message string) {
			p2ptest.Await(t, "the victim hears "+message, func() bool { _, found := heard.Load(message); return found })
		}
		for n := range byte(messages) {
			flood(append(make([]byte, messageBytes-1), n))
		}
		p2ptest.Await(t, "the marker can be sent", func() bool { return len(marker.Peers()) > 0 })
		if err := marker.Publish(t.Context(), []byte("behind the flood")); err != nil {
			t.Fatal(err)
		}
		await("marker")
		if waiting := waitingBytes.Load(); waiting > messages*messageBytes/2 {
			t.Errorf("%d MiB from one peer wait to be judged", waiting>>20)
		}
		publish, _ := join(victim)
		publish([]byte("an honest block"))
		await("an honest block")
	})
}

// Gossipsub relays every message to a host that speaks only its forerunner, floodsub, whether it is a peer or not.
func TestATransientHostIsNotRelayedGossipWhateverItSpeaks(t *testing.T) {
	for name, speaks := range map[string]protocol.ID{"gossipsub": pubsub.GossipSubID_v13, "floodsub": pubsub.FloodSubID} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				const messages, messageBytes = 20, 900
				var relayed, drawn atomic.Int64
				join := func(host *p2p.Host) *p2p.Topic {
					topic, err := host.Join(p2p.TopicConfig{Name: "blocks", Handle: func(context.Context, p2p.PeerID, []byte) p2p.Verdict {
						relayed.Add(1)
						return p2p.Accept
					}})
					if err != nil {
						t.Fatal(err)
					}
					return topic
				}
				relayer, stranger := p2ptest.New(t, p2ptest.Config()), p2ptest.New(t, p2ptest.Config())
				author := p2ptest.New(t, p2ptest.Config(relayer))
				topic, _, _ := join(author), join(relayer), join(stranger)
				p2ptest.Start(t, relayer.Run)
				p2ptest.Start(t, author.Run)
				stranger.HearGossipOnlyBy(speaks, &drawn)
				if _, err := stranger.Learn(relayer.Address()); err != nil {
					t.Fatal(err)
				}
				_, _ = stranger.Serve(p2p.ServiceConfig{Name: "connect/1"}).Request(t.Context(), relayer.ID(), nil)
				p2ptest.Await(t, "all are connected", func() bool { return len(topic.Peers()) > 0 && relayer.Connected(stranger.ID()) })
				for i := range byte(messages) {
					time.Sleep(100 * time.Millisecond)
					if err := topic.Publish(t.Context(), append(make([]byte, messageBytes), i)); err != nil {
						t.Fatal(err)
					}
				}
				p2ptest.Await(t, "the relayer has them", func() bool { return relayed.Load() >= messages })
				if drawn.Load() > messages*messageBytes/2 { // The author may meet it in a look-up, and send it the last few.
					t.Errorf("it drew %d bytes", drawn.Load())
				}
			})
		})
	}
}
