package state

import "sync"

const slabBytes = 128 << 10

type slab [slabBytes]byte

var slabs = sync.Pool{New: func() any { return new(slab) }}

// arena lends memory for the leaves of one block. They are most of what executing it allocates,
// and as garbage they would have to be zeroed, and would hasten the next collection.
type arena struct {
	held []*slab
	free []byte
}

// take returns an empty buffer of that capacity, which is at most a leaf's.
func (a *arena) take(bytes int) rows {
	if len(a.free) < bytes {
		fresh, _ := slabs.Get().(*slab)
		a.held, a.free = append(a.held, fresh), fresh[:]
	}
	taken := a.free[:0:bytes]
	a.free = a.free[bytes:]
	return taken
}

// release ends the life of all that was taken.
func (a *arena) release() {
	for _, used := range a.held {
		slabs.Put(used)
	}
	*a = arena{}
}
