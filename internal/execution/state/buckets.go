package state

import "sync"

// cachedAccountsMin leaves out the tips of a small state, which would take more memory than its accounts.
const cachedAccountsMin = 256

// bucketCache holds, for each tip, its buckets as they were last seen: 42 MB at most. A reader hashes
// them up to the tip anyway, and goes to the disk if they are another state's. So no commit, fork
// or import needs to tell the cache anything.
type bucketCache struct {
	shelves [1 << 8]shelf // By a tip's first byte.
}

type shelf struct {
	mu    sync.Mutex
	pages *[1 << (residentDepth - 8)]page // Nil until it is needed.
}

func (c *bucketCache) get(tip uint16, into *page) (found bool) {
	s := &c.shelves[tip>>8]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pages != nil {
		*into = s.pages[byte(tip)]
	}
	return s.pages != nil
}

func (c *bucketCache) put(tip uint16, summary Summary, buckets *page) {
	if summary.Accounts < cachedAccountsMin {
		return
	}
	s := &c.shelves[tip>>8]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pages == nil {
		s.pages = new([len(s.pages)]page)
	}
	s.pages[byte(tip)] = *buckets
}

// update follows a change to one bucket.
func (c *bucketCache) update(at *Subtree, summary Summary) {
	s := &c.shelves[at.Prefix[0]]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pages != nil {
		s.pages[at.Prefix[1]][placeOf(at, residentDepth)] = summary
	}
}
