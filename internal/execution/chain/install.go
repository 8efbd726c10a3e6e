package chain

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	pivotHashesMax = 1 << 17
	// orphanedTransfersMax is half of what a pool holds, and some 30 MB.
	orphanedTransfersMax = 100_000
)

// Pivot is what a node needs, besides the accounts, to go on from a snapshot. All of it can be
// checked against the block's hash, so any peer may supply it.
type Pivot struct {
	Block ledger.Block
	// Oldest is the first block that the replay guard and the expiries reach back to.
	Oldest ledger.Header
	// Ancestors sums up the blocks before Oldest, and Hashes lists those from it to Block's parent.
	Ancestors merkle.Accumulator
	Hashes    []wire.Hash `ssz-max:"131072"`
	// Queue is the deposits that wait after Block, to which its body commits.
	Queue []archive.Request `ssz-max:"8192"`
	// Terminal, with its proof to Block's AncestorsRoot, is set if Block is staked.
	Terminal     ledger.Header
	TerminalPath []wire.Hash `ssz-max:"64"`
}

// Pivot describes a block of the tip's chain for a peer that is fetching its snapshot.
func (c *Chain) Pivot(hash wire.Hash) (*Pivot, error) {
	c.mu.RLock()
	record, meta := c.archive.Record(hash), c.meta
	found := record != nil && record.Header.Height > 0 && c.archive.IsCanonical(record) && !c.backfilling() &&
		(record.Header.Kind == ledger.KindWork || c.viewOf(record) == ViewFinalized)
	c.mu.RUnlock()
	if !found {
		return nil, fmt.Errorf("a pivot at block %s: %w", hash.Short(), ErrNotFound)
	}
	// Thousands of reads are too many to hold up a commit for, so the result is checked instead.
	pivot, err := c.gatherPivot(record, &meta)
	if err == nil {
		err = c.CheckPivot(pivot, hash)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHistory, err)
	}
	return pivot, nil
}

func (c *Chain) gatherPivot(record *archive.Record, meta *archive.Meta) (*Pivot, error) {
	header := &record.Header
	tooNew := sort.Search(int(header.Height-min(header.Height, meta.From)), func(i int) bool {
		at := c.archive.RecordAt(meta.From + uint64(i))
		return at == nil || !c.reachesBack(header, &at.Header)
	})
	oldest := c.archive.RecordAt(meta.From + uint64(max(tooNew-1, 0)))
	block, err := c.body(record)
	if err != nil || oldest == nil || header.Height-oldest.Header.Height > pivotHashesMax {
		return nil, errors.New("the blocks before the snapshot are gone, or too many")
	}
	pivot := &Pivot{Block: *block, Oldest: oldest.Header, Queue: c.canonicalQueue(header).waiting}
	for height := oldest.Header.Height; height < header.Height; height++ {
		pivot.Hashes = append(pivot.Hashes, c.archive.HashAt(height))
	}
	if header.Kind == ledger.KindStaked {
		pivot.Terminal = meta.Terminal
		if pivot.TerminalPath, err = c.archive.ProveAncestor(meta.Terminal.Height, header.Height); err != nil {
			return nil, err
		}
	}
	pivot.Ancestors, err = c.archive.Ancestors(oldest.Header.Height)
	return pivot, err
}

// reachesBack reports whether history from oldest on is enough to judge a child of header.
func (c *Chain) reachesBack(header, oldest *ledger.Header) bool {
	return oldest.Height == 0 || oldest.TimeMs+ledger.LifetimeMaxMs <= header.Expiries.Cursor.AtMs
}

// CheckPivot checks a pivot from a peer against the hash of a block that the caller trusts.
// [ErrWrongSide] means that the pivot is genuine and this node's settings rule its chain out.
func (c *Chain) CheckPivot(pivot *Pivot, trusted wire.Hash) error {
	header, oldest := &pivot.Block.Header, &pivot.Oldest
	if header.Hash() != trusted || pivot.Block.CheckBody() != nil {
		return errors.New("the pivot is for another block")
	}
	if len(pivot.Hashes) == 0 || pivot.Hashes[0] != oldest.Hash() || !pivot.Ancestors.Matches(oldest.AncestorsRoot, oldest.Height) {
		return errors.New("the pivot's ancestors are not those of its oldest block")
	}
	ancestors := pivot.Ancestors
	for _, hash := range pivot.Hashes {
		ancestors, _ = ancestors.Append(ledger.AncestorLeaf(hash))
	}
	if !ancestors.Matches(header.AncestorsRoot, header.Height) {
		return errors.New("the pivot's hashes are not its block's ancestors")
	}
	if newStakeQueue(pivot.Queue).root() != pivot.Block.Body.Queue.Root {
		return errors.New("the pivot's queue of deposits is not its block's")
	}
	if !c.reachesBack(header, oldest) {
		return errors.New("the pivot does not reach back far enough")
	}
	if header.Kind == ledger.KindWork {
		if cause := c.faultAlone(header); cause != nil {
			return &Refusal{Block: header.Ref(), kind: ErrWrongSide, cause: cause}
		}
		return nil
	}
	// Total work rises with each work block and with nothing else, so only the last has the payload's.
	terminal := &pivot.Terminal
	if terminal.Kind != ledger.KindWork || terminal.TotalWork != header.TotalWork ||
		!merkle.Verify(header.AncestorsRoot, ledger.AncestorLeaf(terminal.Hash()), terminal.Height, header.Height, pivot.TerminalPath) {
		return errors.New("the pivot's terminal block is not its chain's")
	}
	if !c.Rule().Terminal(terminal) {
		return &Refusal{Block: header.Ref(), kind: ErrWrongSide, cause: handoff.ErrNotTerminal}
	}
	return nil
}

// State is the store in which a snapshot's accounts are gathered for [Chain.Install].
func (c *Chain) State() *state.Store { return c.state }

// Install replaces the whole chain, atomically, with a snapshot whose accounts are all fetched.
// The caller vouches that the block is final or, if it is a work block, trusted. The node then
// wants [Chain.Backfill], and judges no block until that is done.
func (c *Chain) Install(pivot *Pivot, accounts *state.Import) error {
	header := &pivot.Block.Header
	if err := c.CheckPivot(pivot, header.Hash()); err != nil {
		return err
	}
	// Before its turn, since this takes a while. An import that is not complete is refused below.
	settled := accounts.Arrange()
	return c.inTurn(func() error {
		switch {
		case accounts.Root() != header.StateRoot:
			return fmt.Errorf("the accounts have root %s, and block %s needs %s", accounts.Root().Short(), header.Ref(), header.StateRoot.Short())
		case len(accounts.Wanted()) > 0:
			return errors.New("the snapshot's accounts are not all fetched")
		case header.Height <= c.floor() || c.final != nil && header.Kind == ledger.KindWork:
			return &Refusal{Block: header.Ref(), kind: ErrStale, cause: errors.New("the chain is already fixed beyond it")}
		}
		c.must(settled)
		c.retained.keep(func(*retainedSnapshot) bool { return false })
		c.refused.Purge()
		orphans := c.orphanedBy(pivot)
		batch, meta := c.installation(pivot)
		c.publish(func() {
			finish(batch, accounts)
			if err := c.load(meta); err != nil {
				c.broken("after installing a snapshot: %w", err)
			}
			c.signals.lease = c.leaseUntil(0)
		})
		c.log.Info("installed a snapshot", "block", header.Ref(), "blocks_to_backfill", meta.From-meta.BackfillTo)
		if len(orphans) > 0 {
			c.config.OnHeadChange(HeadChange{Dropped: orphans})
		}
		if c.target != nil && c.target.Header.Height <= header.Height {
			target := c.target
			c.publish(func() { c.target = nil })
			return c.adoptFinality(target)
		}
		return nil
	})
}

// orphanedBy returns the canonical blocks that are not on a snapshot's chain, and whose transfers it could still
// include.
func (c *Chain) orphanedBy(pivot *Pivot) []Contents {
	header, first := &pivot.Block.Header, pivot.Oldest.Height
	hashes := append(slices.Clip(pivot.Hashes), header.Hash())
	return c.newest(header.TimeMs, orphanedTransfersMax, func(at ledger.Ref) bool {
		return at.Height > c.floor() && (at.Height < first || at.Height > header.Height || hashes[at.Height-first] != at.Hash)
	})
}

// finish commits a batch together with a whole new state, and syncs.
func finish(batch *archive.Batch, accounts *state.Import) {
	batch.CommitWith(func(writes *pebble.Batch) error {
		_, err := accounts.Finish(writes)
		return err
	})
}

func (c *Chain) installation(pivot *Pivot) (*archive.Batch, archive.Meta) {
	block := &pivot.Block
	record := &archive.Record{Hash: block.Header.Hash(), Header: block.Header, Validated: true}
	height := block.Header.Height
	meta := archive.Meta{
		ChainID: c.chainID, Tip: record.Hash, Head: record.Hash, From: height, FromMs: block.Header.TimeMs,
		SnapshotAt: height, BackfillTo: pivot.Oldest.Height, Genesis: c.meta.Genesis,
	}
	batch := c.archive.NewBatch()
	batch.Restart(pivot.Ancestors)
	if block.Header.Kind == ledger.KindStaked {
		record.Terminal = pivot.Terminal.Hash()
		meta.Finalized, meta.Terminal, meta.Settings = record.Hash, pivot.Terminal, c.Digest()
		batch.KeepProof(pivot.Terminal.Height, height, pivot.TerminalPath)
	}
	ancestors := pivot.Ancestors
	for _, hash := range pivot.Hashes {
		ancestors = batch.AddCanonical(ancestors, hash)
	}
	batch.AddCanonical(ancestors, record.Hash)
	batch.PutBlock(record, block)
	batch.PutRequests(pivot.Queue)
	batch.Index(archive.Indexed{Block: block, IDs: block.Body.IDs(c.chainID)})
	batch.SetMeta(&meta)
	return batch, meta
}

func (c *Chain) backfilling() bool { return c.meta.From > c.meta.BackfillTo }

// Backfill indexes the block that [Wanted] names. Its hash is its proof, so it is not executed.
func (c *Chain) Backfill(block *ledger.Block) error {
	if err := block.CheckBody(); err != nil {
		return err
	}
	record := &archive.Record{Hash: block.Header.Hash(), Header: block.Header, Validated: true}
	ids := block.Body.IDs(c.chainID)
	return c.inTurn(func() error {
		if !c.backfilling() || record.Header.Height != c.meta.From-1 || !c.archive.IsCanonical(record) {
			return fmt.Errorf("block %s is not the next to backfill", record.Ref())
		}
		meta := c.meta
		meta.From = record.Header.Height
		if record.Header.Height > 0 {
			meta.FromMs = record.Header.TimeMs
		}
		// A pivot may reach back further than it must, even to blocks that no peer keeps.
		if c.reachesBack(&c.archive.RecordAt(meta.SnapshotAt).Header, &record.Header) {
			meta.BackfillTo = meta.From
		}
		if record.Header.Kind == ledger.KindStaked {
			record.Terminal = c.final.Terminal
		}
		batch := c.archive.NewBatch()
		batch.PutBlock(record, block)
		batch.Index(archive.Indexed{Block: block, IDs: ids})
		batch.SetMeta(&meta)
		c.publish(func() {
			batch.Commit()
			c.meta = meta
		})
		return nil
	})
}
