package state

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// ErrOverdrawn means that an account holds less than was to leave it.
var ErrOverdrawn = errors.New("account is overdrawn")

// Draft is a state being made from a view. Dropping it leaves no trace. It is for one goroutine.
//
// What it reads is not proved until [View.Seal] or [Draft.Prove] has succeeded. Before that, nothing that follows from
// it may reach a client, and no refusal may leave the node.
type Draft struct {
	parent *View
	// fetched holds the accounts and records that have been read. They never move.
	fetched [][]account
	// table finds them by name. It is probed in a line, and is at most half full.
	table []*account
	count int
	// hasRecords spares most blocks a search for each account's counter.
	hasRecords bool
	seed       maphash.Seed // Payers choose addresses.
	feeds      []*account   // The records that count the accounts' feeds.
	task       task         // That of its seal.
}

// account is also a record, whose row then stands in for the address.
type account struct {
	Change
	// counted is the parent's value of the account's [ledger.Row.FeedCounter].
	counted ledger.Amount
}

func (a *account) tip() uint16 { return tipOf(a.key[:]) }

// Draft starts a state that follows v.
func (v *View) Draft() *Draft {
	return &Draft{parent: v, table: make([]*account, 1), seed: maphash.MakeSeed(), task: changing}
}

// Tentative says that the state will probably be dropped, as nearly every miner's template is. Its seal then leaves the
// parent's buckets in the cache, and not its own. The block that wins changes much the same accounts, and would otherwise
// find none of their buckets there. It changes no result.
func (d *Draft) Tentative() { d.task = trying }

// slot returns where the table has a name, or would have.
func (d *Draft) slot(name *ledger.Address, record bool) **account {
	mask := uint64(len(d.table) - 1)
	for at := maphash.Bytes(d.seed, name[:]); ; at++ {
		if slot := &d.table[at&mask]; *slot == nil || (*slot).Address == *name && (*slot).record == record {
			return slot
		}
	}
}

// reserve makes room in the table for so many more.
func (d *Draft) reserve(more int) {
	if 2*(d.count+more) < len(d.table) {
		return
	}
	d.table = make([]*account, 1<<bits.Len(uint(2*(d.count+more))))
	for _, accounts := range d.fetched {
		for i := range accounts {
			*d.slot(&accounts[i].Address, accounts[i].record) = &accounts[i]
		}
	}
}

// Prefetch reads many accounts at once and in parallel, which is faster than meeting them one by one.
// After an error the draft must be dropped.
func (d *Draft) Prefetch(addresses []ledger.Address) error { return prefetch(d, addresses, false) }

func prefetch[Name ledger.Address | ledger.Row](d *Draft, names []Name, record bool) error {
	d.reserve(len(names))
	var fresh []account
	for i := range names {
		name := ledger.Address(names[i])
		if slot := d.slot(&name, record); *slot == nil {
			if fresh == nil {
				fresh = make([]account, 0, len(names)-i)
			}
			fresh = append(fresh, account{Change: Change{Address: name, record: record}})
			*slot = &fresh[len(fresh)-1]
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	d.hold(fresh)
	if err := d.parent.readUnproved(fresh); err != nil {
		return err
	}
	d.noteCounters(fresh)
	return nil
}

// hold takes accounts or records that are in the table already.
func (d *Draft) hold(fresh []account) {
	d.fetched, d.count, d.hasRecords = append(d.fetched, fresh), d.count+len(fresh), d.hasRecords || fresh[0].record
}

func (d *Draft) find(name ledger.Address, record bool) (*account, error) {
	if found := *d.slot(&name, record); found != nil {
		return found, nil
	}
	err := prefetch(d, []ledger.Address{name}, record)
	return *d.slot(&name, record), err
}

func (d *Draft) account(address ledger.Address) (*account, error) { return d.find(address, false) }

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
		return d.overflow(to)
	}
	payer.After, payee.After = left, received
	return nil
}

// overflow blames the disk, if it can.
func (d *Draft) overflow(address ledger.Address) error {
	return cmp.Or(d.Prove(), fmt.Errorf("%w: %s would hold more than any supply", ErrNotConserved, address))
}

// inKeyOrder sorts so many accounts, which lie in several lists.
func inKeyOrder(count int, lists ...[]account) []*account {
	// Numbers sort several times faster than keys do. Each is the start of a key, and then an index.
	const indexBits = 32
	all, ranks := make([]*account, 0, count), make([]uint64, 0, count)
	for _, accounts := range lists {
		for i := range accounts {
			all, ranks = append(all, &accounts[i]), append(ranks, accounts[i].key.lead()>>indexBits<<indexBits|uint64(len(all)))
		}
	}
	slices.Sort(ranks)
	sorted, tie := make([]*account, len(all)), 0
	for i, rank := range ranks {
		sorted[i] = all[uint32(rank)]
		if i+1 == len(ranks) || ranks[i+1]>>indexBits != rank>>indexBits {
			if i > tie {
				slices.SortFunc(sorted[tie:i+1], func(a, b *account) int { return compareKeys(&a.key, &b.key) })
			}
			tie = i + 1
		}
	}
	return sorted
}

// Prove checks all that the draft has read against its parent's root.
func (d *Draft) Prove() error {
	_, _, err := d.parent.visit(inKeyOrder(d.count, d.fetched...), proving)
	return err
}

// Seal is [Draft.End] and then [View.Seal].
func (d *Draft) Seal() (*View, error) {
	view, err := d.End()
	if err == nil {
		err = view.Seal()
	}
	if err != nil {
		return nil, err
	}
	return view, nil
}

// End returns the draft as it stands, not yet sealed. Another draft can start from that at once. This one must not be used again.
func (d *Draft) End() (*View, error) {
	parent, task, accounts := d.parent, d.task, inKeyOrder(d.count, d.fetched...)
	difference := &delta{accounts: make([]Change, 0, len(accounts))}
	for _, a := range accounts {
		if a.Before != a.After {
			difference.accounts, difference.hasRecords = append(difference.accounts, a.Change), difference.hasRecords || a.record
		}
	}
	if err := checkConserved(difference.accounts); err != nil {
		return nil, cmp.Or(d.Prove(), err)
	}
	view := &View{store: parent.store, generation: parent.generation, changes: difference.withoutRecords(), link: parent.link}
	if len(difference.accounts) > 0 {
		view.link = &link{from: parent.link, step: step{delta: difference}}
	}
	view.sealing = sync.OnceValue(func() error { return view.sealAfter(parent, accounts, difference, task) })
	return view, nil
}

// sealAfter proves the accounts that v was made from, and fills in the hashes of its difference from its parent.
func (v *View) sealAfter(parent *View, accounts []*account, difference *delta, task task) error {
	hashes, top, err := parent.visit(accounts, task)
	if err != nil {
		return err
	}
	if v.summary = parent.summary; len(difference.accounts) > 0 {
		difference.buckets, difference.parts, difference.tips = hashes.buckets, hashes.parts, hashes.tips
		top = top.with(hashes.tips, false)
		v.summary = top.root()
		v.store.recentTrees.Add(v.summary.Hash, top)
	}
	v.sealed.Store(true)
	return nil
}

// visit takes sealers to some of v's accounts. It also returns v's tree, unless there are none.
func (v *View) visit(accounts []*account, task task) (*delta, *tree, error) {
	if len(accounts) == 0 {
		return new(delta), nil, v.Seal()
	}
	top, err := v.tree()
	if err != nil {
		return nil, nil, err
	}
	from, err := v.source(top)
	if err != nil {
		return nil, nil, err
	}
	from.chill = &v.store.chill
	difference, err := from.seal(accounts, v.store.buckets, task)
	return difference, top, err
}
