package merkle

import (
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Accumulator is a growing list, reduced to the roots of its largest complete subtrees.
// It is a value: appending leaves the original whole, so forks can extend one parent.
type Accumulator struct {
	Size  uint64
	Peaks []wire.Hash `ssz-max:"64"` // Leftmost first; one for each bit set in Size.
}

// Append adds a leaf. completed[level] is the root of the new Subtree{level, a.Size>>level};
// whoever stores those can serve [ProveFrom].
func (a Accumulator) Append(leaf wire.Hash) (next Accumulator, completed []wire.Hash) {
	peaks := a.Peaks
	completed = append(completed, leaf)
	for size := a.Size; size&1 == 1; size >>= 1 {
		leaf = Node(peaks[len(peaks)-1], leaf)
		peaks = peaks[:len(peaks)-1]
		completed = append(completed, leaf)
	}
	return Accumulator{Size: a.Size + 1, Peaks: append(slices.Clip(peaks), leaf)}, completed
}

// Root equals [Root] of all the leaves appended.
func (a Accumulator) Root() wire.Hash {
	if len(a.Peaks) == 0 {
		return wire.Hash{}
	}
	root := a.Peaks[len(a.Peaks)-1]
	for _, peak := range slices.Backward(a.Peaks[:len(a.Peaks)-1]) {
		root = Node(peak, root)
	}
	return root
}

// Matches reports whether an accumulator from a peer is that of the size leaves under root.
func (a Accumulator) Matches(root wire.Hash, size uint64) bool {
	return a.Size == size && len(a.Peaks) == bits.OnesCount64(size) && a.Root() == root
}
