package branch

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/parallel"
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

// StateAfter applies the rules that need a child's ancestors or their state. The error is a [blocktree.Refusal]
// or [blocktree.ErrNoHistory].
func (b Branch) StateAfter(child blocktree.Contents) (*state.View, error) {
	if err := b.CheckChild(child, b.ReplayGuard()); err != nil {
		return nil, err
	}
	if err := b.checkTrailingRoot(&child.Block.Header); err != nil {
		return nil, err
	}
	accounts, err := apply.Block(b.Last.Accounts, child.Block, b.forks.genesis.MinFee)
	if errors.Is(err, apply.ErrInvalid) {
		return nil, b.forks.tree.Refuse(blocktree.ErrInvalid, &child.Block.Header, err)
	} else if err != nil {
		b.forks.db.Fatal(err)
	}
	return accounts, nil
}

// Execute returns a child's node. accounts is the state that it leaves, or nil to have [Branch.StateAfter] find that.
// The child may be yet to seal, but its parent no longer is.
func (b Branch) Execute(record *archive.Record, contents blocktree.Contents, accounts *state.View) (_ *Node, err error) {
	if accounts == nil {
		if accounts, err = b.StateAfter(contents); err != nil {
			return nil, err
		}
	}
	// The parent may have left memory, and come back, since the child was built.
	if err := b.forks.Recall(b.Last); err != nil {
		return nil, err
	}
	b.Seal()
	n := b.Child(record, contents)
	n.Follow(b.Last, accounts)
	changes := accounts.Changes()
	n.Before = func(yield func(ledger.Address, ledger.Amount) bool) {
		for i := 0; i < len(changes) && yield(changes[i].Address, changes[i].Before); {
			i++
		}
	}
	return n, nil
}

// Child returns the node of a valid child, still without its Accounts and Before.
func (b Branch) Child(record *archive.Record, contents blocktree.Contents) *Node {
	validated := *record
	validated.Validated = true
	ancestors, _ := b.Last.ancestors.Append(ledger.AncestorLeaf(record.Hash))
	n := &Node{
		Record: &validated, Indexed: archive.Indexed{Block: contents.Block, IDs: contents.IDs},
		ancestors: ancestors, parentAncestors: b.Last.ancestors, queue: b.Last.queue.after(contents.Block),
		weight: contents.Block.Body.Weight(),
		idSet:  sync.OnceValue(func() *archive.IDSet { return archive.NewIDSet(contents.IDs) }),
	}
	if len(n.queue.waiting) > len(b.Last.queue.waiting) {
		n.queueWeight = len(n.queue.waiting) / copiesPerTransfer
	}
	return n
}

// Prescribe fills in all that a child's ancestors decide, given its kind and time: the ancestors root, the
// expiries, and the deposits that it hands to the consensus layer.
func (b Branch) Prescribe(child *ledger.Block) (err error) {
	side := make([]*ledger.Block, len(b.Side))
	for i, n := range b.Side {
		side[i] = n.Block
	}
	child.Header.AncestorsRoot = b.Last.ancestors.Root()
	child.Header.Expiries, err = nextExpiries(b.forks.tree, b.forks.archive, &b.Last.Header, side, &child.Header)
	b.handOver(child)
	return err
}

// PrescribeUnexecuted is [Branch.Prescribe] for an empty work block, on a parent that is taken at its word. It also
// fills in the balances and the queue, which such a block leaves as they were. side is the parent's chain above the
// canonical one, lowest first.
func PrescribeUnexecuted(
	tree *blocktree.Tree, history *archive.Archive, parent *ledger.Block, side []*ledger.Block, child *ledger.Block,
) error {
	ancestors, err := history.Ancestors(parent.Header.Height + 1 - uint64(len(side)))
	if err != nil {
		return fmt.Errorf("%w: %w", blocktree.ErrNoHistory, err)
	}
	for _, block := range side {
		ancestors, _ = ancestors.Append(ledger.AncestorLeaf(block.Header.Hash()))
	}
	child.Header.AncestorsRoot, child.Header.StateRoot = ancestors.Root(), parent.Header.StateRoot
	child.Body.Queue = parent.Body.Queue
	child.Body.Queue.Waiting += uint32(len(archive.RequestsIn(parent)))
	child.Header.Expiries, err = nextExpiries(tree, history, &parent.Header, side, &child.Header)
	return err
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
	case header.StakeCursor != want.Header.StakeCursor ||
		!slices.EqualFunc(body.Requests, want.Body.Requests, sameRequest):
		return fmt.Errorf("it must hand over the next %d deposits, and leave the cursor at %v",
			len(want.Body.Requests), want.Header.StakeCursor)
	}
	if body.Queue.Waiting != want.Body.Queue.Waiting || body.Queue.Root != b.QueueRootAfter(contents.Block) {
		return fmt.Errorf("it misstates the queue of deposits, in which %d wait before its own", want.Body.Queue.Waiting)
	}
	return parallel.InShares(runtime.GOMAXPROCS(0), len(contents.IDs), func(from, to int) error {
		for i := from; i < to; i++ {
			t := &body.Transfers[i]
			if !t.LiveAt(header.TimeMs) {
				return fmt.Errorf("transfer %d: %w", i, apply.ErrNotLive)
			}
			if included(contents.IDs[i], t.ExpiresAtMs) {
				return fmt.Errorf("transfer %s is already in its chain", contents.IDs[i])
			}
		}
		return nil
	})
}

// A Guard reports whether some chain has included a transfer. It is safe for concurrent use.
//
// Ask it only of a transfer that is live in the child. The expiry says which hour of history is read, so an
// unchecked one would let a block's maker have every node read all that it keeps.
type Guard func(id wire.Hash, expiresAtMs uint64) bool

// ReplayGuard returns the guard of this branch alone.
func (b Branch) ReplayGuard() Guard {
	sets := make([]*archive.IDSet, len(b.Side))
	for i, n := range b.Side {
		sets[i] = n.idSet()
	}
	return func(id wire.Hash, expiresAtMs uint64) bool {
		for _, set := range sets {
			if set.Index(id) >= 0 {
				return true
			}
		}
		// What the canonical chain included above the fork is no part of this branch.
		place, found := b.forks.tree.FindTransfer(id, expiresAtMs, b.Fork.Header.TimeMs)
		return found && place.Height <= b.Fork.Header.Height
	}
}

// nextExpiries returns what a child of that version and time must commit to. side is its ancestors above the canonical chain.
//
// That needs the hour of blocks before the parent's cursor of expiries: the child's gaps begin at that
// cursor, and a transfer that expires there may have been included an hour earlier. The cursor is never
// after the parent's time, so this covers the replay guard too.
func nextExpiries(
	tree *blocktree.Tree, history *archive.Archive, parent *ledger.Header, side []*ledger.Block, child *ledger.Header,
) (ledger.Expiries, error) {
	cursor, timeMs := parent.Expiries.Cursor, child.TimeMs
	if !tree.HoldsSince(blocktree.LiveFromMs(cursor.AtMs)) {
		return ledger.Expiries{}, fmt.Errorf("%w: the replay guard and the expiries need the hour before block %s",
			blocktree.ErrNoHistory, parent.Ref())
	}
	keys := history.Expiring(cursor, timeMs, parent.Height-uint64(len(side)), child.Version.GapsMax())
	canonical := len(keys)
	for _, block := range side {
		for i := range block.Body.Transfers {
			if t := &block.Body.Transfers[i]; cursor.AtMs <= t.ExpiresAtMs && t.ExpiresAtMs < timeMs {
				if key := ledger.ExpiryKeyOf(t.ExpiresAtMs, t.ID(tree.Meta.ChainID)); key.Compare(cursor) > 0 {
					keys = append(keys, key)
				}
			}
		}
	}
	if len(keys) > canonical {
		slices.SortFunc(keys, ledger.ExpiryKey.Compare)
		keys = slices.Compact(keys)
	}
	return ledger.NextGaps(child.Version, cursor, keys, timeMs).Commit(), nil
}
