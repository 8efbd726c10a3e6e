package chain

import (
	"context"
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// restockEvery is how long finality must stand still before a snapshot is rebuilt. The wait doubles
	// with each failure, since an attempt can be minutes of work.
	restockEvery   = 30 * time.Second
	restockWaitMax = 16 * restockEvery
)

// restock keeps the newest finalized snapshot on offer through a stall, until ctx ends.
//
// A node lacks that snapshot if it has restarted since, or passed its block in a run. While blocks become final the
// next one is only minutes away. In a stall it never comes, and the validator that would end the stall may need it.
func (c *Chain) restock(ctx context.Context) {
	var held *snapshot.Rebuilt
	defer func() { c.withdraw(held) }()
	var lastFinal uint64
	for wait := restockEvery; await.Sleep(ctx, wait); {
		due, final := c.dueSnapshot()
		lacking := func() bool { return !c.Snapshots.OffersFrom(due.Header.Height) }
		needed := due != nil && final == lastFinal && lacking()
		if lastFinal = final; held != nil && (needed || !c.Snapshots.Holds(held)) {
			c.withdraw(held)
			held = nil
		}
		if !needed {
			wait = restockEvery
			continue
		}
		var err error
		if held, err = snapshot.Rebuild(ctx, c.config.DB, c.state, c.archive, due, lacking); err == nil {
			c.changeShelf(func() { c.Snapshots.Offer(&c.tree, held) })
			c.log.Info("rebuilt a snapshot for peers, since nothing is becoming final", "block", due.Ref())
		} else if !errors.Is(err, context.Canceled) {
			wait = min(2*wait, restockWaitMax)
			c.log.Warn("cannot rebuild a snapshot for peers; trying again", "block", due.Ref(), "error", err)
		}
	}
}

// dueSnapshot returns the newest finalized block at which nodes keep a snapshot, and the finalized height.
// There is no such block while the node is itself catching up.
func (c *Chain) dueSnapshot() (due *archive.Record, final uint64) {
	now := c.Now()
	defer now.Close()
	if now.Final == nil || now.Target != nil || now.Backfilling() {
		return nil, 0
	}
	return c.Snapshots.Due(&now.Tree), now.Final.Header.Height
}

func (c *Chain) withdraw(rebuilt *snapshot.Rebuilt) {
	if rebuilt == nil {
		return
	}
	c.changeShelf(func() { c.Snapshots.Withdraw(rebuilt) })
	if err := rebuilt.Close(); err != nil {
		c.log.Warn("a rebuilt snapshot could not be removed, and will be at the next start", "error", err)
	}
}

// changeShelf also has peers told what is now on offer.
func (c *Chain) changeShelf(change func()) {
	_ = c.inTurn(func() error { // It fails only if the node is stopping.
		change()
		c.publish()
		return nil
	})
}
