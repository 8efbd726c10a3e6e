package mempool

// recent maps the ids last put into it to a number. It keeps two generations and drops the older
// whole: unlike an LRU it holds no pointers, so the garbage collector never scans it.
type recent[K comparable] struct {
	generationMax int
	young, old    map[K]uint64
}

func newRecent[K comparable](generationMax int) *recent[K] {
	return &recent[K]{generationMax: generationMax, young: map[K]uint64{}, old: map[K]uint64{}}
}

func (r *recent[K]) put(id K, value uint64) {
	if len(r.young) >= r.generationMax {
		clear(r.old)
		r.young, r.old = r.old, r.young
	}
	r.young[id] = value
}

func (r *recent[K]) get(id K) (uint64, bool) {
	if value, ok := r.young[id]; ok {
		return value, true
	}
	value, ok := r.old[id]
	return value, ok
}

func (r *recent[K]) delete(id K) {
	delete(r.young, id)
	delete(r.old, id)
}
