package archive

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// An id is a hash of its transfer's expiry, among other things. So a transfer can only repeat one of the same
// expiry, and the replay guard keeps a small filter for each span of expiries. Each is as large as its own ids
// need, and is dropped when its span has passed, so a check costs the same at any age and any rate.
// journal/a-guard-by-expiry.md has the other designs.
const (
	// spanBits makes a span of 4 s.
	spanBits = 12
	// filteredAfterMs keeps a filter for as long as clients and the mempool go on asking about its transfers.
	filteredAfterMs = 5 * 60 * 1000
	// A full layer has idsPerWord ids in each word, with filterBits set for each, and passes 4 new ids in 1,000.
	idsPerWord, filterBits = 4, 6
	layerIDsMin            = 512
)

// idFilter is a Bloom filter over the keys of one span of the index of expiries. Bits are never cleared, so it
// can be wrong only by sending a reader to the disk, and it serves frozen copies of the archive too.
type idFilter struct {
	// stored is how many rows the span had at the start. They are read when the filter is first used, and the
	// writer uses it before it changes any, so every reader would find the same ones.
	stored int
	read   sync.Once
	layers atomic.Pointer[[][]atomic.Uint64]
	// count is the ids added, and room is how many more the last layer takes. After read, they are the writer's.
	count, room int
}

// grow adds a layer for that many ids.
func (f *idFilter) grow(ids int) {
	var layers [][]atomic.Uint64
	if old := f.layers.Load(); old != nil {
		layers = slices.Clip(*old)
	}
	f.room = max(ids, layerIDsMin)
	layers = append(layers, make([]atomic.Uint64, f.room/idsPerWord))
	f.layers.Store(&layers)
}

func slotIn(layer []atomic.Uint64, hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(layer)))
	for i := range filterBits {
		mask |= 1 << (hash >> (6 * i) % 64)
	}
	return &layer[index], mask
}

// add takes the hash of a key. A filter that is full grows by half, or to the size that its neighbour has needed.
func (f *idFilter) add(hash uint64, neighbour *idFilter) {
	if f.room == 0 {
		wanted := f.count / 2
		if neighbour != nil {
			wanted = max(wanted, neighbour.count-f.count)
		}
		f.grow(wanted)
	}
	layers := *f.layers.Load()
	word, mask := slotIn(layers[len(layers)-1], hash)
	word.Or(mask)
	f.count, f.room = f.count+1, f.room-1
}

func (f *idFilter) mayHold(hash uint64) bool {
	layers := f.layers.Load()
	return layers != nil && slices.ContainsFunc(*layers, func(layer []atomic.Uint64) bool {
		word, mask := slotIn(layer, hash)
		return word.Load()&mask == mask
	})
}

// idFilters has a filter for each span, from the first on, in which the canonical chain has or has had a transfer.
// It is never changed, so a frozen archive keeps the one that it was made with.
type idFilters struct {
	first  uint64
	bySpan map[uint64]*idFilter
	seed   maphash.Seed // Or a payer could make ids that crowd one word.
}

func newFilters(first uint64, stored map[uint64]int) *idFilters {
	fs := &idFilters{first: first, bySpan: map[uint64]*idFilter{}, seed: maphash.MakeSeed()}
	for span, count := range stored {
		if span >= first {
			fs.bySpan[span] = &idFilter{stored: count}
		}
	}
	return fs
}

// firstSpanAt returns the first span that has a filter when the tip is of that time.
func firstSpanAt(tipMs uint64) uint64 { return (tipMs - min(tipMs, filteredAfterMs)) >> spanBits }

func (fs *idFilters) covers(expiresAtMs uint64) bool { return expiresAtMs>>spanBits >= fs.first }

func (fs *idFilters) hash(prefix *[16]byte) uint64 {
	return maphash.Comparable(fs.seed, binary.LittleEndian.Uint64(prefix[:]))
}

// filterOf returns a span's filter, ready for use, or nil if it has none.
func (a *Archive) filterOf(fs *idFilters, span uint64) *idFilter {
	f := fs.bySpan[span]
	if f != nil && f.stored > 0 {
		f.read.Do(func() { a.readFilter(fs, f, span) })
	}
	return f
}

// readFilter stops the node unless the span has as many rows as the tallies say. The replay guard and the verdict
// "expired" both rest on a row being absent, which a checksum cannot vouch for.
func (a *Archive) readFilter(fs *idFilters, f *idFilter, span uint64) {
	f.grow(f.stored)
	from, to := numberKey(tableExpiries, span<<spanBits), numberKey(tableExpiries, (span+1)<<spanBits)
	a.walk(a.in, from, to, func(row *pebble.Iterator) bool {
		key := expiryKeyAt(row.Key())
		f.add(fs.hash(&key.IDPrefix), nil)
		return true
	})
	if f.count != f.stored {
		a.corrupt(fmt.Errorf("the index of expiries has %d rows from time %d, and should have %d", f.count, span<<spanBits, f.stored))
	}
}

// mayHold is false only for a key that the canonical chain lacks. The filters must cover its expiry.
func (a *Archive) mayHold(fs *idFilters, key *ledger.ExpiryKey) bool {
	f := a.filterOf(fs, key.AtMs>>spanBits)
	return f != nil && f.mayHold(fs.hash(&key.IDPrefix))
}

// filter adds sorted rows to the filters, before they are committed, and drops the spans that have passed at a time.
func (a *Archive) filter(rows []expiring, ids []wire.Hash, tipMs uint64) {
	old := a.filters.Load()
	fs := &idFilters{first: max(old.first, firstSpanAt(tipMs)), bySpan: maps.Clone(old.bySpan), seed: old.seed}
	if fs.first > old.first {
		maps.DeleteFunc(fs.bySpan, func(span uint64, _ *idFilter) bool { return span < fs.first })
	}
	for span, own := range bySpan(rows) {
		if span < fs.first {
			continue
		}
		f := a.filterOf(fs, span)
		if f == nil {
			f = new(idFilter)
			fs.bySpan[span] = f
		}
		neighbour := fs.bySpan[span-1]
		if neighbour != nil && neighbour.stored > 0 {
			neighbour = &idFilter{count: neighbour.stored} // A reader may be filling it.
		}
		for _, row := range own {
			f.add(fs.hash((*[16]byte)(ids[row.index][:])), neighbour)
		}
	}
	a.filters.Store(fs)
}
