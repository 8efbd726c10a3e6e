//go:build e2e

package operators

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Two fifths of the depositors switch their nodes off before the beacon genesis, so it cannot finalize, and no day can be planned.
func TestTheBeaconGenesisIsDrawnAgainWithoutAbsentDepositorsAndTheRestStakeNothingMore(t *testing.T) {
	const draft = "network beacon-genesis --home %s --out %s --depth 6 --start-in 0s" // So every node joins the new chain late.
	w := newNetwork(t, 0.5, 0.5, 0, 0)
	faithful, first, absent := w.nodes[:3], w.nodes[0], w.nodes[3]
	w.upgradeAll()
	w.draftBeacon("--slot 500ms --epoch-slots 4", 1, 1, 1, 2)
	w.stop(absent.supervisor, syscall.SIGTERM)
	w.install("beacon.json", faithful...)
	w.awaitEach("is stalled at the genesis", func(h rest.Handoff) bool { return h.Consensus != nil && h.Consensus.Slot > 10 }, faithful...)
	w.refused("draws it again", "handoff plan --home %s --at 10s --dry-run", first.home)

	for _, n := range faithful {
		w.await("all who are there are heard", func() bool {
			return beacon.Bitmap(ask[rest.RollCall](w.shell, "handoff roll-call --home %s", n.home).Heard.Validators).Count() == 3
		})
	}
	if said := w.run(draft, first.home, "second.json"); !strings.Contains(said, "leaves out 2 validators, with 40.0%") {
		t.Fatalf("the draft says: %s", said)
	}
	w.install("second.json", faithful...)
	w.awaitReady(faithful...)
	load := w.startLoad(faithful...)

	// Signers cannot be rid of those who are there, as by a least stake that only their friend has.
	w.createValidators(first, 1)
	w.run("validator deposit --home %s --key owner.key --amount %d", first.home, 2*stake)
	w.await("the friend's deposit is buried", func() bool {
		_, _, code := w.try(draft+" --min-stake %d", first.home, "friends.json", 2*stake)
		return code == 0
	})
	w.await("the second genesis's validators are heard", func() bool {
		call := ask[rest.RollCall](w.shell, "handoff roll-call --home %s", faithful[1].home)
		return call.Validators == 3 && beacon.Bitmap(call.Heard.Validators).Count() == 3
	})
	w.refused("has heard in the last day", "network install friends.json --home %s", faithful[1].home)

	w.await("a day is planned, in a file that overrules theirs", func() bool {
		_, _, code := w.try("handoff plan --at 5s --sequence 9 --home %s", first.home)
		return code == 0
	})
	day := home.Home(first.home).NetworkFile()
	w.refused("a day has been planned", draft, first.home, "third.json")
	w.install(day, faithful[1:]...)
	w.awaitSettled(faithful...)

	w.install(day, absent) // It has never had a beacon genesis.
	w.start(absent)
	w.awaitSettled(w.nodes...)
	var paid []rest.Withdrawal
	for _, block := range load.finish(w.nodes...) {
		paid = append(paid, block.Withdrawals...)
	}
	if want := (rest.Withdrawal{Payer: ledger.StakingAccount, Payee: w.owner, Amount: 2 * stake}); !slices.Equal(paid, []rest.Withdrawal{want}) {
		t.Errorf("the staking account paid %+v", paid)
	}
	for n, want := range map[*node]string{faithful[2]: "active", absent: "unregistered"} {
		if got := ask[struct{ Validators []admin.Validator }](w.shell, "validator status --home %s", n.home).Validators; len(got) == 0 || got[0].Stage != want {
			t.Errorf("the validators of %s are %+v, want %s", n.home, got, want)
		}
	}
	w.requireErasVerify(first)
}

// The signers add so many newcomers that one founder is a quorum with them, and give the new genesis to that one alone.
func TestNoDayIsPlannedOnARedrawnGenesisWhileAQuorumStaysOnTheFirst(t *testing.T) {
	const rules, plan = "--slot 500ms --epoch-slots 4", "handoff plan --at 30s --home %s --out day.json"
	w := newNetwork(t, 0.5, 0.5, 0)
	first := w.nodes[0]
	w.upgradeAll()
	w.startBeacon(rules, 1, 1, 1)
	w.createValidators(first, 9)
	w.run("validator deposit --home %s --key owner.key", first.home)
	w.await("the newcomers' deposits are buried", func() bool {
		stdout, _, _ := w.try("network beacon-genesis --home %s --out second.json --depth 6 --start-in 0s %s", first.home, rules)
		return strings.Contains(stdout, "of 12 validators")
	})
	w.awaitEach("hears all the founders", func(h rest.Handoff) bool { return h.Consensus.OnlineStake == 3*stake }, first)
	w.install("second.json", first)
	w.await("nothing else stands in the way of a plan", func() bool {
		_, _, code := w.try(plan, first.home)
		return code == 0
	})
	w.refused("could still hand off", "network install day.json --home %s", first.home)

	w.install("second.json", w.nodes[1:]...)
	w.await("the founders have consented", func() bool {
		_, _, code := w.try("network install day.json --home %s", first.home)
		return code == 0
	})
	w.install("day.json", w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
}
