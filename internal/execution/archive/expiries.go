package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// An expiry is a row of the index of expiries. The height is part of its key, so that a branch can
// pass over the rows of blocks that it does not share, and so that no two blocks share a row.
type expiry struct {
	ledger.ExpiryKey
	height uint64
}

const expiryKeyBytes = 1 + 8 + 16 + 8

func (e expiry) appendKey(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, tableExpiries), e.AtMs)
	return binary.BigEndian.AppendUint64(append(b, e.IDPrefix[:]...), e.height)
}

func expiryAt(key []byte) expiry {
	return expiry{
		ExpiryKey: ledger.ExpiryKey{AtMs: numberAt(key), IDPrefix: [16]byte(key[9:])},
		height:    binary.BigEndian.Uint64(key[expiryKeyBytes-8:]),
	}
}

// expiriesOf returns a block's rows, in order.
func expiriesOf(indexed Indexed) []expiry {
	rows := make([]expiry, len(indexed.IDs))
	for i, id := range indexed.IDs {
		rows[i] = expiry{ledger.ExpiryKeyOf(indexed.Block.Body.Transfers[i].ExpiresAtMs, id), indexed.Block.Header.Height}
	}
	slices.SortFunc(rows, func(a, b expiry) int {
		if a.AtMs != b.AtMs {
			return cmp.Compare(a.AtMs, b.AtMs)
		}
		return a.Compare(b.ExpiryKey)
	})
	return rows
}

// bySpan cuts sorted rows into those of each span.
func bySpan(rows []expiry) iter.Seq2[uint64, []expiry] {
	return func(yield func(uint64, []expiry) bool) {
		for start, end := 0, 0; start < len(rows); start = end {
			span := rows[start].AtMs >> spanBits
			for end < len(rows) && rows[end].AtMs>>spanBits == span {
				end++
			}
			if !yield(span, rows[start:end]) {
				return
			}
		}
	}
}

func (b *Batch) indexExpiries(indexed Indexed) {
	header, rows, key := &indexed.Block.Header, expiriesOf(indexed), make([]byte, 0, expiryKeyBytes)
	b.archive.filter(rows, header.TimeMs)
	for _, row := range rows {
		b.set(row.appendKey(key), nil)
	}
	if len(rows) > 0 {
		b.set(numberKey(tableTallies, header.Height), encodeTally(header.Hash(), rows))
	}
}

func (b *Batch) removeExpiries(indexed Indexed) {
	key := make([]byte, 0, expiryKeyBytes)
	for span, rows := range bySpan(expiriesOf(indexed)) {
		b.archive.filterOf(b.archive.filters.Load(), span) // It must be read before the span changes.
		for _, row := range rows {
			b.delete(row.appendKey(key))
		}
	}
	b.delete(numberKey(tableTallies, indexed.Block.Header.Height))
}

// hasPrefix reports whether any row's key begins so.
func (a *Archive) hasPrefix(prefix []byte) (found bool) {
	a.walk(a.in, prefix, slices.Concat(prefix, bytes.Repeat([]byte{0xFF}, hashBytes)), func(*pebble.Iterator) bool {
		found = true
		return false
	})
	return found
}

// Expiring returns in order, and without repeats, up to countMax keys that lie above after and
// expire before untilMs, of the transfers in the canonical blocks up to height last.
func (a *Archive) Expiring(after ledger.ExpiryKey, untilMs, last uint64, countMax int) (keys []ledger.ExpiryKey) {
	if after.AtMs >= untilMs {
		return nil
	}
	a.scan(expiry{ExpiryKey: after}.appendKey(nil), numberKey(tableExpiries, untilMs), func(key, _ []byte) bool {
		if row := expiryAt(key); row.height <= last && row.ExpiryKey != after {
			keys, after = append(keys, row.ExpiryKey), row.ExpiryKey
		}
		return len(keys) < countMax
	})
	return keys
}
