package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// View says how far an answer can be relied on.
type View string

const (
	// ViewHead is on the best chain now, and may be undone.
	ViewHead View = "head"
	// ViewFinalized never reverts.
	ViewFinalized View = "finalized"
	// ViewOrphaned is valid, but not on the best chain.
	ViewOrphaned View = "orphaned"
	// ViewUnsure stands for ViewHead in the tree of a node that cannot vouch for its head.
	ViewUnsure View = "unsure"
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

func (m *Moment) viewOf(record *archive.Record) View {
	switch {
	case record.Header.Height > m.Head.Header.Height || !m.IsCanonical(record):
		return ViewOrphaned
	case m.Final != nil && record.Header.Height <= m.Final.Header.Height:
		return ViewFinalized
	}
	return ViewHead
}

// servable tags a block, unless the node is in no state to stand by that label.
func (m *Moment) servable(record *archive.Record) (BlockTag, error) {
	view := m.viewOf(record)
	if view == ViewFinalized {
		return blockTag(view, record), m.require(readiness.HistoryOnly)
	}
	return blockTag(view, record), m.require(readiness.AtHead)
}

// Latest returns the head or the finalized block. Like every labelled read it fails with
// [readiness.ErrSyncing] or [blocktree.ErrNoFinality] when that view may not be served.
func (r *Reader) Latest(view View) (BlockTag, error) { return r.peek().latest(view) }

// FinalUpTo returns that height if it is final, or else the finalized block's. That is under the terms of
// [Reader.Latest], except in a home that has made an export, whose chain may have ended there.
func (r *Reader) FinalUpTo(from, height uint64) (uint64, error) {
	m := r.peek()
	if !m.holdsExport() {
		from = height
	}
	if err := m.checkFinalAt(from); err != nil {
		return 0, err
	}
	return min(height, m.Final.Header.Height), nil
}

func (m *Moment) latest(view View) (BlockTag, error) {
	if view == ViewHead {
		return blockTag(view, m.Head), m.require(readiness.AtHead)
	}
	if err := m.checkFinal(); err != nil {
		return BlockTag{}, err
	}
	return blockTag(ViewFinalized, m.Final), nil
}

// Headers lists up to countMax blocks of the head's chain, from a height downwards. A height above the head
// means the head, or the finalized block on a node that is syncing. The list ends early where the node's history does.
func (r *Reader) Headers(from uint64, countMax int) (tags []BlockTag, err error) {
	m := r.Now()
	defer m.Close()
	if m.require(readiness.AtHead) != nil && m.Final != nil {
		if err := m.checkFinalAt(from); err != nil {
			return nil, err
		}
		from = min(from, m.Final.Header.Height)
	}
	for height := min(from, m.Head.Header.Height); len(tags) < countMax && height >= m.Meta.From; height-- {
		record := m.RecordAt(height)
		if record == nil {
			break
		}
		tag, err := m.servable(record)
		if err != nil {
			return nil, err
		}
		if tags = append(tags, tag); height == 0 {
			break
		}
	}
	return tags, nil
}

// Balance reads an account at the head or at the finalized block.
func (r *Reader) Balance(view View, address ledger.Address) (ledger.Amount, BlockTag, error) {
	m := r.Now()
	defer m.Close()
	at, err := m.latest(view)
	if err != nil {
		return 0, BlockTag{}, err
	}
	balance, err := m.balanceAt(at.Header.Height, address)
	return balance, at, err
}

// BalanceAt reads an account as it was after a finalized block, for the ends of a statement.
func (r *Reader) BalanceAt(height uint64, address ledger.Address) (ledger.Amount, BlockTag, error) {
	m := r.Now()
	defer m.Close()
	switch err, oldest := m.checkFinalAt(height), max(m.Meta.From, m.Meta.SnapshotAt); {
	case err != nil:
		return 0, BlockTag{}, err
	case height > m.Final.Header.Height:
		return 0, BlockTag{}, fmt.Errorf("a finalized block at height %d: %w", height, blocktree.ErrNotFound)
	case height < oldest:
		return 0, BlockTag{}, fmt.Errorf("%w: its balances begin at height %d", blocktree.ErrNoHistory, oldest)
	}
	balance, err := m.balanceAt(height, address)
	return balance, blockTag(ViewFinalized, m.RecordAt(height)), err
}

// balanceAt is what the next block to change the account found there, or else what is there now.
// So the finalized state needs no memory, however far it lags.
func (m *Moment) balanceAt(height uint64, address ledger.Address) (balance ledger.Amount, err error) {
	accounts, changed := m.TipAccounts, false
	if m.FinalAccounts != nil && height == m.Final.Header.Height {
		accounts = m.FinalAccounts
	} else if _, err := m.Archive.Touches(address, height+1, m.Tip.Header.Height, func(touch archive.Touch) bool {
		balance, changed = touch.Before, touch.Changed
		return !changed
	}); err != nil {
		return 0, rebuilding(err)
	}
	if changed {
		return balance, nil
	}
	if balance, err = accounts.Balance(address); err != nil {
		return 0, m.unread(err)
	}
	return balance, nil
}

// rebuilding passes on the archive's reason for not knowing, if it has one.
func rebuilding(err error) error {
	if err == nil {
		return nil
	}
	return readiness.Behind.Because(err.Error()).Err()
}

// TipBalance is the newest balance here, even while syncing. It is for the pool, never for clients.
func (r *Reader) TipBalance(address ledger.Address) ledger.Amount {
	for {
		m := r.Now()
		balance, err := m.balanceAt(m.Tip.Header.Height, address)
		if m.Close(); err == nil {
			return balance
		}
		<-m.changed // A snapshot has replaced the accounts, and is about to be published.
	}
}

// Inclusion reports whether the newest chain here has a transfer, even while syncing, and whether its block is final.
// It is for the pool, never for clients.
func (r *Reader) Inclusion(id wire.Hash, expiresAtMs uint64) (included, final bool) {
	m := r.Now()
	defer m.Close()
	place, found, _ := m.locate(id, expiresAtMs) // Only with the expiry is an absence proved.
	return found, found && m.Final != nil && place.Height <= m.Final.Header.Height
}

// TransferStatus is what has become of a transfer. The zero value is no verdict: no block of the head's chain has it.
type TransferStatus struct {
	// Block, if not nil, has included the transfer with that Outcome. Its View says whether that is final.
	Block   *BlockTag
	Index   uint32
	Outcome ledger.Outcome
	// Expired means that no chain will ever include it.
	Expired bool
	// held is set in place of Block if that block may not be called the head's just now.
	held *BlockTag
}

// Held reports whether a block here has the transfer, even one that the status does not name.
func (f TransferStatus) Held() bool { return f.Block != nil || f.held != nil }

// Final reports whether the status can never change, on any node.
func (f TransferStatus) Final() bool {
	return f.Expired || f.Block != nil && f.Block.View == ViewFinalized
}

// TransferStatus looks a transfer up. Pass its expiry, or zero if only the id is known; then it is never Expired.
//
// It is Expired only if finalized time is past its expiry and this node holds every block that
// could have included it. Without those blocks the error is [blocktree.ErrNoHistory]. A status that is not
// final is [readiness.ErrSyncing] unless the node is in touch, and names a block only if the node is at the head.
func (r *Reader) TransferStatus(id wire.Hash, expiresAtMs uint64) (TransferStatus, error) {
	m := r.Now()
	defer m.Close()
	return m.transferStatus(id, expiresAtMs)
}

func (m *Moment) transferStatus(id wire.Hash, expiresAtMs uint64) (TransferStatus, error) {
	if err := m.require(readiness.HistoryOnly); err != nil {
		return TransferStatus{}, err
	}
	if place, found, err := m.locate(id, expiresAtMs); err != nil {
		return TransferStatus{}, err
	} else if found {
		block, err := m.servable(m.RecordAt(place.Height))
		if err != nil {
			return TransferStatus{held: &block, Index: place.Index}, m.require(readiness.InTouch)
		}
		return TransferStatus{Block: &block, Index: place.Index, Outcome: place.Outcome}, nil
	}
	if expiresAtMs == 0 && !m.knowsNewest() { // With only an id, the caller would go on to deny the transfer.
		return TransferStatus{}, m.require(readiness.FinalOnly)
	}
	if expiresAtMs == 0 || m.Final == nil || m.Final.Header.TimeMs <= expiresAtMs {
		return TransferStatus{}, m.require(readiness.InTouch)
	}
	if !m.HoldsSince(blocktree.LiveFromMs(expiresAtMs)) {
		return TransferStatus{}, fmt.Errorf("%w: the transfer may be in a block before height %d; ask a node that keeps more",
			blocktree.ErrNoHistory, m.Meta.From)
	}
	return TransferStatus{Expired: true}, nil
}

// locate takes zero for an expiry that is not known.
func (m *Moment) locate(id wire.Hash, expiresAtMs uint64) (place archive.Place, found bool, err error) {
	if expiresAtMs == 0 {
		place, found, err = m.Archive.Find(id, m.Meta.FromMs)
	} else {
		place, found = m.FindTransfer(id, expiresAtMs, m.Tip.Header.TimeMs)
	}
	return place, found, rebuilding(err)
}

// TransferAt returns the transfer whose status is [TransferStatus.Held]. It is [readiness.ErrSyncing] if its block is
// damaged, and [blocktree.ErrNoHistory] if that has gone.
func (r *Reader) TransferAt(id wire.Hash, status TransferStatus) (*ledger.Transfer, error) {
	m := r.Now()
	defer m.Close()
	tag := cmp.Or(status.Block, status.held)
	record := &archive.Record{Hash: tag.Hash, Header: tag.Header}
	if transfer, found := m.Archive.Transfer(record, status.Index); found && transfer.ID(m.Meta.ChainID) == id {
		return &transfer, nil
	}
	block, err := m.body(record) // Only a whole body shows what is wrong.
	if err != nil {
		return nil, err
	}
	if all := block.Body.Transfers; int(status.Index) < len(all) && all[status.Index].ID(m.Meta.ChainID) == id {
		return new(all[status.Index]), nil
	}
	return nil, fmt.Errorf("transfer %s is not where the index has it, in block %s", id.Short(), record.Ref())
}

// CheckHistory has the archive check what a search for a transfer of that expiry will read. The first
// time, that can take seconds. [Reader.TransferStatus] does it unasked.
func (r *Reader) CheckHistory(expiresAtMs uint64) { r.config.Archive.CheckIDs(r.lifeOf(expiresAtMs)) }

// HistoryChecked reports whether [Reader.CheckHistory] would return at once.
func (r *Reader) HistoryChecked(expiresAtMs uint64) bool {
	return r.config.Archive.IDsChecked(r.lifeOf(expiresAtMs))
}

// lifeOf returns the times of the blocks held here that could include a transfer of that expiry.
func (r *Reader) lifeOf(expiresAtMs uint64) (fromMs, toMs uint64) {
	m := r.now.Load()
	return max(m.Meta.FromMs, blocktree.LiveFromMs(expiresAtMs)), min(m.Tip.Header.TimeMs, expiresAtMs)
}

// BlockAt returns a block of the head's chain.
func (r *Reader) BlockAt(height uint64) (*ledger.Block, BlockTag, error) {
	m := r.Now()
	defer m.Close()
	if height < m.Meta.From {
		tooOld := fmt.Errorf("%w: its blocks begin at height %d", blocktree.ErrNoHistory, m.Meta.From)
		return nil, BlockTag{}, cmp.Or(m.require(readiness.HistoryOnly), tooOld)
	}
	return m.tagged(m.RecordAt(height))
}

// BlockByHash returns a validated block of any fork.
func (r *Reader) BlockByHash(hash wire.Hash) (*ledger.Block, BlockTag, error) {
	m := r.Now()
	defer m.Close()
	return m.tagged(m.Record(hash))
}

func (m *Moment) tagged(record *archive.Record) (*ledger.Block, BlockTag, error) {
	if record == nil || !record.Validated {
		return nil, BlockTag{}, cmp.Or(m.require(readiness.AtHead), fmt.Errorf("block %w", blocktree.ErrNotFound))
	}
	at, err := m.servable(record)
	if err != nil {
		return nil, BlockTag{}, err
	}
	block, err := m.body(record)
	return block, at, err
}

// body loads a block. Bodies are not frozen, so pruning may just have taken it.
func (m *Moment) body(record *archive.Record) (*ledger.Block, error) {
	if record != nil {
		if block := m.Archive.Block(record); block != nil {
			return block, nil
		}
		if m.Archive.IsDamaged(record.Hash) {
			return nil, readiness.Behind.Becausef("its copy of block %s is damaged, and is being fetched again",
				record.Ref()).Err()
		}
	}
	return nil, fmt.Errorf("%w: the block has been pruned", blocktree.ErrNoHistory)
}

// Tree is [Reader.Recent] for clients. A node that is in touch gives it even while syncing, but then calls no
// block head. Nor does it unless the caller is sure of the head too.
func (r *Reader) Tree(sure bool) ([]BlockTag, error) {
	m := r.Now()
	defer m.Close()
	if err := m.require(readiness.InTouch); err != nil {
		return nil, err
	}
	tags, sure := m.recent(), sure && m.whyUnvouched().IsZero()
	for i := range tags {
		if !sure && tags[i].View == ViewHead {
			tags[i].View = ViewUnsure
		}
	}
	return tags, nil
}

// Recent returns the last validated blocks of every fork, lowest first, even while syncing.
func (r *Reader) Recent() []BlockTag {
	m := r.Now()
	defer m.Close()
	return m.recent()
}

func (m *Moment) recent() []BlockTag {
	tags := make([]BlockTag, 0, len(m.Recent))
	for _, record := range m.Recent {
		if record.Header.Height >= m.Meta.From { // Below that, the rows are gone that tell a final block from an orphan.
			tags = append(tags, blockTag(m.viewOf(record), record))
		}
	}
	// A block that was validated before a restart, and joined the chain after it, is not among those.
	if head := m.Head.Header.Height; len(m.Recent) > 0 {
		for height := max(m.Recent[0].Header.Height, head-min(head, 2*uint64(len(m.Recent)))); height <= head; height++ {
			record := m.RecordAt(height)
			if record != nil && !slices.ContainsFunc(tags, func(tag BlockTag) bool { return tag.Hash == record.Hash }) {
				tags = append(tags, blockTag(m.viewOf(record), record))
			}
		}
	}
	slices.SortStableFunc(tags, func(a, b BlockTag) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	return tags
}
