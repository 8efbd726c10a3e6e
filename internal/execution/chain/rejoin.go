package chain

import (
	"errors"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
)

// No replay can pass a block that this program finds invalid, though the network has finalized it. If the operator has
// named that block, the node says of it and its descendants that it is syncing, and waits for a snapshot from beyond it.
// The block is still executed first, so a wrong name or a mended release costs no history.

// rejoinMargin keeps the block clear of the few before a snapshot, which a node may undo to check its accounts.
const rejoinMargin = 8

// Excuses reports whether an error is the refusal of the block that the operator has named, or of one on top of it.
func (c *Chain) Excuses(err error) bool {
	refusal, refused := errors.AsType[*blocktree.Refusal](err)
	return refused && errors.Is(refusal.Kind, blocktree.ErrInvalid) && c.config.Excused != nil && c.config.Excused(refusal.Block)
}

// ExcusesFinal is [Chain.Excuses] for an error that was met on the way to a final block. Only that shows the named block to be
// in the node's way, and has it want a snapshot: one that was refused as a proposal may never become final.
func (c *Chain) ExcusesFinal(err error) bool {
	if !c.Excuses(err) {
		return false
	}
	refusal, _ := errors.AsType[*blocktree.Refusal](err)
	if c.excusedHeight.Swap(refusal.Block.Height) == 0 {
		c.log.Warn("passing an invalid block by a snapshot, as `node rejoin` allows", "block", refusal.Block, "why", refusal.Cause)
	}
	return true
}

// RejoinsAbove returns the height above which the node needs a snapshot. It is zero unless an excused block is in its way.
func (c *Chain) RejoinsAbove() uint64 {
	if height := c.excusedHeight.Load(); height > c.Status().Floor {
		return height + rejoinMargin
	}
	return 0
}
