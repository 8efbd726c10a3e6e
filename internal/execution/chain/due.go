package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	futureMax = 8
	// payloadAheadMaxMs is a year. A payload's time is the consensus layer's business, but the
	// indexes are searched by time up to the tip's, which must therefore stay within reason.
	payloadAheadMaxMs = 365 * 24 * 60 * 60 * 1000
)

// checkDue holds a work block that is dated ahead. This is no verdict, since the clock may be wrong.
func (c *Chain) checkDue(checked *Checked) error {
	header := &checked.Block.Header
	switch {
	case header.Kind == ledger.KindWork && header.TimeMs > c.DueMs():
		return c.queueFuture(checked)
	case header.Kind == ledger.KindStaked && header.TimeMs > c.DueMs()+payloadAheadMaxMs:
		return fmt.Errorf("%w: payload %s is dated over a year ahead of this machine's clock", readiness.ErrSyncing, header.Ref())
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
	return fmt.Errorf("%w: %s is %v ahead of this node's clock", blocktree.ErrFuture, checked.Block.Header.Ref(), c.config.Clock.Until(checked.Block.Header.TimeMs))
}

func (c *Chain) importDue() {
	dueMs := c.DueMs()
	for len(c.future) > 0 && c.future[0].Block.Header.TimeMs <= dueMs {
		checked := c.future[0]
		c.future = slices.Delete(c.future, 0, 1)
		if err := c.importChecked(checked); errors.Is(err, blocktree.ErrFuture) {
			return // The clock has gone back.
		} else if err != nil {
			c.log.Debug("dropped a held block", "error", err)
		}
	}
}

// Retreat takes a mined head back to an ancestor, if all the blocks above that one are dated ahead.
// They stay stored, so if it was the clock that was wrong, [Chain.Reconsider] brings them back.
func (c *Chain) Retreat(to wire.Hash) error {
	return c.inTurn(func() error {
		due, found := c.LastDue()
		atMinedHead := c.tree.Head.Header.Kind == ledger.KindWork && c.tree.Tip.Hash == c.tree.Head.Hash
		if !found || due.Hash() != to || to == c.tree.Head.Hash || !atMinedHead {
			return nil
		}
		c.log.Warn("giving up blocks that are dated ahead and that peers have not taken; the clock must have been fast",
			"blocks", c.tree.Head.Header.Height-due.Height, "head", due.Ref())
		early := func(r *archive.Record) bool { return r.Header.TimeMs > c.DueMs() }
		c.terminals = slices.DeleteFunc(slices.Clone(c.terminals), early)
		c.publish()
		return c.reorgTo(c.archive.Record(to), true)
	})
}

// Reconsider puts a stored work block through fork choice again.
func (c *Chain) Reconsider(block wire.Hash) error {
	return c.inTurn(func() error {
		record := c.archive.Record(block)
		if record == nil || record.Header.Kind != ledger.KindWork || !c.tree.Prefers(&record.Header) {
			return nil
		}
		return c.importChecked(&Checked{Contents: c.contents(record), Hash: record.Hash})
	})
}
