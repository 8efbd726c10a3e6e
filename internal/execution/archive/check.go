package archive

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// segmentBits makes a segment of 2^22 ms, 70 minutes: just over a transfer's longest life.
const segmentBits = 22

// CheckIDs stops the node unless the index of expiries has a row for every transfer that the canonical headers
// count from time fromMs to toMs, and no other. For a transfer that expired some minutes ago, the verdict "expired"
// rests on a row being absent there, which a checksum cannot vouch for.
//
// A segment is checked once in a process's life: Pebble decides which files it has only at a start, and
// after that its checksums suffice. That takes a tenth of a second at 100 transfers a second, and needs no
// lock. [Archive.FindExpiring] does it unasked, so this is for a caller who would rather pay sooner.
func (a *Archive) CheckIDs(fromMs, toMs uint64) {
	for segment := range a.toCheck(fromMs, toMs) {
		check, found := a.checked.Load(segment)
		if !found {
			check, _ = a.checked.LoadOrStore(segment, a.checkOnce(segment))
		}
		if run, pending := check.(func()); pending {
			run()
			a.checked.Store(segment, true)
		}
	}
}

// IDsChecked reports whether [Archive.CheckIDs] would return at once.
func (a *Archive) IDsChecked(fromMs, toMs uint64) bool {
	for segment := range a.toCheck(fromMs, toMs) {
		if check, _ := a.checked.Load(segment); check != true {
			return false
		}
	}
	return true
}

// toCheck yields the segments that a search for a transfer which expires at toMs depends on.
func (a *Archive) toCheck(fromMs, toMs uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if a.filters.Load().covers(toMs) {
			return
		}
		for segment := fromMs >> segmentBits; segment <= toMs>>segmentBits && yield(segment); {
			segment++
		}
	}
}

func (a *Archive) checkOnce(segment uint64) func() {
	return sync.OnceFunc(func() {
		at := moment{archive: a, snapshot: a.db.NewSnapshot()}
		defer func() { a.must(at.snapshot.Close()) }()
		if err := at.checkSegment(segment); err != nil {
			a.corrupt(fmt.Errorf("segment %d of the index of transfers: %w", segment, err))
		}
	})
}

// moment reads the archive as one commit left it.
type moment struct {
	archive  *Archive
	snapshot *pebble.Snapshot
}

func (m moment) checkSegment(segment uint64) error {
	var meta Meta
	if !m.load([]byte{tableMeta}, &meta) {
		return nil // No block has been made canonical yet.
	}
	first, lacking, err := m.transferCounts(&meta, segment)
	if err != nil {
		return err
	}
	// The rows of a segment's blocks lie among those of their neighbours.
	from, to := numberKey(tableExpiries, segment<<segmentBits), numberKey(tableExpiries, (segment+1)<<segmentBits+ledger.LifetimeMaxMs)
	old, err := compat.LoadRowIndex(m.archive.db, m.snapshot, compat.Extent{First: meta.From, Last: math.MaxUint64})
	m.archive.must(err)
	m.archive.walk(m.snapshot, from, to, func(row *pebble.Iterator) bool {
		value, failure := row.ValueAndErr()
		m.archive.must(failure)
		// A halved row outlives its block, which may have been pruned and then fetched again.
		if at := expiryAt(row.Key(), value); at.height-first < uint64(len(lacking)) && at.halved == old.Has(at.height) {
			lacking[at.height-first]--
		}
		return true
	})
	for i := 0; i < len(lacking) && err == nil; i++ {
		if lacking[i] != 0 {
			err = fmt.Errorf("it is out by %d for the block at height %d", lacking[i], first+uint64(i))
		}
	}
	return err
}

// transferCounts returns how many transfers each canonical block of a segment has, from height first on.
func (m moment) transferCounts(meta *Meta, segment uint64) (first uint64, counts []int64, err error) {
	var tip Record
	if !m.load(headerKey(meta.Tip), &tip) {
		return 0, nil, errors.New("the tip is missing")
	}
	segmentAt := func(height uint64) (uint64, uint32) {
		header, failure := m.headerAt(height)
		if failure != nil {
			err = failure
		}
		return header.TimeMs >> segmentBits, header.TransferCount
	}
	first = meta.From + uint64(sort.Search(int(tip.Header.Height+1-meta.From), func(i int) bool {
		at, _ := segmentAt(meta.From + uint64(i))
		return at >= segment
	}))
	for height := first; height <= tip.Header.Height && err == nil; height++ {
		at, count := segmentAt(height)
		if at != segment {
			break
		}
		counts = append(counts, int64(count))
	}
	return first, counts, err
}

func (m moment) headerAt(height uint64) (ledger.Header, error) {
	var hash wire.Hash
	var record Record
	copy(hash[:], m.read(numberKey(tableChain, height)))
	if !m.load(headerKey(hash), &record) || record.Header.Ref() != (ledger.Ref{Height: height, Hash: hash}) {
		return ledger.Header{}, fmt.Errorf("the header at height %d is missing", height)
	}
	return record.Header, nil
}

func (m moment) read(key []byte) []byte {
	value, err := m.archive.db.ReadIn(m.snapshot, key)
	m.archive.must(err)
	return value
}

func (m moment) load(key []byte, into any) bool {
	value := m.read(key)
	if value != nil {
		m.archive.decode(value, into)
	}
	return value != nil
}
