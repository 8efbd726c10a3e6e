package consensus_test

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// feeWatcher is told who gets the fees of each block that a node publishes.
type feeWatcher struct {
	consensus.Outbox
	paid func(ledger.Address)
}

func (w feeWatcher) PublishBlock(block *beacon.Block) {
	if payload := block.Payload(); payload != nil {
		w.paid(payload.Header.FeeAccount)
	}
	w.Outbox.PublishBlock(block)
}

func TestFeesGoToTheFeeAccountOrElseTheOwnerAndNeverToTheZeroAddress(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		var proposed sync.Map
		for i, each := range []struct{ owner, setting, want ledger.Address }{
			{owner: ledger.Address{7}, want: ledger.Address{7}},
			{owner: ledger.Address{8}, setting: ledger.Address{9}, want: ledger.Address{9}},
			{want: ledger.BurnAccount},
		} {
			c.file.Handoff.Beacon.Validators[i].Owner, c.nodes[i].config.Settings.FeeAccount = each.owner, each.setting
			c.nodes[i].config.WrapOutbox = func(inner consensus.Outbox) consensus.Outbox {
				return feeWatcher{inner, func(got ledger.Address) {
					if proposed.Store(i, true); got != each.want {
						t.Errorf("node %d paid its fees to %s, want %s", i, got, each.want)
					}
				}}
			}
		}
		c.configure(*c.file.Handoff, c.nodes...)
		c.start(c.nodes...)
		for i := range c.nodes {
			p2ptest.Await(t, "each node proposes", func() bool { _, has := proposed.Load(i); return has })
		}
	})
}

// A change needs no restart, and a damaged file pays the owner. The name is short, since it is part of a socket's path.
func TestAKeysOwnFeeAccount(t *testing.T) {
	for _, remote := range []bool{false, true} {
		t.Run(fmt.Sprint("with a signer: ", remote), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c, owner, provider, chosen := newCluster(t, 1), ledger.Address{7}, ledger.Address{8}, ledger.Address{9}
				n, validator := c.nodes[0], &c.file.Handoff.Beacon.Validators[0]
				var lastPaid atomic.Value
				validator.Owner, n.config.Settings.FeeAccount = owner, provider
				n.config.WrapOutbox = func(inner consensus.Outbox) consensus.Outbox {
					return feeWatcher{inner, func(account ledger.Address) { lastPaid.Store(account) }}
				}
				c.configure(*c.file.Handoff, n)
				config := n.config
				if remote {
					n = c.front(&config)
					c.startSigner(config)
				} else {
					c.start(n)
				}
				awaitPaid := func(who string, want ledger.Address) {
					p2ptest.Await(t, who+" is paid", func() bool { return lastPaid.Load() == want })
				}
				awaitPaid("the node's account", provider)
				for _, step := range [][2]ledger.Address{{{}, owner}, {chosen, chosen}} {
					c.must(config.Home.ChangeFeeAccounts(func(a home.FeeAccounts) { a[validator.Key] = home.FeeAccount(step[0]) }))
					awaitPaid("the key's account", step[1])
				}
				c.must(os.WriteFile(config.Home.FeeAccountsFile(), []byte("{"), 0o600))
				awaitPaid("the owner", owner)
				c.await("the damage is reported", hasFault(rest.KeyUnreadable, "keys/fee-accounts.json"), n)
				c.must(os.Remove(config.Home.FeeAccountsFile()))
				awaitPaid("the node's account", provider)
			})
		})
	}
}
