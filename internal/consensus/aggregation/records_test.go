package aggregation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Any one of them may be the only holder of a witness's record.
func TestANodeThatLooksForWitnessesAsksEveryNeighbourForRecordsAtOnce(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 4)
		n.slots.SlotMs = 2000
		node := n.start(n.secrets[:1], vfs.NewMem())
		node.SetDoubt(true, true)
		var asked [6]atomic.Bool
		for i := range asked {
			neighbour := p2ptest.New(t, p2ptest.Config(n.boot...))
			neighbour.Serve(p2p.ServiceConfig{
				Name: "hosts/1", RequestBytesMax: 1024, ResponseBytesMax: batchBytesMax, PerSecond: 1, Burst: 8, ConcurrentMax: 8,
				Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) {
					asked[i].Store(true)
					return wire.MustMarshal(&batch{}), nil
				},
			})
			p2ptest.Start(t, neighbour.Run)
		}
		p2ptest.Await(t, "all are connected", func() bool { return len(node.config.Host.Peers()) == len(asked) })
		time.Sleep(3 * time.Duration(n.slots.SlotMs) * time.Millisecond)
		for i := range asked {
			if !asked[i].Load() {
				t.Errorf("neighbour %d was not asked within three slots", i)
			}
		}
	})
}
