package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/parallel"
)

const (
	// draftLeavesMax keeps the leaves of 16,384 transfers, which take about 45 MB, at the least node's size.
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
	records  map[ledger.Row]*account
	feeds    []*account  // The records that count the accounts' feeds.
	fetched  [][]account // What accounts and records point to.
	// leavesKept is no fewer than the accounts that have one, and memory holds their rows.
	leavesKept int
	memory     []arena // One for each share.
}

type account struct {
	Change
	// leaf is the parent's, or nil. Sealing needs an account's neighbours, and they are stored
	// with its balance, so keeping them halves the reads.
	leaf *keptLeaf
	// counted is the parent's value of the account's [ledger.Row.FeedCounter].
	counted ledger.Amount
}

// Draft starts a state that follows v.
func (v *View) Draft() *Draft { return &Draft{parent: v} }

// Prefetch reads many accounts at once, in key order and in parallel, which is
// faster than meeting them one by one.
func (d *Draft) Prefetch(addresses []ledger.Address) error {
	if d.accounts == nil {
		d.accounts = make(map[ledger.Address]*account, len(addresses))
	}
	if len(d.accounts) > 0 {
		held, all := parallel.Map(len(addresses), func(i int) bool { return d.accounts[addresses[i]] != nil }), addresses
		addresses = make([]ledger.Address, 0, len(all))
		for i := range all {
			if !held[i] {
				addresses = append(addresses, all[i])
			}
		}
	}
	fetched, _ := d.parent.store.inKeyOrder(addresses)
	if err := d.read(fetched); err != nil {
		return err
	}
	for i := range fetched {
		d.accounts[fetched[i].Address] = &fetched[i]
	}
	d.noteCounters(fetched)
	return nil
}

// read fills in accounts or records that are sorted by key, and that the draft does not hold yet.
func (d *Draft) read(fetched []account) (err error) {
	if d.tree == nil {
		if d.tree, err = d.parent.tree(); err != nil {
			return err
		}
	}
	from, err := d.source()
	if err != nil {
		return err
	}
	var arenas func(int) []arena
	if d.leavesKept+len(fetched) <= draftLeavesMax*d.parent.store.scale {
		d.leavesKept, arenas = d.leavesKept+len(fetched), d.arenas
	}
	if err := from.fetchAll(fetched, arenas); err != nil {
		return err
	}
	d.fetched = append(d.fetched, fetched)
	return nil
}

func (d *Draft) arenas(count int) []arena {
	for len(d.memory) < count {
		d.memory = append(d.memory, arena{spare: d.parent.store.slabs})
	}
	return d.memory
}

func (d *Draft) source() (source, error) {
	from, err := d.parent.source(d.tree)
	from.caches, from.chill = d.parent.store.caches, &d.parent.store.chill
	return from, err
}

// inKeyOrder returns an account for each distinct address, and the place of each address among them.
func (s *Store) inKeyOrder(addresses []ledger.Address) (accounts []account, places []int32) {
	// These are sorted in place of the accounts, which are six times the size.
	type ranked struct {
		lead  uint64 // The first bytes of the key.
		index int
	}
	keys, order := parallel.Map(len(addresses), func(i int) Key { return s.keyOf(addresses[i]) }), make([]ranked, len(addresses))
	for i := range keys {
		order[i] = ranked{binary.BigEndian.Uint64(keys[i][:]), i}
	}
	slices.SortFunc(order, func(a, b ranked) int {
		if a.lead != b.lead {
			return cmp.Compare(a.lead, b.lead)
		}
		return compareKeys(&keys[a.index], &keys[b.index])
	})
	places, last := make([]int32, len(addresses)), int32(-1)
	for i, at := range order {
		if i == 0 || keys[at.index] != keys[order[i-1].index] {
			last++
		}
		places[at.index] = last
	}
	accounts = make([]account, last+1)
	for i, place := range places {
		accounts[place].Address, accounts[place].key = addresses[i], keys[i]
	}
	return accounts, places
}

// fetch fills in the balances of sorted accounts, and their leaves if it is given memory for them.
func (c *cursor) fetch(accounts []account, memory *arena) {
	var (
		leaves []keptLeaf
		found  place
		tail   rows
		kept   *keptLeaf
	)
	if memory != nil {
		leaves = make([]keptLeaf, 0, len(accounts))
	}
	for i := range accounts {
		if !c.hinted && c.chill.cold() { // These very reads have shown it.
			c.hinted = true
			c.hint(accounts[i:])
		}
		account := &accounts[i]
		c.timed = !c.hinted || isProbe(&account.key)
		if i == 0 || subtreeOf(account.key, found.at.Depth) != found.at {
			found = c.find(account.key)
			read := c.readLeaf(&found, &account.key)
			if tail, kept = read.tail(), nil; memory != nil && len(found.path) <= keptPathMax {
				leaves = append(leaves, keep(read, &found, memory))
				kept = &leaves[len(leaves)-1]
			}
		}
		at, exists := tail.find(account.key)
		if exists {
			account.Before = tail.balance(at)
		}
		account.After, account.leaf, account.counted = account.Before, kept, tail.feedCount(&account.key)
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
	changes, leaves := make([]Change, len(changed)), make([]*keptLeaf, len(changed))
	for i, account := range changed {
		changes[i], leaves[i] = account.Change, account.leaf
	}
	if err := checkConserved(changes); err != nil {
		return nil, err
	}
	view := *d.parent
	view.changes = accountsAmong(changes)
	if len(changes) == 0 {
		return &view, nil
	}
	from, err := d.source()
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
	view.store.lastSealed.Store(&sealed{&view, top})
	return &view, nil
}
