package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// reorgTo makes a stored block the tip, and the head too if asked.
//
// A short reorg is one commit, so readers see the old head and then the new. A long one goes back
// in runs and forward block by block, and can fail at a block that was stored unexecuted; the head is then unchanged. Readers see
// each step, unless it is part of a [quietMove].
func (c *Chain) reorgTo(to *archive.Record, asHead bool) error {
	if to.Hash == c.tree.Tip.Hash && (!asHead || to.Hash == c.tree.Head.Hash) {
		return nil
	}
	if b, live := c.forks.Live(to.Hash); live && c.tree.Tip.Header.Height-b.Fork.Header.Height <= branch.BlocksMax {
		if err := c.tree.CheckFork(to, b.Fork); err != nil {
			return err
		}
		c.commit(c.canonicalAbove(b.Fork.Header.Height), b.Side, b.Last, asHead)
		return nil
	}
	fork, route, err := c.reorgPath(to)
	if err != nil {
		return err
	}
	if depth := c.tree.Tip.Header.Height - fork.Header.Height; depth > branch.BlocksMax {
		c.log.Info("rolling back", "blocks", depth, "from", c.tree.Tip.Ref(), "to", fork.Ref())
	}
	for c.tree.Tip.Hash != fork.Hash {
		if err := c.stepBack(fork.Header.Height); err != nil {
			return err
		}
	}
	for _, hash := range route {
		if err := c.stepForward(c.archive.Record(hash)); err != nil {
			return c.inherit(to.Hash, err)
		}
	}
	return c.reorgTo(c.tree.Tip, asHead)
}

// setHead names a head without moving the tip, so the node is syncing until the tip follows.
func (c *Chain) setHead(head *archive.Record) {
	c.tree.Head, c.tree.Meta.Head = head, head.Hash
	c.commitMeta(c.archive.NewBatch())
}

// reorgPath returns the last canonical ancestor of a block, and the blocks from there to it.
func (c *Chain) reorgPath(to *archive.Record) (fork *archive.Record, path []wire.Hash, err error) {
	for fork = to; !c.archive.IsCanonical(fork); {
		if err := c.checkPlan(fork); err != nil {
			return nil, nil, err
		}
		path = append(path, fork.Hash)
		parent := fork.Header.Parent
		if refusal, found := c.refused.Get(parent); found {
			return nil, nil, refusal
		}
		if fork = c.archive.Record(parent); fork == nil {
			c.want(parent)
			return nil, nil, fmt.Errorf("%w: block %s descends from %s", blocktree.ErrUnknownParent, to.Ref(), parent.Short())
		}
	}
	slices.Reverse(path)
	return fork, path, c.tree.CheckFork(to, fork)
}

// stepBack undoes a run of blocks, all above a height. They share one pass over the state, one commit and one sync of the pool.
func (c *Chain) stepBack(above uint64) error {
	if c.closed.Load() {
		return ErrClosed
	}
	var dropped []blocktree.Contents
	var blocks []*ledger.Block
	record := c.tree.Tip
	weight := record.Header.Weight() // With the block that is next.
	for fits := true; fits && record.Header.Height > above; fits = len(dropped) < runBlocksMax && weight <= runTransfersMax {
		contents := c.contents(record)
		dropped, blocks = append(dropped, contents), append(blocks, contents.Block)
		if record = c.archive.Record(record.Header.Parent); record == nil {
			c.broken("the parent of block %s is missing", contents.Block.Header.Ref())
		}
		weight += record.Header.Weight()
	}
	parent := c.forks.Get(record.Hash)
	if parent == nil {
		view, err := apply.Revert(c.forks.Tip().Last.Accounts, blocks...)
		if err == nil {
			// To check a root that trails takes undoing more blocks, so that is left to the last step, which covers them all.
			if parent = c.forks.Canonical(record, view); !record.Header.Version.RootTrails() || record.Header.Height == above {
				err = c.forks.Check(parent)
			}
		}
		if err != nil && !errors.Is(err, blocktree.ErrNoHistory) {
			c.broken("undoing the blocks from %s does not give the state of %s (%v)", c.tree.Tip.Ref(), record.Ref(), err)
		}
	}
	c.commit(dropped, nil, parent, false)
	return nil
}

func (c *Chain) stepForward(record *archive.Record) (err error) {
	if c.closed.Load() {
		return ErrClosed
	}
	n := c.forks.Get(record.Hash)
	if n == nil || n.Block == nil {
		// Its signatures were checked before it was stored.
		if n, err = c.execute(c.forks.Tip(), record, c.contents(record)); err != nil {
			if record.Validated && blocktree.IsRefusal(err) {
				c.broken("block %s was valid, and now: %w", record.Ref(), err)
			}
			c.discard(record, err)
			return err
		}
		if !record.Validated {
			c.store(n.Record, n.Block)
			c.noteTerminal(n.Record)
		}
	}
	c.commit(nil, branch.Nodes{n}, n, false)
	return nil
}

// contents loads a block that is above the floor, and so cannot have been pruned.
func (c *Chain) contents(record *archive.Record) blocktree.Contents {
	if n := c.forks.Get(record.Hash); n != nil && n.Block != nil {
		return n.Contents()
	}
	block := c.archive.Block(record)
	if block == nil {
		c.broken("the body of block %s is missing or damaged, and the chain cannot move without it", record.Ref())
	}
	return blocktree.Contents{Block: block, IDs: block.Body.IDs(c.chainID)}
}

// canonicalAbove returns the canonical blocks above a height, highest first.
func (c *Chain) canonicalAbove(height uint64) []blocktree.Contents {
	var above []blocktree.Contents
	for at := c.tree.Tip.Header.Height; at > height; at-- {
		above = append(above, c.contents(c.archive.RecordAt(at)))
	}
	return above
}

// commit is the only way in which the tip moves: indexes, accounts and Meta change together.
func (c *Chain) commit(dropped []blocktree.Contents, added branch.Nodes, tip *branch.Node, asHead bool) {
	c.must(tip.Accounts.Seal())
	t, change := &c.tree, HeadChange{Dropped: dropped}
	for _, n := range added {
		change.Added = append(change.Added, n.Contents())
	}
	c.must(c.config.BeforeDrop(dropped, change.Added...))
	if t.Tip = tip.Record; asHead {
		t.Head = tip.Record
	}
	t.Meta.Tip, t.Meta.Head = t.Tip.Hash, t.Head.Hash
	batch := c.archive.NewBatchFor(added.Weight())
	for _, contents := range dropped {
		batch.RemoveCanonical(contents.Block, contents.IDs)
	}
	var indexed []archive.Indexed
	for _, n := range added {
		n.AddCanonical(batch)
		indexed = append(indexed, n.Indexed)
		if n.Header.Height == 1 {
			t.Meta.FromMs = n.Header.TimeMs
		}
	}
	batch.Index(indexed...)
	batch.SetMeta(&t.Meta)
	batch.CommitWith(func(writes *pebble.Batch) error { return c.state.Commit(writes, tip.Accounts, false) })
	c.forks.Add(tip)
	c.trim()
	c.publish()
	c.must(c.Snapshots.Follow(t, added))
	if asHead {
		c.logHead(len(dropped))
	}
	if len(change.Dropped)+len(change.Added) > 0 {
		c.announce(change)
	}
}

func (c *Chain) logHead(dropped int) {
	header := &c.tree.Head.Header
	if dropped > 0 {
		c.log.Info("changed to another fork", "head", c.tree.Head.Ref(), "kind", header.Kind, "blocks_dropped", dropped)
	} else if header.Kind == ledger.KindWork {
		c.log.Debug("new head", "block", c.tree.Head.Ref(), "transfers", header.TransferCount, "total_work", header.TotalWork)
	}
}
