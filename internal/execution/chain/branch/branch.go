package branch

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Branch is a block that can be built on without moving the tip: its chain is the canonical one up
// to a fork, and then nodes in memory.
type Branch struct {
	Last  *Node
	Fork  *archive.Record
	Side  Nodes // Lowest first. Empty if Last is canonical.
	forks *Forks
}

// Execute applies the rules that need a child's ancestors or their state. If the child was built here,
// built is the state that it leaves, and nothing is done again. The error is a [blocktree.Refusal]
// or [blocktree.ErrNoHistory].
func (b Branch) Execute(record *archive.Record, contents blocktree.Contents, built *state.View) (*Node, error) {
	accounts := built
	if built == nil {
		err := b.CheckChild(contents, b.ReplayGuard())
		if err != nil {
			return nil, err
		}
		accounts, err = apply.Block(b.Last.Accounts, contents.Block, b.forks.genesis.MinFee)
		if errors.Is(err, apply.ErrInvalid) {
			return nil, b.forks.tree.Refuse(blocktree.ErrInvalid, &record.Header, err)
		} else if err != nil {
			b.forks.db.Fatal(err)
		}
	}
	n := b.Child(record, contents)
	n.Accounts, n.Before = accounts, make(map[ledger.Address]ledger.Amount, len(accounts.Changes()))
	for _, change := range accounts.Changes() {
		n.Before[change.Address] = change.Before
	}
	return n, nil
}

// Child returns the node of a valid child, still without its Accounts and Before.
func (b Branch) Child(record *archive.Record, contents blocktree.Contents) *Node {
	validated := *record
	validated.Validated = true
	ancestors, _ := b.Last.ancestors.Append(ledger.AncestorLeaf(record.Hash))
	return &Node{
		Record: &validated, Indexed: archive.Indexed{Block: contents.Block, IDs: contents.IDs},
		ancestors: ancestors, parentAncestors: b.Last.ancestors, queue: b.Last.queue.after(contents.Block),
	}
}

// Prescribe fills in all that a child's ancestors decide, given its kind and time: the ancestors root, the
// expiries, and the deposits that it hands to the consensus layer.
//
// That needs the hour of blocks before the parent's cursor of expiries: the child's gaps begin at that
// cursor, and a transfer that expires there may have been included an hour earlier. The cursor is never
// after the parent's time, so this covers the replay guard too.
func (b Branch) Prescribe(child *ledger.Block) error {
	if !b.forks.tree.HoldsSince(blocktree.LiveFromMs(b.Last.Header.Expiries.Cursor.AtMs)) {
		return fmt.Errorf("%w: the replay guard and the expiries need the hour before block %s", blocktree.ErrNoHistory, b.Last.Ref())
	}
	child.Header.AncestorsRoot, child.Header.Expiries = b.Last.ancestors.Root(), b.nextExpiries(child.Header.TimeMs)
	b.handOver(child)
	return nil
}

// CheckChild applies the rules that need a child's ancestors, but not their state.
func (b Branch) CheckChild(contents blocktree.Contents, included Guard) error {
	header := &contents.Block.Header
	want := &ledger.Block{Header: *header}
	if err := b.Prescribe(want); err != nil {
		return err
	}
	return b.forks.tree.Refuse(blocktree.ErrInvalid, header, b.fault(contents, want, included))
}

func (b Branch) fault(contents blocktree.Contents, want *ledger.Block, included Guard) error {
	header, body := &contents.Block.Header, &contents.Block.Body
	switch {
	case header.AncestorsRoot != want.Header.AncestorsRoot:
		return errors.New("its ancestors root is not that of its chain")
	case header.Expiries != want.Header.Expiries:
		return errors.New("its expiries are not those of its chain")
	case header.StakeCursor != want.Header.StakeCursor || !slices.EqualFunc(body.Requests, want.Body.Requests, sameRequest):
		return fmt.Errorf("it must hand over the next %d deposits, and leave the cursor at %v",
			len(want.Body.Requests), want.Header.StakeCursor)
	}
	// Counted first, since its outcomes have not been checked yet, and the root is only for a list that fits.
	after := b.Last.queue.after(contents.Block)
	if body.Queue.Waiting != want.Body.Queue.Waiting || len(after.waiting) > ledger.QueueMax || body.Queue.Root != after.root() {
		return fmt.Errorf("it misstates the queue of deposits, in which %d wait before its own", want.Body.Queue.Waiting)
	}
	return InShares(runtime.GOMAXPROCS(0), len(contents.IDs), func(from, to int) error {
		for i := from; i < to; i++ {
			if included(contents.IDs[i], body.Transfers[i].ExpiresAtMs) {
				return fmt.Errorf("transfer %s is already in its chain", contents.IDs[i])
			}
		}
		return nil
	})
}

// A Guard reports whether some chain has included a transfer. It is safe for concurrent use.
type Guard func(id wire.Hash, expiresAtMs uint64) bool

// ReplayGuard returns the guard of this branch alone.
func (b Branch) ReplayGuard() Guard {
	sets := make([]map[wire.Hash]struct{}, len(b.Side))
	for i, n := range b.Side {
		sets[i] = n.ids()
	}
	return func(id wire.Hash, expiresAtMs uint64) bool {
		for _, set := range sets {
			if _, found := set[id]; found {
				return true
			}
		}
		// What the canonical chain included above the fork is no part of this branch.
		place, found := b.forks.tree.FindTransfer(id, expiresAtMs, b.Fork.Header.TimeMs)
		return found && place.Height <= b.Fork.Header.Height
	}
}

// nextExpiries returns what a header of that time on the branch must commit to.
func (b Branch) nextExpiries(timeMs uint64) ledger.Expiries {
	cursor := b.Last.Header.Expiries.Cursor
	keys := b.forks.archive.Expiring(cursor, timeMs, b.Fork.Header.Height, ledger.GapsMax)
	canonical := len(keys)
	for _, n := range b.Side {
		transfers := n.Block.Body.Transfers
		for i := range transfers {
			if atMs := transfers[i].ExpiresAtMs; cursor.AtMs <= atMs && atMs < timeMs {
				if key := ledger.ExpiryKeyOf(atMs, n.IDs[i]); key.Compare(cursor) > 0 {
					keys = append(keys, key)
				}
			}
		}
	}
	if len(keys) > canonical {
		slices.SortFunc(keys, ledger.ExpiryKey.Compare)
		keys = slices.Compact(keys)
	}
	return ledger.NextGaps(cursor, keys, timeMs).Commit()
}

// shareMin is the fewest transfers worth a goroutine, and a batch of signatures, of their own.
const shareMin = 128

// InShares divides count items among that many processors.
func InShares(processors, count int, do func(from, to int) error) error {
	shares := min(processors, count/shareMin)
	if shares <= 1 {
		return do(0, count)
	}
	var group errgroup.Group
	for share := range shares {
		group.Go(func() error { return do(share*count/shares, (share+1)*count/shares) })
	}
	return group.Wait()
}
