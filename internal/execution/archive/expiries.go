package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The key of a row of the index of expiries is the expiry and the id, and its value is two varints: the height, and
// [Place.inBlock]. For a block of the [compat.RowIndex] the row is halved: half of the id, then the height, and no value.
const (
	expiryPrefixBytes = 1 + 8 + 16
	expiryKeyBytes    = 1 + 8 + hashBytes
)

// An expiry is what rows of both kinds say.
type expiry struct {
	ledger.ExpiryKey
	height uint64
	halved bool
}

func appendExpiryPrefix(b []byte, key ledger.ExpiryKey) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, tableExpiries), key.AtMs), key.IDPrefix[:]...)
}

func appendExpiryKey(b []byte, atMs uint64, id *wire.Hash) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, tableExpiries), atMs), id[:]...)
}

func halve(key []byte, height uint64) []byte {
	return binary.BigEndian.AppendUint64(key[:expiryPrefixBytes], height)
}

func expiryKeyAt(key []byte) ledger.ExpiryKey {
	return ledger.ExpiryKey{AtMs: numberAt(key), IDPrefix: [16]byte(key[9:])}
}

func expiryAt(key, value []byte) expiry {
	if len(key) < expiryKeyBytes {
		return expiry{expiryKeyAt(key), binary.BigEndian.Uint64(key[expiryPrefixBytes:]), true}
	}
	height, _ := binary.Uvarint(value)
	return expiry{expiryKeyAt(key), height, false}
}

func decodePlace(row []byte) Place {
	height, size := binary.Uvarint(row)
	inBlock, _ := binary.Uvarint(row[size:])
	return placeAt(height, inBlock)
}

// An expiring is one of a block's transfers. It is small, to be sorted quickly.
type expiring struct {
	atMs  uint64
	lead  uint32 // The first bytes of the id, which nearly always decide the order.
	index uint32
}

// expiriesOf returns a block's transfers in the order of their rows, since the write buffer takes a key the faster
// the nearer it is to the last.
func expiriesOf(indexed Indexed) []expiring {
	rows, ids := make([]expiring, len(indexed.IDs)), indexed.IDs
	for i := range rows {
		rows[i] = expiring{indexed.Block.Body.Transfers[i].ExpiresAtMs, binary.BigEndian.Uint32(ids[i][:]), uint32(i)}
	}
	slices.SortFunc(rows, func(a, b expiring) int {
		switch {
		case a.atMs != b.atMs:
			return cmp.Compare(a.atMs, b.atMs)
		case a.lead != b.lead:
			return cmp.Compare(a.lead, b.lead)
		}
		return bytes.Compare(ids[a.index][:], ids[b.index][:])
	})
	return rows
}

// bySpan cuts sorted rows into those of each span.
func bySpan(rows []expiring) iter.Seq2[uint64, []expiring] {
	return func(yield func(uint64, []expiring) bool) {
		for start, end := 0, 0; start < len(rows); start = end {
			span := rows[start].atMs >> spanBits
			for end < len(rows) && rows[end].atMs>>spanBits == span {
				end++
			}
			if !yield(span, rows[start:end]) {
				return
			}
		}
	}
}

func (b *Batch) indexExpiries(indexed Indexed) {
	header, rows := &indexed.Block.Header, expiriesOf(indexed)
	if segment := header.TimeMs >> segmentBits; segment >= b.archive.writtenFrom {
		b.archive.checked.Store(segment, true)
	}
	b.archive.filter(rows, indexed.IDs, header.TimeMs)
	key, height := make([]byte, 0, expiryKeyBytes), binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64), header.Height)
	halved := b.archive.rows.Load().Has(header.Height)
	for _, row := range rows {
		if key = appendExpiryKey(key[:0], row.atMs, &indexed.IDs[row.index]); halved {
			b.set(halve(key, header.Height), nil)
			continue
		}
		place := Place{Index: row.index, Outcome: indexed.Block.Body.Outcomes[row.index]}
		b.set(key, binary.AppendUvarint(height, place.inBlock()))
	}
	if len(rows) > 0 {
		b.set(numberKey(tableTallies, header.Height), encodeTally(header.Hash(), rows))
	}
}

func (b *Batch) removeExpiries(indexed Indexed) {
	height, key := indexed.Block.Header.Height, make([]byte, 0, expiryKeyBytes)
	halved := b.archive.rows.Load().Has(height)
	for span, rows := range bySpan(expiriesOf(indexed)) {
		b.archive.filterOf(b.archive.filters.Load(), span) // It must be read before the span changes.
		for _, row := range rows {
			if key = appendExpiryKey(key[:0], row.atMs, &indexed.IDs[row.index]); halved {
				key = halve(key, height)
			}
			b.delete(key)
		}
	}
	b.delete(numberKey(tableTallies, height))
}

// Expiring returns in order, and without repeats, up to countMax keys that lie above after and
// expire before untilMs, of the transfers in the canonical blocks up to height last.
func (a *Archive) Expiring(after ledger.ExpiryKey, untilMs, last uint64, countMax int) (keys []ledger.ExpiryKey) {
	if after.AtMs >= untilMs {
		return nil
	}
	a.scan(appendExpiryPrefix(nil, after), numberKey(tableExpiries, untilMs), func(key, value []byte) bool {
		if row := expiryAt(key, value); row.height <= last && row.ExpiryKey != after {
			keys, after = append(keys, row.ExpiryKey), row.ExpiryKey
		}
		return len(keys) < countMax
	})
	return keys
}
