package state

import (
	"errors"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file has the reads that come before a block: the mempool's. They leave in the cache what the block will need.

// aheadAccountsMax is how many accounts may wait for [Store.ReadAhead]. The cache would hold no more.
const aheadAccountsMax = 1 << 15

// sealed is a view with its tree.
type sealed struct {
	view *View
	top  *tree
}

// newest returns the state on which the next block is likeliest to be built. The cache follows it, so to read any
// other would miss, and would put back what is out of date. The caller holds the store's lock.
func (s *Store) newest() source {
	from := source{db: s.db, disk: s.committedRows(), top: s.tree, caches: s.caches, chill: &s.chill}
	if last := s.lastSealed.Load(); last != nil && last.view.generation == s.generation {
		from.steps, from.top = last.view.link.path(), last.top
	}
	return from
}

// forgetOvertaken gives up the last view to be sealed if a commit has left it aside. The caller holds the store's lock.
func (s *Store) forgetOvertaken() {
	if last := s.lastSealed.Load(); last != nil {
		if steps := last.view.link.path(); len(steps) > 0 && steps[0].undo {
			s.lastSealed.CompareAndSwap(last, nil)
		}
	}
}

// Balances is [View.Balance] for many accounts, with many reads in flight. A draft then finds them in memory.
func (v *View) Balances(addresses []ledger.Address) ([]ledger.Amount, error) {
	s := v.store
	s.mu.RLock()
	own, err := v.steps()
	from := s.newest()
	s.mu.RUnlock()
	accounts, places := s.inKeyOrder(addresses)
	for i := range accounts {
		s.caches.renewAll(&accounts[i].key, from.top)
	}
	if err := errors.Join(err, from.fetchAll(accounts, nil)); err != nil {
		return nil, err
	}
	// The way from the state that was read to v, through the committed one.
	var way []step
	for _, step := range slices.Backward(from.steps) {
		way = append(way, step.reversed())
	}
	way = append(way, own...)
	balances := make([]ledger.Amount, len(addresses))
	for i, place := range places {
		var changed bool
		if balances[i], changed = balanceAfter(way, &accounts[place].key); !changed {
			balances[i] = accounts[place].Before
		}
	}
	return balances, nil
}

// renewAll reports whether the cache has something for an account's leaf and its buckets.
func (c caches) renewAll(key *Key, top *tree) bool {
	leaf, buckets := c.leafCache.renew(key.lead()), c.bandCache.renew(bandKey(key, residentDepth))
	if top.splitsBuckets() {
		c.bandCache.renew(bandKey(key, bucketDepth))
	}
	return leaf && buckets
}

// readAhead is the accounts that wait to be read in the background.
type readAhead struct {
	mu      sync.Mutex
	waiting []ledger.Address
	running bool
	closed  bool
	reader  sync.WaitGroup
}

// ReadAheadPays reports whether [Store.ReadAhead] would spare blocks a wait for the disk, or the machine has cores to spare.
// Otherwise it only finds and hashes each account twice, which is a fifteenth of an engine's time (journal/node-cost.md).
func (s *Store) ReadAheadPays() bool { return s.scale > 1 || s.chill.cool() }

// ReadAhead reads accounts in the background, so that a draft finds them in memory. If many wait already, it does nothing.
func (s *Store) ReadAhead(addresses []ledger.Address) {
	a := &s.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed || len(a.waiting) >= aheadAccountsMax {
		return
	}
	if a.waiting = append(a.waiting, addresses...); !a.running {
		a.running = true
		a.reader.Go(s.readWaiting)
	}
}

func (a *readAhead) take() (addresses []ledger.Address) {
	a.mu.Lock()
	defer a.mu.Unlock()
	addresses, a.waiting = a.waiting, nil
	a.running = len(addresses) > 0
	return addresses
}

func (s *Store) readWaiting() {
	for addresses := s.ahead.take(); len(addresses) > 0; addresses = s.ahead.take() {
		s.mu.RLock()
		from := s.newest()
		s.mu.RUnlock()
		accounts, _ := s.inKeyOrder(addresses)
		accounts = slices.DeleteFunc(accounts, func(a account) bool { return s.caches.renewAll(&a.key, from.top) })
		_ = from.fetchAll(accounts, nil) // Whoever needs the account will meet the failure too.
	}
}

func (a *readAhead) close() error {
	a.mu.Lock()
	a.closed, a.waiting = true, nil
	a.mu.Unlock()
	a.reader.Wait()
	return nil
}
