package state

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// draftLeavesMax keeps the leaves of the fullest block, which take about 50 MB.
const draftLeavesMax = 2*ledger.TransfersMax + 1

// ErrOverdrawn means that an account holds less than was to leave it.
var ErrOverdrawn = errors.New("account is overdrawn")

// Draft is a state being made from a view. Dropping it leaves no trace. It is for
// one goroutine.
type Draft struct {
	parent   *View
	tree     *tree // The parent's, once something has been read.
	accounts map[ledger.Address]*Change
	// leaves holds the parent's leaves that have been read. Sealing needs an
	// account's neighbours, and they are stored with its balance, so
	// reading them together halves the seeks.
	leaves map[Subtree]rows
	memory []*arena // Of the leaves, one for each shard that has read any.
}

// Draft starts a state that follows v.
func (v *View) Draft() *Draft { return &Draft{parent: v} }

// leaf is what reading one account found.
type leaf struct {
	at   Subtree
	rows rows
}

// Prefetch reads many accounts at once, in key order and in parallel, which is
// several times faster than meeting them one by one. It reorders addresses.
func (d *Draft) Prefetch(addresses []ledger.Address) (err error) {
	if d.accounts == nil {
		if d.tree, err = d.parent.tree(); err != nil {
			return err
		}
		d.accounts = make(map[ledger.Address]*Change, len(addresses))
		d.leaves = make(map[Subtree]rows, min(len(addresses), draftLeavesMax))
	}
	slices.SortFunc(addresses, compareAddresses)
	fetched := make([]Change, 0, len(addresses))
	for i, address := range addresses {
		if (i == 0 || address != addresses[i-1]) && d.accounts[address] == nil {
			fetched = append(fetched, Change{Address: address})
		}
	}
	for len(d.memory) < shardsFor(len(fetched)) {
		d.memory = append(d.memory, new(arena))
	}
	keep := len(d.leaves)+len(fetched) <= draftLeavesMax
	leaves, err := inShards(d.parent.cursor, len(fetched), func(c *cursor, shard, from, to int) []leaf {
		return d.fetch(c, d.memory[shard], fetched[from:to], keep)
	})
	if err != nil {
		return err
	}
	for i := range fetched {
		d.accounts[fetched[i].Address] = &fetched[i]
	}
	for _, shard := range leaves {
		for _, leaf := range shard {
			d.leaves[leaf.at] = leaf.rows
		}
	}
	return nil
}

// fetch fills in the balances of sorted accounts, and returns their leaves if asked to keep them.
func (d *Draft) fetch(c *cursor, memory *arena, accounts []Change, keep bool) []leaf {
	kept := make([]leaf, 0, len(accounts))
	var current leaf
	// Given rising keys, Pebble steps over a few values before it seeks. That is into the
	// next block of the table, which it would read for nothing. So the keys fall.
	for i := range slices.Backward(accounts) {
		account := &accounts[i]
		if i == len(accounts)-1 || subtreeOf(account.Address, current.at.Depth) != current.at {
			at, summary := c.leafOf(d.tree, account.Address)
			var buffer rows
			if keep {
				buffer = memory.take(int(summary.Accounts) * rowBytes)
			}
			if current = (leaf{at, d.leafRows(c, buffer, at, summary)}); keep {
				kept = append(kept, current)
			}
		}
		account.Before = current.rows.balanceOf(account.Address)
		account.After = account.Before
	}
	return kept
}

// leafRows may use the memory of buffer.
func (d *Draft) leafRows(c *cursor, buffer rows, at Subtree, summary Summary) rows {
	if found, read := d.leaves[at]; read || summary.Accounts == 0 {
		return found
	}
	if d.parent.store.leaves.use(at, summary.Hash, func(cached rows) { buffer = append(buffer[:0], cached...) }) {
		return buffer
	}
	return c.rows(buffer, at, summary.Accounts)
}

// forgetLeaves gives their memory to the next draft.
func (d *Draft) forgetLeaves() {
	clear(d.leaves)
	for _, memory := range d.memory {
		memory.release()
	}
}

func (d *Draft) account(address ledger.Address) (*Change, error) {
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
	changes := make([]Change, 0, len(d.accounts))
	for _, account := range d.accounts {
		if account.Before != account.After {
			changes = append(changes, *account)
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return compareAddresses(a.Address, b.Address) })
	if err := checkConserved(changes); err != nil {
		return nil, err
	}
	view := *d.parent
	view.changes = changes
	if len(changes) == 0 {
		return &view, nil
	}
	difference, err := d.rehash(changes)
	d.forgetLeaves()
	if err != nil {
		return nil, err
	}
	top := d.tree.with(0, difference.buckets(), false)
	view.summary, view.link = top.root(), &link{from: d.parent.link, step: step{delta: difference}}
	view.store.recentTrees.Add(view.Root(), top)
	return &view, nil
}

// rehash works out all that the changes alter on disk.
func (d *Draft) rehash(changes []Change) (*delta, error) {
	var buckets [][]Change
	for start, end := 0, 0; start < len(changes); start = end {
		bucket := subtreeOf(changes[start].Address, bucketDepth)
		for end < len(changes) && subtreeOf(changes[end].Address, bucketDepth) == bucket {
			end++
		}
		buckets = append(buckets, changes[start:end])
	}
	summaries := make([]summaryChange, len(buckets))
	hashers, err := inShards(d.parent.cursor, len(buckets), func(c *cursor, _, from, to int) hasher {
		h := hasher{draft: d, cursor: c}
		for i := from; i < to; i++ {
			at := subtreeOf(buckets[i][0].Address, bucketDepth)
			before := d.tree.lookup(at)
			summaries[i] = summaryChange{at, before, h.update(at, before, buckets[i])}
		}
		return h
	})
	difference := &delta{accounts: changes, summaries: summaries}
	for _, h := range hashers {
		difference.summaries = append(difference.summaries, h.deeper...)
		difference.regrouped = append(difference.regrouped, h.regrouped...)
	}
	slices.SortFunc(difference.summaries[len(buckets):], compareSummaryChanges)
	return difference, err
}

// hasher works out the summaries of buckets after changes.
type hasher struct {
	draft     *Draft
	cursor    *cursor
	scratch   rows
	deeper    []summaryChange // Of the parts of split buckets.
	regrouped rows            // As in a delta.
}

func (h *hasher) update(at Subtree, before Summary, changes []Change) Summary {
	if len(changes) == 0 {
		return before
	}
	if isLeaf(at, before.Accounts) {
		return h.rebuild(at, before, changes)
	}
	cut := sort.Search(len(changes), func(i int) bool { return sideOf(changes[i].Address[:], at.Depth) == 1 })
	// Reading both halves before going down either keeps the cursor moving forward.
	halves := [2]summaryChange{{at: at.child(0)}, {at: at.child(1)}}
	for side := range halves {
		halves[side].before = h.cursor.summary(h.draft.tree, halves[side].at)
	}
	for side, part := range [2][]Change{changes[:cut], changes[cut:]} {
		halves[side].after = h.update(halves[side].at, halves[side].before, part)
	}
	after := join(halves[0].after, halves[1].after)
	if isLeaf(at, after.Accounts) {
		// The halves merge. Each was small enough to be a leaf, so nothing is stored below them.
		halves[0].after, halves[1].after = Summary{}, Summary{}
		after = h.rebuild(at, before, changes)
	}
	for _, half := range halves {
		if half.before != half.after {
			h.deeper = append(h.deeper, half)
		}
	}
	return after
}

// rebuild hashes a subtree that was a leaf, or is becoming one, from its rows.
func (h *hasher) rebuild(at Subtree, before Summary, changes []Change) Summary {
	old := h.draft.leafRows(h.cursor, nil, at, before)
	h.scratch = old.patch(h.scratch[:0], changes, false)
	after := summarize(at, h.scratch, func(part Subtree, after Summary) {
		h.deeper = append(h.deeper, summaryChange{at: part, after: after})
	})
	if isLeaf(at, before.Accounts) != isLeaf(at, after.Accounts) {
		// Parts of it may have merged a moment ago, and must not be listed twice.
		earlier, _ := h.regrouped.find(at.Prefix)
		h.regrouped = append(h.regrouped[:earlier*rowBytes], old...)
	}
	if isLeaf(at, after.Accounts) && h.cursor.err == nil {
		h.draft.parent.store.leaves.put(at, after.Hash, h.scratch)
	}
	return after
}
