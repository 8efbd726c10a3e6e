package builder

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The mempool lists payers in turn, so a payment may come before the one that funds it, and after a reorg it often does.
// One that would be declined is therefore put off, with its payer's later ones, until the rest have been tried or its room
// is wanted. It is in the same block either way, so nobody can hold a builder's time or room without paying.
//
// The exception is a payment whose funding may be among what a full block leaves behind. That is spared, and waits for the next.

// retriesMax bounds the looks at what has been put off, in one block. It lets a row of 360 payments come backwards.
const retriesMax = 1 << 16

// sparedPayersMax bounds the accounts that a block reads and spares, which is work that earns no fee. A payer's further
// payments cost no read, and the mempool lists payers in turn, so they need no bound of their own.
const sparedPayersMax = 4096

type putOff struct {
	candidates      []candidate
	payers          map[ledger.Address]bool
	weight, retries int
}

type candidate struct {
	id       wire.Hash
	transfer ledger.Transfer
}

func (f *filler) putOffIfShort(id wire.Hash, t *ledger.Transfer) bool {
	later := &f.later
	if !later.payers[t.Payer] {
		if f.covers(t) {
			return false
		} else if later.payers == nil {
			later.payers = map[ledger.Address]bool{}
		}
	}
	later.payers[t.Payer] = true
	later.candidates, later.weight = append(later.candidates, candidate{id, *t}), later.weight+t.Weight()
	return true
}

// takePutOff goes round for as long as that pays any, and then takes the rest as they come.
func (f *filler) takePutOff() {
	for last := false; len(f.later.candidates) > 0; {
		round := f.later.candidates
		f.later = putOff{retries: f.later.retries + len(round)}
		for i := range round {
			if c := &round[i]; last && !f.spare(c) || !last && !f.putOffIfShort(c.id, &c.transfer) {
				f.take(c.id, &c.transfer)
			}
		}
		last = len(f.later.candidates) == len(round) || f.later.retries > retriesMax
	}
}

func (f *filler) spare(c *candidate) bool {
	t := &c.transfer
	hasRoom := len(f.sparedPayers) < sparedPayersMax || f.sparedPayers[t.Payer]
	if f.request.MayFund == nil || !hasRoom || f.covers(t) {
		return false
	}
	for account := range t.Debits() {
		if f.request.MayFund(account) {
			f.spared, f.sparedPayers[t.Payer] = append(f.spared, *c), true
			return true
		}
	}
	return false
}

// takeSpared ends the wait if the block has left nothing behind, since no more funding is then on its way.
func (f *filler) takeSpared() {
	header := &f.block.Header
	f.request.MayFund = nil
	for i := 0; i < len(f.spared) && !header.IsFull(); i++ {
		if c := &f.spared[i]; !f.try(c.id, &c.transfer) {
			header.MarkFull()
		}
	}
	f.takePutOff()
}

func (f *filler) covers(t *ledger.Transfer) bool {
	covered, err := f.executor.Covers(t)
	f.must(err)
	return covered
}
