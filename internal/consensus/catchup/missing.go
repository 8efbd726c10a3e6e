package catchup

import (
	"context"
	"math"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// missingMax bounds the hashes that wait. One that is dropped is asked for again in the next slot.
	missingMax = 16
	fetchers   = 4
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
			s.fetchByHash(ctx, block)
		}
	}
}

func (s *Syncer) fetchByHash(ctx context.Context, block wire.Hash) {
	if _, busy := s.fetching.LoadOrStore(block, struct{}{}); busy {
		return // The core asks again in each slot, and a large block can take longer.
	}
	defer s.fetching.Delete(block)
	if s.config.Store.Link(block) != nil || s.FarBehind() {
		return
	}
	relayer, _ := s.relayer.Load().(p2p.PeerID)
	want := fetch.Want{
		Need: fetch.Vote, SourcesMax: askedMax, Sources: s.planned(func(p *planner.Planner) []fetch.Source { return p.BlockSources(relayer) }),
	}
	aboveHeight := s.ancestorsAbove()
	// The import is part of the request, since not every spoilt answer is proof against its sender. Another is then asked.
	_, _, err := fetch.Get(ctx, s.fetcher, want, func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) (peers.Run, error) {
		run, err := nonEmpty(s.exchange.Block(ctx, peer, block, aboveHeight, arrived))
		if err == nil {
			err = s.config.Driver.Import(ctx, run.Blocks, nil)
			if s.blame(peer, err); s.config.Store.Link(block) == nil { // The gap may be deeper than one answer.
				s.suspectAhead(peer)
			}
		}
		return run, err
	})
	if err != nil {
		s.log.Debug("could not fetch a block", "block", block.Short(), "why", err)
	}
}

// ancestorsAbove returns the height down to which a missing block's ancestors are asked for with it. While ranges
// are on their way, the ancestors would only come twice.
func (s *Syncer) ancestorsAbove() uint64 {
	view := s.config.Driver.View()
	if view.Gap.Rounds > 0 {
		return math.MaxUint64
	}
	return max(view.TopHeight, s.progress.goal())
}
