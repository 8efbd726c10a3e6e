package chain

import (
	"errors"
	"fmt"
)

// ErrGuarded refuses to delete an archive's history, which may be the last copy. Two things delete history, a snapshot
// and pruning, and each needs [Config.GiveUpHistoryBelow].
var ErrGuarded = errors.New("this is an archive's history, which may be the last copy")

// CheckReplaceable returns [ErrGuarded] if [Chain.Install] would.
func (c *Chain) CheckReplaceable() error {
	now := c.Now()
	defer now.Close()
	// While it backfills, it holds nothing but the start of a snapshot.
	if tip := now.Tip.Header.Height; c.guarded.Load() && !now.Backfilling() && tip >= c.config.GiveUpHistoryBelow {
		return fmt.Errorf("%w; to give it up, back it up, and start with engine.give_up_history_below = %d", ErrGuarded, tip+1)
	}
	return nil
}

// openGuard goes by the store and not by the settings alone, since those can be lost, or be another home's.
func (c *Chain) openGuard() error {
	c.guarded.Store(c.archive.Guarded())
	if c.config.Retention == 0 || !c.guarded.Load() {
		c.guard(true)
		return nil
	}
	if err := c.CheckReplaceable(); err != nil {
		return fmt.Errorf("the settings would prune the store; to keep it, set history = \"0s\" in node.toml: %w", err)
	}
	c.archive.PutGuarded(false)
	c.guarded.Store(false)
	return nil
}

// guard marks an archive's store once it has history: blocks that are final, or that it has served, or that it
// starts with. An empty archive fetches mined blocks until it hears what is final, and may drop those for its first
// snapshot.
func (c *Chain) guard(starting bool) {
	if !c.config.Archive || c.guarded.Load() || c.tree.Tip.Header.Height == 0 || c.tree.Backfilling() {
		return
	}
	if starting || c.tree.Final != nil || c.Status().Syncing.IsZero() {
		c.archive.PutGuarded(true)
		c.guarded.Store(true)
	}
}
