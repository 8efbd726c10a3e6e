package state

const (
	slabBytes = 16 << 10
	// spareSlabsMax is what a block of 8,000 transfers takes, at the least node's size. A [sync.Pool] would lose them
	// between blocks, since a busy node collects its garbage several times a second.
	spareSlabsMax = 16 << 20 / slabBytes
)

type slab [slabBytes]byte

// arena lends memory for the leaves of one block. They are most of what executing it allocates,
// and as garbage they would have to be zeroed, and would hasten the next collection.
type arena struct {
	spare chan *slab
	held  []*slab
	free  []byte
}

// take returns an empty buffer of that capacity, which is at most a leaf's.
func (a *arena) take(bytes int) []byte {
	if len(a.free) < bytes {
		var fresh *slab
		select {
		case fresh = <-a.spare:
		default:
			fresh = new(slab)
		}
		a.held, a.free = append(a.held, fresh), fresh[:]
	}
	taken := a.free[:0:bytes]
	a.free = a.free[bytes:]
	return taken
}

// release ends the life of all that was taken.
func (a *arena) release() {
	for _, used := range a.held {
		select {
		case a.spare <- used:
		default:
		}
	}
	a.held, a.free = nil, nil
}
