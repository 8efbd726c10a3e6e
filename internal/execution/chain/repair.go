package chain

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Damaged lists the stored blocks whose bodies have been found unreadable. Until [Chain.Repair] has been
// given one again, a read that needs its body is [ErrSyncing], and all else goes on.
func (c *Chain) Damaged() []ledger.Header {
	var headers []ledger.Header
	for _, record := range c.archive.Damaged() {
		headers = append(headers, record.Header)
	}
	return headers
}

// Repair stores again a block that [Chain.Damaged] lists, and ignores any other. The block may come from
// anyone, since its header is held.
func (c *Chain) Repair(block *ledger.Block) error {
	if err := block.CheckBody(); err != nil {
		return err
	}
	hash := block.Header.Hash()
	return c.inTurn(func() error {
		if record := c.archive.Record(hash); record != nil && c.archive.IsDamaged(hash) {
			batch := c.archive.NewBatch()
			batch.PutBlock(record, block)
			batch.Commit()
			c.log.Info("replaced a damaged block", "block", record.Ref())
		}
		return nil
	})
}

func errDamaged(block ledger.Ref) error {
	return fmt.Errorf("%w: its copy of block %s is damaged, and is being fetched again", ErrSyncing, block)
}

// CheckHistory has the archive check what [Chain.find] will read for a transfer of that expiry. The first
// time, that can take seconds. [Chain.TransferStatus] does it unasked, before it takes the lock.
func (c *Chain) CheckHistory(expiresAtMs uint64) { c.archive.CheckIDs(c.lifeOf(expiresAtMs)) }

// HistoryChecked reports whether [Chain.CheckHistory] would return at once.
func (c *Chain) HistoryChecked(expiresAtMs uint64) bool {
	return c.archive.IDsChecked(c.lifeOf(expiresAtMs))
}

// lifeOf returns the times of the blocks held here that could include a transfer of that expiry.
func (c *Chain) lifeOf(expiresAtMs uint64) (fromMs, toMs uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return max(c.meta.FromMs, expiresAtMs-min(expiresAtMs, ledger.LifetimeMaxMs)), min(c.tip.Header.TimeMs, expiresAtMs)
}
