package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const recentMax = 128

// View says how far an answer can be relied on.
type View string

const (
	// ViewHead is on the best chain now, and may be undone.
	ViewHead View = "head"
	// ViewFinalized never reverts.
	ViewFinalized View = "finalized"
	// ViewOrphaned is valid, but not on the best chain.
	ViewOrphaned View = "orphaned"
)

// BlockTag names the block that an answer comes from.
type BlockTag struct {
	View   View
	Hash   wire.Hash
	Header ledger.Header
}

func blockTag(view View, record *archive.Record) BlockTag {
	return BlockTag{View: view, Hash: record.Hash, Header: record.Header}
}

func (c *Chain) viewOf(record *archive.Record) View {
	switch {
	case record.Header.Height > c.head.Header.Height || !c.archive.IsCanonical(record):
		return ViewOrphaned
	case c.final != nil && record.Header.Height <= c.final.Header.Height:
		return ViewFinalized
	}
	return ViewHead
}

// servable labels a block, unless the node is in no state to stand by that label.
func (c *Chain) servable(record *archive.Record) (BlockTag, error) {
	view := c.viewOf(record)
	if view == ViewFinalized {
		return blockTag(view, record), c.checkServing()
	}
	return blockTag(view, record), c.checkAtHead()
}

// Latest returns the head or the finalized block. Like every labelled read it fails with
// [ErrSyncing] or [ErrNoFinality] when that view may not be served.
func (c *Chain) Latest(view View) (BlockTag, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.latest(view)
}

func (c *Chain) latest(view View) (BlockTag, error) {
	if view == ViewHead {
		return blockTag(view, c.head), c.checkAtHead()
	}
	if err := c.checkFinal(); err != nil {
		return BlockTag{}, err
	}
	return blockTag(ViewFinalized, c.final), nil
}

// Balance reads an account at the head or at the finalized block.
func (c *Chain) Balance(view View, address ledger.Address) (ledger.Amount, BlockTag, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	at, err := c.latest(view)
	if err != nil {
		return 0, BlockTag{}, err
	}
	if view != ViewHead && c.finalView != nil {
		return c.balanceIn(c.finalView, address), at, nil
	}
	return c.balanceAt(at.Header.Height, address), at, nil
}

// BalanceAt reads an account as it was after a finalized block, for the ends of a statement.
func (c *Chain) BalanceAt(height uint64, address ledger.Address) (ledger.Amount, BlockTag, error) {
	c.mu.RLock()
	final, err := c.final, c.checkBalancesAt(height)
	c.mu.RUnlock()
	if err != nil {
		return 0, BlockTag{}, err
	}
	// A year of history is 4,000 segments to search. What is final does not change, so that needs no lock.
	balance, changed := c.balanceBeforeChange(address, height+1, final.Header.Height)

	c.mu.RLock()
	defer c.mu.RUnlock()
	// Pruning or a snapshot may have overtaken the search, which would then have missed changes.
	if err := c.checkBalancesAt(height); err != nil {
		return 0, BlockTag{}, err
	}
	if !changed {
		balance = c.balanceAt(final.Header.Height, address)
	}
	return balance, blockTag(ViewFinalized, c.archive.RecordAt(height)), nil
}

func (c *Chain) checkBalancesAt(height uint64) error {
	if err := c.checkFinal(); err != nil {
		return err
	}
	if height > c.final.Header.Height {
		return fmt.Errorf("a finalized block at height %d: %w", height, ErrNotFound)
	}
	if oldest := max(c.meta.From, c.meta.SnapshotAt); height < oldest {
		return fmt.Errorf("%w: its balances begin at height %d", ErrNoHistory, oldest)
	}
	return nil
}

// balanceAt is what the next block to change the account found there, or else what is there now.
// So the finalized state needs no memory, however far it lags.
func (c *Chain) balanceAt(height uint64, address ledger.Address) ledger.Amount {
	if balance, changed := c.balanceBeforeChange(address, height+1, c.tip.Header.Height); changed {
		return balance
	}
	return c.balanceIn(c.tip.view, address)
}

// balanceBeforeChange returns what the first block from height first to last that changed an account found there.
func (c *Chain) balanceBeforeChange(address ledger.Address, first, last uint64) (before ledger.Amount, changed bool) {
	c.archive.Touches(address, first, last, func(touch archive.Touch) bool {
		before, changed = touch.Before, touch.Changed
		return !changed
	})
	return before, changed
}

func (c *Chain) balanceIn(view *state.View, address ledger.Address) ledger.Amount {
	balance, err := view.Balance(address)
	c.must(err)
	return balance
}

// TipBalance is the newest balance here, even while syncing. It is for the pool, never for clients.
func (c *Chain) TipBalance(address ledger.Address) ledger.Amount {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.balanceIn(c.tip.view, address)
}

// Includes reports whether the newest chain here has a transfer, even while syncing. It is for the
// pool, never for clients.
func (c *Chain) Includes(id wire.Hash, expiresAtMs uint64) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, found := c.find(id, expiresAtMs, c.tip.Header.TimeMs)
	return found
}

// TransferStatus is what has become of a transfer. The zero value is no verdict: no block of the head's chain has it.
type TransferStatus struct {
	// Block, if not nil, has included the transfer with that Outcome. Its View says whether that is final.
	Block   *BlockTag
	Index   uint32
	Outcome ledger.Outcome
	// Expired means that no chain will ever include it.
	Expired bool
}

// Final reports whether the status can never change, on any node.
func (f TransferStatus) Final() bool {
	return f.Expired || f.Block != nil && f.Block.View == ViewFinalized
}

// TransferStatus looks a transfer up. Pass its expiry, or zero if only the id is known; then it is never Expired.
//
// It is Expired only if finalized time is past its expiry and this node holds every block that
// could have included it. Without those blocks the error is [ErrNoHistory]. A status that is not
// final is [ErrSyncing] unless the node is at the head.
func (c *Chain) TransferStatus(id wire.Hash, expiresAtMs uint64) (TransferStatus, error) {
	c.CheckHistory(expiresAtMs)
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.transferStatus(id, expiresAtMs)
}

func (c *Chain) transferStatus(id wire.Hash, expiresAtMs uint64) (TransferStatus, error) {
	if err := c.checkServing(); err != nil {
		return TransferStatus{}, err
	}
	if place, found := c.find(id, expiresAtMs, c.tip.Header.TimeMs); found {
		block, err := c.servable(c.archive.RecordAt(place.Height))
		if err != nil {
			return TransferStatus{}, err
		}
		return TransferStatus{Block: &block, Index: place.Index, Outcome: place.Outcome}, nil
	}
	if expiresAtMs == 0 || c.final == nil || c.final.Header.TimeMs <= expiresAtMs {
		return TransferStatus{}, c.checkAtHead()
	}
	if !c.holdsSince(expiresAtMs - min(expiresAtMs, ledger.LifetimeMaxMs)) {
		return TransferStatus{}, fmt.Errorf("%w: the transfer may be in a block before height %d; ask a node that keeps more", ErrNoHistory, c.meta.From)
	}
	return TransferStatus{Expired: true}, nil
}

// BlockAt returns a block of the head's chain.
func (c *Chain) BlockAt(height uint64) (*ledger.Block, BlockTag, error) {
	return c.tagged(func() (*archive.Record, error) {
		if height < c.meta.From {
			return nil, fmt.Errorf("%w: its blocks begin at height %d", ErrNoHistory, c.meta.From)
		}
		return c.archive.RecordAt(height), nil
	})
}

// BlockByHash returns a validated block of any fork.
func (c *Chain) BlockByHash(hash wire.Hash) (*ledger.Block, BlockTag, error) {
	return c.tagged(func() (*archive.Record, error) { return c.archive.Record(hash), nil })
}

func (c *Chain) tagged(pick func() (*archive.Record, error)) (*ledger.Block, BlockTag, error) {
	record, at, err := func() (*archive.Record, BlockTag, error) {
		c.mu.RLock()
		defer c.mu.RUnlock()
		record, err := pick()
		if record == nil || !record.Validated {
			return nil, BlockTag{}, cmp.Or(c.checkServing(), err, c.checkAtHead(), fmt.Errorf("block %w", ErrNotFound))
		}
		at, err := c.servable(record)
		return record, at, err
	}()
	if err != nil {
		return nil, BlockTag{}, err
	}
	block, err := c.body(record)
	return block, at, err
}

// body loads a block outside the lock, when pruning may just have taken it.
func (c *Chain) body(record *archive.Record) (*ledger.Block, error) {
	if record != nil {
		if block := c.archive.Block(record); block != nil {
			return block, nil
		}
		if c.archive.IsDamaged(record.Hash) {
			return nil, errDamaged(record.Ref())
		}
	}
	return nil, fmt.Errorf("%w: the block has been pruned", ErrNoHistory)
}

// Recent returns the last validated blocks of every fork, lowest first. It is a picture for
// operators, so it is given even while syncing.
func (c *Chain) Recent() []BlockTag {
	c.mu.RLock()
	defer c.mu.RUnlock()
	labels := make([]BlockTag, len(c.recent))
	for i, record := range c.recent {
		labels[i] = blockTag(c.viewOf(record), record)
	}
	slices.SortStableFunc(labels, func(a, b BlockTag) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	return labels
}
