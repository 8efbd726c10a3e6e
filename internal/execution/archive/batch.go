package archive

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Batch is a set of changes that reach the disk together or not at all.
type Batch struct {
	archive *Archive
	writes  *pebble.Batch
	// afterCommit keeps the caches from running ahead of the disk.
	afterCommit []func()
}

// NewBatch starts a batch, which must end with Commit or CommitWith.
func (a *Archive) NewBatch() *Batch { return &Batch{archive: a, writes: a.db.NewBatch()} }

// Commit applies the batch without waiting for the disk; see [Archive.Sync].
func (b *Batch) Commit() {
	b.CommitWith(func(writes *pebble.Batch) error { return writes.Commit(pebble.NoSync) })
}

// CommitWith lets the state add its own writes, and commit.
func (b *Batch) CommitWith(commit func(*pebble.Batch) error) {
	b.archive.must(commit(b.writes))
	b.archive.must(b.writes.Close())
	for _, update := range b.afterCommit {
		update()
	}
}

// SetMeta replaces the store's [Meta].
func (b *Batch) SetMeta(meta *Meta) { b.set([]byte{tableMeta}, wire.MustMarshal(meta)) }

// PutBlock stores a block of any fork.
func (b *Batch) PutBlock(record *Record, block *ledger.Block) {
	b.PutRecord(record)
	b.set(bodyKey(record.Ref()), wire.MustMarshal(&block.Body))
	b.afterCommit = append(b.afterCommit, func() { b.archive.blocks.Add(record.Hash, block) })
}

// PutRecord replaces the record of a stored block.
func (b *Batch) PutRecord(record *Record) {
	b.set(headerKey(record.Hash), wire.MustMarshal(record))
	b.afterCommit = append(b.afterCommit, func() { b.archive.records.Add(record.Hash, record) })
}

// DeleteBlock forgets a block that is not linked.
func (b *Batch) DeleteBlock(ref ledger.Ref) {
	b.delete(headerKey(ref.Hash))
	b.delete(bodyKey(ref))
	b.afterCommit = append(b.afterCommit, func() {
		b.archive.records.Remove(ref.Hash)
		b.archive.blocks.Remove(ref.Hash)
	})
}

// Link adds a block's hash after the linked blocks that ancestors sums up, and returns the new sum.
func (b *Batch) Link(ancestors merkle.Accumulator, hash wire.Hash) merkle.Accumulator {
	b.set(numberKey(tableChain, ancestors.Size), hash[:])
	next, completed := ancestors.Append(ledger.AncestorLeaf(hash))
	for level, root := range completed {
		b.set(subtreeKey(merkle.Subtree{Level: uint8(level), Index: ancestors.Size >> level}), root[:])
	}
	return next
}

// Index makes a linked block's contents findable. before has the old balances that it changed.
func (b *Batch) Index(block *ledger.Block, ids []wire.Hash, before map[ledger.Address]ledger.Amount) {
	height := block.Header.Height
	value := make([]byte, 0, 16)
	for _, address := range named(block) {
		value = value[:0]
		if balance, changed := before[address]; changed {
			value = binary.LittleEndian.AppendUint64(value, uint64(balance))
		}
		b.set(accountKey(address, height), value)
	}
	// The write buffer takes sorted keys faster.
	order := make([]uint32, len(ids))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(i, j uint32) int { return bytes.Compare(ids[i][:], ids[j][:]) })
	segment := block.Header.TimeMs >> idSegmentBits
	filter, passed := b.archive.filterFor(segment), segment <= numberAt(b.archive.mark())
	for _, i := range order {
		filter.add(&ids[i])
		place := Place{Height: height, Index: i, Outcome: block.Body.Outcomes[i]}
		b.set(idKey(segment, ids[i]), place.appendTo(value[:0]))
		if passed {
			b.set(hintKey(segment, &ids[i]), nil)
		}
	}
	for _, request := range RequestsIn(block) {
		b.set(requestKey(request.At), wire.MustMarshal(&request.StakeRequest))
	}
}

// Unlink undoes Link and Index for the last linked block, which stays stored. Its subtrees of
// ancestors stay too: none is read before the next Link at that height has replaced it.
func (b *Batch) Unlink(block *ledger.Block, ids []wire.Hash) {
	b.delete(numberKey(tableChain, block.Header.Height))
	for _, address := range named(block) {
		b.delete(accountKey(address, block.Header.Height))
	}
	for _, id := range ids {
		b.delete(idKey(block.Header.TimeMs>>idSegmentBits, id))
	}
	for _, request := range RequestsIn(block) {
		b.delete(requestKey(request.At))
	}
}

// Prune drops the blocks of every fork from height from to just below keep, and the index segments
// that hold nothing newer. Stake requests and subtrees of ancestors are small, and stay.
func (b *Batch) Prune(from uint64, keep *ledger.Header) {
	for _, ref := range b.archive.Stored(from, keep.Height) {
		b.DeleteBlock(ref)
	}
	b.deleteBelow(tableChain, keep.Height)
	b.deleteBelow(tableIDs, keep.TimeMs>>idSegmentBits)
	b.deleteBelow(tableCatalogue, keep.TimeMs>>idSegmentBits>>volumeBits)
	b.deleteBelow(tableAccounts, keep.Height>>accountSegmentBits)
}

// Restart drops all blocks and indexes, for a chain that will be linked on from these ancestors.
func (b *Batch) Restart(ancestors merkle.Accumulator) {
	b.archive.must(b.writes.DeleteRange([]byte{tableAccounts}, []byte{tableRequests + 1}, nil))
	b.afterCommit = append(b.afterCommit, b.archive.records.Purge, b.archive.blocks.Purge)
	for i, at := range peaksOf(ancestors.Size) {
		b.set(subtreeKey(at), ancestors.Peaks[i][:])
	}
}

// KeepProof stores a checked proof of one old ancestor, so that it can be proved to later blocks too.
// Above the complete subtree that holds it, a path is made of peaks, which are stored anyway.
func (b *Batch) KeepProof(height, under uint64, path []wire.Hash) {
	for level := 0; level < len(path) && height>>(level+1) < under>>(level+1); level++ {
		b.set(subtreeKey(merkle.Subtree{Level: uint8(level), Index: height>>level ^ 1}), path[level][:])
	}
}

func (b *Batch) set(key, value []byte) { b.archive.must(b.writes.Set(key, value, nil)) }

func (b *Batch) delete(key []byte) { b.archive.must(b.writes.Delete(key, nil)) }

func (b *Batch) deleteBelow(table byte, n uint64) {
	b.archive.must(b.writes.DeleteRange([]byte{table}, numberKey(table, n), nil))
}
