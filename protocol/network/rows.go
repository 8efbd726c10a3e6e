package network

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// namesZeroAddress reports whether an address may have been left out, which decodes as the zero address.
// Anyone can sign for that one. A file that spells it out stays valid, since a running chain may have it.
func (f *File) namesZeroAddress() bool {
	var zero ledger.Address
	return slices.Contains(f.Signers.Keys, zero) ||
		slices.ContainsFunc(f.Genesis.Accounts, func(a Account) bool { return a.Address == zero }) ||
		slices.ContainsFunc(f.Genesis.Deposits, func(d ledger.StakeRequest) bool { return d.Payer == zero })
}

// findBadRow names the first row, of the lists that people edit, whose address or amount is missing or
// unreadable. The decoder accepts the former, and does not say where it met the latter.
func findBadRow(data []byte) error {
	var lists struct {
		Signers struct{ Keys []json.RawMessage }
		Genesis struct {
			Accounts []struct{ Address, Balance json.RawMessage }
			Deposits []struct{ Payer, Amount json.RawMessage }
		}
	}
	if json.Unmarshal(data, &lists) != nil {
		return nil //nolint:nilerr // The fault is in no one row, and the decoder reports it.
	}
	for i, key := range lists.Signers.Keys {
		if err := checkCell[ledger.Address]("key", key); err != nil {
			return fmt.Errorf("network file: signer %d: %w", i+1, err)
		}
	}
	for i, a := range lists.Genesis.Accounts {
		if err := cmp.Or(checkCell[ledger.Address]("address", a.Address), checkCell[ledger.Amount]("balance", a.Balance)); err != nil {
			return fmt.Errorf("network file: genesis: account %d: %w", i+1, err)
		}
	}
	for i, d := range lists.Genesis.Deposits {
		if err := cmp.Or(checkCell[ledger.Address]("payer", d.Payer), checkCell[ledger.Amount]("amount", d.Amount)); err != nil {
			return fmt.Errorf("network file: genesis: deposit %d: %w", i+1, err)
		}
	}
	return nil
}

func checkCell[T any](name string, cell json.RawMessage) error {
	if cell == nil || string(cell) == "null" {
		return fmt.Errorf("its %q is missing", name)
	}
	if err := json.Unmarshal(cell, new(T)); err != nil {
		return fmt.Errorf("its %q is %.80s: %w", name, cell, err)
	}
	return nil
}
