package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// shortGapMax blocks are asked for outright, without walking their headers first.
	shortGapMax = 16
	// A walk starts with few headers, since most forks are shallow.
	firstWalkStep = 64
	// legsMax bounds a walk's memory at some 80 MB, or 64 million empty blocks.
	legsMax = 1 << 20
)

var (
	errBadChain  = errors.New("the headers are not a valid chain")
	errTooFar    = errors.New("the block is too far from any that this node holds")
	errOvertaken = errors.New("the head has more work")
	errCrowded   = errors.New("other chains are being fetched")
)

// A lead is a block worth having, with its ancestors.
type lead struct {
	// The height is a claim, or zero. It only sizes the first request.
	ledger.Ref
	// claimant is the peer that named it, if one did. Then it must be a work block.
	claimant p2p.PeerID
	// final is the header, if the consensus layer has finalized it.
	final *ledger.Header
}

// pursue imports a lead's block and all its missing ancestors.
func (s *Syncer) pursue(ctx context.Context, l lead) error {
	h := hint{peer: l.claimant}
	if l.final != nil {
		h = holders(l.final)
	}
	first := span{Newest: l.Hash, Count: 1}
	if tip := s.chain.Status().Tip.Height; l.Height > tip && l.Height-tip <= shortGapMax {
		first.Count = uint32(l.Height - tip)
	}
	blocks, err := s.fetchBlocks(ctx, h, first, 1)
	if err != nil {
		return err
	}
	newest, oldest := blocks[0], &blocks[len(blocks)-1].Header
	if l.claimant != "" && newest.Header.Kind != ledger.KindWork {
		return fmt.Errorf("%w: %s is no work block", errBadChain, newest.Header.Ref())
	}
	if l.final == nil && !s.chain.Contends(&newest.Header) {
		return errOvertaken
	}
	if oldest.Height > 0 && !s.chain.Has(oldest.Parent) {
		if err := s.bridge(ctx, l, &newest.Header); err != nil {
			return err
		}
		return s.importBlocks([]*ledger.Block{newest}) // The bridge ends at its parent.
	}
	// The newest block's work is why the rest are taken, so it is verified before any is stored.
	for i := range blocks[1:] {
		if err := s.checkStep(&blocks[i+1].Header, &blocks[i].Header); err != nil {
			return err
		}
	}
	return s.importBlocks(blocks)
}

// importBlocks takes blocks that come newest first, up to any that is mined past the threshold.
func (s *Syncer) importBlocks(blocks []*ledger.Block) error {
	for _, block := range slices.Backward(blocks) {
		if s.chain.Rule().Shadow(&block.Header) {
			return fmt.Errorf("block %s: %w", block.Header.Ref(), chain.ErrShadow)
		}
		if err := s.chain.Import(block); err != nil {
			return err
		}
	}
	return nil
}

// A leg is a span that one answer can carry.
type leg struct {
	span
	holders hint
}

// A route is the missing ancestors of a block, as legs, newest first.
type route struct {
	legs      []leg
	blocks    uint64
	height    uint64 // Of the newest block.
	transfers int    // In the last leg.
	final     bool   // The blocks are ancestors of a finalized one.
}

func (r *route) extend(header *ledger.Header, hash wire.Hash) {
	if n := len(r.legs); n == 0 || r.legs[n-1].Count == blocksMax || r.transfers >= answerTransfers {
		r.legs = append(r.legs, leg{span: span{Newest: hash}, holders: holders(header)})
		r.transfers = 0
	}
	r.legs[len(r.legs)-1].Count++
	r.transfers += int(header.TransferCount)
	r.blocks++
	r.height = max(r.height, header.Height)
}

// bridge imports the missing ancestors of newest.
func (s *Syncer) bridge(ctx context.Context, l lead, newest *ledger.Header) error {
	place, free := s.walks.enter(l)
	if !free {
		return errCrowded
	}
	defer place.leave()
	r, err := s.walk(ctx, l, newest, place)
	if err != nil {
		return err
	}
	// A lighter fork, or a payload that is not final, is no reason to stop serving.
	behind := l.final != nil || s.outweighsHead(newest)
	if l.final == nil {
		// Whoever withholds a chain holds up this node only until it has a better one.
		worth := s.chain.Contends
		if behind {
			worth = s.outweighsHead
		}
		var stop func()
		ctx, stop = s.until(ctx, func() bool { return !worth(newest) })
		defer stop()
	}
	if err = s.importRoute(ctx, r, behind); errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}

func (s *Syncer) outweighsHead(header *ledger.Header) bool {
	rule := s.chain.Rule()
	return rule.Counted(header.TotalWork) > rule.Counted(s.chain.Head().TotalWork)
}

// until returns a context that ends with errOvertaken once a change to the chain makes that true.
func (s *Syncer) until(ctx context.Context, overtaken func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for changed := s.chain.Changed(); !overtaken(); changed = s.chain.Changed() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		cancel(errOvertaken)
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

// importRoute has the node say syncing meanwhile if it is behind.
func (s *Syncer) importRoute(ctx context.Context, r *route, behind bool) error {
	select {
	case s.importing <- struct{}{}:
		defer func() { <-s.importing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var report *stage
	if r.blocks > 0 && behind {
		report = s.progress.begin(fmt.Sprintf("fetching the chain up to height %d", r.height), Blocks, r.blocks)
		defer report.end()
	}
	slices.Reverse(r.legs)
	return pipeline(ctx, len(r.legs), func(ctx context.Context, i int) (checkedLeg, error) {
		return s.fetchLeg(ctx, r.legs[i], r.final)
	}, func(fetched checkedLeg) error {
		for _, checked := range fetched.blocks {
			if err := s.chain.ImportChecked(checked); err != nil {
				return err
			}
		}
		if _, err := s.chain.ImportFinal(ctx, fetched.final); err != nil {
			return err
		}
		report.advance(uint64(fetched.count))
		return nil
	})
}

type checkedLeg struct {
	count  uint32
	blocks []*chain.Checked // Oldest first; none if they came some other way meanwhile.
	final  []*ledger.Block  // Finalized payloads, which follow those.
}

func (s *Syncer) fetchLeg(ctx context.Context, l leg, final bool) (checkedLeg, error) {
	fetched := checkedLeg{count: l.Count}
	if s.chain.Has(l.Newest) {
		return fetched, nil
	}
	blocks, err := s.fetchSpan(ctx, l.holders, l.span)
	if err != nil {
		return fetched, err
	}
	for _, block := range slices.Backward(blocks) {
		if final && (block.Header.Kind == ledger.KindStaked || len(fetched.final) > 0) {
			fetched.final = append(fetched.final, block)
			continue
		}
		checked, err := s.chain.CheckAhead(block)
		if err != nil {
			return fetched, err
		}
		fetched.blocks = append(fetched.blocks, checked)
	}
	return fetched, nil
}

// walk follows headers back from newest to a known block, and verifies their work.
// It passes over shadow blocks, since a legacy peer's chain may hold a terminal block.
func (s *Syncer) walk(ctx context.Context, l lead, newest *ledger.Header, place *walkPlace) (*route, error) {
	r, child, rule := &route{final: l.final != nil}, *newest, s.chain.Rule()
	at := s.chain.Status()
	step := min(max(newest.Height-min(newest.Height, at.Tip.Height), firstWalkStep), headersMax)
	var headers []ledger.Header
	for {
		if parent, known := s.chain.Header(child.Parent); known {
			return r, s.checkStep(&parent, &child)
		}
		unproved := l.final == nil && child.Kind == ledger.KindStaked && r.blocks > cmp.Or(s.config.SnapshotBeyondBlocks, snapshotGapMin)
		if child.Height <= at.Floor+1 || len(r.legs) == legsMax || unproved {
			return nil, fmt.Errorf("%w: its chain is still unknown at height %d", errTooFar, child.Height)
		}
		if long := len(r.legs) > shortWalkLegs || newest.Height > at.Tip.Height+shortWalkBlocks; long && !place.lengthen() {
			return nil, errCrowded
		}
		if len(headers) == 0 {
			h := holders(&child)
			h.peer = l.claimant
			var err error
			if headers, err = s.fetchHeaders(ctx, h, span{Newest: child.Parent, Count: uint32(step)}); err != nil {
				return nil, err
			}
			step = headersMax
		}
		parent := &headers[0]
		if err := s.checkStep(parent, &child); err != nil {
			return nil, err
		}
		if !rule.Shadow(parent) {
			r.extend(parent, child.Parent)
		}
		child, headers = *parent, headers[1:]
	}
}

// checkStep is what the headers alone can show of a child: above all, that its work was done.
func (s *Syncer) checkStep(parent, child *ledger.Header) error {
	var fault error
	switch {
	case child.Height != parent.Height+1 || child.TimeMs <= parent.TimeMs:
		fault = errors.New("its height or time does not follow its parent's")
	case child.Kind == ledger.KindStaked:
		if child.TotalWork != parent.TotalWork {
			fault = errors.New("its total work is not its parent's")
		}
	case !work.Sealed(child.Hash(), child.Difficulty):
		fault = work.ErrBadSeal
	default:
		fault = work.Check(parent, child, s.chain.Genesis().BlockTimeMs)
	}
	if fault != nil {
		return fmt.Errorf("%w: block %s: %w", errBadChain, child.Ref(), fault)
	}
	return nil
}
