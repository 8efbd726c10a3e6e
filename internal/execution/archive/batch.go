package archive

import (
	"bytes"
	"cmp"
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
	b.CommitWith(func(writes *pebble.Batch) error { return b.archive.db.Commit(writes, pebble.NoSync) })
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

// SetLateFinality records the chain time at which blocks that had waited for long became final.
func (b *Batch) SetLateFinality(timeMs uint64) {
	b.set([]byte{tableLate}, binary.BigEndian.AppendUint64(nil, timeMs))
}

// PutBlock stores a block of any fork.
func (b *Batch) PutBlock(record *Record, block *ledger.Block) {
	b.PutRecord(record)
	b.putBody(record.Ref(), &block.Body)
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
	Before map[ledger.Address]ledger.Amount
}

// Index makes the contents of canonical blocks findable. Their rows are sorted together, since the
// write buffer takes a key the faster the nearer it is to the last.
func (b *Batch) Index(blocks ...Indexed) { b.index(blocks, b.archive.filterFor) }

// index keeps up to date the filter that filterOf gives for each segment, unless that is nil.
func (b *Batch) index(blocks []Indexed, filterOf func(segment uint64) *idFilter) {
	b.indexAccounts(blocks)
	b.indexIDs(blocks, filterOf)
	eachExpiryKey(blocks, func(key []byte) { b.set(key, nil) })
	for _, indexed := range blocks {
		b.PutRequests(RequestsIn(indexed.Block))
	}
}

// PutRequests adds deposits of the canonical chain to the stake queue.
func (b *Batch) PutRequests(requests []Request) {
	for _, request := range requests {
		b.set(requestKey(request.At), wire.MustMarshal(&request.StakeRequest))
	}
}

// A mention is an address or an id, and where in some blocks it is. It is small, to be sorted quickly.
type mention struct {
	lead         uint64 // The first bytes of name, which nearly always decide the order.
	name         *[32]byte
	block, index uint32
}

func mentionOf(name *[32]byte, block, index int) mention {
	return mention{binary.BigEndian.Uint64(name[:]), name, uint32(block), uint32(index)}
}

func compareMentions(a, b mention) int {
	if a.lead != b.lead {
		return cmp.Compare(a.lead, b.lead)
	}
	return cmp.Or(bytes.Compare(a.name[:], b.name[:]), cmp.Compare(a.block, b.block))
}

// indexAccounts lists every account that a block names. A balance can end where it began, so the
// changed accounts would be too few for a feed.
func (b *Batch) indexAccounts(blocks []Indexed) {
	var mentions []mention
	for block := range blocks {
		addresses := blocks[block].Block.Accounts()
		mentions = slices.Grow(mentions, len(addresses))
		for i := range addresses {
			mentions = append(mentions, mentionOf((*[32]byte)(&addresses[i]), block, i))
		}
	}
	slices.SortFunc(mentions, compareMentions)
	value := make([]byte, 0, 8)
	for _, m := range slices.CompactFunc(mentions, func(a, b mention) bool { return compareMentions(a, b) == 0 }) {
		value = value[:0]
		if balance, changed := blocks[m.block].Before[*m.name]; changed {
			value = binary.LittleEndian.AppendUint64(value, uint64(balance))
		}
		b.set(accountKey(*m.name, blocks[m.block].Block.Header.Height), value)
	}
}

func (b *Batch) indexIDs(blocks []Indexed, filterOf func(segment uint64) *idFilter) {
	var mentions []mention
	filters := make([]*idFilter, len(blocks))
	for block, indexed := range blocks {
		filters[block] = filterOf(indexed.Block.Header.TimeMs >> idSegmentBits)
		mentions = slices.Grow(mentions, len(indexed.IDs))
		for i := range indexed.IDs {
			mentions = append(mentions, mentionOf((*[32]byte)(&indexed.IDs[i]), block, i))
		}
	}
	slices.SortFunc(mentions, compareMentions)
	value, catalogued := make([]byte, 0, 16), numberAt(b.archive.mark())
	for _, m := range mentions {
		block, filter, id := blocks[m.block].Block, filters[m.block], (*wire.Hash)(m.name)
		if filter != nil {
			filter.add(id)
		}
		segment := block.Header.TimeMs >> idSegmentBits
		place := Place{Height: block.Header.Height, Index: m.index, Outcome: block.Body.Outcomes[m.index]}
		b.set(idKey(segment, *id), place.appendTo(value[:0]))
		if segment <= catalogued {
			b.set(b.archive.hintKey(segment, id), nil)
		}
	}
}

// RemoveCanonical undoes AddCanonical and Index for the last canonical block, which stays stored. Its subtrees of
// ancestors stay too: none is read before the next Link at that height has replaced it.
func (b *Batch) RemoveCanonical(block *ledger.Block, ids []wire.Hash) {
	b.delete(numberKey(tableChain, block.Header.Height))
	for _, address := range block.Accounts() {
		b.delete(accountKey(address, block.Header.Height))
	}
	for _, id := range ids {
		b.delete(idKey(block.Header.TimeMs>>idSegmentBits, id))
	}
	eachExpiryKey([]Indexed{{Block: block, IDs: ids}}, b.delete)
	for _, request := range RequestsIn(block) {
		b.delete(requestKey(request.At))
	}
}

// Prune drops the blocks of every fork from height from to just below keep, and the index segments
// that hold nothing newer. Deposits that are still queued stay, and the tree of ancestors is packed.
func (b *Batch) Prune(from uint64, keep *ledger.Header) {
	for _, ref := range b.archive.Stored(from, keep.Height) {
		b.deleteRecord(ref)
	}
	for group := from / groupLeaves; group < keep.Height/groupLeaves; group++ {
		b.archive.must(packGroup(b.archive.db, b.writes, group))
	}
	b.deleteBelow(tableBodies, keep.Height)
	b.deleteBelow(tableChain, keep.Height)
	b.deleteBelow(tableRequests, keep.StakeCursor.Height)
	b.deleteBelow(tableExpiries, keep.TimeMs)
	b.deleteBelow(tableIDs, keep.TimeMs>>idSegmentBits)
	b.deleteBelow(tableCatalogue, keep.TimeMs>>idSegmentBits>>b.archive.volumeBits)
	b.deleteBelow(tableAccounts, keep.Height>>accountSegmentBits)
}

// Restart drops all blocks and indexes, for a chain that will be continued from these ancestors.
func (b *Batch) Restart(ancestors merkle.Accumulator) {
	b.archive.must(b.writes.DeleteRange([]byte{tableAccounts}, []byte{tableRequests + 1}, nil))
	b.afterCommit = append(b.afterCommit, b.archive.records.Purge, b.archive.blocks.Purge, b.archive.damaged.Purge)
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
