package chain

import (
	"runtime"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// CheckFilled is [Chain.Check] for a block that was built here, or filled from the mempool. Its body is known to
// match its header, and its signatures to be good but for those at some places.
func (c *Chain) CheckFilled(contents blocktree.Contents, unchecked []int) *Checked {
	checked := &Checked{Contents: contents, Hash: contents.Block.Header.Hash()}
	if checked.fault = checkShape(checked); checked.fault == nil {
		checked.fault = checkSignaturesAt(contents, unchecked, runtime.GOMAXPROCS(0))
	}
	return checked
}

// Payload returns a stored payload whatever the settings now say of it, or nil. The consensus layer may have it only blinded.
func (c *Chain) Payload(hash wire.Hash) *ledger.Block {
	if record := c.archive.Record(hash); record != nil && record.Header.Kind == ledger.KindStaked {
		return c.archive.Block(record)
	}
	return nil
}
