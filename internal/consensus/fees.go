package consensus

import (
	"io/fs"
	"os"

	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const unreadableFeesRemedy = "mend or restore that file, which the node reads again by itself; until then each key's fees go to its owner"

// feeAccount returns zero for the key's owner. The choice lies where the keys do, so all of a signer's nodes pay alike.
func (n *node) feeAccount(key bls.PublicKey) ledger.Address {
	fees := n.keyring.fees.Load()
	if n.session != nil {
		fees = n.session.Fees()
	}
	return fees.Account(key, n.Settings.FeeAccount)
}

// readFees reads the home's fee accounts, unless their file is as it was. It returns the file as it is now.
func (p *process) readFees(was fs.FileInfo) fs.FileInfo {
	k := &p.keyring
	is, _ := os.Stat(p.Home.FeeAccountsFile()) // Reading meets the same error.
	same := was == is || os.SameFile(was, is) && was.ModTime().Equal(is.ModTime())
	if same && k.fees.Load() != nil {
		return is
	}
	accounts, err := p.Home.ReadFeeAccounts()
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.fees.Store(&custody.Fees{Accounts: accounts})
	} else if k.fees.Store(nil); k.unreadableFees == nil {
		p.Logger.Error("cannot read the fee accounts; "+unreadableFeesRemedy, "why", err)
	}
	k.unreadableFees = err
	return is
}
