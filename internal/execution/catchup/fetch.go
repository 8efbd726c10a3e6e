package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// statusLagBlocks is how far a peer may have moved since it last said where it stands.
const statusLagBlocks = 8

const (
	// portionMin headers take 4 s at 64 kbit/s.
	portionMin = 64
	// A request that fails only after portionLostAfter may have been too much for the line. One that takes portionTakes is not.
	portionLostAfter, portionTakes = 10 * time.Second, 3 * time.Second
)

// holders guesses which peers have a block.
func holders(header *ledger.Header) hint {
	kind, height, total := header.Kind, header.Height, header.TotalWork
	return hint{likely: func(p *peers.Peer) bool {
		if kind == ledger.KindStaked {
			return p.HistoryFrom <= height && p.Head != p.LastWork && p.Head.Height+statusLagBlocks >= height
		}
		return p.HistoryFrom <= height && p.Work >= total
	}}
}

// checkLinks checks that the got headers are the start of the wanted span.
func checkLinks(wanted span, got int, header func(int) *ledger.Header) error {
	if got == 0 {
		return errLacking
	}
	if got > int(wanted.Count) {
		return fmt.Errorf("%w: it sent %d blocks when asked for %d", p2p.ErrMisbehaved, got, wanted.Count)
	}
	hash := wanted.Newest
	for i := range got {
		if header(i).Hash() != hash {
			return fmt.Errorf("%w: it sent another block in place of %s", p2p.ErrMisbehaved, hash.Short())
		}
		hash = header(i).Parent
	}
	return nil
}

// fetchHeaders returns a span's headers, newest first. It returns fewer only if they
// reach a block that is known here, so that no peer can draw a walk out by dripping them.
func (s *Syncer) fetchHeaders(ctx context.Context, h hint, wanted span) (all []ledger.Header, _ error) {
	for {
		part, began := span{Newest: wanted.Newest, Count: min(wanted.Count, s.headersAtOnce.get())}, time.Now()
		some, err := s.askForHeaders(ctx, h, part)
		if err != nil {
			if ctx.Err() == nil {
				s.headersAtOnce.failed(part.Count, time.Since(began))
			}
			// The peers may hold nothing below a block that is held here.
			if joins := s.firstToJoin(all); joins >= 0 && errors.Is(err, errUnavailable) {
				return all[:joins+1], nil
			}
			return nil, err
		}
		s.headersAtOnce.came(len(some), time.Since(began))
		oldest := &some[len(some)-1]
		if part == wanted || len(some) < int(part.Count) || oldest.Height == 0 {
			return append(all, some...), nil
		}
		all, wanted = append(all, some...), span{Newest: oldest.Parent, Count: wanted.Count - part.Count}
	}
}

// firstToJoin returns the index of the first header whose parent is held, or -1.
func (s *Syncer) firstToJoin(some []ledger.Header) int {
	return slices.IndexFunc(some, func(header ledger.Header) bool { return s.chain.Has(header.Parent) })
}

// A portion is how many headers to ask for at once. On a narrow line [headersMax] would outlast the time for an answer,
// or hold up the connection's pings until it closes. Any peer can make it smaller by withholding an answer, but quick answers undo that.
type portion struct{ narrowed atomic.Uint32 }

func (p *portion) get() uint32 { return cmp.Or(p.narrowed.Load(), headersMax) }

func (p *portion) failed(count uint32, took time.Duration) {
	if count > portionMin && took >= portionLostAfter {
		p.narrowed.Store(max(count/4, portionMin))
	}
}

// came raises the portion to what would come in [portionTakes].
func (p *portion) came(count int, took time.Duration) {
	fits := min(time.Duration(count)*portionTakes/max(took, 1), headersMax)
	p.narrowed.Store(max(p.get(), uint32(fits)))
}

// askForHeaders is [Syncer.fetchHeaders] in one answer.
func (s *Syncer) askForHeaders(ctx context.Context, h hint, wanted span) ([]ledger.Header, error) {
	own := s.spareHeaders(ctx, wanted)
	if len(own) == 0 {
		return s.askPeersForHeaders(ctx, h, wanted)
	}
	if joins := s.firstToJoin(own); joins >= 0 && len(own) < int(wanted.Count) {
		return own[:joins+1], nil
	} else if len(own) == int(wanted.Count) {
		return own, nil
	}
	rest, err := s.askPeersForHeaders(ctx, h, span{Newest: own[len(own)-1].Parent, Count: wanted.Count - uint32(len(own))})
	if err != nil {
		return nil, err
	}
	return append(own, rest...), nil
}

func (s *Syncer) askPeersForHeaders(ctx context.Context, h hint, wanted span) ([]ledger.Header, error) {
	list, err := ask(ctx, s, s.services.headers, h, &wanted, func(list *headerList) error {
		got := len(list.Headers)
		if err := checkLinks(wanted, got, func(i int) *ledger.Header { return &list.Headers[i] }); err != nil {
			return err
		}
		if oldest := &list.Headers[got-1]; got < int(wanted.Count) && oldest.Height > 0 && !s.chain.Has(oldest.Parent) {
			// The peer's history may end below the oldest block that is held here.
			joins := s.firstToJoin(list.Headers)
			if joins < 0 {
				return errLacking
			}
			list.Headers = list.Headers[:joins+1]
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("headers up to %s: %w", wanted.Newest.Short(), err)
	}
	return list.Headers, nil
}

// fetchBlocks returns a span's newest blocks, newest first, with bodies that match
// their headers. From a peer they are at least countMin, or as many as fit one answer.
func (s *Syncer) fetchBlocks(ctx context.Context, h hint, wanted span, countMin int) ([]*ledger.Block, error) {
	if own := s.spareBlocks(ctx, wanted); own != nil {
		return own, nil
	}
	list, err := ask(ctx, s, s.services.blocks, h, &wanted, func(list *blockList) error {
		return checkBlocks(wanted, countMin, list.Blocks)
	})
	if err != nil {
		return nil, fmt.Errorf("blocks up to %s: %w", wanted.Newest.Short(), err)
	}
	return list.Blocks, nil
}

func checkBlocks(wanted span, countMin int, blocks []*ledger.Block) error {
	if err := checkLinks(wanted, len(blocks), func(i int) *ledger.Header { return &blocks[i].Header }); err != nil {
		return err
	}
	transfers := 0
	for _, block := range blocks {
		if err := block.CheckBody(); err != nil {
			return fmt.Errorf("%w: block %s: %w", p2p.ErrMisbehaved, block.Header.Ref(), err)
		}
		// Legs are sized by their headers' weights, which is what bounds the memory of a fetch.
		if len(block.Body.Transfers) != int(block.Header.TransferCount) || block.Body.Weight() != int(block.Header.Weight()) {
			return fmt.Errorf("%w: block %s miscounts its transfers", p2p.ErrMisbehaved, block.Header.Ref())
		}
		transfers += int(block.Header.Weight())
	}
	if len(blocks) < countMin && transfers < answerTransfers {
		return errLacking
	}
	return nil
}

// fetchSpan returns all of a span's blocks, newest first. With an error it returns those that had come.
func (s *Syncer) fetchSpan(ctx context.Context, h hint, wanted span) ([]*ledger.Block, error) {
	var all []*ledger.Block
	for wanted.Count > 0 {
		blocks, err := s.fetchBlocks(ctx, h, wanted, int(wanted.Count))
		if err != nil {
			return all, err
		}
		all = append(all, blocks...)
		wanted = span{Newest: blocks[len(blocks)-1].Header.Parent, Count: wanted.Count - uint32(len(blocks))}
	}
	return all, nil
}
