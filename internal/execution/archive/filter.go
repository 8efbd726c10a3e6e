package archive

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// filterWords takes 4 MiB. A segment at the peak of 1,000 transfers a second puts eight
	// ids in each word, and then about 3 new ids in 100 still go to the disk.
	filterWords = 1 << 19
	filterBits  = 5
	// pageWords is how much of a filter is made at a time, so that one of few ids costs little.
	pageWords = 1 << 10
	// filtersMax covers the two segments that a replay check reads.
	filtersMax = 2
)

// idFilter is a Bloom filter over one segment of the index of ids. Nearly every id that is looked
// for is new, and the store needs 16 µs to say so, since it asks each of its levels. This needs one
// word of memory. Bits are never cleared, so it can be wrong only by sending a reader to the disk.
type idFilter struct {
	segment uint64
	pages   [filterWords / pageWords]atomic.Pointer[[pageWords]atomic.Uint64]
}

// filterSlot takes its bits from the id itself, which is a hash. Grinding one buys a single disk read.
func filterSlot(id *wire.Hash) (word, mask uint64) {
	for _, b := range id[4 : 4+filterBits] {
		mask |= 1 << (b % 64)
	}
	// The leading bits pick the word, so that ids in order touch memory in order.
	return uint64(binary.BigEndian.Uint32(id[:])) * filterWords >> 32, mask
}

func (f *idFilter) add(id *wire.Hash) {
	word, mask := filterSlot(id)
	page := &f.pages[word/pageWords]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([pageWords]atomic.Uint64))
	}
	page.Load()[word%pageWords].Or(mask)
}

// idFilters holds the filters of the segments that were written last.
type idFilters struct {
	mu   sync.RWMutex
	held []*idFilter
}

func (fs *idFilters) get(segment uint64) *idFilter {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	for _, f := range fs.held {
		if f.segment == segment {
			return f
		}
	}
	return nil
}

// mayHold is true for a segment that has no filter.
func (fs *idFilters) mayHold(segment uint64, id *wire.Hash) bool {
	f := fs.get(segment)
	if f == nil {
		return true
	}
	word, mask := filterSlot(id)
	page := f.pages[word/pageWords].Load()
	return page != nil && page[word%pageWords].Load()&mask == mask
}

// PrepareFind makes look-ups of new ids cheap up to that time, as indexing a block of it would.
// Only the writer may call it.
func (a *Archive) PrepareFind(timeMs uint64) { a.filterFor(timeMs >> idSegmentBits) }

// filterFor returns a segment's filter, reading it from the index if need be. Only the writer calls
// it, and adds each id before committing it, so a filter always covers what the disk holds.
func (a *Archive) filterFor(segment uint64) *idFilter {
	if f := a.filters.get(segment); f != nil {
		return f
	}
	if a.filters.empty() && segment > 0 {
		a.readFilter(segment - 1) // Or for an hour after a start, every replay check would go to the disk.
	}
	return a.readFilter(segment)
}

func (fs *idFilters) empty() bool {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return len(fs.held) == 0
}

func (a *Archive) readFilter(segment uint64) *idFilter {
	f := &idFilter{segment: segment}
	a.scan(numberKey(tableIDs, segment), numberKey(tableIDs, segment+1), func(key, _ []byte) bool {
		f.add(idAt(key))
		return true
	})
	a.filters.mu.Lock()
	defer a.filters.mu.Unlock()
	a.filters.held = append(a.filters.held, f)
	a.filters.held = slices.Delete(a.filters.held, 0, max(0, len(a.filters.held)-filtersMax))
	return f
}
