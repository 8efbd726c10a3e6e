//go:build slow

package p2p_test

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// Idlers, each in a subnet of its own, draw large answers and do not read them. So the server's line is all but
// empty, and a peer should have 20 such answers in about the 45 s that the pace allows.
type idlers struct {
	subnets int
	peers   bool
	hold    time.Duration // Before one hangs up, and asks again.
	// lags has the honest peer leave one answer unread for a while, as it would on a narrow or crowded line.
	lags bool
}

func (c idlers) fetchAmong(t *testing.T) error {
	const legBytes, legs = 1_400_000, 20
	memory, hosts := link.NewMemory(link.Layout{}), 0
	serve := func(boot ...string) (*p2p.Host, *p2p.Service) {
		hosts++
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, byte(hosts), 0, 1}), uint16(9000+hosts))
		host := p2ptest.New(t, p2p.Config{
			Layer: "test", Identity: p2p.NewIdentity(), Listen: address.String(), BootNodes: boot, BulkBytesPerSecond: 625_000,
			Sockets: memory.Plug(link.Owner{Address: address.Addr(), Delay: 10 * time.Millisecond}),
			// A wide window takes in a whole answer, which to the server is the same as reading it.
			NarrowWindows: true,
		})
		return host, host.Serve(p2p.ServiceConfig{
			Name: "leg/1", ResponseBytesMax: legBytes, ConcurrentMax: 16, Patient: true,
			Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return make([]byte, legBytes), nil },
		})
	}
	server, _ := serve()
	honest, asks := serve(server.Address())
	p2ptest.Start(t, server.Run)
	p2ptest.Start(t, honest.Run)
	p2ptest.Await(t, "it is a peer", arePeers(honest, server))
	if c.lags {
		_, hangUp := honest.AskAndNotRead(server.ID(), "leg/1")
		time.Sleep(10 * time.Second)
		hangUp()
	}
	for range c.subnets {
		idler, _ := serve(server.Address())
		if _, err := idler.Learn(server.Address()); err != nil {
			t.Fatal(err)
		}
		if c.peers {
			p2ptest.Start(t, idler.Run)
			p2ptest.Await(t, "it is a peer", arePeers(idler, server))
		}
		p2ptest.Start(t, func(ctx context.Context) error {
			for await.Sleep(ctx, 3*time.Second) {
				begun, hangUp := idler.AskAndNotRead(server.ID(), "leg/1")
				if begun {
					await.Sleep(ctx, c.hold)
				}
				hangUp()
			}
			return nil
		})
	}
	time.Sleep(3 * time.Minute)
	began := time.Now()
	for got := 0; got < legs; time.Sleep(200 * time.Millisecond) {
		if _, err := asks.Request(t.Context(), server.ID(), nil); err == nil {
			got++
		}
		if time.Since(began) > 2*time.Minute {
			return fmt.Errorf("after two minutes it has %d answers of %d", got, legs)
		}
	}
	t.Logf("it had them after %v", time.Since(began))
	return nil
}

func TestSubnetsThatDrawAnswersAndDoNotReadThemHoldUpNoPeerThatDoes(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for _, c := range []idlers{
		{},
		{lags: true},
		{subnets: 40, hold: 35 * time.Second},
		{subnets: 14, peers: true, hold: 35 * time.Second},
		{subnets: 14, peers: true, hold: 15 * time.Second},
		{subnets: 14, peers: true, hold: 35 * time.Second, lags: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				if err := c.fetchAmong(t); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}
