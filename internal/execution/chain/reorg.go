package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// reorgTo makes a stored block the tip, and the head too if asked.
//
// A short reorg is one commit, so readers see the old head and then the new. A long one goes block
// by block, and can fail at a block that was stored unexecuted; the head is then unchanged.
func (c *Chain) reorgTo(to *archive.Record, asHead bool) error {
	if to.Hash == c.tip.Hash && (!asHead || to.Hash == c.head.Hash) {
		return nil
	}
	if b, live := c.liveBranch(to.Hash); live && c.tip.Header.Height-b.fork.Header.Height <= branchBlocksMax {
		if err := c.checkFork(to, b.fork); err != nil {
			return err
		}
		c.commit(c.meta, c.canonicalAbove(b.fork.Header.Height), b.side, b.last, asHead)
		return nil
	}
	fork, route, err := c.reorgPath(to)
	if err != nil {
		return err
	}
	if depth := c.tip.Header.Height - fork.Header.Height; depth > branchBlocksMax {
		c.log.Info("rolling back", "blocks", depth, "from", c.tip.Ref(), "to", fork.Ref())
	}
	for c.tip.Hash != fork.Hash {
		if err := c.stepBack(); err != nil {
			return err
		}
	}
	for _, hash := range route {
		if err := c.stepForward(c.archive.Record(hash)); err != nil {
			return c.inherit(to.Hash, err)
		}
	}
	return c.reorgTo(c.tip.Record, asHead)
}

// pursuit outlasts the pause between two batches of payloads.
const pursuit = 2 * time.Second

// interrupts reports whether moving the tip to a block would leave a run of payloads that is still arriving.
//
// Executing a payload on a deep fork needs a reorg to that fork. Meanwhile consensus goes on naming its old head,
// since it changes only once the better chain has been executed. If we obeyed each time, every payload would cost
// a reorg there and another back, and the fork would grow faster than we could follow it.
func (c *Chain) interrupts(to *archive.Record) bool {
	if c.tip.Hash == c.head.Hash || c.config.Clock.Since(c.pursuedAt) >= pursuit {
		return false
	}
	ancestor := c.ancestorAt(to, c.pursued.Height)
	return ancestor == nil || ancestor.Hash != c.pursued.Hash
}

// setHead names a head without moving the tip, so the node is syncing until the tip follows.
func (c *Chain) setHead(head *archive.Record) {
	meta := c.meta
	meta.Head = head.Hash
	c.saveMeta(&meta)
	c.publish(func() { c.meta, c.head = meta, head })
}

// reorgPath returns the last canonical ancestor of a block, and the blocks from there to it.
func (c *Chain) reorgPath(to *archive.Record) (fork *archive.Record, reorgPath []wire.Hash, err error) {
	for fork = to; !c.archive.IsCanonical(fork); {
		if err := c.checkSettings(fork); err != nil {
			return nil, nil, err
		}
		reorgPath = append(reorgPath, fork.Hash)
		parent := fork.Header.Parent
		if refusal, found := c.refused.Get(parent); found {
			return nil, nil, refusal
		}
		if fork = c.archive.Record(parent); fork == nil {
			c.want(parent)
			return nil, nil, fmt.Errorf("%w: block %s descends from %s", ErrUnknownParent, to.Ref(), parent.Short())
		}
	}
	slices.Reverse(reorgPath)
	return fork, reorgPath, c.checkFork(to, fork)
}

// floor is the height at and below which nothing leaves the canonical chain.
func (c *Chain) floor() uint64 {
	floor := max(c.meta.SnapshotAt, c.meta.Decided)
	if c.final != nil {
		return max(floor, c.final.Header.Height)
	}
	if deposit := c.depositBlock(); deposit.Height > floor && c.archive.HashAt(deposit.Height) == deposit.Hash {
		return deposit.Height
	}
	return floor
}

// checkFork refuses a block whose chain leaves the canonical one too low. The verdict is not
// remembered, since the block may be a canonical one whose descendants are fine.
func (c *Chain) checkFork(record, fork *archive.Record) error {
	if floor := c.floor(); fork.Header.Height < floor {
		cause := fmt.Errorf("it leaves the chain at height %d, and the chain is fixed up to %d", fork.Header.Height, floor)
		return &Refusal{Block: record.Ref(), kind: ErrStale, cause: cause}
	}
	return nil
}

func (c *Chain) stepBack() error {
	if c.closed.Load() {
		return ErrClosed
	}
	dropped := c.contents(c.tip.Record)
	parent := c.nodes.get(c.tip.Header.Parent)
	if parent == nil {
		record := c.archive.Record(c.tip.Header.Parent)
		view, err := apply.Revert(c.tip.view, dropped.Block)
		if err != nil || record == nil || view.Root() != record.Header.StateRoot {
			c.broken("undoing block %s does not give its parent's state (%v)", c.tip.Ref(), err)
		}
		parent = c.canonicalNode(record, view)
	}
	c.commit(c.meta, []Contents{dropped}, nil, parent, false)
	return nil
}

func (c *Chain) stepForward(record *archive.Record) (err error) {
	if c.closed.Load() {
		return ErrClosed
	}
	n := c.nodes.get(record.Hash)
	if n == nil || n.effects == nil {
		// Its signatures were checked before it was stored.
		if n, err = c.execute(c.tipBranch(), record, c.contents(record)); err != nil {
			if record.Validated && isRefusal(err) {
				c.broken("block %s was valid, and now: %w", record.Ref(), err)
			}
			c.discard(record, err)
			return err
		}
		if !record.Validated {
			c.store(n.Record, n.effects.Block)
			c.noteTerminal(n.Record)
		}
	}
	c.commit(c.meta, nil, nodes{n}, n, false)
	return nil
}

// contents loads a block that is above the floor, and so cannot have been pruned.
func (c *Chain) contents(record *archive.Record) Contents {
	if n := c.nodes.get(record.Hash); n != nil && n.effects != nil {
		return n.effects.Contents
	}
	block := c.archive.Block(record)
	if block == nil {
		c.broken("the body of block %s is missing or damaged, and the chain cannot move without it", record.Ref())
	}
	return Contents{Block: block, IDs: block.Body.IDs(c.chainID)}
}

// canonicalAbove returns the canonical blocks above a height, highest first.
func (c *Chain) canonicalAbove(height uint64) []Contents {
	var above []Contents
	for at := c.tip.Header.Height; at > height; at-- {
		above = append(above, c.contents(c.archive.RecordAt(at)))
	}
	return above
}

// newest returns canonical blocks from the tip down, while they are wanted, could hold a transfer that
// is live at a time, and have not yet brought enough transfers. Each must be above the floor.
func (c *Chain) newest(liveAtMs uint64, transfersEnough int, wanted func(ledger.Ref) bool) (blocks []Contents) {
	for record := c.tip.Record; transfersEnough > 0 && wanted(record.Ref()); record = c.archive.Record(record.Header.Parent) {
		if record.Header.TimeMs+ledger.LifetimeMaxMs < liveAtMs {
			break
		}
		// A damaged block's transfers are left to their senders, and to the other pools.
		if record.Header.TransferCount > 0 && c.archive.Block(record) != nil {
			blocks = append(blocks, c.contents(record))
			transfersEnough -= int(record.Header.TransferCount)
		}
	}
	return blocks
}

// Unfinalized returns about count of the newest transfers in blocks that are not final, oldest first.
func (c *Chain) Unfinalized(count int) (transfers []ledger.Transfer) {
	c.turn.Lock()
	defer c.turn.Unlock()
	blocks := c.newest(c.config.Clock.NowMs(), count, func(at ledger.Ref) bool { return at.Height > c.floor() })
	for _, contents := range slices.Backward(blocks) {
		transfers = append(transfers, contents.Block.Body.Transfers...)
	}
	return transfers
}

// commit is the only way in which the tip moves: indexes, accounts and Meta change together.
func (c *Chain) commit(meta archive.Meta, dropped []Contents, added nodes, tip *node, asHead bool) {
	head, move := c.head, HeadChange{Dropped: dropped}
	if asHead {
		head = tip.Record
	}
	meta.Tip, meta.Head = tip.Hash, head.Hash
	batch := c.archive.NewBatch()
	for _, contents := range dropped {
		batch.RemoveCanonical(contents.Block, contents.IDs)
	}
	var indexed []archive.Indexed
	for _, n := range added {
		batch.AddCanonical(n.effects.parentAncestors, n.Hash)
		indexed = append(indexed, archive.Indexed{Block: n.effects.Block, IDs: n.effects.IDs, Before: n.effects.before})
		move.Added = append(move.Added, n.effects.Contents)
		n.effects.idSet = nil
		if n.Header.Height == 1 {
			meta.FromMs = n.Header.TimeMs
		}
	}
	batch.Index(indexed...)
	batch.SetMeta(&meta)
	c.state.AwaitRoom() // Or readers would wait for it too.
	c.publish(func() {
		batch.CommitWith(func(writes *pebble.Batch) error { return c.state.Commit(writes, tip.view, false) })
		c.meta, c.tip, c.head = meta, tip, head
	})
	c.nodes.add(tip)
	c.retainSnapshots(added)
	c.trim()
	if asHead {
		c.logHead(len(dropped))
	}
	if len(move.Dropped)+len(move.Added) > 0 {
		c.config.OnHeadChange(move)
	}
}

func (c *Chain) logHead(dropped int) {
	header := &c.head.Header
	if dropped > 0 {
		c.log.Info("changed to another fork", "head", c.head.Ref(), "kind", header.Kind, "blocks_dropped", dropped)
	} else if header.Kind == ledger.KindWork {
		c.log.Debug("new head", "block", c.head.Ref(), "transfers", header.TransferCount, "total_work", header.TotalWork)
	}
}
