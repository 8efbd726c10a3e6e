package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	futureMax = 8
	// payloadAheadMaxMs is a year. A payload's time is the consensus layer's business, but the
	// indexes are searched by time up to the tip's, which must therefore stay within reason.
	payloadAheadMaxMs = 365 * 24 * 60 * 60 * 1000
	// genesisAheadMaxMs lets a network's first nodes serve a day before it begins, but not one that has booted in 1970.
	genesisAheadMaxMs = 24 * 60 * 60 * 1000
)

// Clock is the one that the chain goes by.
func (c *Chain) Clock() clock.Clock { return c.config.Clock }

// DueMs is the latest time that a work block may bear now. One that is dated later counts for nothing yet.
func (c *Chain) DueMs() uint64 { return c.config.Clock.NowMs() + c.slotMs() }

// checkDue holds a work block that is dated ahead. This is no verdict, since the clock may be wrong.
func (c *Chain) checkDue(checked *Checked) error {
	header := &checked.Block.Header
	switch {
	case header.Kind == ledger.KindWork && header.TimeMs > c.DueMs():
		return c.queueFuture(checked)
	case header.Kind == ledger.KindStaked && header.TimeMs > c.DueMs()+payloadAheadMaxMs:
		return fmt.Errorf("%w: payload %s is dated over a year ahead of this machine's clock", ErrSyncing, header.Ref())
	}
	return nil
}

// queueFuture keeps the future blocks that are due soonest. One that is dropped comes again as an ancestor.
func (c *Chain) queueFuture(checked *Checked) error {
	if !slices.ContainsFunc(c.future, func(held *Checked) bool { return held.Hash == checked.Hash }) {
		c.future = append(c.future, checked)
		slices.SortFunc(c.future, func(a, b *Checked) int { return cmp.Compare(a.Block.Header.TimeMs, b.Block.Header.TimeMs) })
		c.future = slices.Delete(c.future, min(len(c.future), futureMax), len(c.future))
	}
	return fmt.Errorf("%w: %s is %v ahead of this node's clock", ErrFuture, checked.Block.Header.Ref(), c.config.Clock.Until(checked.Block.Header.TimeMs))
}

func (c *Chain) importDue() {
	dueMs := c.DueMs()
	for len(c.future) > 0 && c.future[0].Block.Header.TimeMs <= dueMs {
		checked := c.future[0]
		c.future = slices.Delete(c.future, 0, 1)
		if err := c.importChecked(checked); errors.Is(err, ErrFuture) {
			return // The clock has gone back.
		} else if err != nil {
			c.log.Debug("dropped a held block", "error", err)
		}
	}
}

// headIsEarly reports whether the clock has gone back since a mined head was taken. The caller holds mu.
func (c *Chain) headIsEarly() bool {
	head := &c.head.Header
	latestMs := c.DueMs() + uint64(clock.Tolerance.Milliseconds())
	if head.Height == 0 {
		latestMs += genesisAheadMaxMs
	}
	return head.Kind == ledger.KindWork && head.TimeMs > latestMs
}

// LastDue returns the newest block of the tip's chain that is not dated ahead, unless that is below the floor.
func (c *Chain) LastDue() (_ ledger.Header, found bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	lowest, dueMs := max(c.floor(), c.meta.From), c.DueMs()
	due := sort.Search(int(c.tip.Header.Height+1-lowest), func(i int) bool {
		return c.archive.RecordAt(lowest+uint64(i)).Header.TimeMs > dueMs
	})
	if due == 0 {
		return ledger.Header{}, false
	}
	return c.archive.RecordAt(lowest + uint64(due) - 1).Header, true
}

// Retreat takes a mined head back to an ancestor, if all the blocks above that one are dated ahead.
// They stay stored, so if it was the clock that was wrong, [Chain.Reconsider] brings them back.
func (c *Chain) Retreat(to wire.Hash) error {
	return c.inTurn(func() error {
		due, found := c.LastDue()
		atMinedHead := c.head.Header.Kind == ledger.KindWork && c.tip.Hash == c.head.Hash
		if !found || due.Hash() != to || to == c.head.Hash || !atMinedHead {
			return nil
		}
		c.log.Warn("giving up blocks that are dated ahead and that peers have not taken; the clock must have been fast",
			"blocks", c.head.Header.Height-due.Height, "head", due.Ref())
		early := func(r *archive.Record) bool { return r.Header.TimeMs > c.DueMs() }
		c.publish(func() { c.terminals = slices.DeleteFunc(c.terminals, early) })
		return c.reorgTo(c.archive.Record(to), true)
	})
}

// Reconsider puts a stored work block through fork choice again.
func (c *Chain) Reconsider(block wire.Hash) error {
	return c.inTurn(func() error {
		record := c.archive.Record(block)
		if record == nil || record.Header.Kind != ledger.KindWork || !c.prefers(&record.Header) {
			return nil
		}
		return c.importChecked(&Checked{Contents: c.contents(record), Hash: record.Hash})
	})
}
