package mempool

import (
	"iter"
	"math/bits"
)

const (
	chunkSlots = 512
	// keptChunks are never freed, so that the ordinary flow of transfers allocates nothing.
	keptChunks = 8
)

// A slot names an item of a slab. Zero names none.
type slot int32

// slab stores items that hold no pointers. The collector then has nothing to scan, where marking a
// backlog's hundreds of thousands of linked objects took a quarter of an engine's time. The lowest
// free slot is always used first, so the chunks above it empty as a backlog drains.
type slab[T any] struct {
	chunks    []*chunk[T] // Nil where all are free.
	firstOpen int         // No chunk below it has a free slot.
}

type chunk[T any] struct {
	items *[chunkSlots]T // Apart, so that it fills its pages exactly.
	used  [chunkSlots / 64]uint64
	count int
}

// at is valid until the slot is freed.
func (s *slab[T]) at(i slot) *T { return &s.chunks[(i-1)/chunkSlots].items[(i-1)%chunkSlots] }

// end is the highest slot that may be asked about.
func (s *slab[T]) end() slot { return slot(len(s.chunks) * chunkSlots) }

func (s *slab[T]) holds(i slot) bool {
	c, within := s.chunks[(i-1)/chunkSlots], (i-1)%chunkSlots
	return c != nil && c.used[within/64]>>(within%64)&1 == 1
}

func (s *slab[T]) put(item T) slot {
	for s.firstOpen < len(s.chunks) && s.chunks[s.firstOpen] != nil && s.chunks[s.firstOpen].count == chunkSlots {
		s.firstOpen++
	}
	if s.firstOpen == len(s.chunks) {
		s.chunks = append(s.chunks, nil)
	}
	if s.chunks[s.firstOpen] == nil {
		s.chunks[s.firstOpen] = &chunk[T]{items: new([chunkSlots]T)}
	}
	c, word := s.chunks[s.firstOpen], 0
	for ^c.used[word] == 0 {
		word++
	}
	bit := bits.TrailingZeros64(^c.used[word])
	c.used[word] |= 1 << bit
	c.count++
	c.items[word*64+bit] = item
	return slot(s.firstOpen*chunkSlots + word*64 + bit + 1)
}

func (s *slab[T]) free(i slot) {
	number, within := int(i-1)/chunkSlots, (i-1)%chunkSlots
	c := s.chunks[number]
	c.used[within/64] &^= 1 << (within % 64)
	if c.count--; c.count == 0 && number >= keptChunks {
		s.chunks[number] = nil
	}
	s.firstOpen = min(s.firstOpen, number)
}

// all yields in the order of memory. The caller may free the slot that it is given.
func (s *slab[T]) all() iter.Seq2[slot, *T] {
	return func(yield func(slot, *T) bool) {
		for number, c := range s.chunks {
			if c == nil {
				continue
			}
			for word, used := range c.used {
				for ; used != 0; used &= used - 1 {
					within := word*64 + bits.TrailingZeros64(used)
					if !yield(slot(number*chunkSlots+within+1), &c.items[within]) {
						return
					}
				}
			}
		}
	}
}

// list is a doubly linked list of slots, whose links live in their items.
type list struct{ first, last slot }

type links struct{ previous, next slot }

func (l *list) pushBack(i slot, linksOf func(slot) *links) {
	*linksOf(i) = links{previous: l.last}
	if l.last == 0 {
		l.first = i
	} else {
		linksOf(l.last).next = i
	}
	l.last = i
}

func (l *list) pushFront(i slot, linksOf func(slot) *links) {
	*linksOf(i) = links{next: l.first}
	if l.first == 0 {
		l.last = i
	} else {
		linksOf(l.first).previous = i
	}
	l.first = i
}

func (l *list) remove(i slot, linksOf func(slot) *links) {
	at := *linksOf(i)
	if at.previous == 0 {
		l.first = at.next
	} else {
		linksOf(at.previous).next = at.next
	}
	if at.next == 0 {
		l.last = at.previous
	} else {
		linksOf(at.next).previous = at.previous
	}
}
