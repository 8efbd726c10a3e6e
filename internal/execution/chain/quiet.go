package chain

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The old head's state costs memory for each block undone or added since it, up to some 140 MB within these limits.
const (
	quietBlocksMax    = 80
	quietTransfersMax = 16 * ledger.TransfersMax
)

// A quietMove is the import of a work block, while readers still see the chain as it was before.
//
// A fork that is too heavy to execute in memory is reached block by block, and a node that is between two heads can
// serve neither. A miner fills its own blocks for nothing, so it could have every node refuse transfers whenever a
// private fork of three blocks won. But the old head stays the head until the last block of the fork has proved valid,
// and a published moment outlives later commits. So nothing is published until the move is over, or outgrows its limits.
type quietMove struct {
	unpublished bool
	// changes wait too, since whoever hears of one may read the chain, and must find it there.
	changes           []HeadChange
	blocks, transfers int
}

// announce passes a commit to [Config].OnHeadChange, once readers can see it.
func (c *Chain) announce(change HeadChange) {
	move := c.quiet
	if move == nil {
		c.config.OnHeadChange(change)
		return
	}
	move.changes = append(move.changes, change)
	for _, contents := range slices.Concat(change.Dropped, change.Added) {
		move.blocks, move.transfers = move.blocks+1, move.transfers+len(contents.IDs)
	}
	if move.blocks >= quietBlocksMax || move.transfers >= quietTransfersMax {
		c.endQuiet()
	}
}

// endQuiet shows readers all that they have been spared, if anything.
func (c *Chain) endQuiet() {
	move := c.quiet
	if c.quiet = nil; move == nil || !move.unpublished {
		return
	}
	c.publish()
	c.shareNodes()
	for _, change := range move.changes {
		c.config.OnHeadChange(change)
	}
}
