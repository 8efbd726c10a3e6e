//go:build e2e

package operators

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestACustomerPaysADepositTwiceAndAnExitFromItsOwnWalletAndLosesOnlyTheFees(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5, 0)
	provider, customer := w.nodes[2], w.shopper
	w.upgradeAll()
	w.startBeacon("--epoch-slots 8 --withdrawal-delay-slots 8", 2, 2)
	w.install(w.schedule("plan --at 15s"), w.nodes[1:]...)
	w.awaitSettled(w.nodes...)

	key := w.createValidators(provider, 1)[0]
	pay := func(kind string, wallets ...string) {
		asked := ask[struct{ Requests []string }](w.shell, "validator %s --home %s --owner %s --validator %s", kind, provider.home, customer, key)
		if len(asked.Requests) != 1 {
			t.Fatalf("the %s gave the requests %v", kind, asked.Requests)
		}
		// On this network a checkpoint lasts only seconds, so the wallet trusts a node that is not the provider's.
		for _, folder := range wallets {
			w.run("validator pay %s --key shopper.key --payments %s --trust-node --node %s", asked.Requests[0], folder, w.nodes[0].URL)
		}
	}
	pay("deposit", "laptop", "laptop", "phone") // The second wallet does not know what the first has paid.
	w.await("the validator is the customer's", func() bool {
		answer := ask[struct{ Validators []admin.Validator }](w.shell, "validator status --home %s", provider.home)
		v := append(answer.Validators, admin.Validator{})[0]
		return v.SinceSlot > 0 && v.Owner == customer && v.Stake == stake
	})
	w.run("validator fees --home %s --validator %s --to %s", provider.home, key, w.owner) // Or they would blur the balance below.
	w.refused("can retire", "validator exit --home %s --key owner.key --validator %s", provider.home, key)
	pay("exit", "laptop")

	balance := func(address ledger.Address) ledger.Amount {
		account, _ := w.nodes[0].Account(t.Context(), address, rest.ViewFinalized)
		return account.Balance
	}
	w.await("all has come back but the fees of three transfers", func() bool {
		return balance(customer) == openingBalance-3 && balance(ledger.StakingAccount) == 4*stake
	})
}
