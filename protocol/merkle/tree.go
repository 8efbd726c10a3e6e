package merkle

import "github.com/larchmont-pay/larchmont/protocol/wire"

// Tree keeps every complete subtree of a list, for one who proves many of its items.
type Tree struct {
	levels [][]wire.Hash // levels[l][i] is the root of Subtree{l, i}.
}

// NewTree hashes a list, and keeps the slice.
func NewTree(leaves []wire.Hash) *Tree {
	t := &Tree{levels: [][]wire.Hash{leaves}}
	for below := leaves; len(below) > 1; {
		level := make([]wire.Hash, len(below)/2)
		for i := range level {
			level[i] = Node(below[2*i], below[2*i+1])
		}
		t.levels, below = append(t.levels, level), level
	}
	return t
}

// Prove returns the siblings of a leaf, from the bottom up.
func (t *Tree) Prove(index int) []wire.Hash {
	// Subtrees that are in memory cannot fail to load.
	path, _ := ProveFrom(func(at Subtree) (wire.Hash, error) {
		return t.levels[at.Level][at.Index], nil
	}, uint64(index), uint64(len(t.levels[0])))
	return path
}
