//go:build slow

package p2p_test

import (
	"context"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// Peers in so many subnets each sit in one of a service's eight places, and sit down again when their request ends.
// The handler stands in for an answer that its asker does not read.
func askAmongSitters(t *testing.T, subnets int) {
	p2ptest.Bubble(t, func(t *testing.T) {
		serve := func(boot ...*p2p.Host) (*p2p.Host, *p2p.Service) {
			host := p2ptest.New(t, p2ptest.Config(boot...))
			service := host.Serve(p2p.ServiceConfig{
				Name: "sit/1", RequestBytesMax: 8, ResponseBytesMax: 8, ConcurrentMax: 8,
				Handle: func(ctx context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
					if string(request) == "sit" {
						<-ctx.Done()
					}
					return nil, ctx.Err()
				},
			})
			p2ptest.Start(t, host.Run)
			return host, service
		}
		victim, _ := serve()
		honest, asks := serve(victim)
		p2ptest.Await(t, "it is a peer", arePeers(honest, victim))
		for range subnets {
			sitter, sits := serve(victim)
			p2ptest.Await(t, "it is a peer", arePeers(sitter, victim))
			p2ptest.Start(t, func(ctx context.Context) error {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					if _, err := sits.Request(ctx, victim.ID(), []byte("sit")); ctx.Err() == nil && err != nil {
						time.Sleep(time.Millisecond)
					}
				}
				return nil
			})
		}
		began := time.Now()
		for asked := 1; ; asked++ {
			time.Sleep(2003 * time.Millisecond)
			_, err := asks.Request(t.Context(), victim.ID(), nil)
			if err == nil {
				t.Logf("answered after %v", time.Since(began))
				return
			}
			if asked == 60 {
				t.Fatalf("60 requests in two minutes were all turned away: %v", err)
			}
		}
	})
}

func TestAPeerIsAnsweredThoughOtherSubnetsSitInEveryPlace(t *testing.T) {
	for name, subnets := range map[string]int{"seven": 7, "eight": 8, "sixteen": 16} {
		t.Run(name, func(t *testing.T) { askAmongSitters(t, subnets) })
	}
}
