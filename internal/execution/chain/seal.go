package chain

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A block whose root trails is valid before it is sealed. Whoever first needs its seal makes it: [Chain.Seal], the import of
// a child, or the commit that makes it canonical. So no client reads it, and nothing is final, on unproved balances.
// A crash loses the seal together with the state, and the block is executed again. journal/a-root-that-trails.md has the figures.

// IsSealed reports whether the balances that a valid block read have been proved.
func (c *Chain) IsSealed(hash wire.Hash) bool {
	if n := c.nodes.Load().Get(hash); n != nil {
		return n.Accounts.IsSealed()
	}
	now := c.Now()
	defer now.Close()
	record := now.Record(hash)
	return record != nil && record.Validated && (!record.Header.Version.RootTrails() || now.IsCanonical(record))
}

// Seal returns nil once [Chain.IsSealed] is true. It takes no turn, and is [blocktree.ErrNotFound] for a block whose
// state has left memory unsealed.
func (c *Chain) Seal(hash wire.Hash) error {
	c.beside(hash, func(_ *blocktree.Tree, on branch.Branch) { on.Seal() })
	if !c.IsSealed(hash) {
		return fmt.Errorf("the state after block %s: %w", hash.Short(), blocktree.ErrNotFound)
	}
	return nil
}

// CheckState fails unless the tip's accounts give the root in its header. If that trails, it needs the last bodies.
func (c *Chain) CheckState() error {
	now := c.Now()
	defer now.Close()
	_, err := branch.CheckState(&now.Archive.Archive, now.Tip, now.TipAccounts)
	return err
}

// recallFinal gets the states that proofs need, if the root trails and they are not in memory, as after a start. That is
// possible if the finalized block is close to the tip, or has the same balances. It reports whether it found any.
func (c *Chain) recallFinal() (found bool) {
	final := c.tree.Final
	if final == nil || !final.Header.Version.RootTrails() || c.tree.Meta.Decided > final.Header.Height || c.tree.Backfilling() {
		return false
	}
	n := c.forks.Get(final.Hash)
	if n == nil && c.past.final == final.Hash && c.past.states[ledger.RootLag] != nil {
		return false
	} else if n == nil {
		accounts := c.stateNearTip(final.Header.Height)
		if accounts == nil {
			return false
		}
		n, found = c.forks.Canonical(final, accounts), true
		c.forks.Add(n)
	}
	return n.Trail()[0] == nil && c.forks.Recall(n) == nil || found
}

// past is what proofs need of a finalized block that has left memory.
type past struct {
	final  wire.Hash
	states [1 + ledger.RootLag]*state.Past
}

// keepPast follows each trimming, and is given the finalized block's node from before that, if there was one. A node that is
// catching up proves nothing, and keeps no past, which would hold on to every file that it replaces.
func (c *Chain) keepPast(final *branch.Node) {
	t := &c.tree
	switch {
	case t.Final == nil || t.Target != nil || t.Meta.Decided > t.Final.Header.Height || c.forks.Get(t.Final.Hash) != nil:
		c.past = past{}
	case final != nil:
		c.past = past{final: final.Hash}
		c.past.states[0] = final.Accounts.Past()
		for i, view := range final.Trail() {
			c.past.states[1+i] = view.Past()
		}
	case c.past.final != t.Final.Hash:
		c.past = past{}
	}
}

// stateNearTip returns the state after a canonical block whose root trails, if it is the tip's or in the tip's trail.
func (c *Chain) stateNearTip(height uint64) *state.View {
	tip := c.forks.Tip().Last
	depth := tip.Header.Height - height
	if depth <= uint64(len(tip.Trail())) {
		_ = c.forks.Recall(tip) // If it fails, the trail stays empty.
		return tip.Trail()[depth-1]
	}
	if c.archive.RecordAt(height+ledger.RootLag).Header.StateRoot == tip.Accounts.Root() {
		return tip.Accounts
	}
	return nil
}
