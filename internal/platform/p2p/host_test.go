package p2p_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func arePeers(a, b *p2p.Host) func() bool {
	return func() bool { return slices.Contains(a.Peers(), b.ID()) && slices.Contains(b.Peers(), a.ID()) }
}

func hostPort(h *p2p.Host) string { return "127.0.0.1:" + strings.Split(h.Address(), "/")[4] }

func serveEcho(h *p2p.Host) *p2p.Service {
	return h.Serve(p2p.ServiceConfig{
		Name: "echo/1", RequestBytesMax: 1 << 20, ResponseBytesMax: 1 << 20, PerSecond: 0.001, Burst: 3,
		Handle: func(_ context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
			if string(request) == "forged" {
				return nil, p2p.ErrMisbehaved
			}
			return request, nil
		},
	})
}

// acquaint starts two hosts, of which the first knows where the second is.
func acquaint(t *testing.T, a, b *p2p.Host) {
	t.Helper()
	if _, err := a.Learn(b.Address()); err != nil {
		t.Fatal(err)
	}
	p2ptest.Start(t, a.Run)
	p2ptest.Start(t, b.Run)
}

func TestHostsFindEachOtherFromABootNodeAndGossipALargeMessage(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var hosts []*p2p.Host
		var topics []*p2p.Topic
		type receipt struct {
			host    int
			message [32]byte
		}
		var heard sync.Map
		message := bytes.Repeat([]byte("block"), 400_000)
		for n := range 12 {
			config := p2ptest.Config(hosts[:min(1, n)]...)
			config.PeersTarget = 4
			host := p2ptest.New(t, config)
			topic, err := host.Join(p2p.TopicConfig{Name: "blocks", Handle: func(_ context.Context, _ p2p.PeerID, got []byte) p2p.Verdict {
				heard.Store(receipt{n, sha256.Sum256(got)}, true)
				return p2p.Accept
			}})
			if err != nil {
				t.Fatal(err)
			}
			hosts, topics = append(hosts, host), append(topics, topic)
			p2ptest.Start(t, host.Run)
		}
		for n, host := range hosts {
			p2ptest.Await(t, "every host has peers in the topic", func() bool {
				return len(host.Peers()) >= 2 && len(topics[n].Peers()) == len(host.Peers())
			})
		}
		publish := func(message []byte) (heardByAll func() bool) {
			if err := topics[11].Publish(t.Context(), message); err != nil {
				t.Fatal(err)
			}
			sum := sha256.Sum256(message)
			return func() bool {
				for n := range 11 {
					if _, ok := heard.Load(receipt{n, sum}); !ok {
						return false
					}
				}
				return true
			}
		}
		// A host relays nothing until its next heartbeat has built a mesh.
		p2ptest.Await(t, "the meshes have formed", func() bool {
			heardByAll := publish(fmt.Append(nil, time.Now().UnixNano()))
			time.Sleep(100 * time.Millisecond)
			return heardByAll()
		})
		p2ptest.Await(t, "every host has the message", publish(message))
	})
}

func TestAPeerOverItsAllowanceCannotCensorAMessageBySendingItFirst(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var heard sync.Map
		join := func(boot ...*p2p.Host) (host *p2p.Host, publish func(topic, message string), stop func()) {
			host = p2ptest.New(t, p2ptest.Config(boot...))
			topics := map[string]*p2p.Topic{}
			for _, name := range []string{"blocks", "marker"} {
				topic, err := host.Join(p2p.TopicConfig{Name: name, PerSecond: 0.001, Burst: 1, Handle: func(_ context.Context, from p2p.PeerID, got []byte) p2p.Verdict {
					heard.LoadOrStore(string(got), from)
					return p2p.Ignore
				}})
				if err != nil {
					t.Fatal(err)
				}
				topics[name] = topic
			}
			return host, func(topic, message string) {
				p2ptest.Await(t, "the victim has joined", func() bool { return len(topics[topic].Peers()) > 0 && arePeers(host, boot[0])() })
				if err := topics[topic].Publish(t.Context(), []byte(message)); err != nil {
					t.Fatal(err)
				}
			}, p2ptest.Start(t, host.Run)
		}
		await := func(message string, from *p2p.Host) {
			p2ptest.Await(t, "the victim hears "+message, func() bool { id, _ := heard.Load(message); return id == from.ID() })
		}
		victim, _, _ := join()
		censor, publish, stop := join(victim)
		publish("blocks", "junk")
		await("junk", censor)
		publish("blocks", "the block")
		publish("marker", "the marker behind it")
		await("the marker behind it", censor)
		stop()

		honest, publish, _ := join(victim)
		publish("blocks", "the block")
		await("the block", honest)
	})
}

func TestHostsOfAnotherChainOrLayerCannotConnect(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for name, change := range map[string]func(*p2p.Config){
			"chain": func(c *p2p.Config) { c.ChainID[31] = 1 },
			"layer": func(c *p2p.Config) { c.Layer = "other" },
		} {
			config := p2ptest.Config()
			change(&config)
			a, b := p2ptest.New(t, p2ptest.Config()), p2ptest.New(t, config)
			echo, _ := serveEcho(a), serveEcho(b)
			acquaint(t, a, b)
			if _, err := echo.Request(t.Context(), b.ID(), nil); err == nil || a.Connected(b.ID()) {
				t.Errorf("reached a host of another %s", name)
			}
		}
	})
}

func TestACallerOverItsAllowanceIsToldBusy(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		a, b := p2ptest.New(t, p2ptest.Config()), p2ptest.New(t, p2ptest.Config())
		echo, _ := serveEcho(a), serveEcho(b)
		acquaint(t, a, b)
		for _, size := range []int{0, 1, 1 << 20} {
			request := bytes.Repeat([]byte{7}, size)
			if response, err := echo.Request(t.Context(), b.ID(), request); err != nil || !bytes.Equal(response, request) {
				t.Fatalf("sent %d bytes, got %d and %v", size, len(response), err)
			}
		}
		if _, err := echo.Request(t.Context(), b.ID(), nil); !errors.Is(err, p2p.ErrBusy) {
			t.Fatalf("got %v, want ErrBusy", err)
		}
	})
}

func TestForgedAndOversizedRequestsGetTheSenderBanned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for _, request := range [][]byte{[]byte("forged"), make([]byte, 1<<20+1)} {
			a, b := p2ptest.New(t, p2ptest.Config()), p2ptest.New(t, p2ptest.Config())
			rogue := a.Serve(p2p.ServiceConfig{Name: "echo/1", RequestBytesMax: 2 << 20, ResponseBytesMax: 2 << 20})
			serveEcho(b)
			acquaint(t, a, b)
			if _, err := rogue.Request(t.Context(), b.ID(), request); err == nil {
				t.Fatal("the request was answered")
			}
			p2ptest.Await(t, "the sender is banned", func() bool { return b.Banned(a.ID()) && !b.Connected(a.ID()) })
			if _, err := rogue.Request(t.Context(), b.ID(), []byte("honest")); err == nil {
				t.Fatal("a banned host was served")
			}
		}
	})
}

func TestPeersAndStreamsComeBackWhenAHostRestarts(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var last atomic.Value
		register := func(h *p2p.Host) *p2p.Stream {
			return h.Stream(p2p.StreamConfig{Name: "votes/1", MessageBytesMax: 64, Handle: func(_ p2p.PeerID, m []byte) error {
				last.Store(string(m))
				return nil
			}})
		}
		config := p2ptest.Config()
		b := p2ptest.New(t, config)
		a := p2ptest.New(t, p2ptest.Config(b))
		votes := register(a)
		p2ptest.Start(t, a.Run)
		config.Listen = hostPort(b)
		for _, vote := range []string{"before", "after"} {
			register(b)
			stop := p2ptest.Start(t, b.Run)
			p2ptest.Await(t, "they are peers", arePeers(a, b))
			votes.Send(b.ID(), []byte(vote))
			p2ptest.Await(t, "the vote arrives", func() bool { return last.Load() == vote })
			stop()
			p2ptest.Await(t, "the loss is noticed", func() bool { return len(a.Peers()) == 0 })
			b = p2ptest.New(t, config)
		}
	})
}

func TestPeersAreRememberedWithoutABootNode(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := p2ptest.New(t, p2ptest.Config())
		p2ptest.Start(t, b.Run)
		config := p2ptest.Config(b)
		config.PeersFile = filepath.Join(t.TempDir(), "peers.txt")
		for range 2 {
			a := p2ptest.New(t, config)
			var joined atomic.Bool
			a.WatchPeers(func(_ p2p.PeerID, up bool) { joined.Store(up) })
			stop := p2ptest.Start(t, a.Run)
			p2ptest.Await(t, "it has its peer", joined.Load)
			stop()
			config.BootNodes, config.Identity = nil, p2p.NewIdentity()
		}
	})
}

func TestAProtectedHostIsDialledThroughTheProxyAndStaysATransientHost(t *testing.T) {
	config := p2ptest.Config()
	var proxied atomic.Int32
	config.Proxy = startProxy(t, &proxied)
	a, b := p2ptest.New(t, config), p2ptest.New(t, p2ptest.Config())
	acquaint(t, a, b)
	defer a.Protect(b.ID())()
	p2ptest.Await(t, "they are connected", func() bool { return b.Connected(a.ID()) })
	if proxied.Load() == 0 || len(a.Peers()) != 0 {
		t.Fatalf("%d connections through the proxy, and %d peers", proxied.Load(), len(a.Peers()))
	}
}

func TestAHostThatWasDialledThroughTheProxyCountsAsTheAddressDialledAndNotAsTheProxy(t *testing.T) {
	config := p2ptest.Config()
	config.Proxy, config.TestNetwork = startProxy(t, new(atomic.Int32)), false
	a, b := p2ptest.New(t, config), p2ptest.New(t, p2ptest.Config())
	a.Relocate(b.ID(), "/ip4/"+behindTheProxy+"/tcp/"+strings.TrimPrefix(hostPort(b), "127.0.0.1:"))
	p2ptest.Start(t, a.Run)
	p2ptest.Start(t, b.Run)
	defer a.Protect(b.ID())()
	p2ptest.Await(t, "they are connected", func() bool { return a.Connected(b.ID()) })
	if subnet := a.Remote(b.ID()).Subnet.String(); subnet != "127.0.9.0/24" {
		t.Errorf("it counts as %s", subnet)
	}
}

func TestAHostThatWasDialledThroughTheProxyCannotChooseItsSubnet(t *testing.T) {
	config := p2ptest.Config()
	config.Proxy, config.TestNetwork = startProxy(t, new(atomic.Int32)), false
	a, b := p2ptest.New(t, config), p2ptest.New(t, p2ptest.Config())
	acquaint(t, a, b)
	defer a.Protect(b.ID())()
	p2ptest.Await(t, "they are connected", func() bool { return a.Connected(b.ID()) })
	a.Relocate(b.ID(), "/ip4/127.0.113.9/tcp/1")
	if subnet := a.Remote(b.ID()).Subnet.String(); subnet != "127.0.0.0/24" {
		t.Errorf("it counts as %s", subnet)
	}
}

func TestATransientHostsGossipIsHeededOnlyIfWeChoseThatTransientHost(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var heard sync.Map
		join := func() (*p2p.Host, *p2p.Topic) {
			host := p2ptest.New(t, p2ptest.Config())
			topic, err := host.Join(p2p.TopicConfig{Name: "blocks", Handle: func(_ context.Context, from p2p.PeerID, _ []byte) p2p.Verdict {
				heard.Store(from, true)
				return p2p.Ignore
			}})
			if err != nil {
				t.Fatal(err)
			}
			return host, topic
		}
		chooser, chooserTopic := join()
		chosen, chosenTopic := join()
		acquaint(t, chooser, chosen)
		defer chooser.Protect(chosen.ID())()
		sent := 0
		p2ptest.Await(t, "the chosen transient host is heard", func() bool {
			for _, topic := range []*p2p.Topic{chooserTopic, chosenTopic} {
				sent++
				if err := topic.Publish(t.Context(), fmt.Append(nil, sent)); err != nil {
					t.Fatal(err)
				}
			}
			_, isHeard := heard.Load(chosen.ID())
			return isHeard && sent > 40
		})
		if _, isHeard := heard.Load(chooser.ID()); isHeard {
			t.Fatal("an uninvited transient host was heard")
		}
	})
}

// behindTheProxy is an address that the tests' proxy takes to mean its own machine.
const behindTheProxy = "127.0.9.1"

// startProxy speaks just enough SOCKS5: no authentication, and IPv4.
func startProxy(t *testing.T, connections *atomic.Int32) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(near net.Conn) {
		defer func() { _ = near.Close() }()
		request := make([]byte, 10)
		_, _ = io.ReadFull(near, request[:3])
		_, _ = near.Write([]byte{5, 0})
		_, _ = io.ReadFull(near, request)
		target := netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), uint16(request[8])<<8|uint16(request[9]))
		if target.Addr().String() == behindTheProxy {
			target = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), target.Port())
		}
		far, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(target))
		if err != nil {
			return
		}
		defer func() { _ = far.Close() }()
		connections.Add(1)
		_, _ = near.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
		go func() { _, _ = io.Copy(far, near) }()
		_, _ = io.Copy(near, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestATakenPortIsAClearError(t *testing.T) {
	config := p2ptest.Config()
	config.Listen = hostPort(p2ptest.New(t, p2ptest.Config()))
	if _, err := p2p.New(config); err == nil || !strings.Contains(err.Error(), "choose another") {
		t.Fatalf("got %v", err)
	}
}
