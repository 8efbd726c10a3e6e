package compat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The first bytes of the keys of a [RowIndex]. Numbers in keys are big-endian.
const (
	tableIDs       = 'I' // segment of time, id -> height, index, outcome
	tableCatalogue = 'D' // volume, start of id, segment in volume -> nothing
	tableMark      = 'Y' // -> the first key of the ids that the catalogue lacks
	tableVolume    = 'S' // -> how many bits of a segment's number are within a volume
	tableSparse    = 'A' // segment of heights, address, height in segment -> balance before, or nothing if unchanged
	tableDense     = 'G' // the same for large blocks, in shorter segments
	tableExtent    = 'M' // -> Extent. The migration adds it.

	idSegmentBits, sparseSegmentBits, denseSegmentBits = 22, 12, 5
	defaultVolumeBits, hintBytes                       = 10, 8
	// uncatalogued is how many segments are asked one by one, rather than through the catalogue.
	uncatalogued = 3
)

// An Extent is the canonical blocks from height First to Last, none of which is later than UntilMs.
type Extent struct{ First, Last, UntilMs uint64 }

// RowIndex is the indexes of ids and accounts that "engine/10" and "engine/11" kept as rows of the store. Years of them
// are too many to convert at a start, so they answer for their blocks until those are pruned or undone. That only shortens
// the extent, and rows outside it are ignored. The zero value is that of a store which has none.
type RowIndex struct {
	Extent
	db           *disk.DB // Nil if there are none.
	volumeBits   uint8
	catalogueEnd uint64 // The first segment that the catalogue may lack.
	denseBelow   uint64 // No block from this height on is in tableDense.
}

// LoadRowIndex finds a store's rows. Just after the migration their extent is endless, and must be narrowed to the chain's.
func LoadRowIndex(db *disk.DB, in pebble.Reader) (x RowIndex, err error) {
	extent, err := db.ReadIn(in, []byte{tableExtent})
	if extent == nil {
		return x, err
	} else if err := wire.Unmarshal(extent, &x.Extent); err != nil {
		return x, db.Corrupt(err)
	}
	x.db, x.volumeBits = db, defaultVolumeBits
	bits, bitsErr := db.ReadIn(in, []byte{tableVolume})
	if len(bits) == 1 {
		x.volumeBits = bits[0]
	}
	mark, markErr := db.ReadIn(in, []byte{tableMark})
	if mark != nil {
		x.catalogueEnd = numberAt(mark)
	}
	err = walk(in, []byte{tableDense}, []byte{tableDense + 1}, func(rows *pebble.Iterator) {
		if rows.Last() {
			x.denseBelow = (numberAt(rows.Key()) + 1) << denseSegmentBits
		}
	})
	return x, errors.Join(bitsErr, markErr, err)
}

// Exists is false once no block is left.
func (x *RowIndex) Exists() bool { return x.db != nil }

// Has reports whether the rows answer for the block at a height.
func (x *RowIndex) Has(height uint64) bool {
	return x.Exists() && x.First <= height && height <= x.Last
}

// Narrowed adds to a batch the loss of the blocks outside an extent.
func (x *RowIndex) Narrowed(batch *pebble.Batch, to Extent) (next RowIndex, err error) {
	next = *x
	next.Extent = Extent{max(x.First, to.First), min(x.Last, to.Last), min(x.UntilMs, to.UntilMs)}
	if !x.Exists() || next.Extent == x.Extent {
		return *x, nil
	} else if next.First <= next.Last {
		return next, batch.Set([]byte{tableExtent}, wire.MustMarshal(&next.Extent), nil)
	}
	for _, table := range []byte{tableIDs, tableCatalogue, tableMark, tableVolume, tableSparse, tableDense, tableExtent} {
		err = errors.Join(err, batch.DeleteRange([]byte{table}, []byte{table + 1}, nil))
	}
	return RowIndex{}, err
}

// KeysFrom returns, for each table, the first key that can be of a block or of a later one.
func (x *RowIndex) KeysFrom(header *ledger.Header) [][]byte {
	if !x.Exists() {
		return nil
	}
	segment := header.TimeMs >> idSegmentBits
	return [][]byte{
		numberKey(tableIDs, segment), numberKey(tableCatalogue, segment>>x.volumeBits),
		numberKey(tableSparse, header.Height>>sparseSegmentBits), numberKey(tableDense, header.Height>>denseSegmentBits),
	}
}

// A Place is where a transfer was included, and to what effect.
type Place struct {
	Height  uint64
	Index   uint32
	Outcome ledger.Outcome
}

// Find looks for a transfer in the blocks from time fromMs to toMs, as a snapshot has them. It may look a little wider.
func (x *RowIndex) Find(in pebble.Reader, id wire.Hash, fromMs, toMs uint64) (place Place, found bool, err error) {
	if !x.Exists() || fromMs > x.UntilMs {
		return place, false, nil
	}
	holds := func(segment uint64) bool {
		row, failure := x.db.ReadIn(in, append(numberKey(tableIDs, segment), id[:]...))
		if row != nil {
			failure = wire.Unmarshal(row, &place)
		}
		err = errors.Join(err, failure)
		return row != nil && x.Has(place.Height)
	}
	first, end := fromMs>>idSegmentBits, min(toMs, x.UntilMs)>>idSegmentBits+1
	direct := first
	if end > first+uncatalogued { // A replay check is never so wide, and so never depends on the catalogue.
		direct = min(end, max(first, x.catalogueEnd))
	}
	for segment := end; segment > direct && !found; segment-- {
		found = holds(segment - 1)
	}
	for volume := direct>>x.volumeBits + 1; direct > first && volume > first>>x.volumeBits && !found; volume-- {
		prefix := append(numberKey(tableCatalogue, volume-1), id[:hintBytes]...)
		failure := walk(in, prefix, slices.Concat(prefix, []byte{0xFF}), func(hints *pebble.Iterator) {
			for more := hints.First(); more && !found; more = hints.Next() {
				segment := (volume-1)<<x.volumeBits | uint64(binary.BigEndian.Uint16(hints.Key()[len(prefix):]))
				found = first <= segment && segment < direct && holds(segment)
			}
		})
		err = errors.Join(err, failure)
	}
	return place, found, err
}

// HasPrefix reports whether the block of that time, or one near it, has a transfer whose id begins so.
func (x *RowIndex) HasPrefix(in pebble.Reader, prefix []byte, timeMs uint64) (found bool, err error) {
	first := append(numberKey(tableIDs, timeMs>>idSegmentBits), prefix...)
	end := slices.Concat(first, bytes.Repeat([]byte{0xFF}, len(wire.Hash{})))
	err = walk(in, first, end, func(rows *pebble.Iterator) { found = rows.First() })
	return found, err
}

// A Touch is a block that names an account.
type Touch struct {
	Height uint64
	// Changed says that the block is known to have moved the balance away from Before.
	Changed bool
	Before  ledger.Amount
}

// Touches visits the blocks from height first to last that name an account, until visit returns false. It returns how
// many short segments it has asked, each of which cost a read.
func (x *RowIndex) Touches(in pebble.Reader, address *ledger.Address, first, last uint64, visit func(Touch) bool) (reads int, err error) {
	if first, last = max(first, x.First), min(last, x.Last); !x.Exists() || first > last {
		return 0, nil
	}
	sparse := touches{table: tableSparse, bits: sparseSegmentBits, address: address, next: first, last: last}
	dense := touches{table: tableDense, bits: denseSegmentBits, address: address, next: first, last: last}
	if sparse.open(in); first < x.denseBelow {
		dense.open(in)
	}
	for sparse.found || dense.found {
		lower := &sparse
		if !sparse.found || dense.found && dense.Height < sparse.Height {
			lower = &dense
		}
		if !visit(lower.Touch) {
			break
		}
		lower.advance()
	}
	return dense.passed, errors.Join(sparse.close(), dense.close())
}

// touches reads one table's blocks for an account, in order.
type touches struct {
	Touch
	found       bool
	table, bits uint8
	address     *ledger.Address
	next, last  uint64
	rows        *pebble.Iterator
	key         []byte
	passed      int // Segments.
	err         error
}

func (t *touches) open(in pebble.Reader) {
	t.rows, t.err = in.NewIter(&pebble.IterOptions{
		LowerBound: numberKey(t.table, t.next>>t.bits), UpperBound: numberKey(t.table, t.last>>t.bits+1),
	})
	if t.err == nil {
		t.advance()
	}
}

func (t *touches) advance() {
	for t.found = false; t.next <= t.last; t.passed++ {
		t.key = append(binary.BigEndian.AppendUint64(append(t.key[:0], t.table), t.next>>t.bits), t.address[:]...)
		if t.key = binary.BigEndian.AppendUint16(t.key, uint16(t.next&(1<<t.bits-1))); !t.rows.SeekGE(t.key) {
			return
		}
		key := t.rows.Key()
		end := len(key) - 2
		if !bytes.HasPrefix(t.key, key[:end]) {
			t.next = max(numberAt(key), t.next>>t.bits+1) << t.bits
			continue
		}
		var value []byte
		value, t.err = t.rows.ValueAndErr()
		t.Touch = Touch{Height: numberAt(key)<<t.bits | uint64(binary.BigEndian.Uint16(key[end:])), Changed: len(value) > 0}
		if t.Changed {
			t.Before = ledger.Amount(binary.LittleEndian.Uint64(value))
		}
		t.next, t.found = t.Height+1, t.err == nil && t.Height <= t.last
		return
	}
}

func (t *touches) close() error {
	if t.rows == nil {
		return t.err
	}
	return errors.Join(t.err, t.rows.Close())
}

func walk(in pebble.Reader, from, to []byte, use func(*pebble.Iterator)) error {
	rows, err := in.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	use(rows)
	return rows.Close()
}

func numberKey(table byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 48), table), n)
}

func numberAt(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }
