package archive

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// BodiesTable is the store's [disk.Config].Replaceable: any peer can supply a body again.
	BodiesTable = tableBodies
	// partBytes is the most of a body in one row. When a checksum fails, Pebble searches for the flipped
	// bit in a time that grows with the square of the row's size: a minute for a whole full block.
	partBytes = 16 << 10
	// damagedMax bounds the list of bodies to fetch again. One that falls off it returns when it is next read.
	damagedMax = 256
)

// Block returns the whole block, which nobody may change. It returns nil if the block has been pruned, or if
// its body is damaged, and then [Archive.Damaged] lists it until [Batch.PutBlock] has stored it again.
func (a *Archive) Block(record *Record) *ledger.Block {
	if block, ok := a.blocks.Get(record.Hash); ok {
		return block.Block
	}
	block := a.UncachedBlock(record)
	if block != nil {
		a.cache(record.Hash, block)
	}
	return block
}

// UncachedBlock is [Archive.Block] for one that is read only once.
func (a *Archive) UncachedBlock(record *Record) *ledger.Block {
	if a.IsDamaged(record.Hash) {
		return nil
	}
	block, err := a.readBlock(record)
	if err != nil {
		// The record is read again, from the disk, because pruning may have run since the caller read it.
		if held, _ := a.db.Read(headerKey(record.Hash)); held != nil {
			a.damaged.Add(record.Hash, record)
			a.db.Logger().Warn("a stored block is damaged, and will be fetched again; check the disk",
				"block", record.Ref(), "error", err)
		}
		return nil
	}
	return block
}

func (a *Archive) readBlock(record *Record) (*ledger.Block, error) {
	block := &ledger.Block{Header: record.Header}
	encoded, err := a.readParts(bodyKey(record.Ref()))
	if err == nil {
		err = errors.Join(wire.Unmarshal(encoded, &block.Body), block.CheckBody())
	}
	return block, err
}

// Reread takes a block off the damaged list if it can be read now, since the disk's error may have passed.
func (a *Archive) Reread(hash wire.Hash) bool {
	record, listed := a.damaged.Peek(hash)
	if !listed {
		return true
	}
	_, err := a.readBlock(record)
	if err == nil {
		a.damaged.Remove(hash)
	}
	return err == nil
}

// readParts joins what [Batch.putParts] has stored. It fails only if a part's value cannot be read.
func (a *Archive) readParts(key []byte) (encoded []byte, err error) {
	rows, err := a.db.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: slices.Concat(key, []byte{0xFF})})
	a.must(err)
	for more := rows.First(); more && err == nil; {
		var part []byte
		if part, err = disk.ReplaceableValue(rows); err == nil {
			encoded, more = append(encoded, part...), rows.Next()
		}
	}
	if closed := rows.Close(); err == nil {
		a.must(closed)
	}
	return encoded, err
}

// IsDamaged reports whether a block's body has been found damaged, and not yet replaced.
func (a *Archive) IsDamaged(hash wire.Hash) bool { return a.damaged.Contains(hash) }

// Damaged lists the blocks whose bodies are to be fetched again.
func (a *Archive) Damaged() []*Record { return a.damaged.Values() }

func (b *Batch) putParts(key, whole []byte) {
	var number uint16
	for part := range slices.Chunk(whole, partBytes) {
		b.set(binary.BigEndian.AppendUint16(key, number), part)
		number++
	}
}

// encodings holds the memory in which bodies are encoded.
var encodings = sync.Pool{New: func() any { return new([]byte) }}

// LendEncoded calls use with a body in SSZ, which lasts until that returns.
func LendEncoded(body *ledger.Body, use func(encoded []byte)) {
	encoded := encodings.Get().(*[]byte)
	defer encodings.Put(encoded)
	*encoded = wire.MustAppend((*encoded)[:0], body)
	use(*encoded)
}

func (b *Batch) putBody(ref ledger.Ref, encoded []byte) {
	b.putParts(bodyKey(ref), encoded)
	b.afterCommit = append(b.afterCommit, func() { b.archive.damaged.Remove(ref.Hash) })
}

func (b *Batch) deleteBody(ref ledger.Ref) {
	first, end := bodySpan(ref)
	b.archive.walk(b.archive.db, first, end, func(row *pebble.Iterator) bool {
		b.delete(row.Key())
		return true
	})
}

// bodySpan bounds the keys of a body's parts.
func bodySpan(ref ledger.Ref) (first, end []byte) { return bodyKey(ref), append(bodyKey(ref), 0xFF) }
