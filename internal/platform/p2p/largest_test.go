package p2p_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A quiet chain adds nothing to a server's pace, and its history may still hold the largest block.
func TestTheLargestBlockCanBeFetchedButASlowAnswerStillEndsIn30Seconds(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	const usualPace, plainBytes = 625_000, 12 << 20
	for name, c := range map[string]struct {
		pace, bytes     int
		urgent, arrives bool
		within          time.Duration
	}{
		"the largest":      {usualPace, ledger.BlockBytesMax, false, true, 40 * time.Second},
		"urgent and plain": {usualPace, plainBytes, true, true, 12 * time.Second},
		"slow":             {usualPace / 4, ledger.BlockBytesMax, false, false, 31 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				memory := link.NewMemory(link.Layout{})
				serve := func(number byte, boot ...string) (*p2p.Host, *p2p.Service) {
					address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, number, 0, 1}), 9000+uint16(number))
					host := p2ptest.New(t, p2p.Config{
						Layer: "test", Identity: p2p.NewIdentity(), Listen: address.String(), BootNodes: boot, BulkBytesPerSecond: c.pace,
						Sockets: memory.Plug(link.Owner{Address: address.Addr(), Delay: time.Millisecond}),
					})
					service := host.Serve(p2p.ServiceConfig{
						Name: "block/1", ResponseBytesMax: ledger.BlockBytesMax, Urgent: c.urgent,
						Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return make([]byte, c.bytes), nil },
					})
					p2ptest.Start(t, host.Run)
					return host, service
				}
				server, _ := serve(1)
				caller, asks := serve(2, server.Address())
				p2ptest.Await(t, "it is a peer", arePeers(caller, server))
				began := time.Now()
				answer, err := asks.Request(t.Context(), server.ID(), nil)
				if took := time.Since(began); (len(answer) == c.bytes) != c.arrives || took > c.within {
					t.Errorf("%d bytes came in %v (%v)", len(answer), took, err)
				}
			})
		})
	}
}
