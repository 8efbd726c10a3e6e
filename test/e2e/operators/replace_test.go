//go:build e2e

package operators

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestNewValidatorsReplaceThoseWhoLeftAndRefundThemThoughTheyReturnMidway(t *testing.T) {
	const rules = "--slot 500ms --epoch-slots 4 --era-slots 8 --withdrawal-delay-slots 40"
	const draft = "network beacon-genesis --home %s --out second.json --depth 6 --start-in 12s " + rules
	w := newNetwork(t, 0.5, 0, 0.5, 0)
	first, leaver, newcomer, sleeper := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
	w.upgradeAll()
	w.startBeacon(rules, 1, 3)
	w.install(w.schedule("plan --at 48h"), w.nodes[1:]...)
	w.awaitEach("has closed some eras", func(h rest.Handoff) bool { return h.Consensus.FinalizedSlot > 24 }, w.nodes...)
	w.refused("--deserted", draft, first.home)

	w.stop(leaver.supervisor, syscall.SIGTERM)
	w.awaitEach("has stopped serving", func(h rest.Handoff) bool {
		return h.Sync.Syncing && h.Consensus.Slot > h.Consensus.FinalizedSlot+20
	}, first)
	w.run("handoff override --deserted --home %s --out deserted.json", first.home)
	w.install("deserted.json", sleeper, newcomer, first)
	w.awaitServing(first, newcomer)
	w.refused("withdrawal delay", draft, first.home)
	load := w.startLoad(first, newcomer)
	w.createValidators(newcomer, 2)
	w.run("validator deposit --home %s --key owner.key", newcomer.home)
	w.await("the delay has passed, and the deposits are buried", func() bool {
		stdout, _, _ := w.try(draft, first.home)
		return strings.Contains(stdout, "of 2 validators")
	})

	w.stop(sleeper.supervisor, syscall.SIGTERM)
	w.install("second.json", first, newcomer, sleeper)
	w.start(sleeper)
	w.start(leaver) // It has a quorum of the old genesis.
	w.must(os.Remove(filepath.Join(home.Home(first.home).ValidatorDir(), first.validators[0]+".json")))
	w.awaitReady(first, newcomer, sleeper)
	w.install(w.schedule("plan --at 5s"), newcomer, sleeper)
	w.awaitSettled(first, newcomer, sleeper)

	w.refused("not deserted", "network install second.json --home %s", leaver.home)
	w.install("deserted.json", leaver)
	w.refused("withdrawal delay", "network install second.json --home %s", leaver.home)
	w.await("its own delay has passed", func() bool {
		_, _, code := w.try("network install %s --home %s", home.Home(first.home).NetworkFile(), leaver.home)
		return code == 0
	})
	w.awaitSettled(w.nodes...)

	var paid []rest.Withdrawal
	for _, block := range load.finish(w.nodes...) {
		paid = append(paid, block.Withdrawals...)
	}
	if want := (rest.Withdrawal{Payer: ledger.StakingAccount, Payee: w.owner, Amount: 4 * stake}); !slices.Equal(paid, []rest.Withdrawal{want}) {
		t.Errorf("the staking account paid %+v", paid)
	}
	for _, n := range w.nodes {
		w.requireErasVerify(n)
		if strings.Contains(w.read(n.log()), "will be started again") {
			t.Errorf("a process of %s had to be restarted", n.home)
		}
	}
}

// requireErasVerify has a light client follow a node's eras from the network file.
func (w *network) requireErasVerify(n *node) {
	file, err := home.ReadNetwork(home.Home(n.home).NetworkFile())
	w.must(err)
	file.CheckpointLifetimeMs = 3_600_000 // The test's withdrawal delay is seconds.
	verifier, err := receipt.NewVerifier(receipt.Config{Network: file})
	w.must(err)
	w.must(verifier.CatchUp(w.Context(), client.Node{URL: n.URL}))
}
