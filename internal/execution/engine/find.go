package engine

import (
	"context"
	"iter"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// rivalsMax is the most blocks of the tip's chain that one search reads.
const rivalsMax = 4

// Pool yields transfers with their ids.
type Pool interface {
	// Matching yields those that wait and match, the likeliest to be in a block first. It may ask from many goroutines.
	Matching(matches func(*wire.Hash, *ledger.Signature) bool) iter.Seq2[wire.Hash, *ledger.Transfer]
}

// FindTransfers looks in the pool, and then in the blocks that have taken transfers from it but
// are no ancestors of the one in question. In that order, none is missed by moving meanwhile.
func (e *Engine) FindTransfers(_ context.Context, search *ledger.Search) ([]ledger.Transfer, error) {
	block, wanted := search.Header.Hash(), make(map[ledger.ShortID]int32, len(search.ShortIDs))
	for i, shortID := range search.ShortIDs {
		wanted[shortID] = int32(i)
	}
	found, taken := make([]ledger.Transfer, 0, len(wanted)), make([]atomic.Bool, len(search.ShortIDs))
	// Each short id is taken once, by the first transfer that is seen to have it.
	takes := func(id *wire.Hash, signature *ledger.Signature) bool {
		i, named := wanted[ledger.ShortIDOf(block, *id, signature)]
		return named && !taken[i].Swap(true)
	}
	for _, transfer := range e.pool.Matching(takes) {
		if found = append(found, *transfer); len(found) == cap(found) {
			return found, nil
		}
	}
	for id, transfer := range e.inRivalsOf(&search.Header) {
		if len(found) == cap(found) {
			break
		} else if takes(&id, &transfer.Signature) {
			found = append(found, *transfer)
		}
	}
	return found, nil
}

// inRivalsOf yields the transfers of the tip's chain, back to where a block's own chain leaves it.
func (e *Engine) inRivalsOf(header *ledger.Header) iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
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
			if rival == nil {
				return
			}
			for i := range rival.Body.Transfers {
				if t := &rival.Body.Transfers[i]; !yield(t.ID(e.chain.ChainID()), t) {
					return
				}
			}
		}
	}
}
