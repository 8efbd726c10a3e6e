package mempool

import (
	"iter"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// newestMax is over half a second's worth at the average load.
const newestMax = 64

// arrivals is a ring of the transfers last taken. It holds copies, since a proposer asks for them
// just as its block is taking them from the pool.
type arrivals struct {
	ids       [newestMax]wire.Hash
	transfers [newestMax]ledger.Transfer
	count     int
}

func (a *arrivals) add(id wire.Hash, t *ledger.Transfer) {
	a.ids[a.count%newestMax], a.transfers[a.count%newestMax] = id, *t
	a.count++
}

// Newest yields the transfers that the pool took last, which other pools are the likeliest to lack.
func (p *Pool) Newest() iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
		p.mu.Lock()
		newest := p.arrivals
		p.mu.Unlock()
		for i := range min(newest.count, newestMax) {
			if !yield(newest.ids[i], &newest.transfers[i]) {
				return
			}
		}
	}
}
