package query

import (
	"fmt"
	"iter"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// These reads serve peers, who check what they get, and the rest of the node. They carry no label, and work
// while syncing.

// Has reports whether a block is stored, so that a child of it could be imported.
func (r *Reader) Has(hash wire.Hash) bool { return r.config.Archive.Record(hash) != nil }

// Header returns the header of a stored block of any fork, which may not have been executed.
func (r *Reader) Header(hash wire.Hash) (ledger.Header, bool) {
	if record := r.config.Archive.Record(hash); record != nil {
		return record.Header, true
	}
	return ledger.Header{}, false
}

// HashAt returns the block at a height of the tip's chain, or zero.
func (r *Reader) HashAt(height uint64) wire.Hash {
	m := r.Now()
	defer m.Close()
	return m.HashAt(height)
}

// Block returns a validated block of any fork, or nil. It holds back shadow blocks from before an upgrade.
func (r *Reader) Block(hash wire.Hash) *ledger.Block { return r.block(hash, true) }

// Stored is [Reader.Block] for a block that may not have been executed. A node passes such blocks on, so
// it must serve them too.
func (r *Reader) Stored(hash wire.Hash) *ledger.Block { return r.block(hash, false) }

func (r *Reader) block(hash wire.Hash, validatedOnly bool) *ledger.Block {
	m := r.Now()
	defer m.Close()
	record := r.config.Archive.Record(hash) // Storing a block unexecuted publishes no moment.
	if record == nil || validatedOnly && !record.Validated || m.CheckAlone(&record.Header) != nil {
		return nil
	}
	return m.Archive.Block(record)
}

// Damaged lists the stored blocks whose bodies have been found unreadable. Until the chain has been
// given one again, a read that needs its body is [readiness.ErrSyncing], and all else goes on.
func (r *Reader) Damaged() (headers []ledger.Header) {
	for _, record := range r.config.Archive.Damaged() {
		headers = append(headers, record.Header)
	}
	return headers
}

// Reread reports whether the disk gives a damaged block after all. It then no longer counts as damaged.
func (r *Reader) Reread(hash wire.Hash) bool { return r.config.Archive.Reread(hash) }

// ProveAncestor proves the block at height of the tip's chain to the AncestorsRoot of the one at under.
func (r *Reader) ProveAncestor(height, under uint64) ([]wire.Hash, error) {
	m := r.Now()
	defer m.Close()
	if height >= under || under > m.Tip.Header.Height+1 {
		return nil, fmt.Errorf("height %d under height %d: %w", height, under, blocktree.ErrNotFound)
	}
	path, err := m.Archive.ProveAncestor(height, under)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", blocktree.ErrNoHistory, err)
	}
	return path, nil
}

// LastDue returns the newest block of the tip's chain that is not dated ahead, unless that is below the floor.
func (r *Reader) LastDue() (_ ledger.Header, found bool) {
	m := r.Now()
	defer m.Close()
	if due := m.LastDue(r.DueMs()); due != nil {
		return due.Header, true
	}
	return ledger.Header{}, false
}

// Terminals lists the validated terminal blocks, that of the head's chain first. Once the handoff
// is settled there is one.
func (r *Reader) Terminals() []ledger.Header {
	m := r.now.Load()
	own := m.terminal
	if own == nil {
		return nil
	}
	headers := []ledger.Header{*own}
	for _, rival := range m.Terminals {
		if rival.Header != *own {
			headers = append(headers, rival.Header)
		}
	}
	return headers
}

// Gaps returns what a mined header of that time commits to, if its parent has that cursor, and the only
// transfers before it are those of the tip's chain up to height last.
func (r *Reader) Gaps(cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps {
	return r.gaps(ledger.Version1, cursor, timeMs, last)
}

func (r *Reader) gaps(version ledger.Version, cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps {
	return ledger.NextGaps(version, cursor, r.config.Archive.Expiring(cursor, timeMs, last, version.GapsMax()), timeMs)
}

// Newest yields blocks that are not fixed, from the tip down, while they are wanted and could hold a transfer
// that is live at a time. It passes over empty ones.
func (m *Moment) Newest(liveAtMs uint64, wanted func(ledger.Ref) bool) iter.Seq[*ledger.Block] {
	return func(yield func(*ledger.Block) bool) {
		for record := m.Tip; record.Header.Height > m.floor; record = m.Record(record.Header.Parent) {
			if !wanted(record.Ref()) || record.Header.TimeMs+ledger.LifetimeMaxMs < liveAtMs {
				return
			}
			if record.Header.TransferCount == 0 {
				continue
			}
			// A damaged block's transfers are left to their senders, and to the other pools.
			if block := m.Archive.Block(record); block != nil && !yield(block) {
				return
			}
		}
	}
}

// StakeRequests lists every deposit from genesis up to a work block of the head's chain. Zero names genesis.
func (r *Reader) StakeRequests(upTo wire.Hash) ([]ledger.StakeRequest, error) {
	m := r.Now()
	defer m.Close()
	if upTo.IsZero() {
		return m.DepositsUpTo(0)
	}
	record := m.Record(upTo)
	if record == nil || record.Header.Kind != ledger.KindWork || !m.IsCanonical(record) {
		return nil, fmt.Errorf("work block %s on the head's chain: %w", upTo.Short(), blocktree.ErrNotFound)
	}
	return m.DepositsUpTo(record.Header.Height)
}

// PendingStakeRequests lists the requests on the head's chain that no finalized payload has handed over.
func (r *Reader) PendingStakeRequests() []ledger.StakeRequest {
	m := r.Now()
	defer m.Close()
	var from ledger.StakeCursor
	if m.Final != nil {
		from = m.Final.Header.StakeCursor
	}
	return archive.WithoutPlaces(m.Archive.Requests(from, m.Tip.Header.Height, ledger.MinedQueueMax))
}

// DepositsUpTo lists every deposit from genesis up to a height. A snapshot of a work block brings them all with
// it, but those that have been handed over are neither in a later snapshot nor spared by pruning.
func (m *Moment) DepositsUpTo(height uint64) ([]ledger.StakeRequest, error) {
	if height > 0 && m.Final != nil && max(m.Meta.From, m.Meta.SnapshotAt) > m.Meta.Terminal.Height {
		return nil, fmt.Errorf("%w: its own begins after the handoff", blocktree.ErrNoHistory)
	}
	mined := m.Archive.Requests(ledger.StakeCursor{}, height, ledger.MinedQueueMax)
	return slices.Concat(m.reader.config.Genesis.Deposits, archive.WithoutPlaces(mined)), nil
}

// RecentTransfer returns a transfer that a block of the last hour has, or nil.
func (r *Reader) RecentTransfer(id wire.Hash) *ledger.Transfer {
	m := r.Now()
	defer m.Close()
	place, found, _ := m.Archive.Find(id, blocktree.LiveFromMs(m.Tip.Header.TimeMs)) // The peer asks another.
	if !found {
		return nil
	}
	record := m.RecordAt(place.Height)
	transfer, _ := r.TransferAt(id, TransferStatus{held: new(blockTag(ViewHead, record)), Index: place.Index}) // The peer asks another.
	return transfer
}
