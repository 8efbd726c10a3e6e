package state

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ingestAccountsMin is the size from which rows skip the log and the compactions,
// and go into the store as a finished table. Fewer are not worth a file.
const ingestAccountsMin = 4096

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

	// Guarded by the store's spareMu.
	wanted        map[Subtree]Summary
	accountsTotal uint64 // Zero until a chunk has shown it.
	tree          *tree  // Set if it is known before Finish.
}

// Import returns the import of the state with that root. It resumes one that was
// under way, even before a restart, and discards one for any other root.
func (s *Store) Import(root wire.Hash) (*Import, error) {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	if s.filling != nil && s.filling.root == root {
		return s.filling, nil
	}
	if err := s.clearSpare(); err != nil {
		return nil, err
	}
	im := &Import{store: s, slot: s.slot.other(), root: root, wanted: map[Subtree]Summary{}}
	if !root.IsZero() {
		im.wanted[Subtree{}] = Summary{Hash: root}
	}
	s.filling = im
	return im, nil
}

// Importing returns the import that is under way, or nil.
func (s *Store) Importing() *Import {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	return s.filling
}

// AbandonImport frees the disk that an unfinished import has taken.
func (s *Store) AbandonImport() error {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	return s.clearSpare()
}

// resumeImport takes up the import in the spare slot, or clears whatever else a crash left there.
func (s *Store) resumeImport() error {
	spare := s.slot.other()
	record, err := s.db.Read(spare.key(kindImport))
	if err != nil {
		return err
	}
	if record == nil {
		return s.clearSpare()
	}
	whole, err := decodeSummary(record)
	if err != nil {
		return s.db.Corrupt(err)
	}
	im := &Import{store: s, slot: spare, root: whole.Hash, accountsTotal: whole.Accounts, wanted: map[Subtree]Summary{}}
	s.filling = im
	return s.scanSubtrees(kindBounds(spare, kindWanted), func(at Subtree, summary Summary) { im.wanted[at] = summary })
}

// clearSpare drops the spare slot's tables at once. A range deletion would keep
// their space until compactions came by, and push the next import's tables to level 0.
func (s *Store) clearSpare() error {
	s.filling = nil
	span := s.slot.other().span()
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return s.db.Explain(err)
	}
	used := iterator.First()
	if err := iterator.Close(); err != nil || !used {
		return s.db.Explain(err)
	}
	return s.db.Explain(s.db.Excise(context.Background(), span))
}

// Root is that of the state being imported.
func (im *Import) Root() wire.Hash { return im.root }

// Wanted lists the subtrees to ask peers for, largest first. Each is answered by
// one chunk. They do not overlap, and none are left once the state is complete.
func (im *Import) Wanted() []Subtree {
	im.store.spareMu.Lock()
	defer im.store.spareMu.Unlock()
	return slices.SortedFunc(maps.Keys(im.wanted), Subtree.compare)
}

// Progress counts accounts. Both numbers are zero until the first chunk has come.
func (im *Import) Progress() (done, total uint64) {
	im.store.spareMu.Lock()
	defer im.store.spareMu.Unlock()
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
	if im.store.filling != im {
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
// The rows reach the disk before the progress does, so a crash can only repeat a chunk.
func (im *Import) fill(wanted Subtree, chunk *verifiedChunk) error {
	db := im.store.db
	batch := db.NewBatch()
	defer batch.Close()
	writer := &rowWriter{batch: batch, slot: im.slot}
	if err := im.write(writer, chunk.Subtree, chunk.Rows, chunk.summaries); err != nil {
		return err
	}
	writer.wanted(wanted, Summary{})
	rest := make(map[Subtree]Summary)
	for depth := wanted.Depth + 1; depth <= chunk.Subtree.Depth; depth++ {
		if sibling := chunk.Siblings[depth-1]; sibling.Accounts > 0 {
			rest[chunk.sibling(depth)] = sibling
			writer.wanted(chunk.sibling(depth), sibling)
		}
	}
	whole := Summary{Hash: im.root, Accounts: chunk.accountsTotal}
	if err := errors.Join(writer.err, batch.Set(im.slot.key(kindImport), whole.appendTo(nil), nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return db.Explain(err)
	}
	delete(im.wanted, wanted)
	maps.Copy(im.wanted, rest)
	im.accountsTotal = whole.Accounts
	return nil
}

// write gives a subtree's summaries to writer, and its accounts too unless it ingests them.
func (im *Import) write(writer *rowWriter, at Subtree, all rows, summaries []summaryChange) error {
	slices.SortFunc(summaries, compareSummaryChanges)
	for _, summary := range summaries {
		writer.summary(summary.at, summary.after)
	}
	if all.count() >= ingestAccountsMin {
		return im.store.db.Explain(im.ingest(at, all))
	}
	eachLeaf(at, all, writer.leaf)
	return writer.err
}

func (im *Import) ingest(at Subtree, all rows) error {
	db := im.store.db
	table, path, err := db.NewTable(fmt.Sprintf("accounts-%x", im.slot.subtreeKey(nil, kindLeaf, at)))
	if err != nil {
		return err
	}
	var key []byte
	eachLeaf(at, all, func(leaf Subtree, accounts rows) {
		if key = im.slot.leafKey(key, &leaf.Prefix); err == nil {
			err = table.Set(key, accounts)
		}
	})
	if err := errors.Join(err, table.Close()); err != nil {
		return err
	}
	return db.Ingest(context.Background(), []string{path})
}

// Finish makes the imported state the committed one, atomically with the writes in
// batch, and waits for the disk. All earlier views and snapshots then fail with
// [ErrReplaced]. The caller still closes the batch.
func (im *Import) Finish(batch *pebble.Batch) (*View, error) {
	s := im.store
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	switch {
	case s.filling != im:
		return nil, ErrReplaced
	case len(im.wanted) > 0:
		return nil, ErrIncomplete
	}
	top := im.tree
	if top == nil {
		var err error
		if top, err = s.loadTree(im.slot); err != nil {
			return nil, err
		}
	}
	if found := top.root().Hash; found != im.root {
		return nil, s.db.Corrupt(fmt.Errorf("the imported state has root %s, not %s", found, im.root))
	}
	view, err := im.swap(batch, top)
	if err != nil {
		return nil, err
	}
	im.tree = nil
	return view, s.clearSpare()
}

func (im *Import) swap(batch *pebble.Batch, top *tree) (*View, error) {
	s := im.store
	s.mu.Lock()
	defer s.mu.Unlock()
	err := errors.Join(
		batch.Delete(im.slot.key(kindImport), nil),
		batch.Set([]byte(committedKey), im.slot.committedValue(im.root), nil))
	if err != nil {
		return nil, err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return nil, s.db.Explain(err)
	}
	s.adopt(im.slot, top)
	return s.committed, nil
}
