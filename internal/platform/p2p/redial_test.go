//go:build !race

// The cuts here last half an hour, so they need the virtual clock. All sockets are in memory, and the addresses are only labels.

package p2p_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// A wall divides the hosts into two sides. While it is up, a dial across it hangs until it times out.
type wall struct {
	mu       sync.Mutex
	up       bool
	sideOf   map[netip.Addr]int
	crossing []net.Conn
}

func (w *wall) set(up bool) {
	w.mu.Lock()
	crossing := w.crossing
	w.up, w.crossing = up, nil
	w.mu.Unlock()
	for _, conn := range crossing {
		_ = conn.Close()
	}
}

type walledPlug struct {
	*link.Plug
	wall *wall
	side int
}

func (p walledPlug) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	w := p.wall
	w.mu.Lock()
	crosses, up := w.sideOf[netip.MustParseAddrPort(address).Addr()] != p.side, w.up
	w.mu.Unlock()
	if crosses && up {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := p.Plug.DialContext(ctx, kind, address)
	if err == nil && crosses {
		w.mu.Lock()
		w.crossing = append(w.crossing, conn)
		w.mu.Unlock()
	}
	return conn, err
}

// rejoin cuts a network in halves for a while, and returns how long it then takes until any two hosts are connected across.
func rejoin(t *testing.T, addressFormat string, count int, cut time.Duration) time.Duration {
	memory, w := link.NewMemory(link.Layout{}), &wall{sideOf: map[netip.Addr]int{}}
	for i := range count {
		w.sideOf[netip.MustParseAddr(fmt.Sprintf(addressFormat, i+1))] = i % 2
	}
	var hosts []*p2p.Host
	var boot []string
	for i := range count {
		address := netip.MustParseAddr(fmt.Sprintf(addressFormat, i+1))
		host := p2ptest.New(t, p2p.Config{
			Layer: "test", Identity: p2p.NewIdentity(), BootNodes: boot[:min(len(boot), 2)],
			Listen:  netip.AddrPortFrom(address, uint16(9000+i)).String(),
			Sockets: walledPlug{memory.Plug(link.Owner{Address: address, Delay: 20 * time.Millisecond}), w, i % 2},
		})
		p2ptest.Start(t, host.Run)
		hosts, boot = append(hosts, host), append(boot, host.Address())
	}
	joined := func() bool {
		for i := 0; i < count; i += 2 {
			for j := 1; j < count; j += 2 {
				if hosts[i].Connected(hosts[j].ID()) {
					return true
				}
			}
		}
		return false
	}
	if time.Sleep(time.Minute); !joined() {
		t.Fatal("the halves never met")
	}
	w.set(true)
	if time.Sleep(cut); joined() {
		t.Fatal("the cut did not hold")
	}
	w.set(false)
	healed := time.Now()
	for !joined() && time.Since(healed) < time.Hour {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(healed)
}

func TestHalvesRejoinAfterACut(t *testing.T) {
	for _, family := range []struct{ name, format string }{{"IPv4", "40.%d.0.1"}, {"IPv6", "2a00:%x::1"}} {
		for _, count := range []int{2, 4, 12} {
			for _, cut := range []time.Duration{10 * time.Minute, 20 * time.Minute, 30 * time.Minute} {
				t.Run(fmt.Sprintf("%s/%d_hosts/%s", family.name, count, cut), func(t *testing.T) {
					p2ptest.SoleBubble(t, func(t *testing.T) {
						took := rejoin(t, family.format, count, cut)
						if t.Logf("the first connection across came after %s", took); took > 15*time.Second {
							t.Error("want 15 s at most")
						}
					})
				})
			}
		}
	}
}

type countingPlug struct {
	*link.Plug
	dials chan struct{}
}

func (p countingPlug) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	p.dials <- struct{}{}
	return p.Plug.DialContext(ctx, kind, address)
}

// A peer stops for a minute, and comes back on another port. Our failed dials to its old port must not use up the
// allowance for its calls.
func TestAPeerThatComesBackOnAnotherPortIsLetIn(t *testing.T) {
	for offset, testNetwork := range []bool{true, false, false, false, false, false, false, false, false} {
		t.Run(fmt.Sprint("test_network=", testNetwork), func(t *testing.T) {
			p2ptest.SoleBubble(t, func(t *testing.T) {
				memory, identity := link.NewMemory(link.Layout{}), p2p.NewIdentity()
				start := func(id p2p.Identity, listen string, boot ...string) (*p2p.Host, chan struct{}, func()) {
					owner := link.Owner{Address: netip.MustParseAddrPort(listen).Addr(), Delay: 20 * time.Millisecond}
					plug := countingPlug{memory.Plug(owner), make(chan struct{}, 1<<16)}
					host := p2ptest.New(t, p2p.Config{
						Layer: "test", Identity: id, Listen: listen, BootNodes: boot, Sockets: plug, TestNetwork: testNetwork,
					})
					return host, plug.dials, p2ptest.Start(t, host.Run)
				}
				peer, _, stop := start(identity, "40.2.0.1:9001")
				us, dials, _ := start(p2p.NewIdentity(), "40.1.0.1:9000", peer.Address())
				time.Sleep(time.Minute)
				stop()
				time.Sleep(time.Minute)
				before := len(dials)
				time.Sleep(time.Minute)
				perMinute := len(dials) - before
				time.Sleep(time.Duration(offset) * 1700 * time.Millisecond)
				back := time.Now()
				start(identity, "40.2.0.1:9002", us.Address())
				for !us.Connected(identity.PeerID()) && time.Since(back) < time.Hour {
					time.Sleep(100 * time.Millisecond)
				}
				if t.Logf("%d dials a minute; let in after %s", perMinute, time.Since(back)); perMinute < 30 || time.Since(back) > 2*time.Second {
					t.Error("want 30 dials at least, and 2 s at most")
				}
			})
		})
	}
}

func TestCallsFromOneAddressAreLimitedBeforeTheHandshake(t *testing.T) {
	p2ptest.SoleBubble(t, func(t *testing.T) {
		memory := link.NewMemory(link.Layout{})
		plug := func(address string) *link.Plug { return memory.Plug(link.Owner{Address: netip.MustParseAddr(address)}) }
		p2ptest.New(t, p2p.Config{Layer: "test", Identity: p2p.NewIdentity(), Listen: "40.1.0.1:9000", Sockets: plug("40.1.0.1")})
		answered := func(from string, calls int) (count int) {
			for range calls {
				conn, err := plug(from).DialContext(t.Context(), "tcp", "40.1.0.1:9000")
				if err != nil {
					t.Fatal(err)
				}
				read, _ := conn.Read(make([]byte, 1))
				count += read
				_ = conn.Close()
				time.Sleep(10 * time.Millisecond)
			}
			return count
		}
		// A burst of 16, and two a second for ten seconds.
		if count := answered("40.2.0.1", 1000); count < 35 || count > 37 {
			t.Errorf("%d calls were answered", count)
		}
		if answered("40.2.0.2", 1) != 1 {
			t.Error("its neighbour was turned away")
		}
	})
}
