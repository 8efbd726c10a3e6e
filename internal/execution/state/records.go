package state

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file has a draft's records: the rows that belong to no address, such as holds and counters. Commits and snapshots
// need not tell them from accounts. Whatever sums rows goes by [ledger.Row.Worth].

// noteCounters makes records of the counters that were read with some accounts, unless the draft holds them already.
func (d *Draft) noteCounters(accounts []account) {
	counted := 0
	for i := range accounts {
		counted += int(min(accounts[i].counted, 1))
	}
	d.reserve(counted)
	counters := make([]account, 0, counted)
	for i := range accounts {
		if read := &accounts[i]; read.counted > 0 {
			key := read.key.counter()
			slot := d.slot((*ledger.Address)(&key), true)
			if *slot == nil {
				counters = append(counters, account{Change: Change{Address: ledger.Address(key), key: key, record: true, Before: read.counted, After: read.counted}})
				*slot = &counters[len(counters)-1]
			}
			d.feeds = append(d.feeds, *slot)
		}
	}
	if len(counters) > 0 {
		d.hold(counters)
	}
}

// PrefetchRecords is [Draft.Prefetch] for records.
func (d *Draft) PrefetchRecords(rows []ledger.Row) error { return prefetch(d, rows, true) }

func (d *Draft) record(row ledger.Row) (*account, error) { return d.find(ledger.Address(row), true) }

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
		return d.overflow(address)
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
	if counter = ledger.Row(account.key).FeedCounter(); !d.hasRecords {
		return counter, 0, nil
	}
	if record := *d.slot((*ledger.Address)(&counter), true); record != nil {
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

func (d *delta) withoutRecords() []Change {
	if !d.hasRecords {
		return d.accounts
	}
	return slices.DeleteFunc(slices.Clone(d.accounts), func(c Change) bool { return c.record })
}
