package catchup

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// missingMax bounds the hashes that wait. One that is dropped is asked for again in the next slot.
	missingMax = 16
	fetchers   = 4
	overdueMax = 256
)

// Fetch has a block fetched by its hash. It does not block.
func (s *Syncer) Fetch(block wire.Hash) {
	select {
	case s.missing <- block:
	default:
	}
}

func (s *Syncer) fetchMissing(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case block := <-s.missing:
			s.fetch(ctx, block)
		}
	}
}

func (s *Syncer) fetch(ctx context.Context, block wire.Hash) {
	if _, busy := s.fetching.LoadOrStore(block, struct{}{}); busy {
		return // The core asks again in each slot, and a large block can take longer.
	}
	defer s.fetching.Delete(block)
	if s.config.Store.Link(block) != nil {
		return
	}
	relayer, _ := s.relayer.Load().(p2p.PeerID)
	p, done := s.plan()
	order := p.BlockSources(relayer)
	if s.overdue.Contains(block) {
		order = p.OverdueSources()
	}
	if done(); len(order) == 0 {
		return
	}
	aboveHeight := s.ancestorsAbove()
	ask := func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (peers.Run, error) {
		return nonEmpty(s.exchange.Block(ctx, peer, block, aboveHeight, arrived))
	}
	// Not every spoilt answer is proof against its sender, who may well be first again next time.
	for range askedMax {
		got := hedge(ctx, order, s.slot, urgentSlots*s.slot, ask)
		if got.err != nil {
			s.log.Debug("could not fetch a block", "block", block.Short(), "why", got.err)
			if got.took >= timeoutFor(s.slot) {
				s.overdue.Add(block, struct{}{})
			}
			return
		}
		err := s.config.Driver.Import(ctx, got.value.Blocks, nil)
		s.blame(got.from, err)
		if s.config.Store.Link(block) == nil { // The gap may be deeper than one answer.
			s.suspectAhead(got.from)
		}
		if err == nil {
			return
		}
		order = slices.DeleteFunc(order, func(peer p2p.PeerID) bool { return peer == got.from })
	}
}

// ancestorsAbove returns the height down to which a missing block's ancestors are asked for with it.
func (s *Syncer) ancestorsAbove() uint64 {
	p, done := s.plan()
	cramped := p.Cramped()
	done()
	view := s.config.Driver.View()
	// A node that is behind misses a new block in every turn. With its ancestors, from every peer, those alone would fill a narrow line.
	if cramped && !view.Syncing.IsZero() {
		return math.MaxUint64
	}
	// While ranges are on their way, the ancestors would only come twice.
	return max(view.TopHeight, s.progress.goal())
}
