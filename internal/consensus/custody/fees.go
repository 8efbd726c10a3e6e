package custody

import (
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Fees says where the keys' fees go. It is immutable. Nil means that this is not known.
type Fees struct{ Accounts home.FeeAccounts }

// Account returns a key's fee account, given the node's. Zero stands for the key's owner, who is paid when in doubt,
// so that a damaged file does not give a customer's fees to the provider.
func (f *Fees) Account(key bls.PublicKey, ofNode ledger.Address) ledger.Address {
	if f == nil {
		return ledger.Address{}
	}
	if account, chosen := f.Accounts[key]; chosen {
		return ledger.Address(account)
	}
	return ofNode
}
