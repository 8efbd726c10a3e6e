package state

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// shelfLeavesMax makes 12,288 leaves in all, which take 23 MB in a state of 2 GB and never above 32.
const shelfLeavesMax = 768

// leafCache holds the rows of the leaves that were last used. Busy accounts appear in block after
// block, and a payer is read by the pool just before its block needs it. The store's own cache
// spends four times the memory on a leaf, and must still merge its rows from every level.
//
// A leaf is kept with its hash, and given only to a reader who expects that hash. So no commit,
// fork or import needs to tell the cache anything.
type leafCache struct {
	// shelves divide the addresses as a block's shards do, so those seldom meet at a lock.
	shelves [pageWidth]shelf
}

type shelf struct {
	mu     sync.Mutex // Guards leaves, and their rows, whose memory is used again.
	leaves *simplelru.LRU[Subtree, *cachedLeaf]
}

type cachedLeaf struct {
	hash wire.Hash
	rows rows
}

func newLeafCache() *leafCache {
	c := new(leafCache)
	for i := range c.shelves {
		c.shelves[i].leaves, _ = simplelru.NewLRU[Subtree, *cachedLeaf](shelfLeavesMax, nil) // Fails only on a size below 1.
	}
	return c
}

// use calls read with the leaf's rows, which it must not keep, or reports that they are not here.
func (c *leafCache) use(at Subtree, hash wire.Hash, read func(rows)) bool {
	s := &c.shelves[placeOf(&at, 0)]
	s.mu.Lock()
	defer s.mu.Unlock()
	leaf, found := s.leaves.Get(at)
	if !found || leaf.hash != hash {
		return false
	}
	read(leaf.rows)
	return true
}

// holds reports whether some version of a leaf is here, and if so puts off its eviction.
func (c *leafCache) holds(at Subtree) bool {
	s := &c.shelves[placeOf(&at, 0)]
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.leaves.Get(at)
	return found
}

// put copies a leaf in, over any other version of it.
func (c *leafCache) put(at Subtree, hash wire.Hash, all rows) {
	s := &c.shelves[placeOf(&at, 0)]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.put(at, hash, all)
}

// offer is put for a version that may be out of date, and so must replace no other.
func (c *leafCache) offer(at Subtree, hash wire.Hash, all rows) {
	s := &c.shelves[placeOf(&at, 0)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.leaves.Contains(at) {
		s.put(at, hash, all)
	}
}

func (s *shelf) put(at Subtree, hash wire.Hash, all rows) {
	leaf, found := s.leaves.Get(at)
	if !found {
		if s.leaves.Len() < shelfLeavesMax {
			leaf = new(cachedLeaf)
		} else {
			_, leaf, _ = s.leaves.RemoveOldest()
		}
		s.leaves.Add(at, leaf)
	}
	if cap(leaf.rows) < len(all) {
		leaf.rows = nil // Growing would double it.
	}
	leaf.hash, leaf.rows = hash, append(leaf.rows[:0], all...)
}

// Warm reads the leaves of some accounts from the disk, for a draft that will soon want them.
// It can run beside drafts and commits, and changes no answer. It reorders addresses.
func (s *Store) Warm(addresses []ledger.Address) error {
	slices.SortFunc(addresses, compareAddresses)
	var top *tree
	open := func() (*cursor, error) {
		s.mu.RLock()
		defer s.mu.RUnlock()
		top = s.tree
		return openCursor(s.db, s.db.DB, s.slot, nil)
	}
	return withCursor(open, func(c *cursor) {
		var leaf rows
		for _, address := range addresses {
			at, summary := c.leafOf(top, address)
			if summary.Accounts == 0 || s.leaves.holds(at) {
				continue
			}
			if leaf = c.rows(leaf, at, summary.Accounts); c.err == nil {
				s.leaves.offer(at, summary.Hash, leaf)
			}
		}
	})
}
