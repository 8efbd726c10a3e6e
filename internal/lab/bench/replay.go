package bench

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// replay works out balances in a map, sharing no code with the engine.
type replay struct {
	filler   network.Filler
	opening  map[ledger.Address]ledger.Amount
	touched  map[ledger.Address]ledger.Amount
	declined int
}

func newReplay(genesis *network.Genesis) *replay {
	r := &replay{filler: genesis.Filler, opening: map[ledger.Address]ledger.Amount{}, touched: map[ledger.Address]ledger.Amount{}}
	for _, account := range genesis.Accounts {
		r.opening[account.Address] = account.Balance
	}
	return r
}

func (r *replay) balance(address ledger.Address) ledger.Amount {
	if balance, found := r.touched[address]; found {
		return balance
	}
	if r.filler.Holds(address) {
		return r.filler.Balance
	}
	return r.opening[address]
}

func (r *replay) move(from, to ledger.Address, amount ledger.Amount) {
	r.touched[from] = r.balance(from) - amount
	r.touched[to] = r.balance(to) + amount
}

func (r *replay) block(block *ledger.Block) error {
	for i, t := range block.Body.Transfers {
		outcome := ledger.Applied
		if r.balance(t.Payer) < t.Amount+t.Fee {
			outcome, t.Amount = ledger.Declined, 0
			r.declined++
		}
		if outcome != block.Body.Outcomes[i] {
			return fmt.Errorf("transfer %d of block %d should have been %s", i, block.Header.Height, outcome)
		}
		r.move(t.Payer, block.Header.FeeAccount, t.Fee)
		r.move(t.Payer, t.Payee, t.Amount)
	}
	return nil
}
