package peers

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// hearer is a node to which every block is news.
type hearer struct {
	Receiver

	gossip *Gossip
	host   *p2p.Host
	from   atomic.Value
}

func newHearer(t *testing.T, config p2p.Config, targets ...p2p.PeerID) *hearer {
	h := &hearer{host: p2ptest.New(t, config)}
	var err error
	h.gossip, err = JoinGossip(GossipConfig{
		Compact: compactblock.Config{Host: h.host}, Slots: beacon.Clock{SlotMs: 2000}, Receiver: h,
		Logger: slog.New(slog.DiscardHandler), Targets: func() []p2p.PeerID { return targets },
	})
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func (h *hearer) Gossiped(_ context.Context, from p2p.PeerID, _ *beacon.Block) (bool, error) {
	h.from.Store(from)
	return true, nil
}

func (h *hearer) dial(t *testing.T, other *hearer) {
	id, err := h.host.Learn(other.host.Address())
	if err != nil {
		t.Fatal(err)
	}
	h.host.Protect(id)
}

// No two of the first three are peers, so gossip alone would end at the aggregator.
func TestABlockGoesThroughAnAggregatorToItsHostAndOnByGossip(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		proposer, neighbour := newHearer(t, p2ptest.Config()), newHearer(t, p2ptest.Config())
		voter := newHearer(t, p2ptest.Config(neighbour.host))
		aggregator := newHearer(t, p2ptest.Config(), voter.host.ID())
		p2ptest.RefusePeers(voter.host)
		for _, h := range []*hearer{proposer, aggregator} {
			p2ptest.RefusePeers(h.host)
			neighbour.host.Ban(h.host.ID(), errors.New("it should hear only the voter"))
		}
		for _, h := range []*hearer{proposer, voter, aggregator, neighbour} {
			p2ptest.Start(t, h.host.Run)
		}
		aggregator.dial(t, proposer)
		voter.dial(t, aggregator)
		var block beacon.Block
		p2ptest.Await(t, "the voter's neighbour has a block", func() bool {
			block.Header.Height++
			proposer.gossip.publish(t.Context(), &block)
			time.Sleep(200 * time.Millisecond)
			return neighbour.from.Load() != nil
		})
		if voter.from.Load() != aggregator.host.ID() || len(aggregator.host.Peers()) > 0 {
			t.Errorf("the block came from %v, and the aggregator has the peers %v", voter.from.Load(), aggregator.host.Peers())
		}
	})
}

func TestAnAggregatorPushesNoMoreThanItsBudget(t *testing.T) {
	aggregator := newHearer(t, p2ptest.Config(), make([]p2p.PeerID, 32)...)
	block, began, copies := make([]byte, 128<<10), time.Now(), 0
	for range 8 {
		copies += len(aggregator.gossip.push(block))
	}
	if bytes := float64(copies * len(block)); bytes < pushedBytesMax || bytes > pushedBytesMax+pushedBytesPerSecond*time.Since(began).Seconds() {
		t.Errorf("it pushed %d copies", copies)
	}
}
