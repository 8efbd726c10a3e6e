package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

const ownerText = "owner"

// A FeeAccount receives one validator's fees. Its zero value stands for the validator's owner.
type FeeAccount ledger.Address

func (a FeeAccount) String() string {
	if a == (FeeAccount{}) {
		return ownerText
	}
	return ledger.Address(a).String()
}

// MarshalText writes an address, or "owner".
func (a FeeAccount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText refuses the addresses at which fees would be lost.
func (a *FeeAccount) UnmarshalText(text []byte) error {
	if *a = (FeeAccount{}); string(text) == ownerText {
		return nil
	}
	address, err := ledger.ParseAddress(string(text))
	if err == nil && (address.Reserved() || address == ledger.Address{}) {
		return fmt.Errorf("fees that went to %s would be lost; name an account whose key someone holds", address)
	}
	*a = FeeAccount(address)
	return err
}

// FeeAccounts has the validators whose fees do not go by the node's fee_account.
type FeeAccounts map[bls.PublicKey]FeeAccount

// FeeAccountsFile lies with the keys, so that it is backed up and restored with them.
func (h Home) FeeAccountsFile() string { return h.path("keys", "fee-accounts.json") }

// ReadFeeAccounts finds none in a home that lacks the file.
func (h Home) ReadFeeAccounts() (accounts FeeAccounts, _ error) {
	text, err := textfile.Read(h.FeeAccountsFile())
	if err == nil {
		err = json.Unmarshal(text, &accounts)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", h.FeeAccountsFile(), err)
	}
	return accounts, nil
}

// ChangeFeeAccounts saves what change makes of them. A running node or signer takes that up by itself.
func (h Home) ChangeFeeAccounts(change func(FeeAccounts)) error {
	release, err := h.lock("fee-accounts", fmt.Errorf("another command is changing the fee accounts in %s; try again", h))
	if err != nil {
		return err
	}
	defer release()
	before, err := h.ReadFeeAccounts()
	if err != nil {
		return err
	}
	accounts := FeeAccounts{}
	maps.Copy(accounts, before)
	change(accounts)
	text, err := json.MarshalIndent(accounts, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(h.FeeAccountsFile(), text, privateMode)
}
