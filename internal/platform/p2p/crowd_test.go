package p2p_test

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// Each asker wants two full blocks, and asks again for each four times a second, as a fetcher does.
func TestACrowdThatKeepsAskingKeepsAServerSendingAndItsFirstAnswerEndsSoon(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		const askers, each, bytes, pace = 8, 2, 2_800_000, 625_000
		const alone = bytes * time.Second / pace
		memory, answer := link.NewMemory(link.Layout{}), make([]byte, bytes)
		var made, got atomic.Int64
		serve := func(subnet byte) (*p2p.Host, *p2p.Service) {
			address := netip.AddrFrom4([4]byte{60, subnet, 0, 1})
			host := p2ptest.New(t, p2p.Config{
				Layer: "test", Identity: p2p.NewIdentity(), Listen: netip.AddrPortFrom(address, 9000+uint16(subnet)).String(),
				BulkBytesPerSecond: pace, Sockets: memory.Plug(link.Owner{Address: address, Delay: 10 * time.Millisecond}),
			})
			return host, host.Serve(p2p.ServiceConfig{
				Name: "block/1", ResponseBytesMax: bytes,
				Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { made.Add(1); return answer, nil },
			})
		}
		server, _ := serve(0)
		p2ptest.Start(t, server.Run)
		began := time.Now()
		var asking sync.WaitGroup
		for subnet := range byte(askers) {
			host, service := serve(1 + subnet)
			if _, err := host.Learn(server.Address()); err != nil {
				t.Fatal(err)
			}
			for range each {
				asking.Go(func() {
					for ; time.Since(began) < 10*time.Minute; time.Sleep(250 * time.Millisecond) {
						if _, err := service.Request(t.Context(), server.ID(), nil); err == nil {
							if got.Add(1) == 1 && time.Since(began) > 3*alone {
								t.Errorf("the first answer ended after %v, and alone would take %v", time.Since(began), alone)
							}
							return
						}
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
		}
		asking.Wait()
		took, floor := time.Since(began), askers*each*alone
		if t.Logf("%d answers were made, and %d came in %v", made.Load(), got.Load(), took); took > floor*11/10 {
			t.Errorf("the pace allows %v", floor)
		}
	})
}
