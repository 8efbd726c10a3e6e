package state

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// leafCacheBytes holds the leaves of two seconds of 10,000 transfers a second, on the smallest machine.
	// bandCacheBytes holds most of the buckets of any state.
	leafCacheBytes, bandCacheBytes = 28 << 20, 36 << 20
	// A cache grows only while its oldest entry is younger than this, so a quiet node's stay small. A leaf is wanted
	// while its transfer waits and for its account's next, and a band by the next account under the same tip.
	leavesCachedFor, bandsCachedFor = 20 * time.Second, time.Minute

	cacheShardBits  = 5
	cacheChunkBytes = 32 << 10
	entryHeadBytes  = 8 + 2 // Its key, and the length of its value.
)

// cache keeps the leaves and bands that were read last, so that an account which the mempool has read costs its
// block no read of the disk. journal/the-pipeline.md has what it gains.
//
// Nothing in it is believed. An entry is known only by its place in the tree, and is hashed whenever it is used, as
// if it had come from the disk. So one of another fork, or one that is out of date, is merely a miss.
//
// A nil cache keeps nothing.
type cache struct {
	chunksMax int // In each shard.
	keepFor   time.Duration
	squeezed  atomic.Bool
	shards    [1 << cacheShardBits]cacheShard
}

// A cacheShard is a queue of chunks, in which entries lie end to end. They make no garbage.
type cacheShard struct {
	mu     sync.Mutex
	at     map[uint64]cachePlace
	chunks []cacheChunk // Oldest first.
	spare  []byte
	first  uint32 // The number of chunks[0].
}

type cachePlace struct{ chunk, offset uint32 }

type cacheChunk struct {
	entries []byte
	begun   time.Time
}

// caches are nil unless the state is one that blocks are made on. An audit or a snapshot reads the disk itself.
type caches struct{ leafCache, bandCache *cache }

func newCaches(scale int) caches {
	return caches{newCache(leafCacheBytes*scale, leavesCachedFor), newCache(bandCacheBytes*scale, bandsCachedFor)}
}

func newCache(bytes int, keepFor time.Duration) *cache {
	c := &cache{keepFor: keepFor, chunksMax: max(2, bytes/cacheChunkBytes>>cacheShardBits)}
	for i := range c.shards {
		c.shards[i].at = map[uint64]cachePlace{}
	}
	return c
}

func (c *cache) limit() int {
	if c.squeezed.Load() {
		return max(2, c.chunksMax/4)
	}
	return c.chunksMax
}

// Squeeze keeps the caches to a quarter of their budget, or lets them grow again. A deep backlog needs the memory,
// and its transfers wait longer than any cache could keep their leaves.
func (s *Store) Squeeze(on bool) {
	s.caches.leafCache.squeezed.Store(on)
	s.caches.bandCache.squeezed.Store(on)
}

// A leaf is cached under the key of the account that it was read for, and a band under its root.
func (k *Key) lead() uint64 { return binary.BigEndian.Uint64(k[:]) }

func bandKey(key *Key, depth uint16) uint64 {
	return key.lead()&^(1<<(64-min(depth, bucketDepth))-1) | uint64(depth)
}

func (c *cache) lock(key uint64) *cacheShard {
	s := &c.shards[key>>(64-cacheShardBits)]
	s.mu.Lock()
	return s
}

func (s *cacheShard) value(at cachePlace) []byte {
	entry := s.chunks[at.chunk-s.first].entries[at.offset:]
	return entry[entryHeadBytes:][:binary.LittleEndian.Uint16(entry[8:])]
}

// use calls do with a value, which it may change, if there is one.
func (c *cache) use(key uint64, do func(value []byte)) {
	if c == nil {
		return
	}
	s := c.lock(key)
	defer s.mu.Unlock()
	if at, found := s.at[key]; found {
		do(s.value(at))
	}
}

// get appends a value to out, or nothing.
func (c *cache) get(out []byte, key uint64) []byte {
	c.use(key, func(value []byte) { out = append(out, value...) })
	return out
}

// renew reports whether there is a value, and makes one that is old last as long as a new one.
func (c *cache) renew(key uint64) bool {
	if c == nil {
		return false
	}
	s := c.lock(key)
	defer s.mu.Unlock()
	at, found := s.at[key]
	if found && int(at.chunk-s.first) < len(s.chunks)/3 {
		s.spare = append(s.spare[:0], s.value(at)...) // Its chunk may be the next to be used again.
		s.add(key, s.spare, c)
	}
	return found
}

func (c *cache) put(key uint64, value []byte) {
	if c == nil || entryHeadBytes+len(value) > cacheChunkBytes {
		return
	}
	s := c.lock(key)
	defer s.mu.Unlock()
	s.add(key, value, c)
}

func (s *cacheShard) add(key uint64, value []byte, limits *cache) {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1].entries)+entryHeadBytes+len(value) > cacheChunkBytes {
		s.beginChunk(limits)
	}
	last := &s.chunks[len(s.chunks)-1]
	s.at[key] = cachePlace{s.first + uint32(len(s.chunks)-1), uint32(len(last.entries))}
	last.entries = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(last.entries, key), uint16(len(value)))
	last.entries = append(last.entries, value...)
}

// beginChunk drops up to two that are old, so the cache shrinks again when the load falls.
func (s *cacheShard) beginChunk(limits *cache) {
	fresh := cacheChunk{begun: time.Now()}
	for range 2 {
		if len(s.chunks) >= limits.limit() || len(s.chunks) > 1 && fresh.begun.Sub(s.chunks[1].begun) > limits.keepFor {
			fresh.entries = s.dropChunk()
		}
	}
	if fresh.entries == nil {
		fresh.entries = make([]byte, 0, cacheChunkBytes)
	}
	s.chunks = append(s.chunks, fresh)
}

// dropChunk forgets the oldest, and returns its memory.
func (s *cacheShard) dropChunk() []byte {
	entries := s.chunks[0].entries
	for at := (cachePlace{chunk: s.first}); int(at.offset) < len(entries); at.offset += uint32(entryHeadBytes + len(s.value(at))) {
		if key := binary.LittleEndian.Uint64(entries[at.offset:]); s.at[key] == at {
			delete(s.at, key)
		}
	}
	s.chunks, s.first = slices.Delete(s.chunks, 0, 1), s.first+1
	return entries[:0]
}
