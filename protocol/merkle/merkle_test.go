package merkle

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAccumulatorAndListAgreeOnRootsAndProofs(t *testing.T) {
	var leaves []wire.Hash
	var accumulator Accumulator
	stored := map[Subtree]wire.Hash{}
	load := func(at Subtree) (wire.Hash, error) { return stored[at], nil }

	for last := range uint64(70) {
		leaves = append(leaves, Leaf([]byte{byte(last)}))
		var completed []wire.Hash
		accumulator, completed = accumulator.Append(leaves[last])
		for level, root := range completed {
			stored[Subtree{uint8(level), last >> level}] = root
		}
		root, size := Root(leaves), last+1
		if !accumulator.Matches(root, size) {
			t.Fatalf("size %d: the accumulator's root differs from the list's", size)
		}
		for i := range size {
			path, _ := ProveFrom(load, i, size)
			if !slices.Equal(path, Prove(leaves, int(i))) || !Verify(root, leaves[i], i, size, path) {
				t.Fatalf("item %d of %d is not proved", i, size)
			}
			if Verify(root, Leaf(nil), i, size, path) || Verify(root, leaves[i], i+1, size, path) || Verify(root, leaves[i], i, size, append(path, root)) {
				t.Fatalf("an altered proof of item %d of %d passed", i, size)
			}
		}
	}
}

func TestForksExtendOneAccumulatorIndependently(t *testing.T) {
	a, b, left, right := Leaf([]byte("a")), Leaf([]byte("b")), Leaf([]byte("left")), Leaf([]byte("right"))
	parent, _ := Accumulator{}.Append(a)
	parent, _ = parent.Append(b)
	first, _ := parent.Append(left)
	second, _ := parent.Append(right)
	if first.Root() != Root([]wire.Hash{a, b, left}) || second.Root() != Root([]wire.Hash{a, b, right}) {
		t.Fatal("one fork overwrote the other")
	}
}
