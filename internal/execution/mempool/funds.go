package mempool

import (
	"iter"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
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
	// readings are going on now, outside the lock.
	readings []*reading
}

// reading is what the head has done while some balances were being read.
type reading struct {
	added  []blocktree.Contents
	undone bool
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

// debitsIn yields the most that a block's transfer took from each account. It counts what a declined one would have taken
// from its signers, which errs on the safe side, but nothing of an account that a stranger only named.
func debitsIn(block *ledger.Block, i int) iter.Seq2[ledger.Address, ledger.Amount] {
	t, outcome := &block.Body.Transfers[i], ledger.Applied
	if t.Bundle != nil {
		outcome = block.Body.Outcomes[i]
	}
	return t.DebitsIf(outcome)
}

func (f *funds) spend(block *ledger.Block, i int) {
	for account, amount := range debitsIn(block, i) {
		if floor := f.floor(account); floor > 0 {
			f.floors.put(f.key(account), uint64(floor-min(floor, amount)))
		}
	}
}

// moved forgets every floor when blocks are undone, since a payer's income may have been in them.
func (f *funds) moved(undone bool, added []blocktree.Contents) {
	for _, r := range f.readings {
		r.added, r.undone = append(r.added, added...), r.undone || undone
	}
	f.moves++
	clear(f.short)
	if undone {
		f.floors = newRecent[uint64](fundsGenerationMax)
	}
}

// readBalances lets go of the lock while it reads, and learns the balances. A block that comes meanwhile may have emptied an
// account, whose old balance would then vouch for fees that will never be paid. To read again might never end on a slow
// disk, so what such blocks spent is taken off. The balances are then only floors, and not exact.
//
// Nothing is refused or evicted on a balance that is not proved, so such a one may raise a floor but never lowers it.
func (p *Pool) readBalances(addresses []ledger.Address, proved bool) (balances []ledger.Amount, exact bool) {
	if len(addresses) == 0 {
		return nil, true
	}
	r := &reading{undone: true}
	for r.undone {
		*r, p.funds.readings = reading{}, append(p.funds.readings, r)
		p.mu.Unlock()
		balances = p.ledger.TipBalances(addresses, proved)
		p.mu.Lock()
		p.funds.readings = slices.DeleteFunc(p.funds.readings, func(other *reading) bool { return other == r })
	}
	spent := r.spent(addresses)
	for i, address := range addresses {
		if balances[i] -= min(balances[i], spent[address]); proved || balances[i] > p.funds.floor(address) {
			p.funds.learn(address, balances[i])
		}
	}
	return balances, len(r.added) == 0
}

func (r *reading) spent(addresses []ledger.Address) map[ledger.Address]ledger.Amount {
	if len(r.added) == 0 {
		return nil
	}
	spent := make(map[ledger.Address]ledger.Amount, len(addresses))
	for _, address := range addresses {
		spent[address] = 0
	}
	for _, contents := range r.added {
		for i := range contents.Block.Body.Transfers {
			for account, amount := range debitsIn(contents.Block, i) {
				if before, read := spent[account]; read {
					spent[account] = addCapped(before, amount)
				}
			}
		}
	}
	return spent
}

// readBalance is exact, and proved.
func (p *Pool) readBalance(address ledger.Address) ledger.Amount {
	for {
		if balances, exact := p.readBalances([]ledger.Address{address}, true); exact {
			return balances[0]
		}
	}
}

// readPayers reads together the balances of the payers whose floors do not back their transfers. Those who then still
// seem short are read again and proved, and once more if a block comes meanwhile.
func (p *Pool) readPayers(items []*item, wanted func(*item) bool) {
	lacking := slices.Clone(items)
	for try := range 3 {
		lacking = slices.DeleteFunc(lacking, func(e *item) bool {
			return e.err != nil || e.readAt == p.funds.moves+1 || p.backs(p.funds.floor(e.transfer.Payer), &e.transfer) || !wanted(e)
		})
		if len(lacking) == 0 {
			return
		}
		proved := try > 0
		if _, exact := p.readBalances(p.payersOf(lacking), proved); proved && exact || try == 2 {
			for _, e := range lacking {
				e.readAt = p.funds.moves + 1
			}
			return
		}
	}
}

// payersOf lists each once.
func (p *Pool) payersOf(items []*item) []ledger.Address {
	cells := spareMarks.Take(2 * len(items))
	defer spareMarks.Return(cells)
	addresses, listed := make([]ledger.Address, 0, len(items)), table[bool]{cells: *cells}
	for _, e := range items {
		if listed.put(p.funds.key(e.transfer.Payer), true); listed.count > len(addresses) {
			addresses = append(addresses, e.transfer.Payer)
		}
	}
	return addresses
}

// balanceFor returns the payer's balance, which it reads unless that has just been done for this transfer.
func (p *Pool) balanceFor(e *item) ledger.Amount {
	if e.readAt == p.funds.moves+1 {
		return p.funds.floor(e.transfer.Payer)
	}
	return p.readBalance(e.transfer.Payer)
}

// covers counts the fees already promised, so that each place in the pool costs its holder a fee.
func (p *Pool) covers(balance ledger.Amount, t *ledger.Transfer) bool {
	fees, fits := p.waiting.held(t.Payer).fees.Add(t.Fee)
	if _, isExit := t.Exit(); isExit && fits { // Under the old rules it would count even if it were declined.
		fees, fits = fees.Add(t.Amount)
	}
	return fits && fees <= balance
}

// backs reports whether a higher balance would gain the transfer nothing.
func (p *Pool) backs(balance ledger.Amount, t *ledger.Transfer) bool {
	return p.covers(balance, t) && p.waiting.bucketFor(t, balance) >= bucketOf(t.Bid())
}
