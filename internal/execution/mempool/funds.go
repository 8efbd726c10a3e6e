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
	// short has the payers who, since the last of those, were read and lacked the money for a peer's transfer, or for those that wait.
	short map[uint64]struct{}
}

func newFunds(key func([32]byte) uint64) funds {
	return funds{floors: newRecent[uint64](fundsGenerationMax), key: key, short: map[uint64]struct{}{}}
}

func (f *funds) floor(address ledger.Address) ledger.Amount {
	floor, _ := f.floors.get(f.key(address))
	return ledger.Amount(floor)
}

func (f *funds) knows(address ledger.Address) bool {
	_, known := f.floors.get(f.key(address))
	return known
}

// lacks is false for a payer whose balance has been forgotten.
func (f *funds) lacks(address ledger.Address, fee ledger.Amount) bool {
	floor, known := f.floors.get(f.key(address))
	return known && ledger.Amount(floor) < fee
}

// learn passes over an empty account, or anyone could push the real payers out by naming unused addresses.
func (f *funds) learn(address ledger.Address, balance ledger.Amount) {
	if balance > 0 || f.floor(address) > 0 {
		f.floors.put(f.key(address), uint64(balance))
	}
}

func (f *funds) wasShort(address ledger.Address) bool {
	_, short := f.short[f.key(address)]
	return short
}

func (f *funds) noteShort(address ledger.Address) {
	if len(f.short) == fundsGenerationMax {
		clear(f.short)
	}
	f.short[f.key(address)] = struct{}{}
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
	clear(f.short)
	if undone {
		f.floors = newRecent[uint64](fundsGenerationMax)
	}
}
