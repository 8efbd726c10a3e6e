package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// recentTreesMax covers the blocks that are executed but not yet committed, and
	// a rival or two. A tree takes 3.5 MB at most.
	recentTreesMax = 4
	// DefaultLogBytes is a minute of changes at 1,000 transfers a second. More would take more memory, and
	// fewer would have the files rewritten more often.
	DefaultLogBytes = 12 << 20
)

// FirstTable is the lowest first byte of the keys that a Store owns.
const FirstTable = 0xF0

// ErrReplaced is returned for a view, snapshot or import that a later import has superseded.
var ErrReplaced = errors.New("this state has been replaced by an imported one")

// Store is the accounts of one engine. It and its views are safe for concurrent use.
type Store struct {
	db *disk.DB
	// keyOf is the function of that name, but for tests that play a payer who can find any key.
	keyOf func(ledger.Address) Key
	// recentTrees spares a view the work of deriving its tree from the committed
	// one. Views do not hold their trees, or each old block would pin megabytes.
	recentTrees *lru.Cache[wire.Hash, *tree]
	slots       map[slot]*rowstore.Store
	scale       int
	buckets     *bucketCache
	chill       chill

	// committing is held to change which state the disk holds. It is taken before mu, and after spareMu.
	committing sync.Mutex
	// mu guards the following fields, and every link. They change only while committing is held too.
	mu         sync.RWMutex
	slot       slot
	generation uint64 // Counts finished imports.
	committed  *View
	tree       *tree         // Of committed.
	balances   *balanceCache // Of committed too.
	// leaving is the rows of committed, while the disk is being moved on from them. Otherwise it is nil.
	leaving *rowstore.Version

	// spareMu guards the other slot, and is held to set filling. It is taken before mu.
	spareMu sync.Mutex
	filling atomic.Pointer[Import]
}

// Open reads the state in db, which is empty in a new store.
func Open(db *disk.DB) (*Store, error) { return OpenWithin(db, Budget{}) }

// A Budget says how much memory a store may take. The zero value is for the smallest machine.
type Budget struct {
	// Scale is how many times that machine this one is.
	Scale int
	// LogBytes, unless zero, is how much may change before a flush.
	LogBytes int
}

// OpenWithin is [Open] with another budget.
func OpenWithin(db *disk.DB, budget Budget) (*Store, error) {
	recentTrees, err := lru.New[wire.Hash, *tree](recentTreesMax)
	if err != nil {
		return nil, err
	}
	record, err := db.Read([]byte(committedKey))
	if err != nil {
		return nil, err
	}
	if record == nil {
		record = slotA.committedValue(wire.Hash{})
	}
	if len(record) != 1+len(wire.Hash{}) || (slot(record[0]) != slotA && slot(record[0]) != slotB) {
		return nil, db.Corrupt(fmt.Errorf("the record of the committed state reads %x", record))
	}
	s := &Store{db: db, keyOf: keyOf, recentTrees: recentTrees, slots: map[slot]*rowstore.Store{}}
	s.scale, s.buckets = max(budget.Scale, 1), new(bucketCache)
	logBytes := cmp.Or(budget.LogBytes, DefaultLogBytes*s.scale)
	for _, in := range []slot{slotA, slotB} {
		if s.slots[in], err = rowstore.Open(db, rowstore.Config{Prefix: byte(in), Kinds: layouts(), LogBytes: logBytes}); err != nil {
			return nil, err
		}
	}
	top, err := s.loadTree(slot(record[0]))
	if err != nil {
		return nil, err
	}
	if found, want := top.root().Hash, wire.Hash(record[1:]); found != want {
		return nil, db.Corrupt(fmt.Errorf("the state has root %s, and was committed with %s", found, want))
	}
	s.adopt(slot(record[0]), top)
	return s, s.resumeImport()
}

// CheckFiles fails if a file of the state in db is missing or short. It only reads.
func CheckFiles(db *disk.DB) error {
	for _, in := range []slot{slotA, slotB} {
		if err := rowstore.CheckFiles(db, rowstore.Config{Prefix: byte(in), Kinds: layouts()}); err != nil {
			return err
		}
	}
	return nil
}

// adopt starts a generation of views at the state in a slot.
func (s *Store) adopt(in slot, top *tree) {
	s.generation++
	s.slot, s.tree = in, top
	s.committed = &View{store: s, generation: s.generation, summary: top.root(), link: new(link)}
	s.recentTrees.Purge()
	s.balances = &balanceCache{setsPerShard: balanceSetsPerShard * s.scale}
}

// loadTree hashes the rows of all the buckets.
func (s *Store) loadTree(in slot) (*tree, error) {
	version := s.slots[in].Version()
	var shards [rowstore.Shards][]tipChange
	var group errgroup.Group
	group.SetLimit(sharesMax)
	for shard := range shards {
		group.Go(func() (err error) {
			shards[shard], err = sumBuckets(version.Scan(kindBucket, shard), s.buckets)
			return err
		})
	}
	err := group.Wait()
	return (*tree)(nil).with(slices.Concat(shards[:]...), false), s.db.Explain(err)
}

// sumBuckets returns the tips that have any of those buckets. It fills the cache meanwhile, or each tip's first block
// would read them again. A sparse tip is left out, so that a small state takes little memory.
func sumBuckets(rows rowstore.Stream, cache *bucketCache) (tips []tipChange, err error) {
	var last band
	var h hasher
	sum := func() {
		if len(tips) > 0 {
			last.foldBuckets(&h, allQuarters)
			if h.run(); last.nodes[1].Accounts >= pageWidth {
				cache.put(tips[len(tips)-1].tip, &last, allQuarters)
			}
			tips[len(tips)-1].after, *last.buckets() = last.nodes[1], page{}
		}
	}
	err = rows.Each(func(piece []byte) error {
		for row := range slices.Chunk(piece, bucketRowBytes) {
			if tip := tipOf(row); len(tips) == 0 || tips[len(tips)-1].tip != tip {
				sum()
				tips = append(tips, tipChange{tip: tip})
			}
			last.buckets().set(row)
		}
		return nil
	})
	sum()
	return tips, err
}

// Bytes is the space that the accounts take beside Pebble's files.
func (s *Store) Bytes() uint64 {
	return s.slots[slotA].Version().Bytes() + s.slots[slotB].Version().Bytes()
}

// Committed returns the state that the disk holds.
func (s *Store) Committed() *View {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.committed
}

// committedRows requires mu.
func (s *Store) committedRows() *rowstore.Version {
	return cmp.Or(s.leaving, s.slots[s.slot].Version())
}

// Commit makes the disk hold view, which may be ahead of the committed state,
// behind it or on another fork. It adds its writes to batch and commits that, so
// after a crash either both are there or neither. With sync it waits for the disk.
// Readers wait for none of this. The caller still closes the batch.
func (s *Store) Commit(batch *pebble.Batch, view *View, sync bool) error {
	top, err := view.tree()
	if err != nil {
		return err
	}
	if err := s.commit(batch, view, top); err != nil || !sync {
		return err
	}
	return s.db.Sync()
}

func (s *Store) commit(batch *pebble.Batch, view *View, top *tree) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	steps, err := view.steps()
	if err != nil {
		return err
	}
	for _, step := range steps {
		if err := checkConserved(step.accounts); err != nil {
			return err
		}
	}
	if err := batch.Set([]byte(committedKey), s.slot.committedValue(view.Root()), nil); err != nil {
		return err
	}
	s.mu.Lock()
	s.leaving = s.committedRows()
	s.mu.Unlock()
	err = s.slots[s.slot].Commit(batch, rowsOf(steps))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leaving = nil; err != nil {
		return err
	}
	view.link.becomeCommitted()
	s.committed, s.tree = view, top
	for _, step := range steps {
		s.balances.follow(step)
	}
	return nil
}

// link says how to reach a state: take the step from the state at from. The links
// form a tree whose root, with no from, is the committed state. Nothing points away
// from the root, so a state that nobody holds is garbage.
type link struct {
	from *link
	step step
}

// path returns the steps from the committed state to l.
func (l *link) path() (steps []step) {
	for ; l.from != nil; l = l.from {
		steps = append(steps, l.step)
	}
	slices.Reverse(steps)
	return steps
}

// becomeCommitted makes l the root, by turning around each link on its path.
func (l *link) becomeCommitted() {
	var turned link
	for l != nil {
		old := *l
		*l = turned
		turned = link{from: l, step: old.step.reversed()}
		l = old.from
	}
}
