package registry

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Claims returns who would get [State.Staked] if every validator were paid out now. What is to be burned stays so.
func (s *State) Claims() []ledger.Withdrawal {
	claims := slices.Clone(s.owed.queue)
	for _, v := range s.tables.roll.list() {
		forfeit := v.Forfeit()
		claims = append(claims,
			ledger.Withdrawal{Payee: v.Owner, Amount: v.Stake - forfeit}, ledger.Withdrawal{Payee: ledger.BurnAccount, Amount: forfeit})
	}
	return slices.DeleteFunc(claims, func(w ledger.Withdrawal) bool { return w.Amount == 0 })
}
