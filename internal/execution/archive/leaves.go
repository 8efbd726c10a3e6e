package archive

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The tree of ancestors is never pruned, since it renews old receipts. At two rows for each block, it would
// grow by some 4 GB a year. So once a whole group of blocks has been pruned, its leaves are packed into one
// row, which takes a third of the space, and the small subtrees within it are worked out when they are wanted.
const (
	groupLevel  = 8
	groupLeaves = 1 << groupLevel
	hashBytes   = len(wire.Hash{})
)

// packedSubtree works out a subtree that lies within a packed group.
func (a *Archive) packedSubtree(at merkle.Subtree) (root wire.Hash, found bool) {
	if at.Level >= groupLevel {
		return root, false
	}
	first := at.Index << at.Level
	packed := a.read(numberKey(tableLeaves, first/groupLeaves))
	if len(packed) != groupLeaves*hashBytes {
		return root, false
	}
	leaves := make([]wire.Hash, 1<<at.Level)
	for i := range leaves {
		leaves[i] = wire.Hash(packed[(int(first%groupLeaves)+i)*hashBytes:])
	}
	return merkle.Root(leaves), true
}

// packGroup leaves a group as it is unless all of its leaves have rows. One that is around the node's
// snapshot lacks some, and then its few subtrees cannot be worked out again.
func packGroup(store pebble.Reader, batch *pebble.Batch, group uint64) error {
	rows, err := store.NewIter(&pebble.IterOptions{
		LowerBound: subtreeKey(merkle.Subtree{Index: group * groupLeaves}),
		UpperBound: subtreeKey(merkle.Subtree{Index: (group + 1) * groupLeaves}),
	})
	if err != nil {
		return err
	}
	var packed []byte
	for more := rows.First(); more; more = rows.Next() {
		packed = append(packed, rows.Value()...)
	}
	if err := rows.Close(); err != nil || len(packed) != groupLeaves*hashBytes {
		return err
	}
	for level := range uint8(groupLevel) {
		for i, count := uint64(0), uint64(groupLeaves)>>level; i < count && err == nil; i++ {
			err = batch.Delete(subtreeKey(merkle.Subtree{Level: level, Index: group*count + i}), nil)
		}
	}
	return errors.Join(err, batch.Set(numberKey(tableLeaves, group), packed, nil))
}
