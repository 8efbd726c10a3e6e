package chain

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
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
	if c.config.Retention == 0 {
		c.guard(c.state.Importing() == nil) // One that was stopped in its first snapshot goes on with that.
		return nil
	}
	if err := c.CheckReplaceable(); err != nil {
		return fmt.Errorf("the settings would prune the store; to keep it, set history = \"0s\" in node.toml: %w", err)
	}
	if c.guarded.Swap(false) {
		c.archive.PutGuarded(false)
	}
	return c.adoptWindow()
}

// adoptWindow refuses settings that keep less than the last run's did, if the store holds more than they allow.
func (c *Chain) adoptWindow() error {
	window := archive.Window{Ms: uint64(c.config.Retention.Milliseconds()), Bytes: c.config.RetentionBytes}
	last := c.archive.Window()
	if !c.config.Guarded || window == last {
		return nil
	}
	held, tip := c.Footprint(), c.tree.Tip.Header.Height
	// A node that has been off prunes by the age that its blocks have once it has caught up.
	aged := held.HistorySpan > held.Retention || tip > 0 && c.tree.Meta.FromMs+window.Ms < c.config.Clock.NowMs()
	shorter := window.Ms < last.Ms && aged
	smaller := last.Ms > 0 && (last.Bytes == 0 || window.Bytes < last.Bytes) && c.overBudget()
	if (shorter || smaller) && tip >= c.config.GiveUpHistoryBelow {
		return fmt.Errorf("the settings would prune history that the store has been keeping; to keep it, set history = %q "+
			"and history_gb = %d in node.toml; to give it up, start with engine.give_up_history_below = %d",
			time.Duration(last.Ms)*time.Millisecond, last.Bytes/1e9, tip+1)
	}
	c.archive.PutWindow(window)
	return nil
}

// guard marks an archive's store once it has history: blocks that are final, or that it has served, or that it
// starts with. An empty archive fetches mined blocks until it hears what is final, and may drop those for its first
// snapshot.
func (c *Chain) guard(starting bool) {
	if !c.config.Guarded || c.config.Retention != 0 || c.guarded.Load() || c.tree.Tip.Header.Height == 0 || c.tree.Backfilling() {
		return
	}
	if starting || c.tree.Final != nil || c.Status().Syncing.IsZero() {
		c.archive.PutGuarded(true)
		c.guarded.Store(true)
	}
}
