package apply

import (
	"errors"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// An account that has asked for it has its feed's entries counted: each transfer to which it is a party, whatever the
// outcome; each block whose fees it receives; and each withdrawal to it. That holds under every version, since a chain
// that starts from an exported state has its counters from the first block.

func (e *Executor) today() ledger.Day { return ledger.DayOf(e.terms.TimeMs) }

// count adds an entry to an account's count, if it has one. The first of a day leaves the old count in that day's counter.
func (e *Executor) count(account ledger.Address) error {
	counter, count, err := e.draft.FeedCount(account)
	if err != nil || count == 0 {
		return err
	}
	if today := e.today(); count.Day() < today {
		// That row is taken only if someone has spent 2^64 hashes on two accounts of their own. The old day then stands.
		if err := (filling{counter.DayCounter(today), account, 0, ledger.Amount(count)}).do(e.draft); err == nil {
			count = ledger.CountOf(today, count.Entries())
		} else if !errors.Is(err, errUnmet) {
			return err
		}
	}
	return e.draft.SetHeld(counter, ledger.Amount(count+1), account)
}

// uncount undoes [Executor.count].
func (e *Executor) uncount(account ledger.Address) error {
	counter, count, err := e.draft.FeedCount(account)
	if err != nil || count == 0 {
		return err
	}
	if count--; count.Day() == e.today() {
		day := counter.DayCounter(count.Day())
		var before ledger.Amount
		if before, err = e.draft.Held(day); err == nil && ledger.Count(before).Entries() == count.Entries() {
			count, err = ledger.Count(before), e.draft.SetHeld(day, 0, account)
		}
	}
	return errors.Join(err, e.draft.SetHeld(counter, ledger.Amount(count), account))
}

// eachParty counts a transfer's entries, or takes them back.
func (e *Executor) eachParty(t *ledger.Transfer, change func(*Executor, ledger.Address) error) error {
	e.parties = t.AppendParties(e.parties[:0])
	for _, party := range e.parties {
		if err := change(e, party); err != nil {
			return err
		}
	}
	return nil
}

// endBlock counts the entry for the block's fees, which follows its transfers, and makes ready for another block.
func (e *Executor) endBlock() error {
	fees := e.fees
	if e.fees, e.weight = 0, 0; fees == 0 {
		return nil
	}
	return e.count(e.terms.FeeAccount)
}
