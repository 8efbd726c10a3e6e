package state

import (
	"fmt"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// View is an immutable state. It needs no closing, and stays valid whatever is
// committed later, until an import replaces the whole state.
//
// Holding it keeps the differences between it and the committed state in memory,
// about 260 bytes for each change, and each read searches them all. To keep a state
// for longer than some dozens of blocks, [View.Pin] it and drop the view.
type View struct {
	store      *Store
	generation uint64
	changes    []Change
	link       *link
	// sealing is nil in a view that was read from the disk. In any other it sets summary and sealed, and the hashes
	// in the link's delta, so none of those may be read before it has returned.
	sealing func() error
	summary Summary
	sealed  atomic.Bool
}

// Seal proves all that v and the views before it were made from, and hashes its root. Only the first call does the work.
// Every method calls it, but for [View.Draft], [View.UnprovedBalances] and [View.Changes].
func (v *View) Seal() error {
	if v.sealing == nil {
		return nil
	}
	return v.sealing()
}

// IsSealed reports whether [View.Seal] has succeeded.
func (v *View) IsSealed() bool { return v.sealing == nil || v.sealed.Load() }

// Root is the StateRoot of a header. It means nothing if [View.Seal] fails.
func (v *View) Root() wire.Hash { return v.top().Hash }

// Accounts counts the accounts that hold money.
func (v *View) Accounts() uint64 { return v.top().Accounts }

func (v *View) top() Summary {
	_ = v.Seal() // After a failure the summary stays zero.
	return v.summary
}

// Changes lists, in no useful order, how the accounts of v differ from those of the view that it was made from.
// The caller must not modify it.
func (v *View) Changes() []Change { return v.changes }

// Balance is zero for an unused address.
func (v *View) Balance(address ledger.Address) (ledger.Amount, error) {
	return v.Held(ledger.Row(v.store.keyOf(address)))
}

// Held is [View.Balance] for a row of any kind.
func (v *View) Held(row ledger.Row) (ledger.Amount, error) {
	if err := v.Seal(); err != nil {
		return 0, err
	}
	s, key := v.store, Key(row)
	s.mu.RLock()
	steps, err := v.steps()
	committed := source{db: s.db, disk: s.committedRows(), top: s.tree}
	s.mu.RUnlock()
	if err != nil {
		return 0, err
	}
	balance, changed := balanceAfter(steps, &key)
	if changed {
		return balance, nil
	}
	err = committed.read(func(c *cursor) { balance = c.balance(key) })
	return balance, err
}

// Balances is [View.Balance] for many accounts, with many reads in flight.
func (v *View) Balances(addresses []ledger.Address) ([]ledger.Amount, error) {
	accounts := make([]account, len(addresses))
	for i := range addresses {
		accounts[i].key = v.store.keyOf(addresses[i])
	}
	_, _, err := v.visit(inKeyOrder(len(accounts), accounts), reading)
	return balancesOf(accounts, err)
}

func balancesOf(accounts []account, failure error) ([]ledger.Amount, error) {
	if failure != nil {
		return nil, failure
	}
	balances := make([]ledger.Amount, len(accounts))
	for i := range accounts {
		balances[i] = accounts[i].Before
	}
	return balances, nil
}

// Prove returns the summaries beside the way from the root down to where an account belongs, and the rows
// there. The way ends at a leaf, or at the first subtree that is empty.
func (v *View) Prove(address ledger.Address) (siblings, leaf []byte, err error) {
	return v.ProveRow(ledger.Row(v.store.keyOf(address)))
}

// ProveRow is [View.Prove] for a row of any kind.
func (v *View) ProveRow(key ledger.Row) (siblings, leaf []byte, err error) {
	top, err := v.tree()
	if err != nil {
		return nil, nil, err
	}
	from, err := v.source(top)
	if err != nil {
		return nil, nil, err
	}
	err = from.read(func(c *cursor) { siblings, leaf = c.prove(key) })
	return siblings, leaf, err
}

func (c *cursor) prove(key ledger.Row) (siblings, leaf []byte) {
	at, summary := Subtree{}, c.top.root()
	for summary.Accounts > 0 && !isLeaf(at, summary.Accounts) {
		halves, side := c.halves(at, summary), sideOf(key[:], at.Depth)
		at, summary, siblings = at.child(side), halves[side], halves[1-side].appendTo(siblings)
	}
	return siblings, c.rows(nil, at, summary)
}

// With returns the state in which each of those accounts holds its After, the last
// if it is listed twice. Before is ignored. The total must stay the same.
func (v *View) With(changes []Change) (*View, error) {
	addresses := make([]ledger.Address, len(changes))
	for i := range changes {
		addresses[i] = changes[i].Address
	}
	draft := v.Draft()
	if err := draft.Prefetch(addresses); err != nil {
		return nil, err
	}
	for _, change := range changes {
		(*draft.slot(&change.Address, false)).After = change.After
	}
	return draft.Seal()
}

// steps leads from the disk to v. The caller holds the store's lock.
func (v *View) steps() ([]step, error) {
	if v.generation != v.store.generation {
		return nil, ErrReplaced
	}
	return v.link.path(), nil
}

// source returns the way to read v, whose tree is top.
func (v *View) source(top *tree) (source, error) {
	s := v.store
	s.mu.RLock()
	defer s.mu.RUnlock()
	steps, err := v.steps()
	return source{db: s.db, disk: s.committedRows(), steps: steps, top: top}, err
}

func (v *View) tree() (*tree, error) {
	if err := v.Seal(); err != nil {
		return nil, err
	}
	s := v.store
	s.mu.RLock()
	top := s.tree
	steps, err := v.steps()
	s.mu.RUnlock()
	if err != nil {
		return nil, err
	}
	return s.treeAfter(top, steps, v.summary)
}

// treeAfter returns the tree that some steps lead to, which must have that summary.
func (s *Store) treeAfter(top *tree, steps []step, summary Summary) (*tree, error) {
	if len(steps) == 0 {
		return top, nil
	}
	if recent, found := s.recentTrees.Get(summary.Hash); found {
		return recent, nil
	}
	for _, step := range steps {
		top = top.with(step.tips, step.undo)
	}
	if top.root() != summary {
		return nil, s.db.Corrupt(fmt.Errorf("the state with root %s now hashes to %s", summary.Hash, top.root().Hash))
	}
	s.recentTrees.Add(summary.Hash, top)
	return top, nil
}
