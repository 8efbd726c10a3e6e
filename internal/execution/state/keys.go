package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// committedKey holds the slot of the committed state, then its root.
const committedKey = "\xF0"

// A slot is the first byte of the keys of one whole state. There are two, so that
// an import can fill one while the other still answers.
type slot byte

const (
	slotA slot = 0xF1
	slotB slot = 0xF2
)

// The second byte of a slot's own keys in Pebble.
const (
	recordImport = 'i' // → the summary of the state being imported
	recordWanted = 'w' // depth, prefix → summary of a subtree that the import lacks

	recordBytes = 2
)

// The kinds of row in a slot.
const (
	kindAccount = iota // key → balance
	kindBucket         // prefix → summary
	kindPart           // shard, band, prefix, depth → summary of a part of a split bucket
	kinds

	// All the buckets are only a few times a flush's, so at the usual ratio every flush would rewrite them.
	bucketRatio = 2

	bucketKeyBytes = 3
	partKeyBytes   = 2 + keyBytes + 1
	bucketRowBytes = bucketKeyBytes + summaryBytes
	partRowBytes   = partKeyBytes + summaryBytes
)

func layouts() []rowstore.Layout {
	return []rowstore.Layout{
		kindAccount: {KeyBytes: keyBytes, RowBytes: rowBytes},
		kindBucket:  {KeyBytes: bucketKeyBytes, RowBytes: bucketRowBytes, Ratio: bucketRatio},
		kindPart:    {KeyBytes: partKeyBytes, RowBytes: partRowBytes},
	}
}

func (s slot) other() slot { return s ^ slotA ^ slotB }

func (s slot) key(record byte) []byte { return []byte{byte(s), record} }

func (s slot) committedValue(root wire.Hash) []byte { return append([]byte{byte(s)}, root[:]...) }

func (s slot) wantedKey(at Subtree) []byte {
	return append(binary.BigEndian.AppendUint16(s.key(recordWanted), at.Depth), at.Prefix[:]...)
}

// loadWanted reads the subtrees that the import in a slot lacks.
func (s *Store) loadWanted(in slot) (map[Subtree]Summary, error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: in.key(recordWanted), UpperBound: in.key(recordWanted + 1)})
	if err != nil {
		return nil, s.db.Explain(err)
	}
	wanted := map[Subtree]Summary{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key, value := iterator.Key()[recordBytes:], iterator.Value()
		if len(key) != 2+keyBytes || len(value) != summaryBytes {
			return nil, s.db.Corrupt(errors.Join(fmt.Errorf("an import wants %x, as %x", key, value), iterator.Close()))
		}
		wanted[Subtree{Depth: binary.BigEndian.Uint16(key), Prefix: Key(key[2:])}] = summaryAt(value)
	}
	return wanted, s.db.Explain(iterator.Close())
}

// summaryAt reads the summary that b begins with.
func summaryAt(b []byte) Summary {
	return Summary{Hash: wire.Hash(b), Accounts: binary.LittleEndian.Uint64(b[len(wire.Hash{}):])}
}

func shardByte(key *Key) byte { return key[0] &^ (0xFF >> rowstore.ShardBits) }

// appendPartKey keeps together the parts of one band of one bucket. A depth fits in a byte, since
// a subtree of depth 250 has too few keys to split.
func appendPartKey(key []byte, at *Subtree) []byte {
	key = append(key, shardByte(&at.Prefix), byte(bandOf(at.Depth)))
	return append(append(key, at.Prefix[:]...), byte(at.Depth))
}

// compareParts orders parts as their keys are ordered.
func compareParts(a, b *Subtree) int {
	if order := cmp.Or(cmp.Compare(shardByte(&a.Prefix), shardByte(&b.Prefix)), cmp.Compare(bandOf(a.Depth), bandOf(b.Depth))); order != 0 {
		return order
	}
	return cmp.Or(compareKeys(&a.Prefix, &b.Prefix), cmp.Compare(a.Depth, b.Depth))
}

func partAt(row []byte) (Subtree, Summary) {
	return Subtree{Prefix: Key(row[2:]), Depth: uint16(row[partKeyBytes-1])}, summaryAt(row[partKeyBytes:])
}

// set takes the row of a bucket into the page of its tip's buckets.
func (p *page) set(row []byte) { p[row[bucketKeyBytes-1]>>pageBits] = summaryAt(row[bucketKeyBytes:]) }

func appendBucketRow(out []byte, at *Subtree, summary Summary) []byte {
	return summary.appendTo(append(out, at.Prefix[:bucketKeyBytes]...))
}

func appendPartRow(out []byte, at *Subtree, summary Summary) []byte {
	return summary.appendTo(appendPartKey(out, at))
}

// summaryRows gathers the rows for what [summarize] reports, from subtrees in key order.
type summaryRows struct {
	buckets []byte
	bands   [][]byte // Of parts. Within one shard, they follow each other.
}

func (r *summaryRows) add(at Subtree, summary Summary) {
	switch {
	case at.Depth == bucketDepth:
		r.buckets = appendBucketRow(r.buckets, &at, summary)
	case at.Depth > bucketDepth && storedPart(at, summary) != Summary{}:
		band := bandOf(at.Depth)
		if band >= len(r.bands) {
			r.bands = slices.Grow(r.bands, band+1)[:band+1]
		}
		r.bands[band] = appendPartRow(r.bands[band], &at, summary)
	}
}
