package txgossip

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stuckPool takes every transfer, but only once it is freed.
type stuckPool struct {
	Pool
	freed          chan struct{}
	batches, taken atomic.Int64
}

func (p *stuckPool) AddRemote(transfers []ledger.Transfer) []error {
	p.batches.Add(1)
	<-p.freed
	p.taken.Add(int64(len(transfers)))
	return make([]error, len(transfers))
}

func TestASlowPoolIsGivenSeveralBatchesAndThenSlowsTheSender(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		const sent, room = 20_000, batchesMax*batchMin + inboxMax
		pool := &stuckPool{freed: make(chan struct{})}
		g := New(Config{Host: p2ptest.New(t, p2ptest.Config()), Pool: pool})
		var received atomic.Int64
		go func() {
			for amount := range sent {
				if err := g.receive("peer", pushing(wire.MustMarshal(&ledger.Transfer{Amount: ledger.Amount(amount)}))); err == nil {
					received.Add(1)
				}
			}
		}()
		if synctest.Wait(); pool.batches.Load() != batchesMax || received.Load() != room {
			t.Errorf("the pool has %d batches, and %d transfers were received", pool.batches.Load(), received.Load())
		}
		close(pool.freed)
		synctest.Wait()
		if g.Flush(); pool.taken.Load() != sent {
			t.Errorf("the pool took %d of %d", pool.taken.Load(), sent)
		}
	})
}

// Each sender may fill a window of 4 MiB, and together that is more than a host will hold.
func TestAStuckPoolCostsNoPeerItsConnection(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		const senders, perBeat, beats = 8, 500, 50
		pool, host := &stuckPool{freed: make(chan struct{})}, p2ptest.New(t, p2ptest.Config())
		g := New(Config{Host: host, Pool: pool})
		var left atomic.Int64
		host.WatchPeers(func(_ p2p.PeerID, joined bool) {
			if !joined {
				left.Add(1)
			}
		})
		p2ptest.Start(t, host.Run)
		var streams []*p2p.Stream
		for range senders {
			sender := p2ptest.New(t, p2ptest.Config(host))
			streams = append(streams, sender.Stream(p2p.StreamConfig{Name: streamName, MessageBytesMax: plumtree.MessageBytesMax}))
			p2ptest.Start(t, sender.Run)
		}
		p2ptest.Await(t, "all have joined", func() bool { return len(host.Peers()) == senders })
		amount := ledger.Amount(0)
		for range beats {
			for _, stream := range streams {
				var m plumtree.Message
				for range perBeat {
					amount++
					m.Pushes = append(m.Pushes, plumtree.Push{Encoded: wire.MustMarshal(&ledger.Transfer{Amount: amount})})
				}
				stream.Send(host.ID(), m.Encode())
			}
			time.Sleep(2 * beatEvery)
		}
		close(pool.freed)
		time.Sleep(time.Second)
		g.Flush()
		// Most of what it has room for is kept.
		if left.Load() > 0 || pool.taken.Load() < 40_000 {
			t.Errorf("%d peers were dropped, and the pool got %d transfers", left.Load(), pool.taken.Load())
		}
	})
}
