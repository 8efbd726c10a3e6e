package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ErrIncomplete is returned by [Import.Finish] while chunks are still wanted.
var ErrIncomplete = errors.New("the import still wants chunks")

// Import builds a whole state beside the committed one. It is safe for concurrent use.
//
// It starts by wanting the whole tree. A chunk's proof names the subtrees beside
// its path, which become wanted in turn, so one answer gives a dozen requests to
// spread over peers. When nothing is wanted, the state is complete.
type Import struct {
	store *Store
	slot  slot
	root  wire.Hash

	tree *tree // Set if it is known before Finish. The store's spareMu guards it.

	// Changing these takes mu and the store's spareMu, so asking how far it has come never waits for the disk.
	mu            sync.Mutex
	wanted        map[Subtree]Summary
	accountsTotal uint64 // Zero until a chunk has shown it.
}

// Import returns the import of the state with that root. It resumes one that was
// under way, even before a restart, and discards one for any other root.
func (s *Store) Import(root wire.Hash) (*Import, error) {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	if im := s.filling.Load(); im != nil && im.root == root {
		return im, nil
	}
	if err := s.clearSpare(); err != nil {
		return nil, err
	}
	im := &Import{store: s, slot: s.slot.other(), root: root, wanted: map[Subtree]Summary{}}
	if !root.IsZero() {
		im.wanted[Subtree{}] = Summary{Hash: root}
	}
	s.filling.Store(im)
	return im, nil
}

// Importing returns the import that is under way, or nil.
func (s *Store) Importing() *Import { return s.filling.Load() }

// AbandonImport frees the disk that an unfinished import has taken.
func (s *Store) AbandonImport() error {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	return s.clearSpare()
}

// resumeImport takes up the import in the spare slot, or clears whatever else a crash left there.
func (s *Store) resumeImport() error {
	spare := s.slot.other()
	record, err := s.db.Read(spare.key(recordImport))
	if err != nil {
		return err
	}
	if record == nil {
		return s.clearSpare()
	}
	if len(record) != summaryBytes {
		return s.db.Corrupt(fmt.Errorf("the record of an import reads %x", record))
	}
	whole := summaryAt(record)
	wanted, err := s.loadWanted(spare)
	s.filling.Store(&Import{store: s, slot: spare, root: whole.Hash, accountsTotal: whole.Accounts, wanted: wanted})
	return err
}

func (s *Store) clearSpare() error {
	s.filling.Store(nil)
	return s.slots[s.slot.other()].Clear()
}

// Root is that of the state being imported.
func (im *Import) Root() wire.Hash { return im.root }

// Wanted lists the subtrees to ask peers for, largest first. Each is answered by
// one chunk. They do not overlap, and none are left once the state is complete.
func (im *Import) Wanted() []Subtree {
	im.mu.Lock()
	defer im.mu.Unlock()
	return slices.SortedFunc(maps.Keys(im.wanted), Subtree.compare)
}

// Progress counts accounts. Both numbers are zero until the first chunk has come.
func (im *Import) Progress() (done, total uint64) {
	im.mu.Lock()
	defer im.mu.Unlock()
	done = im.accountsTotal
	for _, summary := range im.wanted {
		done -= summary.Accounts
	}
	return done, im.accountsTotal
}

// Add verifies a chunk and stores it. One that it has already is ignored. The error
// wraps [ErrBadChunk] if, and only if, the sender is at fault.
func (im *Import) Add(chunk *Chunk) error {
	verified, err := chunk.verify(im.root)
	if err != nil {
		return err
	}
	im.store.spareMu.Lock()
	defer im.store.spareMu.Unlock()
	if im.store.filling.Load() != im {
		return ErrReplaced
	}
	for depth := range chunk.Subtree.Depth + 1 {
		at := subtreeOf(chunk.Subtree.Prefix, depth)
		if _, wanted := im.wanted[at]; wanted {
			return im.fill(at, verified)
		}
	}
	return nil
}

// fill stores a chunk of a wanted subtree, and wants the rest of that subtree instead.
// The rows reach the disk before the progress does, so a crash can only repeat a chunk. The progress is
// synced before it is shown, since so small a record would wait in Pebble's buffer, where even a kill loses it.
func (im *Import) fill(wanted Subtree, chunk *verifiedChunk) error {
	db := im.store.db
	batch := db.NewBatch()
	defer batch.Close()
	err := errors.Join(im.stage(batch, chunk), batch.Delete(im.slot.wantedKey(wanted), nil))
	rest := make(map[Subtree]Summary)
	for depth := wanted.Depth + 1; depth <= chunk.Subtree.Depth; depth++ {
		if sibling := chunk.Siblings[depth-1]; sibling.Accounts > 0 {
			rest[chunk.sibling(depth)] = sibling
			err = errors.Join(err, batch.Set(im.slot.wantedKey(chunk.sibling(depth)), sibling.appendTo(nil), nil))
		}
	}
	whole := Summary{Hash: im.root, Accounts: chunk.accountsTotal}
	if err := errors.Join(err, batch.Set(im.slot.key(recordImport), whole.appendTo(nil), nil)); err != nil {
		return err
	}
	if err := db.Commit(batch, pebble.Sync); err != nil {
		return db.Explain(err)
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	delete(im.wanted, wanted)
	maps.Copy(im.wanted, rest)
	im.accountsTotal = whole.Accounts
	return nil
}

func (im *Import) stage(batch *pebble.Batch, chunk *verifiedChunk) error {
	to := im.store.slots[im.slot]
	err := errors.Join(to.Stage(batch, kindAccount, chunk.Rows), to.Stage(batch, kindBucket, chunk.summaries.buckets))
	for _, parts := range chunk.summaries.bands {
		err = errors.Join(err, to.Stage(batch, kindPart, parts))
	}
	return err
}

// Arrange puts the chunks of a complete import in order on the disk, and checks its root. That takes
// about a second for each gigabyte. [Import.Finish] does it if the caller has not.
func (im *Import) Arrange() error {
	im.store.spareMu.Lock()
	defer im.store.spareMu.Unlock()
	return im.arrange()
}

// Measure arranges a complete import, and reads it all to add up its balances. A sum that overflows is given as zero.
func (im *Import) Measure() (network.State, error) {
	s := im.store
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	if err := im.arrange(); err != nil {
		return network.State{}, err
	}
	var shards [rowstore.Shards]sum
	var group errgroup.Group
	group.SetLimit(sharesMax)
	for shard := range shards {
		group.Go(func() error {
			var own sum
			defer func() { shards[shard] = own }()
			return s.slots[im.slot].Version().Scan(kindAccount, shard).Each(func(piece []byte) error {
				own.addRows(piece)
				return nil
			})
		})
	}
	err := group.Wait()
	var supply sum
	for _, shard := range shards {
		supply.addSum(shard)
	}
	if supply.overflow {
		supply.amount = 0
	}
	return network.State{Root: im.root, Accounts: im.tree.root().Accounts, Supply: supply.amount}, s.db.Explain(err)
}

func (im *Import) arrange() error {
	s := im.store
	switch {
	case s.filling.Load() != im:
		return ErrReplaced
	case len(im.wanted) > 0:
		return ErrIncomplete
	case im.tree != nil:
		return nil
	}
	if err := s.slots[im.slot].LoadStaged(); err != nil {
		return err
	}
	top, err := s.loadTree(im.slot)
	if err != nil {
		return err
	}
	if found := top.root().Hash; found != im.root {
		return s.db.Corrupt(fmt.Errorf("the imported state has root %s, not %s", found, im.root))
	}
	im.tree = top
	return nil
}

// Finish makes the imported state the committed one, atomically with the writes in
// batch, and waits for the disk. All earlier views and snapshots then fail with
// [ErrReplaced]. The caller still closes the batch.
func (im *Import) Finish(batch *pebble.Batch) (*View, error) {
	s := im.store
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	if err := im.arrange(); err != nil {
		return nil, err
	}
	view, err := im.swap(batch, im.tree)
	if err != nil {
		return nil, err
	}
	im.tree = nil
	return view, s.clearSpare()
}

func (im *Import) swap(batch *pebble.Batch, top *tree) (*View, error) {
	s := im.store
	s.committing.Lock()
	defer s.committing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	err := errors.Join(
		batch.Delete(im.slot.key(recordImport), nil),
		batch.Set([]byte(committedKey), im.slot.committedValue(im.root), nil))
	if err != nil {
		return nil, err
	}
	if err := s.db.Commit(batch, pebble.Sync); err != nil {
		return nil, s.db.Explain(err)
	}
	s.adopt(im.slot, top)
	return s.committed, nil
}
