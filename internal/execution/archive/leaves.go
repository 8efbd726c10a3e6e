package archive

import (
	"encoding/binary"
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
	// migrationStepGroups makes a step of about 60 kB.
	migrationStepGroups = 4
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

// PackPrunedLeaves is a step of the migration of stores that pruned before leaves were packed.
// Its cursor is the next group.
func PackPrunedLeaves(store pebble.Reader, batch *pebble.Batch, cursor []byte) (next []byte, err error) {
	oldest, err := oldestHeight(store)
	group := uint64(0)
	if len(cursor) > 0 {
		group = binary.BigEndian.Uint64(cursor)
	}
	for end := group + migrationStepGroups; group < oldest/groupLeaves && err == nil; group++ {
		if group == end {
			return binary.BigEndian.AppendUint64(nil, group), nil
		}
		err = packGroup(store, batch, group)
	}
	return nil, err
}

// oldestHeight does not read [Meta], so that the migration will still work when that has changed.
func oldestHeight(store pebble.Reader) (height uint64, err error) {
	rows, err := store.NewIter(&pebble.IterOptions{LowerBound: []byte{tableChain}, UpperBound: []byte{tableChain + 1}})
	if err != nil {
		return 0, err
	}
	if rows.First() {
		height = numberAt(rows.Key())
	}
	return height, rows.Close()
}
