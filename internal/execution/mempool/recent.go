package mempool

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// recent maps the keys last put into it to values. It keeps two generations and drops the older
// whole: unlike an LRU it holds no pointers, so the garbage collector never scans it.
type recent[V any] struct {
	generationMax int
	young, old    table[V]
}

func newRecent[V any](generationMax int) *recent[V] { return &recent[V]{generationMax: generationMax} }

func (r *recent[V]) put(key uint64, value V) {
	if r.young.count >= r.generationMax {
		r.old.clear()
		r.young, r.old = r.old, r.young
	}
	r.young.put(key, value)
}

func (r *recent[V]) get(key uint64) (V, bool) {
	if value, ok := r.young.get(key); ok {
		return value, true
	}
	return r.old.get(key)
}

func (r *recent[V]) delete(key uint64) {
	r.young.delete(key)
	r.old.delete(key)
}

// warmedAtOnce transfers' cells stay in the processor's nearest caches until they are used.
const warmedAtOnce = 128

// warm is called at each step of a loop over so many transfers. Now and then it fetches the cells that the next ones need.
func (p *Pool) warm(step, count int, transfer func(i int) (*wire.Hash, *ledger.Transfer)) {
	if step%warmedAtOnce != 0 {
		return
	}
	var keys [warmedAtOnce]struct{ id, payer uint64 }
	some := keys[:min(count-step, warmedAtOnce)]
	for i := range some {
		id, t := transfer(step + i)
		some[i].id, some[i].payer = p.waiting.key(*id), p.waiting.key(t.Payer)
	}
	q, included, floors, sum := p.waiting, p.included, p.funds.floors, uint64(0)
	for _, key := range some {
		sum += q.byID.warm(key.id) + included.young.warm(key.id) + included.old.warm(key.id) + p.kept.byID.warm(key.id) +
			q.byPayer.warm(key.payer) + floors.young.warm(key.payer) + floors.old.warm(key.payer)
	}
	p.warmed = sum
}
