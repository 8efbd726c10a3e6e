package engine

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// rivalsMax is the most blocks of the tip's chain that one search reads.
	rivalsMax = 4
	// aheadMax is how far above the tip a body is kept. One that is further would wait long in memory, so the
	// consensus layer is given it to store. An engine that keeps up is three behind at most.
	aheadMax = 6
	// keptMax allows for a rival at each of those heights.
	keptMax = 2 * aheadMax
)

var errLacksBody = fmt.Errorf("%w: it no longer has the payload's transfers", readiness.ErrSyncing)

// Pool has the transfers that wait for a block.
type Pool interface{ Search(compactblock.Search) }

// A body is that of a payload which the consensus layer has only blinded, and which is not stored yet.
type body struct {
	block     *ledger.Block
	hash      wire.Hash
	ids       func() []wire.Hash
	unchecked []int
}

func (b *body) contents() blocktree.Contents { return blocktree.Contents{Block: b.block, IDs: b.ids()} }

// kept holds bodies from their filling or building until their execution, which stores them. No vote rests on one meanwhile.
type kept struct {
	mu     sync.Mutex
	bodies []*body // The oldest first.
}

func (k *kept) add(b *body) {
	k.drop(func(other *body) bool { return other.hash == b.hash })
	k.mu.Lock()
	defer k.mu.Unlock()
	k.bodies = append(slices.Delete(k.bodies, 0, max(len(k.bodies)+1-keptMax, 0)), b)
}

func (k *kept) get(hash wire.Hash) *body {
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := slices.IndexFunc(k.bodies, func(b *body) bool { return b.hash == hash }); i >= 0 {
		return k.bodies[i]
	}
	return nil
}

func (k *kept) drop(needless func(*body) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.bodies = slices.DeleteFunc(k.bodies, needless)
}

// blind keeps a payload's body and returns it blinded, unless it is small or will not be executed soon.
func (e *Engine) blind(b *body) *ledger.Block {
	header := &b.block.Header
	if header.Kind != ledger.KindStaked || len(b.block.Body.Transfers) <= compactblock.WholeMax || header.Height > e.chain.Status().Tip.Height+aheadMax {
		return b.block
	}
	b.hash = header.Hash()
	e.kept.add(b)
	return b.block.Blinded()
}

// whole returns the block that a blinded payload stands for, or nil. Bodies are stored before they cease to be kept.
func (e *Engine) whole(hash wire.Hash) *body {
	if b := e.kept.get(hash); b != nil {
		return b
	}
	if block := e.chain.Payload(hash); block != nil {
		return e.checkedBody(block) // Only blocks that pass are stored.
	}
	block := e.chain.SparePayload(hash)
	if block == nil {
		return nil
	}
	// The store may have been put back because the release that let this block pass was faulty.
	b := e.checkedBody(block)
	for place := range block.Body.Transfers {
		b.unchecked = append(b.unchecked, place)
	}
	return b
}

// checkedBody is for a block whose signatures are all known to be good.
func (e *Engine) checkedBody(block *ledger.Block) *body {
	return &body{block: block, ids: sync.OnceValue(func() []wire.Hash { return block.Body.IDs(e.chain.ChainID()) })}
}

// Filler fills work blocks too.
func (e *Engine) Filler() *compactblock.Filler { return &e.filler }

// FillPayload implements [engineapi.Bodies].
func (e *Engine) FillPayload(ctx context.Context, fill *engineapi.Fill) (*engineapi.Filled, error) {
	whole, missing, err := e.filler.Fill(ctx, fill)
	if whole == nil {
		return &engineapi.Filled{Missing: missing}, err
	}
	payload := whole.Block
	if fill.MayBlind {
		payload = e.blind(&body{block: payload, ids: func() []wire.Hash { return whole.IDs }, unchecked: whole.Unchecked})
	}
	return &engineapi.Filled{Payloads: []ledger.Block{*payload}}, nil
}

// ReadPayload implements [engineapi.Bodies].
func (e *Engine) ReadPayload(ctx context.Context, excerpt *engineapi.Excerpt) (*ledger.CompactBlock, error) {
	if b := e.whole(excerpt.Payload); b != nil {
		return excerpt.Of(b.block, b.ids)
	}
	return e.filler.ReadPayload(ctx, excerpt)
}

// search looks in the pool, and then in the blocks that have taken transfers from it but
// are no ancestors of the one in question. In that order, none is missed by moving meanwhile.
func (e *Engine) search(search compactblock.Search) {
	if e.pool.Search(search); search.Missing() > 0 {
		for rival := range e.rivalsOf(search.Header) {
			search.Among(e.chain.ChainID(), rival.Body.Transfers)
		}
	}
}

// rivalsOf yields the blocks of the tip's chain, back to where a block's own chain leaves it.
func (e *Engine) rivalsOf(header *ledger.Header) iter.Seq[*ledger.Block] {
	return func(yield func(*ledger.Block) bool) {
		from, hash := header.Height, header.Parent
		for range rivalsMax {
			if from == 0 || e.chain.HashAt(from-1) == hash {
				break
			}
			from--
			// A child can overtake a parent that is slow to fill. Whatever the tip's chain has at that height is a rival.
			parent, known := e.chain.Header(hash)
			if !known {
				break
			}
			hash = parent.Parent
		}
		for ahead := range uint64(rivalsMax) {
			rival := e.chain.Block(e.chain.HashAt(from + ahead))
			if rival == nil || !yield(rival) {
				return
			}
		}
	}
}
