// Package blocktree decides, and does nothing. Given the stored blocks and the handoff plan, it says
// which blocks the plan allows, which head is best while blocks are mined, how far down the chain is
// fixed, and which phase of the handoff the node is in.
//
// It has no clock, lock or disk. It reads blocks through a [Store], so the same rules answer for the
// writer, who asks about the store as it is, and for a query, which asks about a frozen copy.
package blocktree

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Store is the blocks of every fork, and the index of one chain of them, the canonical chain.
// [archive.Archive] documents its methods.
type Store interface {
	Record(hash wire.Hash) *archive.Record
	RecordAt(height uint64) *archive.Record
	HashAt(height uint64) wire.Hash
	IsCanonical(record *archive.Record) bool
	FindExpiring(id wire.Hash, expiresAtMs, fromMs, tipMs uint64) (archive.Place, bool)
}

// Tree is the stored blocks, with the few that are singled out. A copy is independent of the original.
type Tree struct {
	Store
	*Plan
	Meta archive.Meta
	// Tip is the block that the disk has reached, and Head the one that fork choice has picked.
	// They differ only during a long reorg, or while payloads are executed ahead of fork choice.
	Tip, Head *archive.Record
	// Final is nil until the handoff settles.
	Final *archive.Record
	// Target, if set, is final and not yet connected to the stored blocks.
	Target *ledger.Finality
	// Wanted, unless zero, is the first of the payloads that the consensus layer is sending towards a better head.
	Wanted wire.Hash
	// LacksAccounts says that the tip is block 0, and that the state which the genesis names has yet to arrive.
	LacksAccounts bool
}

// Contents is a block with the ids of its transfers.
type Contents struct {
	Block *ledger.Block
	IDs   []wire.Hash
}

// Floor is the height at and below which nothing leaves the canonical chain.
func (t *Tree) Floor() uint64 {
	floor := max(t.Meta.SnapshotAt, t.Meta.Decided)
	if t.Final != nil {
		return max(floor, t.Final.Header.Height)
	}
	if deposit := t.Deposit; deposit.Height > floor && t.HashAt(deposit.Height) == deposit.Hash {
		return deposit.Height
	}
	return floor
}

// CheckFork refuses a block whose chain leaves the canonical one too low. The verdict is not
// remembered, since the block may be a canonical one whose descendants are fine.
func (t *Tree) CheckFork(record, fork *archive.Record) error {
	if floor := t.Floor(); fork.Header.Height < floor {
		cause := fmt.Errorf("it leaves the chain at height %d, and the chain is fixed up to %d", fork.Header.Height, floor)
		return &Refusal{Block: record.Ref(), Kind: ErrStale, Cause: cause}
	}
	return nil
}

// AncestorAt returns nil if the block's chain does not reach that height, or it is not held.
func (t *Tree) AncestorAt(record *archive.Record, height uint64) *archive.Record {
	for record != nil && record.Header.Height > height {
		if t.IsCanonical(record) {
			return t.RecordAt(height)
		}
		record = t.Record(record.Header.Parent)
	}
	if record == nil || record.Header.Height != height {
		return nil
	}
	return record
}

// Backfilling reports whether the node still lacks some of the hour of blocks before its snapshot.
func (t *Tree) Backfilling() bool { return t.Meta.From > t.Meta.BackfillTo }

// HoldsSince reports whether every canonical block from that time on is indexed.
func (t *Tree) HoldsSince(timeMs uint64) bool { return t.Meta.From <= 1 || t.Meta.FromMs <= timeMs }

// FindTransfer looks for a transfer among the canonical blocks up to time untilMs, and may find it in a later one.
// The expiry is the transfer's own.
func (t *Tree) FindTransfer(id wire.Hash, expiresAtMs, untilMs uint64) (place archive.Place, found bool) {
	place, found = t.FindExpiring(id, expiresAtMs, max(t.Meta.FromMs, LiveFromMs(expiresAtMs)), untilMs)
	// A row outlives its block until its expiry is pruned too.
	return place, found && place.Height >= t.Meta.From
}

// LiveFromMs is the earliest time of a block that could include a transfer of that expiry.
func LiveFromMs(expiresAtMs uint64) uint64 {
	return expiresAtMs - min(expiresAtMs, ledger.LifetimeMaxMs)
}

// ChildRecord describes a block that has passed [headers.CheckChild].
func ChildRecord(parent *archive.Record, header *ledger.Header, hash wire.Hash) *archive.Record {
	record := &archive.Record{Hash: hash, Header: *header, Terminal: parent.Terminal}
	if header.Kind == ledger.KindStaked && parent.Header.Kind == ledger.KindWork {
		record.Terminal = parent.Hash
	}
	return record
}
