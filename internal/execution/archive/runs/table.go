package runs

import (
	"crypto/aes"
	"math/bits"
	"slices"
	"sync/atomic"
)

const (
	tableEntriesMin = 1 << 10
	// chainEntries is a full table's mean. With shorter chains, most additions would miss the processor's cache.
	chainEntries = 4
)

// A table is a run in memory: a hash table with chains, for one writer and any number of readers. It takes whole blocks
// in the order of their heights, up or down. A reader ignores the heights outside its own stretch, and so those that came later.
type table struct {
	entries []Entry
	// heads and next hold places in entries, plus one. A chain has the newest first.
	heads     []atomic.Uint32
	next      []uint32
	shift     int
	downwards bool
	count     int // The writer's.
}

func newTable(room int, downwards bool) *table {
	chainBits := bits.Len(uint((room - 1) / chainEntries))
	return &table{
		entries: make([]Entry, room), next: make([]uint32, room), heads: make([]atomic.Uint32, 1<<chainBits),
		shift: 64 - chainBits, downwards: downwards,
	}
}

func (t *table) insert(e *Entry) *Entry {
	head, at := &t.heads[e.high>>t.shift], t.count
	t.entries[at], t.next[at], t.count = *e, head.Load(), at+1
	head.Store(uint32(t.count))
	return &t.entries[at]
}

// copyOf returns a table with that much room, and the entries of a stretch.
func (t *table) copyOf(within Stretch, room int) *table {
	copied := newTable(room, t.downwards)
	for i := range t.entries[:t.count] {
		if within.Has(t.entries[i].Height) {
			copied.insert(&t.entries[i])
		}
	}
	return copied
}

// search visits, lowest first, the entries that have the key of from, at its height and up to last.
func (t *table) search(from *Entry, last uint64, visit func(Entry) bool) (more bool) {
	found := make([]uint32, 0, 64)
	for at := t.heads[from.high>>t.shift].Load(); at != 0; at = t.next[at-1] {
		e := &t.entries[at-1]
		if e.Height < from.Height && !t.downwards {
			break
		} else if from.Height <= e.Height && e.Height <= last && e.sameKey(from) {
			found = append(found, at-1)
		}
	}
	if !t.downwards {
		slices.Reverse(found)
	}
	return !slices.ContainsFunc(found, func(at uint32) bool { return !visit(t.entries[at]) })
}

// sorted returns the places of a table's entries of some stretch, in order and in the low 32 bits, and how many are ids.
// Keys are even, so it deals them out by their first bits, in the order of their heights. Little is then left to sort.
func sorted(entries []Entry, within Stretch, downwards bool) (order []uint64, ids uint64) {
	pileBits := bits.Len(uint(len(entries)))
	starts, shift := make([]uint32, 1<<pileBits+1), 64-pileBits
	for i := range entries {
		if e := &entries[i]; within.Has(e.Height) {
			if starts[e.high>>shift+1]++; e.isID() {
				ids++
			}
		}
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	// With the first bits of its key beside each place, the sort seldom has to look at an entry.
	dealt := make([]uint64, starts[len(starts)-1])
	for i := range entries {
		if downwards {
			i = len(entries) - 1 - i
		}
		if e := &entries[i]; within.Has(e.Height) {
			start := &starts[e.high>>shift]
			dealt[*start], *start = e.high>>32<<32|uint64(i), *start+1
		}
	}
	before := func(a, b uint64) bool {
		return a>>32 < b>>32 || a>>32 == b>>32 && entries[uint32(a)].before(&entries[uint32(b)])
	}
	for i := range dealt {
		for j := i; j > 0 && before(dealt[j], dealt[j-1]); j-- {
			dealt[j], dealt[j-1] = dealt[j-1], dealt[j]
		}
	}
	return dealt, ids
}

// A Block is what the index is told of one.
type Block struct {
	Height, TimeMs uint64
	// NamesMax is at least the number of names that List adds.
	NamesMax int
	// List is called once.
	List func(*Adder)
}

// An Adder takes the names of one block.
type Adder struct {
	table   *table
	hasher  *hasher
	height  uint64
	start   uint32 // The entries before this place are of other blocks.
	scratch [aes.BlockSize]byte
}

// Add returns the block's one entry for a name. The caller may set its value until List returns.
func (a *Adder) Add(space Space, name *[32]byte) *Entry {
	e := a.hasher.entry(space, name, a.height, &a.scratch)
	if added := a.find(&e); added != nil {
		return added
	}
	return a.table.insert(&e)
}

// Added returns the entry that Add has made for a name, or nil.
func (a *Adder) Added(space Space, name *[32]byte) *Entry {
	e := a.hasher.entry(space, name, a.height, &a.scratch)
	return a.find(&e)
}

func (a *Adder) find(e *Entry) *Entry {
	t := a.table
	for at := t.heads[e.high>>t.shift].Load(); at > a.start; at = t.next[at-1] {
		if t.entries[at-1].sameKey(e) {
			return &t.entries[at-1]
		}
	}
	return nil
}

// Entries returns the block's so far, in the order in which they were added.
func (a *Adder) Entries() []Entry { return a.table.entries[a.start:a.table.count] }
