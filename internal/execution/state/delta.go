package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// ErrNotConserved means that changes would make or destroy money. Only a bug or a
// damaged store can cause it, never a block.
var ErrNotConserved = errors.New("balances are not conserved")

// Change is what a block did to one account.
type Change struct {
	Address       ledger.Address
	Before, After ledger.Amount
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

// hasRows reports whether the result is a leaf with a value on disk.
func (c *summaryChange) hasRows(undo bool) bool {
	accounts := c.result(undo).Accounts
	return accounts > 0 && isLeaf(c.at, accounts)
}

func compareSummaryChanges(a, b summaryChange) int { return compareStored(a.at, b.at) }

// compareStored orders subtrees as their summaries are ordered on disk.
func compareStored(a, b Subtree) int {
	if a.Depth > bucketDepth && b.Depth > bucketDepth {
		bucket := func(s Subtree) uint32 { return binary.BigEndian.Uint32(s.Prefix[:]) >> (32 - bucketDepth) }
		if order := cmp.Compare(bucket(a), bucket(b)); order != 0 {
			return order
		}
	}
	return a.compare(b)
}

// delta is the difference between two states, as rows on disk. It is immutable.
type delta struct {
	accounts  []Change        // By address.
	summaries []summaryChange // As on disk, so the buckets come first.
	// regrouped has the accounts, as they were, of the leaves that split or merged. They go
	// under other keys, so those leaves cannot be amended.
	regrouped rows
}

// step is a delta and the direction in which to cross it.
type step struct {
	*delta
	undo bool
}

func (s step) reversed() step { return step{s.delta, !s.undo} }

func (s step) writeTo(w *rowWriter) {
	// A leaf has the same key as its left half, so those that end go before those that begin.
	for i := range s.summaries {
		if change := &s.summaries[i]; change.hasRows(!s.undo) && !change.hasRows(s.undo) {
			w.leaf(change.at, nil)
		}
	}
	for i := range s.summaries {
		change := &s.summaries[i]
		if !change.hasRows(s.undo) {
			continue
		}
		first, last := &change.at.Prefix, change.at.last()
		if changes := between(s.accounts, first, &last); change.hasRows(!s.undo) {
			w.amend(change.at, changes, s.undo)
		} else {
			w.leaf(change.at, s.regrouped.between(first, &last).patch(nil, changes, s.undo))
		}
	}
	for i := range s.summaries {
		w.summary(s.summaries[i].at, s.summaries[i].result(s.undo))
	}
}

func (d *delta) buckets() []summaryChange {
	return d.summaries[:sort.Search(len(d.summaries), func(i int) bool { return d.summaries[i].at.Depth > bucketDepth })]
}

// between returns the sorted changes whose addresses are from first to last.
func between(changes []Change, first, last *ledger.Address) []Change {
	changes = changes[sort.Search(len(changes), func(i int) bool {
		return bytes.Compare(changes[i].Address[:], first[:]) >= 0
	}):]
	end := 0
	for end < len(changes) && bytes.Compare(changes[end].Address[:], last[:]) <= 0 {
		end++
	}
	return changes[:end]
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
		before.add(changes[i].Before)
		after.add(changes[i].After)
	}
	if before != after || before.overflow {
		return fmt.Errorf("%w: %d accounts held %+v and would hold %+v", ErrNotConserved, len(changes), before, after)
	}
	return nil
}
