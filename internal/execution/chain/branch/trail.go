package branch

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file has the rule for a state root that trails ([ledger.Version.RootTrails]).
//
//	block                 7     8     9     10
//	has the root after    5     6     7     8
//
// So block 10 can be built and judged before 9 is sealed. But the tip's own balances, and its parent's, are under no
// header yet. A node that was executed here keeps those states. For one that came from the disk they are found by undoing its
// blocks, which must arrive at the root in its header, and so checks its own state too.

// A Trail is the states after a block's parent and after its grandparent. Only a block whose root trails has one. The
// first such block has no use for the second state, and lacks it.
type Trail [ledger.RootLag]*state.View

// Trail is empty if the node has none, or has yet to find it. See [Forks.Recall].
func (n *Node) Trail() Trail { return *cmp.Or(n.trail.Load(), &Trail{}) }

// Follow gives a node its state, and the trail that it has from its parent.
func (n *Node) Follow(parent *Node, accounts *state.View) {
	if n.Accounts = accounts; n.Header.Version.RootTrails() {
		n.trail.Store(&Trail{parent.Accounts, parent.Trail()[0]})
	}
}

// CheckState fails if some accounts are not those after a block. If its root trails, that takes undoing blocks, which
// gives its trail. The error is then [blocktree.ErrNoHistory] if a body is missing or damaged.
func CheckState(history *archive.Archive, record *archive.Record, accounts *state.View) (trail Trail, err error) {
	root := record.Header.StateRoot
	for i, at := 0, record; i < len(trail); i, at = i+1, history.Record(at.Header.Parent) {
		if at == nil {
			return trail, fmt.Errorf("%w: it lacks the parent of block %s", blocktree.ErrNoHistory, record.Ref())
		} else if !at.Header.Version.RootTrails() {
			root = at.Header.StateRoot
			break
		}
		block := history.Block(at)
		if block == nil && history.Reread(at.Hash) { // The chain cannot move meanwhile, so a passing error must not wait for a peer.
			block = history.Block(at)
		}
		if block == nil {
			return trail, fmt.Errorf("%w: the body of block %s is missing or damaged", blocktree.ErrNoHistory, at.Ref())
		} else if accounts, err = apply.Revert(accounts, block); err != nil {
			return trail, fmt.Errorf("undo block %s: %w", at.Ref(), err)
		}
		trail[i] = accounts
	}
	if accounts.Root() != root {
		return trail, fmt.Errorf("the accounts give root %s, and block %s needs %s", accounts.Root(), record.Ref(), root)
	}
	return trail, nil
}

// Check is [CheckState] for a node that was not executed here, and keeps the trail.
func (f *Forks) Check(n *Node) error {
	trail, err := CheckState(f.archive, n.Record, n.Accounts)
	if err == nil {
		n.trail.Store(&trail)
	}
	return err
}

// Recall is [Forks.Check] for a node that still lacks its trail. It stops the node, or fails with [blocktree.ErrNoHistory].
func (f *Forks) Recall(n *Node) error {
	if !n.Header.Version.RootTrails() || n.trail.Load() != nil {
		return nil
	}
	err := f.Check(n)
	if err != nil && !errors.Is(err, blocktree.ErrNoHistory) {
		f.db.Fatal(f.db.Corrupt(err))
	}
	return err
}

// trailingRoot is the StateRoot of a child whose root trails. It fails only with [blocktree.ErrNoHistory].
func (b Branch) trailingRoot() (wire.Hash, error) {
	parent := &b.Last.Header
	if parent.Version.RootTrails() {
		if err := b.forks.Recall(b.Last); err != nil {
			return wire.Hash{}, err
		}
		return b.Last.Trail()[0].Root(), nil // It was sealed before the parent was called valid.
	}
	if parent.Height == 0 {
		return parent.StateRoot, nil
	}
	grandparent := b.forks.tree.Record(parent.Parent)
	if unstored := b.Side.Get(parent.Parent); unstored != nil {
		grandparent = unstored.Record
	}
	if grandparent == nil {
		return wire.Hash{}, fmt.Errorf("%w: it lacks the parent of block %s", blocktree.ErrNoHistory, b.Last.Ref())
	}
	return grandparent.Header.StateRoot, nil
}

// checkTrailingRoot rests on a sealed state, so its refusal is proved.
func (b Branch) checkTrailingRoot(child *ledger.Header) error {
	if !child.Version.RootTrails() {
		return nil
	}
	root, err := b.trailingRoot()
	if err != nil || root == child.StateRoot {
		return err
	}
	return b.forks.tree.Refuse(blocktree.ErrInvalid, child,
		fmt.Errorf("%w: the state root is %s after block %d, and the block says %s", apply.ErrInvalid, root, child.StateHeight(), child.StateRoot))
}

// Seal returns once the branch's states are all sealed.
func (b Branch) Seal() { b.forks.seal(b.Last.Accounts) }

// seal stops the node if a state was made from balances that the disk does not hold.
func (f *Forks) seal(accounts *state.View) {
	if err := accounts.Seal(); err != nil {
		f.db.Fatal(err)
	}
}

// End ends a child that is being built, and returns its state and its StateRoot. It fails only with [blocktree.ErrNoHistory].
func (b Branch) End(child *apply.Executor, version ledger.Version) (accounts *state.View, root wire.Hash, err error) {
	if accounts, err = child.EndBuilt(); err != nil {
		b.forks.db.Fatal(err)
	}
	if version.RootTrails() {
		root, err = b.trailingRoot()
		return accounts, root, err
	}
	b.forks.seal(accounts)
	return accounts, accounts.Root(), nil
}
