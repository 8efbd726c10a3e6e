package mempool

// recent maps the ids last put into it to a number. It keeps two generations and drops the older
// whole: unlike an LRU it holds no pointers, so the garbage collector never scans it.
type recent[K comparable] struct {
	generationMax int
	generation    uint64 // The young one's number.
	young, old    map[K]uint64
}

func newRecent[K comparable](generationMax int) *recent[K] {
	return &recent[K]{generationMax: generationMax, young: map[K]uint64{}, old: map[K]uint64{}}
}

func (r *recent[K]) put(id K, value uint64) {
	if len(r.young) >= r.generationMax {
		r.age()
	}
	r.young[id] = value
}

func (r *recent[K]) age() {
	clear(r.old)
	r.young, r.old, r.generation = r.old, r.young, r.generation+1
}

// putBack repeats a put that went into that generation. Such calls have the same result in any order, and however often they are made.
func (r *recent[K]) putBack(generation uint64, id K, value uint64) {
	for i := 0; i < 2 && r.generation < generation; i++ {
		r.age()
	}
	switch r.generation = max(r.generation, generation); r.generation - generation {
	case 0:
		r.young[id] = value
	case 1:
		r.old[id] = value
	}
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
