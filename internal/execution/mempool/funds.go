package mempool

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const fundsGenerationMax = 1 << 15

// funds remembers a floor under the balances of recent payers, so that a payer who is plainly good
// for the fee costs no read of the store. Spending lowers a floor and income is ignored, so a floor
// that is too low only means reading the balance again.
type funds struct {
	floors *recent[uint64]
	key    func([32]byte) uint64
	// moves counts the changes of head. A balance read before one may already be too high.
	moves uint64
}

func (f *funds) floor(address ledger.Address) ledger.Amount {
	floor, _ := f.floors.get(f.key(address))
	return ledger.Amount(floor)
}

func (f *funds) learn(address ledger.Address, balance ledger.Amount, readAtMove uint64) {
	if readAtMove == f.moves {
		f.floors.put(f.key(address), uint64(balance))
	}
}

// spend counts the amount even if the transfer was declined, which errs on the safe side.
func (f *funds) spend(t *ledger.Transfer) {
	if floor := f.floor(t.Payer); floor > 0 {
		f.floors.put(f.key(t.Payer), uint64(floor-min(floor, t.Amount+t.Fee)))
	}
}

// moved forgets every floor when blocks are undone, since a payer's income may have been in them.
func (f *funds) moved(undone bool) {
	f.moves++
	if undone {
		f.floors = newRecent[uint64](fundsGenerationMax)
	}
}
