package mempool

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// A table maps keys that are already secret hashes, by linear probing. A node wakes with cold caches, and a look-up in
// one of Go's maps then misses two or three times, each after the last. Here it misses once, and [Pool.warm] has the
// misses of a whole batch overlap. The zero table is empty.
type table[V any] struct {
	cells []cell[V] // At most three quarters are in use. It grows by half, and so takes less memory than a map.
	count int
}

// A cell's key has its lowest bit set, so zero marks a free one. Keys that differ only there count as equal.
type cell[V any] struct {
	keyBytes [8]byte // A number would pad a slot's cell from 12 bytes to 16.
	value    V
}

func (c *cell[V]) key() uint64 { return binary.LittleEndian.Uint64(c.keyBytes[:]) }

const tableCellsMin = 256

func (t *table[V]) home(key uint64) int {
	at, _ := bits.Mul64(key|1, uint64(len(t.cells)))
	return int(at)
}

// wrap takes a place that is less than one turn out of range.
func (t *table[V]) wrap(at int) int {
	if at < 0 {
		return at + len(t.cells)
	} else if at >= len(t.cells) {
		return at - len(t.cells)
	}
	return at
}

// place returns the cell that has the key, or else the free one where it belongs.
func (t *table[V]) place(key uint64) int {
	at := t.home(key)
	for t.cells[at].key() != 0 && t.cells[at].key() != key|1 {
		at = t.wrap(at + 1)
	}
	return at
}

func (t *table[V]) get(key uint64) (value V, found bool) {
	if t.count == 0 {
		return value, false
	}
	c := &t.cells[t.place(key)]
	return c.value, c.key() != 0
}

// at returns zero for a key that the table lacks.
func (t *table[V]) at(key uint64) V {
	value, _ := t.get(key)
	return value
}

// warm reads the first cell of a look-up. No branch depends on what it finds, so the processor goes on to the next meanwhile.
func (t *table[V]) warm(key uint64) uint64 {
	if t.count == 0 {
		return 0
	}
	return t.cells[t.home(key)].key()
}

func (t *table[V]) put(key uint64, value V) {
	if 4*t.count >= 3*len(t.cells) {
		old := t.cells
		t.cells = make([]cell[V], max(len(old)*3/2, tableCellsMin))
		for _, c := range old {
			if c.key() != 0 {
				t.cells[t.place(c.key())] = c
			}
		}
	}
	c := &t.cells[t.place(key)]
	if c.key() == 0 {
		t.count++
	}
	binary.LittleEndian.PutUint64(c.keyBytes[:], key|1)
	c.value = value
}

// delete moves later cells back into the hole, so that no look-up stops short at it (Knuth's algorithm R).
func (t *table[V]) delete(key uint64) {
	if _, found := t.get(key); !found {
		return
	}
	hole := t.place(key)
	for at := t.wrap(hole + 1); t.cells[at].key() != 0; at = t.wrap(at + 1) {
		if t.wrap(at-t.home(t.cells[at].key())) >= t.wrap(at-hole) {
			t.cells[hole], hole = t.cells[at], at
		}
	}
	t.cells[hole], t.count = cell[V]{}, t.count-1
}

func (t *table[V]) clear() {
	clear(t.cells)
	t.count = 0
}

// valuesFrom yields every value, beginning where that key would be.
func (t *table[V]) valuesFrom(key uint64) iter.Seq[V] {
	return func(yield func(V) bool) {
		for i := range t.cells {
			if c := &t.cells[t.wrap(t.home(key)+i)]; c.key() != 0 && !yield(c.value) {
				return
			}
		}
	}
}
