package archive

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var everyHeight = runs.Stretch{Last: math.MaxUint64}

// Batch is a set of changes that reach the disk together or not at all.
type Batch struct {
	archive *Archive
	writes  *pebble.Batch
	// afterCommit keeps the caches from running ahead of the disk.
	afterCommit []func()
	changesRuns bool
}

// spareBytesMax lets the memory of a batch be used again, unless it is more than the plain body of a full block of version 2 needs.
const spareBytesMax = 4 << 20

// NewBatch starts a batch, which must end with Commit or CommitWith.
func (a *Archive) NewBatch() *Batch { return a.NewBatchFor(0) }

// NewBatchFor is [Archive.NewBatch] with room for so many transfers' bodies, or for their rows, so that it need not grow.
func (a *Archive) NewBatchFor(transfers int) *Batch {
	const bytesPerTransfer = 192
	size := 1<<10 + transfers*bytesPerTransfer
	if size <= spareBytesMax {
		if spare := a.spare.Swap(nil); spare != nil {
			return &Batch{archive: a, writes: spare}
		}
	}
	return &Batch{archive: a, writes: a.db.NewBatchWithSize(size, pebble.WithMaxRetainedSizeBytes(spareBytesMax))}
}

// Commit applies the batch without waiting for the disk; see [Archive.Sync].
func (b *Batch) Commit() {
	b.CommitWith(func(writes *pebble.Batch) error { return b.archive.db.Commit(writes, pebble.NoSync) })
}

// CommitWith lets the state add its own writes, and commit.
func (b *Batch) CommitWith(commit func(*pebble.Batch) error) {
	if b.changesRuns {
		b.archive.must(b.archive.index.Save(b.writes))
		b.afterCommit = append(b.afterCommit, b.archive.index.Saved, func() { b.archive.runsAhead = false })
	}
	b.archive.must(commit(b.writes))
	b.writes.Reset()
	b.archive.spare.Store(b.writes)
	for _, update := range b.afterCommit {
		update()
	}
}

// SetMeta replaces the store's [Meta].
func (b *Batch) SetMeta(meta *Meta) { b.set([]byte{tableMeta}, wire.MustMarshal(meta)) }

// SetLateFinality records the chain time at which blocks that had waited for long became final.
func (b *Batch) SetLateFinality(timeMs uint64) {
	b.set([]byte{tableLate}, binary.BigEndian.AppendUint64(nil, timeMs))
}

// PutBlock stores a block of any fork.
func (b *Batch) PutBlock(record *Record, block *ledger.Block) {
	LendEncoded(&block.Body, func(body []byte) { b.PutEncoded(record, block, body) })
}

// PutEncoded is [Batch.PutBlock] for a caller that has the body from [LendEncoded].
func (b *Batch) PutEncoded(record *Record, block *ledger.Block, body []byte) {
	b.PutRecord(record)
	b.putBody(record.Ref(), body)
	b.afterCommit = append(b.afterCommit, func() { b.archive.cache(record.Hash, block) })
}

// PutRecord replaces the record of a stored block.
func (b *Batch) PutRecord(record *Record) {
	b.set(headerKey(record.Hash), wire.MustMarshal(record))
	b.afterCommit = append(b.afterCommit, func() { b.archive.records.Add(record.Hash, record) })
}

// DeleteBlock forgets a block that is not canonical.
func (b *Batch) DeleteBlock(ref ledger.Ref) {
	b.deleteBody(ref)
	b.deleteRecord(ref)
}

func (b *Batch) deleteRecord(ref ledger.Ref) {
	b.delete(headerKey(ref.Hash))
	b.afterCommit = append(b.afterCommit, func() {
		b.archive.records.Remove(ref.Hash)
		b.archive.blocks.Remove(ref.Hash)
		b.archive.damaged.Remove(ref.Hash)
	})
}

// AddCanonical adds a block's hash after the canonical blocks that ancestors sums up, and returns the new sum.
func (b *Batch) AddCanonical(ancestors merkle.Accumulator, hash wire.Hash) merkle.Accumulator {
	b.set(numberKey(tableChain, ancestors.Size), hash[:])
	next, completed := ancestors.Append(ledger.AncestorLeaf(hash))
	for level, root := range completed {
		b.putSubtree(merkle.Subtree{Level: uint8(level), Index: ancestors.Size >> level}, root)
	}
	return next
}

func (b *Batch) putSubtree(at merkle.Subtree, root wire.Hash) { b.set(subtreeKey(at), root[:]) }

// Indexed is a canonical block with the ids of its transfers, and the old balances that it changed.
type Indexed struct {
	Block  *ledger.Block
	IDs    []wire.Hash
	Before iter.Seq2[ledger.Address, ledger.Amount] // Nil if the block was not executed here.
}

// Index makes the contents of canonical blocks findable. Each lies just above all that are, or just below.
func (b *Batch) Index(blocks ...Indexed) {
	b.changingRuns()
	b.archive.index.Tend()
	for _, indexed := range blocks {
		b.indexNames(indexed)
		b.indexExpiries(indexed)
		b.PutRequests(RequestsIn(indexed.Block))
	}
	b.changeRecent(func(recent recentBlocks) recentBlocks { return recent.with(blocks) })
}

// PutRequests adds deposits of the canonical chain to the stake queue.
func (b *Batch) PutRequests(requests []Request) {
	for _, request := range requests {
		b.set(requestKey(request.At), wire.MustMarshal(&request.StakeRequest))
	}
}

// RemoveCanonical undoes AddCanonical and Index for the last canonical block, which stays stored. Its subtrees of
// ancestors stay too: none is read before the next Link at that height has replaced it.
func (b *Batch) RemoveCanonical(block *ledger.Block, ids []wire.Hash) {
	b.delete(numberKey(tableChain, block.Header.Height))
	b.removeExpiries(Indexed{Block: block, IDs: ids})
	if old := b.archive.rows.Load(); old.IsOpen {
		b.archive.must(old.Remove(b.writes, block, ids))
	}
	b.keepNames(everyHeight.Below(block.Header.Height))
	b.forgetRecent(func(height uint64) bool { return height == block.Header.Height })
	for _, request := range RequestsIn(block) {
		b.delete(requestKey(request.At))
	}
}

// Prune drops the blocks of every fork from height from to just below keep, and what the indexes
// hold of them. Deposits that are still queued stay, and the tree of ancestors is packed.
func (b *Batch) Prune(from uint64, keep *ledger.Header) {
	for _, ref := range b.archive.Stored(from, keep.Height) {
		b.deleteRecord(ref)
	}
	for group := from / groupLeaves; group < keep.Height/groupLeaves; group++ {
		b.archive.must(packGroup(b.archive.db, b.writes, group))
	}
	b.deleteBelow(tableBodies, keep.Height)
	b.deleteBelow(tableBefore, keep.Height)
	b.deleteBelow(tableChain, keep.Height)
	b.deleteBelow(tableTallies, keep.Height)
	b.forgetRecent(func(height uint64) bool { return height < keep.Height })
	b.deleteBelow(tableRequests, keep.StakeCursor.Height)
	b.deleteBelow(tableExpiries, keep.TimeMs)
	for _, key := range b.archive.rows.Load().KeysFrom(keep) {
		b.archive.must(b.writes.DeleteRange(key[:1], key, nil))
	}
	b.keepNames(everyHeight.From(keep.Height))
}

// Restart drops all blocks and indexes, for a chain that will be continued from these ancestors.
func (b *Batch) Restart(ancestors merkle.Accumulator) {
	b.keepNames(everyHeight.Below(0))
	b.archive.must(b.writes.DeleteRange([]byte{tableBodies}, []byte{tableRequests + 1}, nil))
	b.afterCommit = append(b.afterCommit, b.archive.records.Purge, b.archive.blocks.Purge, b.archive.damaged.Purge)
	b.archive.filters.Store(newFilters(0, nil))
	b.forgetRecent(func(uint64) bool { return true })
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
