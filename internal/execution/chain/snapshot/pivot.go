// Package snapshot lets a node start from a recent state instead of from genesis. A [Shelf] keeps the states
// that this node offers to its peers. A [Pivot] is the rest of what a fetcher needs: this package gathers one,
// checks one, and writes the store that begins with one.
package snapshot

import (
	"errors"
	"fmt"
	"sort"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const pivotHashesMax = 1 << 17

// Pivot is what a node needs, besides the accounts, to go on from a snapshot. All of it can be
// checked against the block's hash, so any peer may supply it.
type Pivot struct {
	Block ledger.Block
	// Oldest is the first block that the replay guard and the expiries reach back to.
	Oldest ledger.Header
	// Ancestors sums up the blocks before Oldest, and Hashes lists those from it to Block's parent.
	Ancestors merkle.Accumulator
	Hashes    []wire.Hash `ssz-max:"131072"`
	// Queue is the deposits that wait after Block, to which its body commits. One message holds a page of them,
	// and QueueRest is then the root of those that lie behind, or zero.
	Queue     []archive.Request `ssz-max:"8192"`
	QueueRest wire.Hash
	// Terminal, with its proof to Block's AncestorsRoot, is set if Block is staked.
	Terminal     ledger.Header
	TerminalPath []wire.Hash `ssz-max:"64"`
}

// Gather describes a mined or finalized block of the canonical chain, for a peer that is fetching its snapshot.
func Gather(t *blocktree.Tree, history *archive.Archive, hash wire.Hash) (*Pivot, error) {
	record := t.Record(hash)
	if record == nil || record.Header.Height == 0 || !t.IsCanonical(record) || t.Backfilling() ||
		record.Header.Kind == ledger.KindStaked && (t.Final == nil || record.Header.Height > t.Final.Header.Height) {
		return nil, fmt.Errorf("a pivot at block %s: %w", hash.Short(), blocktree.ErrNotFound)
	}
	pivot, err := gather(history, record, &t.Meta)
	if err == nil {
		err = pivot.Check(t, hash) // History may not reach back far enough.
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", blocktree.ErrNoHistory, err)
	}
	return pivot, nil
}

func gather(history *archive.Archive, record *archive.Record, meta *archive.Meta) (*Pivot, error) {
	header := &record.Header
	tooNew := sort.Search(int(header.Height-min(header.Height, meta.From)), func(i int) bool {
		at := history.RecordAt(meta.From + uint64(i))
		return at == nil || !ReachesBack(header, &at.Header)
	})
	oldest := history.RecordAt(meta.From + uint64(max(tooNew-1, 0)))
	block := history.Block(record)
	var err error
	if block == nil || oldest == nil || header.Height-oldest.Header.Height > pivotHashesMax {
		return nil, errors.New("the blocks before the snapshot are gone, or too many")
	}
	pivot := &Pivot{Block: *block, Oldest: oldest.Header, Queue: branch.QueueAfter(history, header)}
	for height := oldest.Header.Height; height < header.Height; height++ {
		pivot.Hashes = append(pivot.Hashes, history.HashAt(height))
	}
	if header.Kind == ledger.KindStaked {
		pivot.Terminal = meta.Terminal
		if pivot.TerminalPath, err = history.ProveAncestor(meta.Terminal.Height, header.Height); err != nil {
			return nil, err
		}
	}
	pivot.Ancestors, err = history.Ancestors(oldest.Header.Height)
	return pivot, err
}

// KeepPage leaves of a whole queue only the page that begins at a place.
func (pivot *Pivot) KeepPage(from uint32) {
	left := pivot.Queue[min(uint64(from), uint64(len(pivot.Queue))):]
	count := min(len(left), branch.QueuePage)
	pivot.Queue, pivot.QueueRest = left[:count], branch.QueueRoot(left[count:], wire.Hash{})
}

// CheckNextPage checks that a peer's pivot holds the page of the queue that comes next.
func (pivot *Pivot) CheckNextPage(next *Pivot) error {
	if len(next.Queue) == 0 || branch.QueueRoot(next.Queue, next.QueueRest) != pivot.QueueRest {
		return errors.New("that is not the next page of the pivot's queue of deposits")
	}
	return nil
}

// ReachesBack reports whether history from oldest on is enough to judge a child of header.
func ReachesBack(header, oldest *ledger.Header) bool {
	return oldest.Height == 0 || oldest.TimeMs+ledger.LifetimeMaxMs <= header.Expiries.Cursor.AtMs
}

// Check checks a pivot from a peer against the hash of a block that the caller trusts.
// [blocktree.ErrWrongSide] means that the pivot is genuine and this node's settings rule its chain out.
func (pivot *Pivot) Check(t *blocktree.Tree, trusted wire.Hash) error {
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
	if branch.QueueRoot(pivot.Queue, pivot.QueueRest) != pivot.Block.Body.Queue.Root {
		return errors.New("the pivot's queue of deposits is not its block's")
	}
	if !ReachesBack(header, oldest) {
		return errors.New("the pivot does not reach back far enough")
	}
	if header.Kind == ledger.KindWork {
		return t.CheckAlone(header)
	}
	// Total work rises with each work block and with nothing else, so only the last has the payload's.
	terminal := &pivot.Terminal
	if terminal.Kind != ledger.KindWork || terminal.TotalWork != header.TotalWork ||
		!merkle.Verify(header.AncestorsRoot, ledger.AncestorLeaf(terminal.Hash()), terminal.Height, header.Height, pivot.TerminalPath) {
		return errors.New("the pivot's terminal block is not its chain's")
	}
	if !t.Rule.Terminal(terminal) || t.Overruling.Check(terminal) != nil {
		return &blocktree.Refusal{Block: header.Ref(), Kind: blocktree.ErrWrongSide, Cause: handoff.ErrNotTerminal}
	}
	return nil
}

// Orphans reports whether a block is known not to be on the pivot's chain, or is outside what the pivot lists.
func (pivot *Pivot) Orphans(block ledger.Ref) bool {
	first, header := pivot.Oldest.Height, &pivot.Block.Header
	if block.Height < first || block.Height >= header.Height {
		return block != header.Ref()
	}
	return pivot.Hashes[block.Height-first] != block.Hash
}

// Restart fills a batch that replaces the whole archive with the pivot's block, and returns the new Meta.
func (pivot *Pivot) Restart(t *blocktree.Tree, batch *archive.Batch) archive.Meta {
	block := &pivot.Block
	record := &archive.Record{Hash: block.Header.Hash(), Header: block.Header, Validated: true}
	height := block.Header.Height
	meta := archive.Meta{
		ChainID: t.Meta.ChainID, Tip: record.Hash, Head: record.Hash, From: height, FromMs: block.Header.TimeMs,
		SnapshotAt: height, BackfillTo: pivot.Oldest.Height, Genesis: t.Meta.Genesis,
	}
	batch.Restart(pivot.Ancestors)
	if block.Header.Kind == ledger.KindStaked {
		record.Terminal = pivot.Terminal.Hash()
		meta.Finalized, meta.Terminal, meta.Settings = record.Hash, pivot.Terminal, t.Lasting()
		batch.KeepProof(pivot.Terminal.Height, height, pivot.TerminalPath)
	}
	ancestors := pivot.Ancestors
	for _, hash := range pivot.Hashes {
		ancestors = batch.AddCanonical(ancestors, hash)
	}
	batch.AddCanonical(ancestors, record.Hash)
	batch.PutBlock(record, block)
	batch.PutRequests(pivot.Queue)
	batch.Index(archive.Indexed{Block: block, IDs: block.Body.IDs(t.Meta.ChainID)})
	batch.SetMeta(&meta)
	return meta
}
