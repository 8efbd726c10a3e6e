package archive

import (
	"cmp"
	"encoding/binary"
	"slices"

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

// eachExpiryKey visits the keys of some blocks' rows in order. A key is valid only during its visit.
func eachExpiryKey(blocks []Indexed, visit func(key []byte)) {
	var rows []expiry
	for _, indexed := range blocks {
		rows = slices.Grow(rows, len(indexed.IDs))
		for i, id := range indexed.IDs {
			key := ledger.ExpiryKeyOf(indexed.Block.Body.Transfers[i].ExpiresAtMs, id)
			rows = append(rows, expiry{key, indexed.Block.Header.Height})
		}
	}
	slices.SortFunc(rows, func(a, b expiry) int {
		if a.AtMs != b.AtMs {
			return cmp.Compare(a.AtMs, b.AtMs)
		}
		return a.Compare(b.ExpiryKey)
	})
	key := make([]byte, 0, expiryKeyBytes)
	for _, row := range rows {
		visit(row.appendKey(key))
	}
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
