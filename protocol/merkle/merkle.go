// Package merkle commits to lists: the outcomes in a block, and the ancestors of a block.
//
// Both use the tree shape of RFC 6962, in which a list of n items splits at the largest power of
// two below n. Its complete subtrees never change as the list grows, so a chain can extend the
// tree of its ancestors in logarithmic time ([Accumulator]) and one [Verify] checks both kinds of proof.
package merkle

import (
	"crypto/sha256"
	"math/bits"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Leaf hashes an item. The prefix keeps a leaf from passing for an inner node.
func Leaf(item []byte) wire.Hash { return wire.Sum("\x00", item) }

// Node hashes two children.
func Node(left, right wire.Hash) wire.Hash {
	input := [1 + 2*sha256.Size]byte{1}
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}

// forkLeavesMin take long enough to hash that their halves are worth a goroutine each.
const forkLeavesMin = 8192

// Root commits to a list of leaves. The empty list has the zero root.
func Root(leaves []wire.Hash) wire.Hash {
	switch len(leaves) {
	case 0:
		return wire.Hash{}
	case 1:
		return leaves[0]
	}
	left := split(uint64(len(leaves)))
	if len(leaves) < forkLeavesMin {
		return Node(Root(leaves[:left]), Root(leaves[left:]))
	}
	right := make(chan wire.Hash, 1)
	go func() { right <- Root(leaves[left:]) }()
	return Node(Root(leaves[:left]), <-right)
}

// Prove is [Tree.Prove] for a list of which one item is wanted.
func Prove(leaves []wire.Hash, index int) []wire.Hash { return NewTree(leaves).Prove(index) }

// Subtree names the complete subtree over leaves [Index<<Level, (Index+1)<<Level).
type Subtree struct {
	Level uint8
	Index uint64
}

// Loader returns the root of a complete subtree.
type Loader func(Subtree) (wire.Hash, error)

// ProveFrom is [Prove] for a list of size leaves whose complete subtrees are stored. index < size.
func ProveFrom(load Loader, index, size uint64) ([]wire.Hash, error) {
	siblings := siblingSpans(index, size)
	path := make([]wire.Hash, len(siblings))
	for i, s := range siblings {
		root, err := spanRoot(load, s)
		if err != nil {
			return nil, err
		}
		path[len(path)-1-i] = root
	}
	return path, nil
}

// Verify reports whether leaf is item number index of the size items under root.
func Verify(root, leaf wire.Hash, index, size uint64, path []wire.Hash) bool {
	if index >= size {
		return false
	}
	siblings := siblingSpans(index, size)
	if len(siblings) != len(path) {
		return false
	}
	for i, sibling := range path {
		if siblings[len(path)-1-i].first > index {
			leaf = Node(leaf, sibling)
		} else {
			leaf = Node(sibling, leaf)
		}
	}
	return leaf == root
}

type span struct{ first, count uint64 }

// siblingSpans walks from the root to a leaf, and lists the half not taken at each step.
func siblingSpans(index, size uint64) []span {
	var siblings []span
	for at := (span{0, size}); at.count > 1; {
		left, right := at.halves()
		if index < right.first {
			siblings, at = append(siblings, right), left
		} else {
			siblings, at = append(siblings, left), right
		}
	}
	return siblings
}

func spanRoot(load Loader, s span) (wire.Hash, error) {
	if bits.OnesCount64(s.count) == 1 {
		level := uint8(bits.TrailingZeros64(s.count))
		return load(Subtree{Level: level, Index: s.first >> level})
	}
	left, right := s.halves()
	leftRoot, err := spanRoot(load, left)
	if err != nil {
		return wire.Hash{}, err
	}
	rightRoot, err := spanRoot(load, right)
	return Node(leftRoot, rightRoot), err
}

func (s span) halves() (left, right span) {
	n := split(s.count)
	return span{s.first, n}, span{s.first + n, s.count - n}
}

func split(count uint64) uint64 { return 1 << (bits.Len64(count-1) - 1) }
