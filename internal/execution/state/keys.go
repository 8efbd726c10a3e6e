package state

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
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

// The second byte of a key in a slot.
const (
	kindLeaf   = 'a' // first address, less its trailing zeros → rows
	kindBucket = 'b' // depth, prefix → summary
	kindPart   = 'c' // bucket, depth, prefix → summary of a part of a split bucket
	kindImport = 'i' // → the root being imported
	kindWanted = 'w' // depth, prefix → summary of a subtree that the import lacks

	kindBytes = 2
)

func (s slot) other() slot { return s ^ slotA ^ slotB }

func (s slot) span() pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{byte(s)}, End: []byte{byte(s) + 1}}
}

func (s slot) key(kind byte) []byte { return []byte{byte(s), kind} }

// These reuse the memory of buffer.
func (s slot) leafKey(buffer []byte, first *ledger.Address) []byte {
	return append(append(buffer[:0], byte(s), kindLeaf), bytes.TrimRight(first[:], "\x00")...)
}

func (s slot) subtreeKey(buffer []byte, kind byte, at Subtree) []byte {
	return appendSubtree(append(buffer[:0], byte(s), kind), at)
}

// summaryKey keeps the buckets together, for a quick start, and the parts of each bucket
// together, so that a walk down to a leaf stays in one disk block.
func (s slot) summaryKey(buffer []byte, at Subtree) []byte {
	if at.Depth == bucketDepth {
		return s.subtreeKey(buffer, kindBucket, at)
	}
	return appendSubtree(s.subtreeKey(buffer, kindPart, subtreeOf(at.Prefix, bucketDepth)), at)
}

func appendSubtree(key []byte, at Subtree) []byte {
	return append(binary.BigEndian.AppendUint16(key, at.Depth), at.Prefix[:at.prefixBytes()]...)
}

func (s slot) committedValue(root wire.Hash) []byte { return append([]byte{byte(s)}, root[:]...) }

func decodeSubtreeKey(key []byte) (at Subtree, err error) {
	if len(key) >= kindBytes+2 {
		at.Depth = binary.BigEndian.Uint16(key[kindBytes:])
		copy(at.Prefix[:], key[kindBytes+2:])
		if at.valid() {
			return at, nil
		}
	}
	return at, fmt.Errorf("key %x names no subtree", key)
}

func decodeSummary(value []byte) (Summary, error) {
	if len(value) != summaryBytes {
		return Summary{}, fmt.Errorf("a summary has %d bytes", len(value))
	}
	return Summary{Hash: wire.Hash(value), Accounts: binary.LittleEndian.Uint64(value[len(wire.Hash{}):])}, nil
}

// rowWriter adds a slot's rows to a batch. A row that is zero is deleted.
type rowWriter struct {
	batch      *pebble.Batch
	slot       slot
	key, value []byte
	err        error // The first.
}

func (w *rowWriter) leaf(at Subtree, all rows) {
	w.key = w.slot.leafKey(w.key, &at.Prefix)
	w.value = append(w.value[:0], all...)
	w.write(len(all) > 0)
}

// amend writes only the changed accounts of a leaf that is on disk. The store merges them in.
func (w *rowWriter) amend(at Subtree, changes []Change, undo bool) {
	w.key, w.value = w.slot.leafKey(w.key, &at.Prefix), w.value[:0]
	for i := range changes {
		w.value = rows(w.value).append(changes[i].Address, changes[i].result(undo))
	}
	if w.err == nil {
		w.err = w.batch.Merge(w.key, w.value, nil)
	}
}

func (w *rowWriter) summary(at Subtree, summary Summary) {
	w.key = w.slot.summaryKey(w.key, at)
	w.writeSummary(summary)
}

func (w *rowWriter) wanted(at Subtree, summary Summary) {
	w.key = w.slot.subtreeKey(w.key, kindWanted, at)
	w.writeSummary(summary)
}

func (w *rowWriter) writeSummary(summary Summary) {
	w.value = summary.appendTo(w.value[:0])
	w.write(summary.Accounts != 0)
}

func (w *rowWriter) write(exists bool) {
	switch {
	case w.err != nil:
	case exists:
		w.err = w.batch.Set(w.key, w.value, nil)
	default:
		w.err = w.batch.Delete(w.key, nil)
	}
}
