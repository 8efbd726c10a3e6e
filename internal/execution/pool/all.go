package pool

import (
	"iter"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// All yields every waiting transfer, in the order in which a block would take them. The caller must
// not change them. The pool is not locked while it yields.
func (p *Pool) All() iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
		p.mu.Lock()
		entries := slices.AppendSeq(make([]*entry, 0, len(p.waiting.byID)), p.waiting.inTurn())
		p.mu.Unlock()
		for _, e := range entries {
			if !yield(e.id, &e.transfer) {
				return
			}
		}
	}
}
