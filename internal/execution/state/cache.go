package state

import (
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Both caches are flat tables in shards, each of which is allocated when first used, so a small state's stay small.
// Nothing in them is believed: see [sealer].
const cacheShards = 256

// bucketCache keeps the buckets of each tip as the last seal left them, in 52 MB at most. Those of another fork do not
// hash to the tip, and are merely a miss. With the summaries of their quarters, a bucket is proved in six hashes and not fifteen.
// A shard has neighbouring tips, since a sealer takes them in order.
type bucketCache [cacheShards]struct {
	mu     sync.Mutex
	places [shardTips]uint16 // From 1.
	pages  arena[keptPage]
}

const shardTips = 1 << residentDepth / cacheShards

// fill gives each tip's band its quarters, and the buckets of those that it knows. One that is empty or not here gets
// empty buckets, and knows them all. Neighbours share one lock, since no read can overlap the taking of one.
func (c *bucketCache) fill(tips []openTip) {
	for len(tips) > 0 {
		number := tips[0].number / shardTips
		shard := &c[number]
		shard.mu.Lock()
		for ; len(tips) > 0 && tips[0].number/shardTips == number; tips = tips[1:] {
			tip := &tips[0]
			if place := shard.places[tip.number%shardTips]; place > 0 && tip.before.Accounts > 0 {
				kept := shard.pages.at(int(place - 1))
				*tip.band.quarters() = kept.quarters
				tip.known.copy(tip.band.buckets(), &kept.page)
			} else {
				*tip.band.buckets(), tip.known = page{}, allQuarters
			}
		}
		shard.mu.Unlock()
	}
}

// put keeps a band's quarters, and the buckets of some of them.
func (c *bucketCache) put(tip uint16, from *band, some quarterSet) {
	shard := &c[tip/shardTips]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	place := &shard.places[tip%shardTips]
	if *place == 0 {
		shard.pages.take()
		*place = uint16(shard.pages.used)
	}
	kept := shard.pages.at(int(*place - 1))
	kept.quarters = *from.quarters()
	some.copy(&kept.page, from.buckets())
}

const (
	// balanceSetsPerShard makes room for the accounts of some seconds at 10,000 transfers a second, in 6 MB, on the
	// smallest machine.
	balanceSetsPerShard = 128
	balanceWays         = 4
)

// balanceCache keeps the balances that were read last, so that a block need not read again what the mempool has.
// They are those of the committed state. So whoever uses it holds the store's lock, and a commit brings it along.
type balanceCache struct {
	setsPerShard int
	shards       [cacheShards]struct {
		mu   sync.Mutex
		sets []balanceSet
	}
}

// A balanceSet has the newest entry first. Keys that share a counter's name share a set.
type balanceSet [balanceWays]struct {
	key              Key
	balance, counted ledger.Amount
}

// lock returns a key's set, and the mutex to unlock.
func (c *balanceCache) lock(key *Key) (*balanceSet, *sync.Mutex) {
	shard := &c.shards[key[1]]
	shard.mu.Lock()
	if shard.sets == nil {
		shard.sets = make([]balanceSet, c.setsPerShard)
	}
	return &shard.sets[(int(key[2])<<8|int(key[3]))*c.setsPerShard>>16], &shard.mu
}

// get reports whether it has filled in an account. An unused entry has the key zero, so that key is never found.
func (c *balanceCache) get(a *account) bool {
	set, mu := c.lock(&a.key)
	defer mu.Unlock()
	for i := range set {
		if set[i].key == a.key && a.key != (Key{}) {
			a.Before, a.counted = set[i].balance, set[i].counted
			set[0], set[i] = set[i], set[0]
			return true
		}
	}
	return false
}

func (c *balanceCache) put(a *account) {
	set, mu := c.lock(&a.key)
	defer mu.Unlock()
	copy(set[1:], set[:])
	set[0].key, set[0].balance, set[0].counted = a.key, a.Before, a.counted
}

// follow crosses a step. Two readers may have put the same key, so it looks at every entry of a set.
func (c *balanceCache) follow(s step) {
	for i := range s.accounts {
		change := &s.accounts[i]
		set, mu := c.lock(&change.key)
		for way := range set {
			if entry := &set[way]; entry.key == change.key {
				entry.balance = change.result(s.undo)
			} else if change.record && entry.key.counter() == change.key {
				entry.counted = change.result(s.undo)
			}
		}
		mu.Unlock()
	}
}
