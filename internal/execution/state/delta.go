package state

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// ErrNotConserved means that changes would make or destroy money. Only a bug or a
// damaged store can cause it, never a block.
var ErrNotConserved = errors.New("balances are not conserved")

// Change is what a block did to one account.
type Change struct {
	Address       ledger.Address
	Before, After ledger.Amount

	key    Key
	record bool // It has no address; see records.go.
}

func (c *Change) result(undo bool) ledger.Amount {
	if undo {
		return c.Before
	}
	return c.After
}

type summaryChange struct {
	at            Subtree
	before, after Summary
}

func (c *summaryChange) result(undo bool) Summary {
	if undo {
		return c.before
	}
	return c.after
}

// delta is the difference between two states, as rows on disk and in their order. The accounts never change. The rest is
// set once, by the seal.
type delta struct {
	accounts       []Change
	buckets, parts []summaryChange
	tips           []tipChange // These are not stored.
	hasRecords     bool        // Among the accounts.
}

// step is a delta and the direction in which to cross it.
type step struct {
	*delta
	undo bool
}

func (s step) reversed() step { return step{s.delta, !s.undo} }

// rows returns what crossing the step writes, by kind.
func (s step) rows() [][]byte {
	accounts := make(rows, 0, len(s.accounts)*rowBytes)
	for i := range s.accounts {
		accounts = accounts.append(s.accounts[i].key, s.accounts[i].result(s.undo))
	}
	buckets := make([]byte, 0, len(s.buckets)*bucketRowBytes)
	for i := range s.buckets {
		buckets = appendBucketRow(buckets, &s.buckets[i].at, s.buckets[i].result(s.undo))
	}
	parts := make([]byte, 0, len(s.parts)*partRowBytes)
	for i := range s.parts {
		parts = appendPartRow(parts, &s.parts[i].at, s.parts[i].result(s.undo))
	}
	return [][]byte{kindAccount: accounts, kindBucket: buckets, kindPart: parts}
}

// rowsOf returns what crossing some steps in turn writes, by kind.
func rowsOf(steps []step) [][]byte {
	switch len(steps) {
	case 0:
		return make([][]byte, kinds)
	case 1:
		return steps[0].rows()
	}
	all, later := rowsOf(steps[:len(steps)/2]), rowsOf(steps[len(steps)/2:])
	for kind, layout := range layouts() {
		all[kind] = layout.Overlay(make([]byte, 0, len(all[kind])+len(later[kind])), all[kind], later[kind])
	}
	return all
}

// between returns the sorted changes whose keys are from first to last.
func between(changes []Change, first, last *Key) []Change {
	changes = changes[searchSpread(len(changes), first, func(i int) *Key { return &changes[i].key }):]
	end := 0
	for end < len(changes) && compareKeys(&changes[end].key, last) <= 0 {
		end++
	}
	return changes[:end]
}

// searchSpread returns the first of some sorted keys that is no less than one. It expects them to be evenly spread.
func searchSpread(count int, key *Key, at func(i int) *Key) int {
	if count == 0 {
		return 0
	}
	guess := rowstore.GuessAmong(count, key.lead(), func(i int) uint64 { return at(i).lead() })
	return rowstore.SearchNear(count, guess, func(i int) bool { return compareKeys(at(i), key) >= 0 })
}

// balance returns what crossing the step leaves in a row, if it changes that.
func (s step) balance(key *Key) (balance ledger.Amount, changed bool) {
	if changes := between(s.accounts, key, key); len(changes) > 0 {
		return changes[0].result(s.undo), true
	}
	return 0, false
}

// balanceAfter is [step.balance] for some steps in turn.
func balanceAfter(steps []step, key *Key) (balance ledger.Amount, changed bool) {
	for i := len(steps) - 1; i >= 0 && !changed; i-- {
		balance, changed = steps[i].balance(key)
	}
	return balance, changed
}

// sum adds up balances, and remembers an overflow.
type sum struct {
	amount   ledger.Amount
	overflow bool
}

func (s *sum) add(amount ledger.Amount) {
	total, fits := s.amount.Add(amount)
	s.amount, s.overflow = total, s.overflow || !fits
}

func checkConserved(changes []Change) error {
	var before, after sum
	for i := range changes {
		before.add(ledger.Row(changes[i].key).Worth(changes[i].Before))
		after.add(ledger.Row(changes[i].key).Worth(changes[i].After))
	}
	if before != after || before.overflow {
		return fmt.Errorf("%w: %d accounts held %+v and would hold %+v", ErrNotConserved, len(changes), before, after)
	}
	return nil
}
