package catchup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// missingMax bounds the hashes that wait. One that is dropped is asked for again in the next slot.
	missingMax = 16
	fetchers   = 4
	// forkLastsSlots is how long after an answer that did not connect we ask for ancestors down to the finalized
	// block. After a cut heals, the other side's chain is as high as ours, and would otherwise come a block a round trip.
	forkLastsSlots = 2
)

var errLacks = errors.New("the peer lacks the blocks")

// Fetch has a block fetched by its hash. It does not block.
func (s *Syncer) Fetch(block wire.Hash) {
	select {
	case s.missing <- block:
	default:
	}
}

func (s *Syncer) fetchMissing(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for range fetchers {
		tasks.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case block := <-s.missing:
					s.fetch(ctx, block)
				}
			}
		})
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
	others := s.claims.pick(func(*claim) bool { return true })
	if len(others) == 0 {
		return
	}
	first := others[0].peer
	if relayer := s.relayer.Load(); relayer != nil && s.config.Host.Connected(*relayer) {
		first = *relayer
	}
	// While ranges are on their way, the block's ancestors would only come twice.
	view := s.config.Driver.View()
	aboveHeight := max(view.TopHeight, s.progress.goal())
	if forked := s.forkedAt.Load(); forked != nil && time.Since(*forked) < forkLastsSlots*s.slot {
		aboveHeight = max(view.Finalized.Header.Height, s.progress.goal())
	}
	ask := func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (peers.Run, error) {
		run, err := s.exchange.Block(ctx, peer, block, aboveHeight, arrived)
		if err == nil && len(run.Blocks) == 0 {
			err = errLacks
		}
		return run, err
	}
	// Not every spoilt answer is proof against its sender, who may well be first again next time.
	order := leading(first, others)
	for range askedMax {
		got := hedge(ctx, order, s.slot, urgentSlots*s.slot, ask)
		if got.err != nil {
			s.log.Debug("could not fetch a block", "block", block.Short(), "why", got.err)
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
