package pool

import (
	"iter"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// recent maps the ids last put into it to a number. It keeps two generations and drops the older
// whole: unlike an LRU it holds no pointers, so the garbage collector never scans it.
type recent struct {
	generationMax int
	young, old    map[wire.Hash]uint64
}

func newRecent(generationMax int) *recent {
	return &recent{generationMax: generationMax, young: map[wire.Hash]uint64{}, old: map[wire.Hash]uint64{}}
}

func (r *recent) put(id wire.Hash, value uint64) {
	if len(r.young) >= r.generationMax {
		clear(r.old)
		r.young, r.old = r.old, r.young
	}
	r.young[id] = value
}

func (r *recent) get(id wire.Hash) (uint64, bool) {
	if value, ok := r.young[id]; ok {
		return value, true
	}
	value, ok := r.old[id]
	return value, ok
}

func (r *recent) delete(id wire.Hash) {
	delete(r.young, id)
	delete(r.old, id)
}

// all yields the older generation first, so that putting them again keeps their ages.
func (r *recent) all() iter.Seq2[wire.Hash, uint64] {
	return func(yield func(wire.Hash, uint64) bool) {
		for _, generation := range []map[wire.Hash]uint64{r.old, r.young} {
			for id, value := range generation {
				if !yield(id, value) {
					return
				}
			}
		}
	}
}
