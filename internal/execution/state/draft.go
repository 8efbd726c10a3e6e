package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// draftLeavesMax keeps the leaves of the fullest block, which take about 45 MB.
	draftLeavesMax = 2*ledger.TransfersMax + 1
	// keptPathMax leaves out those deep in a stuffed bucket, whose paths are larger than they are.
	keptPathMax = pageBits + 2*bandBits
)

// ErrOverdrawn means that an account holds less than was to leave it.
var ErrOverdrawn = errors.New("account is overdrawn")

// Draft is a state being made from a view. Dropping it leaves no trace. It is for
// one goroutine.
type Draft struct {
	parent   *View
	tree     *tree // The parent's, once something has been read.
	accounts map[ledger.Address]*account
	fetched  [][]account // What accounts points to.
	// leavesKept is no fewer than the accounts that have one, and memory holds their rows.
	leavesKept int
	memory     [sharesMax]arena
}

type account struct {
	Change
	// leaf is the parent's, or nil. Sealing needs an account's neighbours, and they are stored
	// with its balance, so keeping them halves the reads.
	leaf *leaf
}

// Draft starts a state that follows v.
func (v *View) Draft() *Draft { return &Draft{parent: v} }

// Prefetch reads many accounts at once, in key order and in parallel, which is
// faster than meeting them one by one.
func (d *Draft) Prefetch(addresses []ledger.Address) (err error) {
	if d.accounts == nil {
		if d.tree, err = d.parent.tree(); err != nil {
			return err
		}
		d.accounts = make(map[ledger.Address]*account, len(addresses))
	}
	fetched := d.unread(addresses)
	from, err := d.parent.source(d.tree)
	if err != nil {
		return err
	}
	keep := d.leavesKept+len(fetched) <= draftLeavesMax
	if keep {
		d.leavesKept += len(fetched)
	}
	err = from.inShares(len(fetched), func(c *cursor, share, from, to int) { c.fetch(fetched[from:to], &d.memory[share], keep) })
	if err != nil {
		return err
	}
	for i := range fetched {
		d.accounts[fetched[i].Address] = &fetched[i]
	}
	d.fetched = append(d.fetched, fetched)
	return nil
}

// unread returns an account for each address that the draft does not hold yet, in key order.
func (d *Draft) unread(addresses []ledger.Address) []account {
	// These are sorted in place of the accounts, which are six times the size.
	type ranked struct {
		lead  uint64 // The first bytes of the key.
		index int
	}
	keys, order := make([]Key, len(addresses)), make([]ranked, 0, len(addresses))
	for i, address := range addresses {
		if d.accounts[address] == nil {
			keys[i] = d.parent.store.keyOf(address)
			order = append(order, ranked{binary.BigEndian.Uint64(keys[i][:]), i})
		}
	}
	slices.SortFunc(order, func(a, b ranked) int {
		if a.lead != b.lead {
			return cmp.Compare(a.lead, b.lead)
		}
		return compareKeys(&keys[a.index], &keys[b.index])
	})
	order = slices.CompactFunc(order, func(a, b ranked) bool { return a.lead == b.lead && keys[a.index] == keys[b.index] })
	accounts := make([]account, len(order))
	for i, at := range order {
		accounts[i].Address, accounts[i].key = addresses[at.index], keys[at.index]
	}
	return accounts
}

// fetch fills in the balances of sorted accounts, and their leaves if asked to keep them.
func (c *cursor) fetch(accounts []account, memory *arena, keep bool) {
	var (
		leaves []leaf
		found  place
		kept   *leaf
	)
	if keep {
		leaves = make([]leaf, 0, len(accounts))
	}
	for i := range accounts {
		account := &accounts[i]
		if i == 0 || subtreeOf(account.key, found.at.Depth) != found.at {
			if found, kept = c.find(account.key), nil; keep && len(found.path) <= keptPathMax {
				leaves = append(leaves, c.readLeaf(&found, account.key, memory))
				kept = &leaves[len(leaves)-1]
				kept.path = slices.Clone(found.path)
			} else {
				c.all = c.rows(c.all, found.at, found.summary)
			}
		}
		account.Before = c.all.balanceOf(account.key)
		account.After, account.leaf = account.Before, kept
	}
}

// forgetLeaves gives their memory to the next draft.
func (d *Draft) forgetLeaves() {
	for _, accounts := range d.fetched {
		for i := range accounts {
			accounts[i].leaf = nil
		}
	}
	for i := range d.memory {
		d.memory[i].release()
	}
	d.leavesKept = 0
}

func (d *Draft) account(address ledger.Address) (*account, error) {
	if account := d.accounts[address]; account != nil {
		return account, nil
	}
	err := d.Prefetch([]ledger.Address{address})
	return d.accounts[address], err
}

// Balance includes the moves made so far.
func (d *Draft) Balance(address ledger.Address) (ledger.Amount, error) {
	account, err := d.account(address)
	if err != nil {
		return 0, err
	}
	return account.After, nil
}

// Move moves money between accounts, or fails and changes nothing.
func (d *Draft) Move(from, to ledger.Address, amount ledger.Amount) error {
	payer, err := d.account(from)
	if err != nil {
		return err
	}
	payee, err := d.account(to)
	if err != nil {
		return err
	}
	left, covered := payer.After.Sub(amount)
	if !covered {
		return fmt.Errorf("%w: %s holds %s, and %s was to leave it", ErrOverdrawn, from, payer.After, amount)
	}
	if payer == payee {
		return nil
	}
	received, fits := payee.After.Add(amount)
	if !fits {
		return fmt.Errorf("%w: %s would hold more than any supply", ErrNotConserved, to)
	}
	payer.After, payee.After = left, received
	return nil
}

// Seal hashes the draft as it stands.
func (d *Draft) Seal() (*View, error) {
	changed := make([]*account, 0, len(d.accounts))
	for _, accounts := range d.fetched {
		for i := range accounts {
			if accounts[i].Before != accounts[i].After {
				changed = append(changed, &accounts[i])
			}
		}
	}
	slices.SortFunc(changed, func(a, b *account) int { return compareKeys(&a.key, &b.key) })
	changes, leaves := make([]Change, len(changed)), make([]*leaf, len(changed))
	for i, account := range changed {
		changes[i], leaves[i] = account.Change, account.leaf
	}
	if err := checkConserved(changes); err != nil {
		return nil, err
	}
	view := *d.parent
	view.changes = changes
	if len(changes) == 0 {
		return &view, nil
	}
	from, err := d.parent.source(d.tree)
	if err != nil {
		return nil, err
	}
	difference, err := rehash(from, changes, leaves)
	d.forgetLeaves()
	if err != nil {
		return nil, err
	}
	top := d.tree.with(0, difference.tips, false)
	view.summary, view.link = top.root(), &link{from: d.parent.link, step: step{delta: difference}}
	view.store.recentTrees.Add(view.Root(), top)
	return &view, nil
}
