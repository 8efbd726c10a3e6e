package archive

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// AddOlder is [Batch.AddCanonical] and [Batch.Index] for the blocks just below the oldest that is held.
// They come newest first, and every canonical block up to height final is fixed.
//
// [Batch.AddCanonical] completes a subtree of ancestors with its last leaf. Going down, a subtree is
// completed by its first leaf instead, since all those to the right of that are known by then.
func (b *Batch) AddOlder(blocks []Indexed, final uint64) {
	added := map[merkle.Subtree]wire.Hash{}
	for _, indexed := range blocks {
		height, hash := indexed.Block.Header.Height, indexed.Block.Header.Hash()
		b.set(numberKey(tableChain, height), hash[:])
		at, root := merkle.Subtree{Index: height}, ledger.AncestorLeaf(hash)
		for {
			added[at] = root
			b.putSubtree(at, root)
			if isRight, parentEnd := at.Index&1 == 1, (at.Index+2)<<at.Level; isRight || parentEnd > final+1 {
				break
			}
			right := merkle.Subtree{Level: at.Level, Index: at.Index + 1}
			sibling, found := added[right]
			if !found {
				var err error
				if sibling, err = b.archive.subtree(right); err != nil {
					b.archive.corrupt(err)
				}
			}
			at, root = merkle.Subtree{Level: at.Level + 1, Index: at.Index / 2}, merkle.Node(root, sibling)
		}
	}
	b.Index(blocks...)
}
