package catchup

import (
	"context"
	"math"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// missingMax bounds the hashes that wait. One that is dropped is asked for again in the next slot.
	missingMax = 16
	fetchers   = 4
)

// A lack is a block that is not stored, or only the transfers of one that is stored blinded.
type lack struct {
	block    wire.Hash
	bodyOnly bool
}

// Fetch has a block fetched by its hash. It does not block.
func (s *Syncer) Fetch(block wire.Hash) { s.note(lack{block: block}) }

// Refetch does the same for a block whose payload is stored blinded, when the engine has lost the body.
func (s *Syncer) Refetch(block wire.Hash) { s.note(lack{block: block, bodyOnly: true}) }

func (s *Syncer) note(lacking lack) {
	select {
	case s.missing <- lacking:
	default:
	}
}

func (s *Syncer) fetchMissing(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case lacking := <-s.missing:
			s.fetchByHash(ctx, lacking)
		}
	}
}

func (s *Syncer) fetchByHash(ctx context.Context, lacking lack) {
	block := lacking.block
	if _, busy := s.fetching.LoadOrStore(block, struct{}{}); busy {
		return // The core asks again in each slot, and a large block can take longer.
	}
	defer s.fetching.Delete(block)
	for wait := s.progress.headStart(); wait > 0 && !lacking.bodyOnly && await.Sleep(ctx, wait); {
		wait = s.progress.headStart()
	}
	aboveHeight, take := s.ancestorsAbove(), s.importRun
	switch link := s.config.Store.Link(block); {
	case lacking.bodyOnly && link != nil && link.Blinded:
		aboveHeight, take = math.MaxUint64, s.unblind
	case lacking.bodyOnly || link != nil || s.FarBehind():
		return
	}
	relayer, _ := s.relayer.Load().(p2p.PeerID)
	want := fetch.Want{
		Need: fetch.Vote, SourcesMax: askedMax, Sources: s.planned(func(p *planner.Planner) []fetch.Source { return p.BlockSources(relayer) }),
	}
	if !lacking.bodyOnly && !s.hasNoGap() { // No vote waits for it, and ranges may bring it first.
		want.Need, want.Awaited, want.Bytes = fetch.Spare, s.hasNoGap, s.view().BlockBytes
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The import is part of the request, since not every spoilt answer is proof against its sender. Another is then asked.
	_, _, err := fetch.Get(ctx, s.fetcher, want, func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) (peers.Run, error) {
		if !lacking.bodyOnly && s.config.Store.Link(block) != nil {
			cancel() // It came while it waited for room. No peer has earned anything by that.
			return peers.Run{}, ctx.Err()
		}
		run, err := nonEmpty(s.exchange.Block(ctx, peer, block, aboveHeight, arrived))
		if err == nil {
			err = take(ctx, peer, run.Blocks)
			s.blame(peer, err)
		}
		return run, err
	})
	if err != nil {
		s.log.Debug("could not fetch a block", "block", block.Short(), "why", err)
	}
}

func (s *Syncer) importRun(ctx context.Context, from p2p.PeerID, blocks []*beacon.Block) error {
	err := s.config.Driver.Import(ctx, blocks, nil)
	if s.config.Store.Link(blocks[len(blocks)-1].Header.Hash()) == nil { // The gap may be deeper than one answer.
		s.suspectAhead(from)
	}
	return err
}

func (s *Syncer) unblind(ctx context.Context, _ p2p.PeerID, blocks []*beacon.Block) error {
	return s.config.Driver.Unblind(ctx, blocks[len(blocks)-1])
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
