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
	tableExtent    = 'M' // -> Extent, once the index is closed

	idSegmentBits, defaultVolumeBits, hintBytes = 22, 10, 8
	// uncatalogued is how many segments are asked one by one, rather than through the catalogue.
	uncatalogued = 3
)

// An Extent is the canonical blocks from height First to Last, none of which is later than UntilMs.
type Extent struct{ First, Last, UntilMs uint64 }

// RowIndex is the indexes of ids and accounts that "engine/10" and "engine/11" keep as rows of the store. Years of them
// are too many to convert at a start. So the migration only closes the index to new blocks, and it answers for its own until
// those are pruned or undone. That shortens the extent, and rows outside it are ignored.
type RowIndex struct {
	Extent
	// IsOpen says that the store is still of [RowsEngineFormat], and so that every canonical block must be here.
	IsOpen       bool
	db           *disk.DB
	volumeBits   uint8
	catalogueEnd uint64 // The first segment that the catalogue may lack.
	denseBelow   uint64 // No block from this height on is in tableDense.
}

var noExtent = Extent{First: 1}

// LoadRowIndex finds the rows in a snapshot of a store, whose canonical chain has that extent.
func LoadRowIndex(db *disk.DB, in pebble.Reader, chain Extent) (RowIndex, error) {
	closed, err := db.IsExtended(in)
	x := RowIndex{Extent: chain, IsOpen: !closed, db: db, volumeBits: defaultVolumeBits}
	if err == nil && closed {
		var extent []byte
		if extent, err = db.ReadIn(in, []byte{tableExtent}); extent == nil {
			x.Extent = noExtent
		} else if failure := wire.Unmarshal(extent, &x.Extent); failure != nil {
			err = db.Corrupt(failure)
		}
	}
	if err != nil || !x.Exists() {
		return x, err
	}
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
			x.denseBelow = (numberAt(rows.Key()) + 1) << dense.bits
		}
	})
	return x, errors.Join(bitsErr, markErr, err)
}

// Exists is false while the index has no block.
func (x *RowIndex) Exists() bool { return x.First <= x.Last }

// Has reports whether the rows answer for the block at a height.
func (x *RowIndex) Has(height uint64) bool { return x.First <= height && height <= x.Last }

// Closed adds the migration to a batch. Earlier releases refuse the store from then on.
func (x RowIndex) Closed(batch *pebble.Batch) (RowIndex, error) {
	if x.IsOpen = false; x.Exists() {
		x.db.Logger().Info("migrated the store; earlier releases will no longer open it", "dir", x.db.Path(""))
	}
	return x, errors.Join(x.db.Extend(batch), x.saveExtent(batch))
}

func (x *RowIndex) saveExtent(batch *pebble.Batch) error {
	if x.IsOpen || !x.Exists() {
		return nil
	}
	return batch.Set([]byte{tableExtent}, wire.MustMarshal(&x.Extent), nil)
}

// Narrowed adds to a batch the loss of the blocks outside some heights.
func (x RowIndex) Narrowed(batch *pebble.Batch, first, last uint64) (_ RowIndex, err error) {
	if !x.Exists() || first <= x.First && x.Last <= last {
		return x, nil
	} else if x.First, x.Last = max(x.First, first), min(x.Last, last); x.Exists() {
		return x, x.saveExtent(batch)
	}
	for _, table := range []byte{tableIDs, tableCatalogue, tableMark, tableVolume, tableSparse, tableDense, tableExtent} {
		err = errors.Join(err, batch.DeleteRange([]byte{table}, []byte{table + 1}, nil))
	}
	return RowIndex{Extent: noExtent, IsOpen: x.IsOpen, db: x.db, volumeBits: defaultVolumeBits}, err
}

// With adds to a batch the rows of a block of the retired rules, none of which is dense. The index must be open.
func (x RowIndex) With(
	batch *pebble.Batch, block *ledger.Block, ids []wire.Hash, before map[ledger.Address]ledger.Amount,
) (_ RowIndex, err error) {
	header, segment := &block.Header, block.Header.TimeMs>>idSegmentBits
	for i := range ids {
		place := Place{header.Height, uint32(i), block.Body.Outcomes[i]}
		if err = errors.Join(err, batch.Set(idKey(segment, &ids[i]), wire.MustMarshal(&place), nil)); segment <= x.catalogueEnd {
			hint := binary.BigEndian.AppendUint16(hintPrefix(segment>>x.volumeBits, &ids[i]), uint16(segment&(1<<x.volumeBits-1)))
			err = errors.Join(err, batch.Set(hint, nil, nil))
		}
	}
	for _, address := range block.Accounts() {
		var value []byte
		if balance, changed := before[address]; changed {
			value = binary.LittleEndian.AppendUint64(nil, uint64(balance))
		}
		err = errors.Join(err, batch.Set(sparse.appendKey(nil, &address, header.Height), value, nil))
	}
	if !x.Exists() {
		x.First, x.Last = header.Height, header.Height
	}
	x.Extent = Extent{min(x.First, header.Height), max(x.Last, header.Height), max(x.UntilMs, header.TimeMs)}
	return x, err
}

// Remove adds to a batch the deletion of a block's rows, which an open index cannot leave behind.
func (x *RowIndex) Remove(batch *pebble.Batch, block *ledger.Block, ids []wire.Hash) (err error) {
	for i := range ids {
		err = errors.Join(err, batch.Delete(idKey(block.Header.TimeMs>>idSegmentBits, &ids[i]), nil))
	}
	for _, address := range block.Accounts() {
		if err = errors.Join(err, batch.Delete(sparse.appendKey(nil, &address, block.Header.Height), nil)); block.Header.Height < x.denseBelow {
			err = errors.Join(err, batch.Delete(dense.appendKey(nil, &address, block.Header.Height), nil))
		}
	}
	return err
}

func idKey(segment uint64, id *wire.Hash) []byte {
	return append(numberKey(tableIDs, segment), id[:]...)
}

func hintPrefix(volume uint64, id *wire.Hash) []byte {
	return append(numberKey(tableCatalogue, volume), id[:hintBytes]...)
}

// An accountTable has a row for each account of each block, in segments of so many bits of heights.
type accountTable struct{ table, bits uint8 }

var sparse, dense = accountTable{tableSparse, 12}, accountTable{tableDense, 5}

func (t accountTable) from(height uint64) []byte { return numberKey(t.table, height>>t.bits) }

func (t accountTable) appendKey(key []byte, address *ledger.Address, height uint64) []byte {
	key = append(binary.BigEndian.AppendUint64(append(key, t.table), height>>t.bits), address[:]...)
	return binary.BigEndian.AppendUint16(key, uint16(height&(1<<t.bits-1)))
}

// KeysFrom returns, for each table, the first key that can be of a block or of a later one.
func (x *RowIndex) KeysFrom(header *ledger.Header) [][]byte {
	if !x.Exists() {
		return nil
	}
	segment := header.TimeMs >> idSegmentBits
	return [][]byte{
		numberKey(tableIDs, segment), numberKey(tableCatalogue, segment>>x.volumeBits),
		sparse.from(header.Height), dense.from(header.Height),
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
		row, failure := x.db.ReadIn(in, idKey(segment, &id))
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
		prefix := hintPrefix(volume-1, &id)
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
	if first, last = max(first, x.First), min(last, x.Last); first > last {
		return 0, nil
	}
	small := touches{accountTable: sparse, address: address, next: first, last: last}
	large := touches{accountTable: dense, address: address, next: first, last: last}
	if small.open(in); first < x.denseBelow {
		large.open(in)
	}
	for small.found || large.found {
		lower := &small
		if !small.found || large.found && large.Height < small.Height {
			lower = &large
		}
		if !visit(lower.Touch) {
			break
		}
		lower.advance()
	}
	return large.passed, errors.Join(small.close(), large.close())
}

// touches reads one table's blocks for an account, in order.
type touches struct {
	Touch
	found bool
	accountTable
	address    *ledger.Address
	next, last uint64
	rows       *pebble.Iterator
	key        []byte
	passed     int // Segments.
	err        error
}

func (t *touches) open(in pebble.Reader) {
	t.rows, t.err = in.NewIter(&pebble.IterOptions{
		LowerBound: t.from(t.next), UpperBound: numberKey(t.table, t.last>>t.bits+1),
	})
	if t.err == nil {
		t.advance()
	}
}

func (t *touches) advance() {
	for t.found = false; t.next <= t.last; t.passed++ {
		if t.key = t.appendKey(t.key[:0], t.address, t.next); !t.rows.SeekGE(t.key) {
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
