package archive

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	cachedRecordsMax = 1024
	cachedHeightsMax = 128
	// cachedBlocksMax covers the blocks that peers and receipts are asking for at any moment.
	cachedBlocksMax = 8
	// cachedTransfersMax keeps those within 24 MB, unless the newest two are larger. A full block is read again when it
	// becomes final, which in a backlog is two or three blocks later. The chain holds the newest anyway.
	cachedTransfersMax = 4 * ledger.TransfersMax
)

// Archive is safe for many readers and one writer. A reader that needs several answers to agree
// reads a [Frozen] copy.
type Archive struct {
	db          *disk.DB
	in          pebble.Reader // The store itself, or a snapshot of it.
	records     *lru.Cache[wire.Hash, *Record]
	blocks      *lru.Cache[wire.Hash, weighed]
	damaged     *lru.Cache[wire.Hash, *Record]
	filters     atomic.Pointer[idFilters]
	recent      atomic.Pointer[recentBlocks]
	index       *runs.Index                  // The writer's. It is nil unless [Open] made the archive.
	spare       atomic.Pointer[pebble.Batch] // Committed, and emptied.
	keepsFormat bool
	runsAhead   bool
	frozenRuns  runs.View
	rows        atomic.Pointer[compat.RowIndex]
	writtenFrom uint64    // The first segment that had no block at the start, and so needs no check.
	checked     *sync.Map // See CheckIDs. For each segment that has been read: its check, and then true.
	measured    *atomic.Pointer[measure]
	// heights is nil unless the archive is frozen. Each status asks it for its block several times.
	heights *[cachedHeightsMax]atomic.Pointer[ledger.Ref]
}

// Record is a stored header. It is shared, so nobody may change it.
type Record struct {
	Hash   wire.Hash
	Header ledger.Header
	// Terminal is the last work block under a staked one, and zero for a work block.
	Terminal wire.Hash
	// Validated is false for a block of a losing fork that has not been worth executing.
	Validated bool
}

// Ref returns the block's height and hash.
func (r *Record) Ref() ledger.Ref { return ledger.Ref{Height: r.Header.Height, Hash: r.Hash} }

// Meta says where the store stands.
type Meta struct {
	ChainID wire.Hash
	// Tip is the last canonical block, whose state the accounts on disk are. Head is the block that
	// fork choice wants; they differ only during a long move.
	Tip, Head wire.Hash

	// From is the lowest canonical height, and FromMs the time of the first block after genesis from there.
	From, FromMs uint64
	// SnapshotAt is the height at which the state was installed rather than executed, and
	// BackfillTo how low From must then come before the next block can be judged. Blocks that were pruned
	// and then fetched again raise SnapshotAt too, since no past balances are known below it.
	SnapshotAt, BackfillTo uint64
	// Decided, unless zero, is the height of a canonical block that is known to be final, and whose proof is yet to
	// come.
	Decided uint64

	// Genesis is the hash of the beacon genesis that has been found to follow from the deposits, or zero.
	Genesis wire.Hash

	// Finalized is zero until the handoff settles, and so are Terminal and Settings, a digest of
	// the beacon genesis that it settled under. Proof is empty just after a snapshot.
	Finalized wire.Hash
	Terminal  ledger.Header
	Settings  wire.Hash
	Proof     []byte `ssz-max:"65536"`
}

// New reads the blocks in the keys 'A' to 'Z' of db. It changes nothing, and its store may be of an earlier format.
func New(db *disk.DB) *Archive {
	// Only a size below one is refused.
	records, _ := lru.New[wire.Hash, *Record](cachedRecordsMax)
	blocks, _ := lru.New[wire.Hash, weighed](cachedBlocksMax)
	damaged, _ := lru.New[wire.Hash, *Record](damagedMax)
	a := &Archive{db: db, in: db.DB, checked: new(sync.Map), records: records, blocks: blocks, damaged: damaged}
	a.measured = new(atomic.Pointer[measure])
	a.recent.Store(new(recentBlocks))
	a.openFilters()
	return a
}

// Frozen reads the indexes as they were when it was made, whatever is committed since. Bodies, and the
// records of blocks that have come since, are read as they are now. It must not be written to.
type Frozen struct {
	Archive
	users atomic.Int32
}

// Freeze is for the writer, who becomes the copy's first user.
func (a *Archive) Freeze() *Frozen {
	f := &Frozen{Archive: Archive{
		db: a.db, in: a.db.NewSnapshot(), records: a.records, blocks: a.blocks, damaged: a.damaged, checked: a.checked,
		measured: a.measured, frozenRuns: a.view().Retain(), heights: new([cachedHeightsMax]atomic.Pointer[ledger.Ref]),
	}}
	f.filters.Store(a.filters.Load())
	f.rows.Store(a.rows.Load())
	f.recent.Store(a.recent.Load())
	f.users.Store(1)
	return f
}

// Retain adds a user, unless the last one has left.
func (f *Frozen) Retain() bool {
	for users := f.users.Load(); users > 0; users = f.users.Load() {
		if f.users.CompareAndSwap(users, users+1) {
			return true
		}
	}
	return false
}

// Release is called by each user that leaves. The last one closes the copy.
func (f *Frozen) Release() {
	if f.users.Add(-1) == 0 {
		f.must(f.Close())
	}
}

// Close closes the copy whoever still uses it, as must be done before the store is closed. It accepts nil.
func (f *Frozen) Close() error {
	if f == nil {
		return nil
	}
	f.frozenRuns.Release()
	return f.in.Close()
}

// Meta returns false for a new store.
func (a *Archive) Meta() (meta Meta, found bool) {
	found = a.load([]byte{tableMeta}, &meta)
	return meta, found
}

// LateFinalityMs returns what [Batch.SetLateFinality] was last given, or zero.
func (a *Archive) LateFinalityMs() uint64 {
	if value := a.read([]byte{tableLate}); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// Record returns nil for a block that is not stored.
func (a *Archive) Record(hash wire.Hash) *Record {
	if record, ok := a.records.Get(hash); ok {
		return record
	}
	// Only the writer fills the cache, or a slow reader could put back what it has replaced.
	record := new(Record)
	if !a.load(headerKey(hash), record) {
		return nil
	}
	return record
}

// A weighed block spares the cache a pass over every body that it holds.
type weighed struct {
	*ledger.Block
	weight int
}

func (a *Archive) cache(hash wire.Hash, block *ledger.Block) {
	a.blocks.Add(hash, weighed{block, block.Body.Weight()})
	for a.blocks.Len() > 2 && transfersIn(a.blocks.Values()) > cachedTransfersMax {
		a.blocks.RemoveOldest()
	}
}

func transfersIn(blocks []weighed) (count int) {
	for _, block := range blocks {
		count += block.weight
	}
	return count
}

// HashAt returns the canonical block at a height, or zero.
func (a *Archive) HashAt(height uint64) (hash wire.Hash) {
	if a.heights != nil {
		if known := a.heights[height%cachedHeightsMax].Load(); known != nil && known.Height == height {
			return known.Hash
		}
	}
	if copy(hash[:], a.read(numberKey(tableChain, height))); a.heights != nil {
		a.heights[height%cachedHeightsMax].Store(&ledger.Ref{Height: height, Hash: hash})
	}
	return hash
}

// RecordAt returns the canonical block at a height, or nil.
func (a *Archive) RecordAt(height uint64) *Record {
	if hash := a.HashAt(height); !hash.IsZero() {
		return a.Record(hash)
	}
	return nil
}

// IsCanonical reports whether a block is on the canonical chain.
func (a *Archive) IsCanonical(record *Record) bool {
	return a.HashAt(record.Header.Height) == record.Hash
}

// Stored lists the blocks of every fork from height from to just below height to.
func (a *Archive) Stored(from, to uint64) []ledger.Ref {
	var refs []ledger.Ref
	a.walk(a.db, numberKey(tableBodies, from), numberKey(tableBodies, to), func(row *pebble.Iterator) bool {
		refs = append(refs, ledger.Ref{Height: numberAt(row.Key()), Hash: wire.Hash(row.Key()[9:])})
		return true
	})
	return slices.Compact(refs) // A body may have several parts.
}

// ProveAncestor proves the canonical block at height to the one at under. It fails only below a snapshot.
func (a *Archive) ProveAncestor(height, under uint64) ([]wire.Hash, error) {
	return merkle.ProveFrom(a.subtree, height, under)
}

// AncestorLeaf returns the leaf of the canonical block at height, pruned or not. It fails only below a snapshot.
func (a *Archive) AncestorLeaf(height uint64) (wire.Hash, error) {
	return a.subtree(merkle.Subtree{Index: height})
}

// Ancestors returns the accumulator of the first size canonical blocks. It fails only below a snapshot.
func (a *Archive) Ancestors(size uint64) (merkle.Accumulator, error) {
	ancestors := merkle.Accumulator{Size: size}
	for _, at := range peaksOf(size) {
		peak, err := a.subtree(at)
		if err != nil {
			return merkle.Accumulator{}, err
		}
		ancestors.Peaks = append(ancestors.Peaks, peak)
	}
	return ancestors, nil
}

func peaksOf(size uint64) []merkle.Subtree {
	var peaks []merkle.Subtree
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		if size>>level&1 == 1 {
			peaks = append(peaks, merkle.Subtree{Level: uint8(level), Index: size>>level - 1})
		}
	}
	return peaks
}

func (a *Archive) subtree(at merkle.Subtree) (root wire.Hash, err error) {
	if copy(root[:], a.read(subtreeKey(at))) > 0 {
		return root, nil
	}
	if root, found := a.packedSubtree(at); found {
		return root, nil
	}
	return root, fmt.Errorf("the ancestors around height %d are not held", at.Index<<at.Level)
}

// Era returns the proof that closes an era, or nil.
func (a *Archive) Era(launch []byte, era uint64) []byte { return a.read(eraKey(launch, era)) }

// eraKey keeps apart the eras of beacon chains that were launched one after another.
func eraKey(launch []byte, era uint64) []byte { return append(numberKey(tableEras, era), launch...) }

// PutEra stores the proof that closes an era, and syncs.
func (a *Archive) PutEra(launch []byte, era uint64, proof []byte) {
	a.must(a.db.Set(eraKey(launch, era), proof, pebble.NoSync))
	a.Sync()
}

// HaltedUnder returns the digest that [Archive.PutHaltedUnder] last stored, or nil.
func (a *Archive) HaltedUnder() *wire.Hash {
	if digest := a.read([]byte{tableHalt}); len(digest) == len(wire.Hash{}) {
		return (*wire.Hash)(digest)
	}
	return nil
}

// PutHaltedUnder stores the digest of some handoff settings, and syncs.
func (a *Archive) PutHaltedUnder(digest wire.Hash) {
	a.must(a.db.Set([]byte{tableHalt}, digest[:], pebble.NoSync))
	a.Sync()
}

// Guarded returns what [Archive.PutGuarded] last stored.
func (a *Archive) Guarded() bool { return a.read([]byte{tableGuard}) != nil }

// PutGuarded stores whether the history is an archive's, and syncs.
func (a *Archive) PutGuarded(guarded bool) {
	if guarded {
		a.must(a.db.Set([]byte{tableGuard}, []byte{1}, pebble.NoSync))
	} else {
		a.must(a.db.Delete([]byte{tableGuard}, pebble.NoSync))
	}
	a.Sync()
}

// Window is how much history a node that prunes is to keep. Bytes of zero are no limit.
type Window struct{ Ms, Bytes uint64 }

// Window returns what [Archive.PutWindow] last stored, or zero.
func (a *Archive) Window() (window Window) {
	a.load([]byte{tableWindow}, &window)
	return window
}

// PutWindow stores the window, and syncs.
func (a *Archive) PutWindow(window Window) {
	a.must(a.db.Set([]byte{tableWindow}, wire.MustMarshal(&window), pebble.NoSync))
	a.Sync()
}

// Sync returns once everything committed so far is on disk.
func (a *Archive) Sync() { a.must(a.db.Sync()) }

func (a *Archive) read(key []byte) []byte {
	value, err := a.db.ReadIn(a.in, key)
	a.must(err)
	return value
}

func (a *Archive) load(key []byte, into any) bool {
	value := a.read(key)
	if value != nil {
		a.decode(value, into)
	}
	return value != nil
}

func (a *Archive) decode(value []byte, into any) {
	if err := wire.Unmarshal(value, into); err != nil {
		a.corrupt(err)
	}
}

// scan visits the keys in [from, to) until visit returns false.
func (a *Archive) scan(from, to []byte, visit func(key, value []byte) bool) {
	a.walk(a.in, from, to, func(row *pebble.Iterator) bool {
		value, err := row.ValueAndErr()
		a.must(err)
		return visit(row.Key(), value)
	})
}

// walk is scan for a visitor who may not want the values, or who reads a snapshot.
func (a *Archive) walk(in pebble.Reader, from, to []byte, visit func(row *pebble.Iterator) bool) {
	iter, err := in.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	a.must(err)
	for more := iter.First(); more; {
		more = visit(iter) && iter.Next()
	}
	a.must(iter.Close())
}

func (a *Archive) must(err error) {
	if err != nil {
		a.db.Fatal(err)
	}
}

func (a *Archive) corrupt(err error) { a.db.Fatal(a.db.Corrupt(err)) }

func numberAt(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }
