package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ExpiryKey orders transfers by when they expire. Half of the id is enough: if a transfer shared
// its key with an included one, its expiry could not be proved, but nothing false could be.
type ExpiryKey struct {
	AtMs     uint64
	IDPrefix [16]byte
}

// ExpiryKeyOf returns the key of a transfer with that expiry and id.
func ExpiryKeyOf(expiresAtMs uint64, id wire.Hash) ExpiryKey {
	return ExpiryKey{AtMs: expiresAtMs, IDPrefix: [16]byte(id[:])}
}

// Compare returns -1, 0 or +1 as k is below, at or above other.
func (k ExpiryKey) Compare(other ExpiryKey) int {
	if k.AtMs != other.AtMs {
		return cmp.Compare(k.AtMs, other.AtMs)
	}
	return bytes.Compare(k.IDPrefix[:], other.IDPrefix[:])
}

// Gap says that a chain has included no transfer whose key lies strictly between two keys, and that
// it never will, since all of those have expired.
type Gap struct{ After, Before ExpiryKey }

// Holds reports whether a key lies inside the gap.
func (g Gap) Holds(key ExpiryKey) bool { return g.After.Compare(key) < 0 && key.Compare(g.Before) < 0 }

// Leaf is what a receipt proves to be under a header's [Expiries].Root.
func (g Gap) Leaf() wire.Hash {
	// Thousands are hashed for each block, so they skip the reflection of package wire.
	item := make([]byte, 0, 48)
	for _, key := range [...]ExpiryKey{g.After, g.Before} {
		item = append(binary.LittleEndian.AppendUint64(item, key.AtMs), key.IDPrefix[:]...)
	}
	return merkle.Leaf(item)
}

// Expiries is a header's commitment to the transfers that its chain can no longer include.
type Expiries struct {
	// Cursor is where the last gap ends, and so where the next header's first gap begins.
	Cursor   ExpiryKey
	GapCount uint32
	Root     wire.Hash // Over each [Gap.Leaf].
}

// Gaps is a run of gaps, given as the rising keys that bound them.
type Gaps []ExpiryKey

// NextGaps returns the gaps that a header of that version and time commits to. They begin at its parent's
// cursor, and end at its own time, or sooner if there would be more than [Version.GapsMax].
//
// A block may include a transfer at the very millisecond of its expiry, so that millisecond is left
// to the next header. included lists in order the keys that the header's ancestors have included,
// declined transfers too, from above the cursor to below that time: all of them, or at least GapsMax.
func NextGaps(version Version, cursor ExpiryKey, included []ExpiryKey, timeMs uint64) Gaps {
	gaps := append(append(make(Gaps, 0, len(included)+2), cursor), included...)
	gaps = append(gaps, ExpiryKey{AtMs: timeMs})
	return gaps[:min(len(gaps), version.GapsMax()+1)]
}

// At returns gap number i.
func (g Gaps) At(i int) Gap { return Gap{After: g[i], Before: g[i+1]} }

// Leaves returns the leaf of each gap.
func (g Gaps) Leaves() []wire.Hash {
	leaves := make([]wire.Hash, len(g)-1)
	for i := range leaves {
		leaves[i] = g.At(i).Leaf()
	}
	return leaves
}

// Commit returns the header's field.
func (g Gaps) Commit() Expiries {
	return Expiries{Cursor: g[len(g)-1], GapCount: uint32(len(g) - 1), Root: merkle.Root(g.Leaves())}
}
