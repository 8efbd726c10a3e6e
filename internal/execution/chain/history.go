package chain

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// RetentionMin is the replay guard's hour, and ten minutes in which a payer can still be told that
	// a transfer has expired.
	RetentionMin = ledger.LifetimeMaxMs*time.Millisecond + 10*time.Minute
	// lateGrace is how long history outlasts the handoff or a long stall, on a node that keeps at least as much.
	lateGrace = 7 * 24 * time.Hour
	// rateSpanMin keeps a few full blocks from passing for a load.
	rateSpanMin = 30 * time.Second
	// pruneBlocks is how many heights go at once. Each round leaves range deletions for reads to step over.
	pruneBlocks = 256
)

// Pivot describes a block of the tip's chain for a peer that is fetching its snapshot.
func (c *Chain) Pivot(hash wire.Hash) (*snapshot.Pivot, error) {
	now := c.Now()
	defer now.Close()
	return snapshot.Gather(&now.Tree, &now.Archive.Archive, hash)
}

// CheckPivot is [snapshot.Pivot.Check] under the settings in force.
func (c *Chain) CheckPivot(pivot *snapshot.Pivot, trusted wire.Hash) error {
	now := c.Now()
	defer now.Close()
	return pivot.Check(&now.Tree, trusted)
}

// State is the store in which a snapshot's accounts are gathered for [Chain.Install].
func (c *Chain) State() *state.Store { return c.state }

// Install replaces the whole chain, atomically, with a snapshot whose accounts are all fetched.
// The caller vouches that the block is final or, if it is a work block, trusted. If roots trail, it also has the accounts'
// from the header at the block's RootHeight. The node then
// wants [Chain.Backfill], and judges no block until that is done.
func (c *Chain) Install(pivot *snapshot.Pivot, accounts *state.Import) error {
	header := &pivot.Block.Header
	if err := c.CheckPivot(pivot, header.Hash()); err != nil {
		return err
	}
	// Before its turn, since this takes a while. An import that is not complete is refused below.
	settled := accounts.Arrange()
	return c.alone(func() error {
		switch {
		case !header.Version.RootTrails() && accounts.Root() != header.StateRoot:
			return fmt.Errorf("the accounts have root %s, and block %s needs %s", accounts.Root().Short(), header.Ref(), header.StateRoot.Short())
		case len(accounts.Wanted()) > 0 || !pivot.QueueRest.IsZero():
			return errors.New("the snapshot's accounts and deposits are not all fetched")
		case header.Height <= c.tree.Floor() || c.tree.Final != nil && header.Kind == ledger.KindWork:
			return &blocktree.Refusal{Block: header.Ref(), Kind: blocktree.ErrStale, Cause: errors.New("the chain is already fixed beyond it")}
		}
		c.guard(false)
		if err := c.CheckReplaceable(); err != nil {
			return err
		}
		c.must(settled)
		c.Snapshots.Clear()
		c.refused.Purge()
		orphans := c.saveOrphans(pivot)
		batch := c.archive.NewBatch()
		meta := pivot.Restart(&c.tree, batch)
		c.publisher.Signal(func(s *query.Signals) { s.Lease = clock.Lease{} })
		finish(batch, accounts)
		if err := c.load(meta); err != nil {
			c.broken("after installing a snapshot: %w", err)
		}
		c.log.Info("installed a snapshot", "block", header.Ref(), "blocks_to_backfill", meta.From-meta.BackfillTo)
		c.config.OnHeadChange(HeadChange{Dropped: orphans, Snapshot: header})
		if c.tree.Target != nil && c.tree.Target.Header.Height <= header.Height {
			target := c.tree.Target
			c.tree.Target = nil
			c.publish()
			return c.adoptFinality(target)
		}
		return nil
	})
}

// saveOrphans gives [Config].BeforeDrop the canonical blocks that are not on a snapshot's chain, and whose transfers it
// could still include. They may not fit in memory, so it gives a few at a time, and returns only the newest.
func (c *Chain) saveOrphans(pivot *snapshot.Pivot) (newest []blocktree.Contents) {
	now := c.Now()
	defer now.Close()
	var unsaved []blocktree.Contents
	room, weight := cmp.Or(c.config.OrphansMax, math.MaxInt), 0
	for block := range now.Newest(pivot.Block.Header.TimeMs, pivot.Orphans) {
		contents := blocktree.Contents{Block: block, IDs: block.Body.IDs(c.chainID)}
		if room > 0 {
			newest, room = append(newest, contents), room-block.Body.Weight()
		}
		if unsaved, weight = append(unsaved, contents), weight+block.Body.Weight(); weight >= ledger.TransfersMax {
			c.must(c.config.BeforeDrop(unsaved))
			unsaved, weight = nil, 0
		}
	}
	c.must(c.config.BeforeDrop(unsaved))
	return newest
}

// finish commits a batch together with a whole new state, and syncs.
func finish(batch *archive.Batch, accounts *state.Import) {
	batch.CommitWith(func(writes *pebble.Batch) error {
		_, err := accounts.Finish(writes)
		return err
	})
}

// Backfill indexes the block that [Wanted] names. Its hash is its proof, so it is not executed.
func (c *Chain) Backfill(block *ledger.Block) error {
	if err := block.CheckBody(); err != nil {
		return err
	}
	record := &archive.Record{Hash: block.Header.Hash(), Header: block.Header, Validated: true}
	ids := block.Body.IDs(c.chainID)
	return c.inTurn(func() error {
		if !c.tree.Backfilling() || record.Header.Height != c.tree.Meta.From-1 || !c.archive.IsCanonical(record) {
			return fmt.Errorf("block %s is not the next to backfill", record.Ref())
		}
		meta := &c.tree.Meta
		meta.From = record.Header.Height
		if record.Header.Height > 0 {
			meta.FromMs = record.Header.TimeMs
		}
		// A pivot may reach back further than it must, even to blocks that no peer keeps.
		if snapshot.ReachesBack(&c.archive.RecordAt(meta.SnapshotAt).Header, &record.Header) {
			meta.BackfillTo = meta.From
		}
		if record.Header.Kind == ledger.KindStaked {
			record.Terminal = c.tree.Final.Terminal
		}
		batch := c.archive.NewBatch()
		batch.PutBlock(record, block)
		batch.Index(archive.Indexed{Block: block, IDs: ids})
		c.commitMeta(batch)
		return nil
	})
}

// prune drops finalized history that is older than the retention, or beyond its budget. What is not final may
// have to be undone, so it stays, and a node in the work era keeps everything. Age counts back from the cursor
// of expiries, which is the finalized time unless there is a backlog of them.
func (c *Chain) prune() {
	if c.config.Retention == 0 || c.tree.Final == nil || c.tree.Backfilling() {
		return
	}
	keep := c.archive.RecordAt(c.tree.Meta.From + pruneBlocks)
	olderThan := func(age time.Duration) bool {
		return keep.Header.TimeMs+uint64(age.Milliseconds()) <= c.tree.Final.Header.Expiries.Cursor.AtMs
	}
	if keep == nil || !olderThan(RetentionMin) || c.sparesMinedHistory() {
		return
	}
	aged := olderThan(c.config.Retention) && !c.inGrace(c.archive.LateFinalityMs())
	if !aged && !c.overBudget() || c.Snapshots.NeedsBefore(&c.tree, &keep.Header) {
		return
	}
	meta, batch := &c.tree.Meta, c.archive.NewBatch()
	batch.Prune(meta.From, &keep.Header)
	meta.From, meta.FromMs, meta.BackfillTo = keep.Header.Height, keep.Header.TimeMs, keep.Header.Height
	c.commitMeta(batch)
	c.log.Debug("pruned history", "below", meta.From)
}

// sparesMinedHistory gives merchants time to read the mined blocks. However old those are, they become final, enter
// feeds and get receipts only with the first staked block. The disk has held them until then, so meanwhile only the
// staked blocks count against the budget.
func (c *Chain) sparesMinedHistory() bool {
	terminal := c.tree.Meta.Terminal.Height
	if c.tree.Meta.From > terminal {
		return false
	}
	first := &c.archive.RecordAt(terminal + 1).Header
	return c.inGrace(max(first.TimeMs, c.archive.LateFinalityMs())) &&
		(c.config.RetentionBytes == 0 || c.archive.Bytes(first, c.tree.Final.Header.Height) <= c.config.RetentionBytes)
}

// inGrace reports whether merchants may still be reading the blocks that became final at a time, after a long wait.
func (c *Chain) inGrace(sinceMs uint64) bool {
	return c.config.Retention >= lateGrace && sinceMs > 0 &&
		sinceMs+uint64(lateGrace.Milliseconds()) > c.tree.Final.Header.Expiries.Cursor.AtMs
}

// endsALongWait reports whether a block that is about to be final makes others final that are so old already that
// merchants would have little time, or none, to read them.
func (c *Chain) endsALongWait(record *archive.Record) bool {
	since, wait := c.tree.Final, lateGrace/2
	if since == nil { // The mined history is promised its whole week.
		since, wait = c.tree.Record(record.Terminal), time.Hour
	}
	oldest := c.archive.RecordAt(since.Header.Height + 1)
	return oldest != nil && oldest.Header.TimeMs+uint64(wait.Milliseconds()) < record.Header.TimeMs
}

// overBudget matters because anyone who pays the fees can fill blocks, at some 200 times the ordinary load.
func (c *Chain) overBudget() bool {
	if c.config.RetentionBytes == 0 {
		return false
	}
	held := c.Footprint()
	return held.HistoryBytes+held.SpareBytes > c.config.RetentionBytes
}

// Footprint is what a chain holds on disk, and how much it is to keep.
type Footprint struct {
	StateBytes, HistoryBytes uint64
	// SpareBytes are those of the history's spare copies.
	SpareBytes uint64
	// HistorySpan is the chain time from the oldest block held to the tip.
	HistorySpan time.Duration
	// RecentPerS is the transfers a second in the last minutes of the chain, or zero if it has too few blocks to tell.
	RecentPerS float64
	// Retention and RetentionBytes are those of the [Config], as they are applied.
	Retention      time.Duration
	RetentionBytes uint64
	// NothingFinal says that neither applies yet, since the handoff is still to come.
	NothingFinal bool
}

// Footprint estimates the sizes. It leaves out the last few minutes, which are still in the store's log.
func (c *Chain) Footprint() Footprint {
	now := c.Now()
	defer now.Close()
	oldest, tip := &now.Archive.RecordAt(now.Meta.From).Header, &now.Tip.Header
	return Footprint{
		StateBytes: c.state.Bytes(), HistoryBytes: now.Archive.Bytes(oldest, tip.Height), SpareBytes: c.config.Spare.BytesFrom(now.Meta.From),
		HistorySpan: time.Duration(tip.TimeMs-min(tip.TimeMs, now.Meta.FromMs)) * time.Millisecond,
		Retention:   c.config.Retention, RetentionBytes: c.config.RetentionBytes, RecentPerS: rateOf(now.Tip, now.Recent),
		NothingFinal: now.Final == nil,
	}
}

// rateOf measures the chain that ends at a tip, as far back as it is among some blocks, which are oldest first.
func rateOf(tip *archive.Record, recent []*archive.Record) float64 {
	oldest, transfers := &tip.Header, 0.0
	for _, record := range slices.Backward(recent) {
		if record.Hash == oldest.Parent && record.Header.Height > 0 {
			oldest, transfers = &record.Header, transfers+float64(oldest.TransferCount)
		}
	}
	if span := time.Duration(tip.Header.TimeMs-oldest.TimeMs) * time.Millisecond; span >= rateSpanMin {
		return transfers / span.Seconds()
	}
	return 0
}

// SettleIndex waits for the work that the indexes do in the background, and holds up the chain meanwhile. It is for benchmarks and tests.
func (c *Chain) SettleIndex() error {
	return c.inTurn(func() error {
		c.archive.Settle()
		c.publish()
		return nil
	})
}

// Repair stores again a block that [query.Reader.Damaged] lists, and ignores any other. The block may come from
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
			if c.archive.Mend(record.Header.Height) {
				c.publish()
			}
		}
		return nil
	})
}
