package rowstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sort"
)

// Each kind of row is divided among shards by the first bits of its key.
const (
	ShardBits = 6
	Shards    = 1 << ShardBits
)

// A guess is corrected guessLooks times, and guessStepRows is then the first step away from it.
const guessLooks, guessStepRows = 2, 2

// Layout describes a kind of row: a key, and then a value. A value of all zeros removes its key.
// Wherever this package takes or gives rows, they are end to end, with strictly rising keys.
type Layout struct {
	KeyBytes, RowBytes int
	// Ratio, unless zero, lowers how many times larger each table is than the one above it. Less is then rewritten, and more
	// files are read.
	Ratio uint64
}

func shardOf(key []byte) int { return int(key[0] >> (8 - ShardBits)) }

// position is where a key lies on a line. Keys that begin alike share one.
func position(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var start [8]byte
	copy(start[:], key)
	return binary.BigEndian.Uint64(start[:])
}

// compare orders the keys with which two rows begin. Their positions nearly always decide.
func (l Layout) compare(a, b []byte) int {
	if l.KeyBytes >= 8 {
		if order := cmp.Compare(binary.BigEndian.Uint64(a), binary.BigEndian.Uint64(b)); order != 0 {
			return order
		}
	}
	return bytes.Compare(a[:l.KeyBytes], b[:l.KeyBytes])
}

func (l Layout) count(rows []byte) int { return len(rows) / l.RowBytes }

func (l Layout) key(rows []byte, i int) []byte { return rows[i*l.RowBytes:][:l.KeyBytes] }

func (l Layout) lastKey(rows []byte) []byte { return rows[len(rows)-l.RowBytes:][:l.KeyBytes] }

// ordered reports whether rows are whole, with strictly rising keys.
func (l Layout) ordered(rows []byte) bool {
	for at := l.RowBytes; at+l.RowBytes <= len(rows); at += l.RowBytes {
		if l.compare(rows[at-l.RowBytes:], rows[at:]) >= 0 {
			return false
		}
	}
	return len(rows)%l.RowBytes == 0
}

// through counts the bytes of the rows up to key, and including it. It is quickest when they are few.
func (l Layout) through(rows, key []byte) int {
	above := func(i int) bool { return l.compare(rows[i*l.RowBytes:], key) > 0 }
	low, high, count := 0, 0, l.count(rows)
	for high < count && !above(high) {
		low, high = high+1, 2*high+1
	}
	return l.RowBytes * (low + sort.Search(min(high, count)-low, func(i int) bool { return above(low + i) }))
}

// SearchNear is [sort.Search] with a guess. It spreads from there, since each step of a bisection would miss the
// processor's caches.
func SearchNear(count, guess int, reached func(i int) bool) int {
	low, high := guess, guess
	for step := guessStepRows; low > 0 && reached(low); step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := guessStepRows; high < count && !reached(high); step *= 2 {
		low, high = high, min(high+step, count)
	}
	return low + sort.Search(high-low, func(i int) bool { return reached(low + i) })
}

// GuessAmong returns which of count rising positions is near to one, if they are spread evenly. Among n random ones the
// first guess is out by about the root of n, and each look at a guess takes the root of that error again.
func GuessAmong(count int, wanted uint64, at func(i int) uint64) int {
	start, end := at(0), at(count-1)
	wanted = min(max(wanted, start), end)
	density := float64(count-1) / (float64(end-start) + 1)
	guess := int(float64(wanted-start) * density)
	for range guessLooks {
		guess = min(max(guess+int((float64(wanted)-float64(at(guess)))*density), 0), count-1)
	}
	return guess
}

// from returns the rows whose keys are no less than one.
func (l Layout) from(rows, key []byte) []byte {
	if len(rows) == 0 {
		return nil
	}
	count := l.count(rows)
	guess := GuessAmong(count, position(key), func(i int) uint64 { return position(l.key(rows, i)) })
	return rows[l.RowBytes*SearchNear(count, guess, func(i int) bool { return l.compare(rows[i*l.RowBytes:], key) >= 0 }):]
}

// between returns the rows whose keys are from first to last.
func (l Layout) between(rows, first, last []byte) []byte {
	rows = l.from(rows, first)
	return rows[:l.through(rows, last)]
}

// copyValue gives a row the value that it has among some rows, if it is there.
func (l Layout) copyValue(row, rows []byte) {
	if rows = l.from(rows, row[:l.KeyBytes]); len(rows) > 0 && l.compare(rows, row) == 0 {
		copy(row[l.KeyBytes:l.RowBytes], rows[l.KeyBytes:])
	}
}

// spans reports whether a key is from the first of some rows to the last.
func (l Layout) spans(rows, key []byte) bool {
	return len(rows) > 0 && l.compare(rows, key) <= 0 && l.compare(l.lastKey(rows), key) >= 0
}

// Overlay appends to out the rows of newer, and those of older that they do not hide. Removals stay.
func (l Layout) Overlay(out, older, newer []byte) []byte {
	for ; len(newer) > 0 && len(older) > 0; newer = newer[l.RowBytes:] {
		key := newer[:l.KeyBytes]
		cut := l.through(older, key)
		kept := older[:cut]
		if cut > 0 && bytes.Equal(l.lastKey(kept), key) {
			kept = kept[:cut-l.RowBytes]
		}
		out, older = append(append(out, kept...), newer[:l.RowBytes]...), older[cut:]
	}
	return append(append(out, older...), newer...)
}

// appendLive appends the rows that are not removals.
func (l Layout) appendLive(out, rows []byte) []byte {
	start := 0
	for at := 0; at < len(rows); at += l.RowBytes {
		if allZero(rows[at+l.KeyBytes : at+l.RowBytes]) {
			out, start = append(out, rows[start:at]...), at+l.RowBytes
		}
	}
	return append(out, rows[start:]...)
}

func allZero(value []byte) bool {
	for _, b := range value {
		if b != 0 {
			return false
		}
	}
	return true
}

// cutShard divides rows, of which there are some, after the last that is in the same shard as the first.
func (l Layout) cutShard(rows []byte) (shard int, own, rest []byte) {
	shard = shardOf(rows)
	cut := l.RowBytes * sort.Search(l.count(rows), func(i int) bool { return shardOf(l.key(rows, i)) > shard })
	return shard, rows[:cut], rows[cut:]
}
