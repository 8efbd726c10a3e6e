package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

// pair is node 0 dialling node 1 through a real proxy.
type pair struct {
	*Network
	dialer    proxy.Dialer
	near, far net.Conn
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connected(t *testing.T, delay time.Duration) *pair {
	t.Helper()
	target, socks := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	p := &pair{Network: NewNetwork(1, Range{delay, delay}, func(address string) (int, bool) { return 1, address == target.Addr().String() })}
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- p.Serve(ctx, socks, 0, Engine) }()
	t.Cleanup(func() {
		stop()
		if err := errors.Join(<-served, target.Close()); err != nil {
			t.Error(err)
		}
	})
	p.dialer = must(proxy.SOCKS5("tcp", socks.Addr().String(), nil, proxy.Direct))
	p.near = must(p.dialer.Dial("tcp", target.Addr().String()))
	p.far = must(target.Accept())
	return p
}

func arrives(from, to net.Conn, within time.Duration) bool {
	must(from.Write([]byte{1}))
	_ = to.SetReadDeadline(time.Now().Add(within))
	_, err := to.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestBytesArriveWholeInOrderAndNoSoonerThanTheDelayDespiteLoss(t *testing.T) {
	const delay = 30 * time.Millisecond
	p := connected(t, delay)
	loss := &Rule{Targets: map[int]bool{1: true}, Layers: Engine, Loss: 0.01}
	p.Impose(loss)
	sent := make([]byte, 4<<20)
	must(rand.NewChaCha8([32]byte{}).Read(sent))
	began := time.Now()
	go func() {
		must(p.near.Write(sent))
		_ = p.near.Close()
	}()
	if got := must(io.ReadAll(p.far)); !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes arrived, and not the %d sent", len(got), len(sent))
	}
	if took := time.Since(began); took < 3*delay+retransmitFloor-tick || loss.Bites() == 0 {
		t.Errorf("took %v with %d losses", took, loss.Bites())
	}
}

func TestAOneWayPartitionDeafensItsTargetUntilLifted(t *testing.T) {
	p := connected(t, 0)
	p.Impose(&Rule{Targets: map[int]bool{0: true}, Layers: Consensus})
	p.Impose(&Rule{Targets: map[int]bool{0: true, 1: true}, Layers: Engine})
	lift := p.Impose(&Rule{Targets: map[int]bool{1: true}, Layers: Engine, OneWay: true})
	if arrives(p.near, p.far, 100*time.Millisecond) || !arrives(p.far, p.near, time.Minute) {
		t.Fatal("the target should be heard, and hear nothing")
	}
	lift()
	_ = p.far.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := p.far.Read(make([]byte, 1)); err != nil {
		t.Errorf("the held byte did not arrive after healing: %v", err)
	}
}

func TestOnlyNodesCanBeDialled(t *testing.T) {
	stranger := must(net.Listen("tcp", "127.0.0.1:0"))
	defer stranger.Close()
	if _, err := connected(t, 0).dialer.Dial("tcp", stranger.Addr().String()); err == nil {
		t.Error("the proxy connected to an address that is no node's")
	}
}

func TestCalibratedLinksSpanTheGossipRangeAtAnySize(t *testing.T) {
	wanted := Range{300 * time.Millisecond, 800 * time.Millisecond}
	for _, nodes := range []int{2, 16, 24, 64, 400, 3200} {
		mesh := Mesh{Nodes: nodes, Degree: 8, Fanout: 16}
		links := Calibrate(mesh, wanted)
		got := mesh.Spread(links)
		t.Logf("%d nodes: links %v, gossip %v", nodes, links, got)
		allowed := wanted
		if nodes == 64 {
			// Journeys here take from one hop to three, and 1:3 is wider than 3:8. The excess must be shared evenly.
			allowed = Range{275 * time.Millisecond, 825 * time.Millisecond}
		}
		slack := (wanted.Max - wanted.Min) / 5
		if got.Min < allowed.Min || got.Max > allowed.Max || got.Min > wanted.Min+slack || got.Max < wanted.Max-slack {
			t.Errorf("%d nodes: gossip would span %v", nodes, got)
		}
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add([]byte{5, 1, 0, 5, 1, 0, 1, 127, 0, 0, 1, 0, 80})
	f.Fuzz(func(t *testing.T, request []byte) {
		_, address, err := readRequest(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(request), io.Discard})
		if (err == nil) == (address == "") {
			t.Errorf("got %q and %v", address, err)
		}
	})
}

func TestAConnectionBetweenHostsPassesTheLineOfEachEndOnItsOwnHost(t *testing.T) {
	target := must(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	var hosts [2]*Network
	var proxies [2]net.Listener
	for node := range hosts {
		proxies[node] = must(net.Listen("tcp", "127.0.0.1:0"))
	}
	ctx, stop := context.WithCancel(t.Context())
	var servers sync.WaitGroup
	defer servers.Wait()
	defer stop()
	for node := range hosts {
		hosts[node] = NewNetwork(1, Range{}, func(address string) (int, bool) { return 1, address == target.Addr().String() })
		hosts[node].Limit(2, 20e6)
		hosts[node].remote = map[int]string{1 - node: proxies[1-node].Addr().String()}
		servers.Go(func() { _ = hosts[node].Serve(ctx, proxies[node], node, Engine) })
	}
	near := must(must(proxy.SOCKS5("tcp", proxies[0].Addr().String(), nil, proxy.Direct)).Dial("tcp", target.Addr().String()))
	far := must(target.Accept())
	if !arrives(near, far, time.Minute) || !arrives(far, near, time.Minute) {
		t.Fatal("nothing passes")
	}
	for host, n := range hosts {
		for node := range n.lines {
			up, down := n.lines[node].up.freeAtNs.Load() != 0, n.lines[node].down.freeAtNs.Load() != 0
			if up != (host == node) || down != (host == node) {
				t.Errorf("host %d used the line of node %d: up %t, down %t", host, node, up, down)
			}
		}
	}
}
