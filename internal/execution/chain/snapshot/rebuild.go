package snapshot

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

var errNearlyFull = errors.New("the disk is nearly full")

// Rebuilt is a snapshot that was made after the chain had passed its block. It lives in a fork of the store.
type Rebuilt struct {
	*archive.Record
	view      *state.View
	accounts  *state.Snapshot
	closeFork func() error
}

// Rebuild makes the snapshot at a finalized block, by undoing all later ones in a fork of the store. So it holds up
// nobody, and needs the memory of one block however many there are. It gives up as soon as wanted returns false.
// Only one Rebuilt may be open at a time.
func Rebuild(
	ctx context.Context, db *disk.DB, live *state.Store, history *archive.Archive, at *archive.Record, wanted func() bool,
) (_ *Rebuilt, err error) {
	// Even to open a fork takes room, and a store that meets a full disk stops the process.
	if isNearlyFull(db, live) {
		return nil, errNearlyFull
	}
	fork, closeFork, err := db.Fork()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, closeFork())
		}
	}()
	meta, _ := archive.New(fork).Meta()
	// The fork would otherwise keep the space of history that the node has since rewritten or pruned.
	if err := fork.Excise(ctx, pebble.KeyRange{Start: []byte{0}, End: []byte{state.FirstTable}}); err != nil {
		return nil, err
	}
	accounts, err := state.Open(fork)
	if err != nil {
		return nil, err
	}
	for hash := meta.Tip; hash != at.Hash; {
		record := history.Record(hash)
		switch {
		case ctx.Err() != nil || !wanted():
			return nil, context.Canceled
		case record == nil || record.Header.Height <= at.Header.Height:
			return nil, errors.New("the chain has changed meanwhile")
		case isNearlyFull(db, live):
			return nil, errNearlyFull
		}
		if err := undo(fork, accounts, history, record); err != nil {
			return nil, fmt.Errorf("undo block %s: %w", record.Ref(), err)
		}
		hash = record.Header.Parent
	}
	// A root that trails cannot be checked without the last bodies. This may be the only copy of the accounts, and
	// they are still those that the store committed with the tip, under a root of its own.
	if _, err := branch.CheckState(history, at, accounts.Committed()); err != nil && !errors.Is(err, blocktree.ErrNoHistory) {
		return nil, fmt.Errorf("after undoing blocks: %w", err)
	}
	pinned, err := accounts.Committed().Pin()
	if err != nil {
		return nil, err
	}
	return &Rebuilt{Record: at, view: accounts.Committed(), accounts: pinned, closeFork: closeFork}, nil
}

func undo(fork *disk.DB, accounts *state.Store, history *archive.Archive, record *archive.Record) error {
	block := history.Block(record)
	if block == nil {
		return errors.New("its body is missing or damaged")
	}
	before, err := apply.Revert(accounts.Committed(), block)
	if err != nil || before.Root() == accounts.Committed().Root() {
		return err
	}
	batch := fork.NewBatch()
	return errors.Join(accounts.Commit(batch, before, false), batch.Close())
}

// Accounts returns the state, which lasts until [Rebuilt.Close].
func (r *Rebuilt) Accounts() *state.View { return r.view }

// Close waits for the reads that are under way, and frees the disk.
func (r *Rebuilt) Close() error {
	r.accounts.Drain()
	return r.closeFork()
}
