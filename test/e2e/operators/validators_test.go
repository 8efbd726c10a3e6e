//go:build e2e

package operators

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const stake = 1_000_000

// The cheat is no attacker, but the commonest mistake: one key running on two nodes.
func TestUnderLoadOneValidatorJoinsOneIsPaidOutAndOneIsSlashed(t *testing.T) {
	w := newNetwork(t, 0.25, 0.25, 0.25, 0.25, 0)
	first, careless, spare := w.nodes[0], w.nodes[3], w.nodes[4]
	w.upgradeAll()
	w.startBeacon("--epoch-slots 8 --withdrawal-delay-slots 8", 2, 2, 2, 1)
	w.install(w.schedule("plan --at 15s"), w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
	load := w.startLoad(w.nodes...)

	joiner, leaver, cheat := w.createValidators(first, 1)[0], w.nodes[1].validators[0], careless.validators[0]
	w.refused("too little", "validator deposit --home %s --key owner.key --amount %d", first.home, 2*openingBalance)
	w.run("validator deposit --home %s --key owner.key", first.home)
	w.refused("can retire", "validator exit --home %s --key shopper.key --validator %s", w.nodes[1].home, leaver)
	w.run("validator exit --home %s --key owner.key --validator %s", w.nodes[1].home, leaver)
	w.copyKeys(home.Home(careless.home), home.Home(spare.home))

	status := func(key string) admin.Validator {
		answer := ask[struct{ Validators []admin.Validator }](w.shell, "validator status --home %s --validator %s", first.home, key)
		return append(answer.Validators, admin.Validator{})[0]
	}
	w.await("the cheat is slashed", func() bool { return status(cheat).Slashed })
	w.await("the joiner votes", func() bool { v := status(joiner); return v.Stage == "active" && v.Online && v.Hosted })
	w.run("validator status --home %s", first.home)
	for _, key := range []string{leaver, cheat} {
		w.await("those who left are forgotten", func() bool { return status(key).Stage == operator.StageUnregistered })
	}
	w.await("only the six who remain have stake", func() bool {
		account, _ := first.Account(t.Context(), ledger.StakingAccount, rest.ViewFinalized)
		return account.Balance == 6*stake
	})

	var paid []rest.Withdrawal
	earners := map[ledger.Address]bool{}
	for _, block := range load.finish(w.nodes...) {
		paid = append(paid, block.Withdrawals...)
		earners[block.FeeAccount] = earners[block.FeeAccount] || block.Kind == rest.KindStaked && len(block.Transfers) > 0
	}
	want := []rest.Withdrawal{
		{Payer: ledger.StakingAccount, Payee: w.owner, Amount: stake},
		{Payer: ledger.StakingAccount, Payee: ledger.BurnAccount, Amount: stake},
	}
	if len(paid) != len(want) || slices.ContainsFunc(want, func(one rest.Withdrawal) bool { return !slices.Contains(paid, one) }) {
		t.Errorf("the staking account paid %+v", paid)
	}
	if !earners[first.feeAccount] {
		t.Error("no fee of a staked block went to the first node's fee account")
	}
	if load.longestWait > pauseMax {
		t.Errorf("a transfer waited %v", load.longestWait)
	}
	if log := w.read(first.log()); strings.Contains(log, "will be started again") {
		t.Error("a process had to be restarted to take a key")
	}
}

func (w *network) copyKeys(from, to home.Home) {
	w.must(home.WriteFile(to.PasswordFile(), []byte(w.read(from.PasswordFile())), 0o600))
	w.must(os.CopyFS(to.ValidatorDir(), os.DirFS(from.ValidatorDir())))
}
