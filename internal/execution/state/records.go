package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file has a draft's records: the rows that belong to no address, such as holds and counters. Commits and snapshots
// need not tell them from accounts. Whatever sums rows goes by [ledger.Row.Worth].

// feedCount reads an account's counter from the tail of its [leaf], which begins with the rows that share its name.
func (r rows) feedCount(account *Key) ledger.Amount {
	counter := Key(ledger.Row(*account).FeedCounter())
	for at := range r.count() {
		if order := compareKeys((*Key)(r.key(at)), &counter); order == 0 {
			return r.balance(at)
		} else if order > 0 {
			break
		}
	}
	return 0
}

// noteCounters makes records of the counters that were read with some accounts, unless the draft holds them already.
func (d *Draft) noteCounters(accounts []account) {
	for i := range accounts {
		read := &accounts[i]
		if read.counted == 0 {
			continue
		}
		row := ledger.Row(read.key).FeedCounter()
		if d.records == nil {
			d.records = map[ledger.Row]*account{}
		}
		if d.records[row] == nil {
			counter := []account{{Change: Change{key: Key(row), record: true, Before: read.counted, After: read.counted}, leaf: read.leaf}}
			d.records[row], d.fetched = &counter[0], append(d.fetched, counter)
		}
		d.feeds = append(d.feeds, d.records[row])
	}
}

// PrefetchRecords is [Draft.Prefetch] for records.
func (d *Draft) PrefetchRecords(wanted []ledger.Row) error {
	wanted = slices.DeleteFunc(slices.Clone(wanted), func(row ledger.Row) bool { return d.records[row] != nil })
	if len(wanted) == 0 {
		return nil
	}
	slices.SortFunc(wanted, func(a, b ledger.Row) int { return bytes.Compare(a[:], b[:]) })
	wanted = slices.Compact(wanted)
	fetched := make([]account, len(wanted))
	for i, row := range wanted {
		fetched[i].key, fetched[i].record = Key(row), true
	}
	if err := d.read(fetched); err != nil {
		return err
	}
	if d.records == nil {
		d.records = make(map[ledger.Row]*account, len(wanted))
	}
	for i, row := range wanted {
		d.records[row] = &fetched[i]
	}
	return nil
}

func (d *Draft) record(row ledger.Row) (*account, error) {
	if d.records[row] == nil {
		if err := d.PrefetchRecords([]ledger.Row{row}); err != nil {
			return nil, err
		}
	}
	return d.records[row], nil
}

// Held is [Draft.Balance] for a record.
func (d *Draft) Held(row ledger.Row) (ledger.Amount, error) {
	record, err := d.record(row)
	if err != nil {
		return 0, err
	}
	return record.After, nil
}

// SetHeld gives a record that value, and settles the difference in its worth with an account. If it fails, nothing has changed.
func (d *Draft) SetHeld(row ledger.Row, amount ledger.Amount, with ledger.Address) error {
	record, err := d.record(row)
	if err == nil {
		err = d.settle(with, row.Worth(record.After), row.Worth(amount))
	}
	if err == nil {
		record.After = amount
	}
	return err
}

// settle gives an account one amount, and takes another from it.
func (d *Draft) settle(address ledger.Address, give, take ledger.Amount) error {
	account, err := d.account(address)
	if err != nil {
		return err
	}
	both, fits := account.After.Add(give)
	if !fits {
		return fmt.Errorf("%w: %s would hold more than any supply", ErrNotConserved, address)
	}
	left, covered := both.Sub(take)
	if !covered {
		return fmt.Errorf("%w: %s holds %s, and %s was to leave it", ErrOverdrawn, address, both, take)
	}
	account.After = left
	return nil
}

// FeedCount returns an account's counter and its count, which is zero if it has none. That costs no read but the account's own.
func (d *Draft) FeedCount(address ledger.Address) (counter ledger.Row, _ ledger.Count, _ error) {
	account, err := d.account(address)
	if err != nil {
		return counter, 0, err
	}
	counter = ledger.Row(account.key).FeedCounter()
	if record := d.records[counter]; record != nil {
		return counter, ledger.Count(record.After), nil
	}
	return counter, 0, nil
}

// FeedCounts yields [Draft.FeedCount] for the accounts that have been read, and that the parent counts.
func (d *Draft) FeedCounts(yield func(ledger.Row, ledger.Count) bool) {
	for _, record := range d.feeds {
		if !yield(ledger.Row(record.key), ledger.Count(record.After)) {
			return
		}
	}
}

// accountsAmong leaves out the records.
func accountsAmong(changes []Change) []Change {
	isRecord := func(c Change) bool { return c.record }
	if !slices.ContainsFunc(changes, isRecord) {
		return changes
	}
	return slices.DeleteFunc(slices.Clone(changes), isRecord)
}
