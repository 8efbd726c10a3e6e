package engine

import (
	"context"
	"iter"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// rivalsMax is the most blocks of the tip's chain that one search reads.
const rivalsMax = 4

// Pool yields transfers with their ids.
type Pool interface {
	// All yields those that wait, the likeliest to be in a block first.
	All() iter.Seq2[wire.Hash, *ledger.Transfer]
}

// FindTransfers looks in the pool, and then in the blocks that have taken transfers from it but
// are no ancestors of the one in question. In that order, none is missed by moving meanwhile.
func (e *Engine) FindTransfers(_ context.Context, search *ledger.Search) ([]ledger.Transfer, error) {
	block, wanted := search.Header.Hash(), make(map[ledger.ShortID]struct{}, len(search.ShortIDs))
	for _, shortID := range search.ShortIDs {
		wanted[shortID] = struct{}{}
	}
	found := make([]ledger.Transfer, 0, len(wanted))
	for _, source := range []iter.Seq2[wire.Hash, *ledger.Transfer]{e.pool.All(), e.inRivalsOf(&search.Header)} {
		for id, transfer := range source {
			shortID := ledger.ShortIDOf(block, id, &transfer.Signature)
			if _, ok := wanted[shortID]; ok {
				delete(wanted, shortID)
				found = append(found, *transfer)
			}
			if len(wanted) == 0 {
				return found, nil
			}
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
