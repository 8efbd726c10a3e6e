//go:build e2e

package operators

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	stake = 1_000_000
	// forfeit is what one offender of seven loses: (1/7 − 1/10) / (1/3 − 1/10) of its stake.
	forfeit = stake * 9 / 49
)

func TestUnderLoadOneValidatorJoinsOneIsPaidOutAndOneIsSlashed(t *testing.T) {
	playComingsAndGoings(t, ledger.Version3)
}

func TestUnderLoadOneValidatorJoinsOneIsPaidOutAndOneThatSignsTwiceIsOnlyReported(t *testing.T) {
	playComingsAndGoings(t, ledger.NewestVersion)
}

func playComingsAndGoings(t *testing.T, version ledger.Version) {
	w := newNetwork(t, 0.25, 0.25, 0.25, 0.25, 0)
	first, careless, spare := w.nodes[0], w.nodes[3], w.nodes[4]
	w.upgradeAll()
	w.draftBeacon("--epoch-slots 8 --withdrawal-delay-slots 8", 2, 2, 2, 1)
	draft, err := home.ReadNetwork(w.path("beacon.json"))
	w.must(err)
	draft.Beacon().FirstVersion = version.Number()
	w.must(home.WriteNetwork(w.path("beacon.json"), draft))
	w.run("network sign beacon.json --key network.key")
	w.install("beacon.json", w.nodes...)
	w.awaitReady(w.nodes...)
	w.install(w.schedule("plan --at 15s"), w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
	load := w.startLoad(w.nodes...)

	joiner, leaver, cheat := w.createValidators(first, 1)[0], w.nodes[1].validators[0], careless.validators[0]
	w.refused("too little", "validator deposit --home %s --key owner.key --amount %d", first.home, 2*openingBalance)
	w.run("validator deposit --home %s --key owner.key", first.home)
	w.refused("can retire", "validator exit --home %s --key shopper.key --validator %s", w.nodes[1].home, leaver)
	w.run("validator exit --home %s --key owner.key --validator %s", w.nodes[1].home, leaver)
	w.awaitFault(w.nodes[1], rest.KeyExiting)
	w.signBothWays(careless, w.nodes[2])

	status := func(key string) admin.Validator {
		answer := ask[struct{ Validators []admin.Validator }](w.shell, "validator status --home %s --validator %s", first.home, key)
		return append(answer.Validators, admin.Validator{})[0]
	}
	gone, want := []string{leaver}, []rest.Withdrawal{{Payer: ledger.StakingAccount, Payee: w.owner, Amount: stake}}
	if version.SlashesOnlyForks() {
		w.await("the node that was handed its votes reports the cheat", func() bool {
			answer := ask[struct{ Validators []admin.Validator }](w.shell, "validator status --home %s --validator %s", w.nodes[2].home, cheat)
			return answer.Validators[0].SignedTwice
		})
	} else {
		w.awaitFault(careless, rest.KeySlashed)
		w.await("the cheat is slashed", func() bool { v := status(cheat); return v.Slashed && v.Forfeit == forfeit })
		gone, want = append(gone, cheat), append(want,
			rest.Withdrawal{Payer: ledger.StakingAccount, Payee: w.owner, Amount: stake - forfeit},
			rest.Withdrawal{Payer: ledger.StakingAccount, Payee: ledger.BurnAccount, Amount: forfeit})
	}
	w.await("the joiner votes", func() bool { v := status(joiner); return v.Stage == "active" && v.Online && v.Hosted })
	w.run("validator status --home %s", first.home)
	w.await("the list shows blocks, votes and earnings", func() bool {
		list := ask[struct{ Validators []admin.Validator }](w.shell, "validator list --home %s", first.home)
		return slices.ContainsFunc(list.Validators, func(v admin.Validator) bool {
			return v.Score != nil && v.Score.Blocks > 0 && v.Score.SlotsVoted > 0 && v.Score.Earned > 0
		})
	})

	mover := w.nodes[2].validators[0]
	w.must(os.WriteFile(w.path("move.password"), []byte("for the move"), 0o600))
	w.run("validator export --home %s --validator %s --out moved.json --password-file move.password", w.nodes[2].home, mover)
	w.run("validator import moved.json --home %s --password-file move.password", spare.home)
	w.await("the moved key votes from its new home", func() bool {
		list := ask[struct{ Validators []admin.Validator }](w.shell, "validator list --home %s", spare.home)
		return list.Validators[0].Score != nil && list.Validators[0].Score.SlotsVoted > 0 && !list.Validators[0].Slashed
	})
	for _, key := range gone {
		w.await("those who left are forgotten", func() bool { return status(key).Stage == operator.StageUnregistered })
	}
	w.await("only those who remain have stake", func() bool {
		account, _ := first.Account(t.Context(), ledger.StakingAccount, rest.ViewFinalized)
		return account.Balance == ledger.Amount(8-len(gone))*stake
	})

	var paid []rest.Withdrawal
	earners := map[ledger.Address]bool{}
	for _, block := range load.finish(w.nodes...) {
		paid = append(paid, block.Withdrawals...)
		earners[block.FeeAccount] = earners[block.FeeAccount] || block.Kind == rest.KindStaked && len(block.Transfers) > 0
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

// signBothWays hands a node two votes that a validator of the first set could not both have cast.
func (w *network) signBothWays(owner *node, witness *node) {
	dir := home.Home(owner.home)
	file, err := home.ReadNetwork(dir.NetworkFile())
	w.must(err)
	password, err := dir.Password()
	w.must(err)
	secrets, err := keystore.Load(dir.ValidatorDir(), password)
	w.must(err)
	state, err := registry.Genesis(file.Beacon())
	w.must(err)
	var evidence admin.Evidence
	for _, block := range []wire.Hash{{1}, {2}} {
		statement := beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Round: 1}, Slot: 1, Block: block}
		root := statement.Root(beacon.NewID(file.ChainID(), file.Beacon()))
		evidence.Votes = append(evidence.Votes, beacon.Vote{
			Statement: statement, Signature: secrets[0].Sign(root[:]),
			Signers: state.Current().Pick([]bls.PublicKey{secrets[0].PublicKey()}),
		})
	}
	body, err := json.Marshal(evidence)
	w.must(err)
	settings, err := home.Home(witness.home).ReadSettings()
	w.must(err)
	url := "http://" + settings.Consensus.AdminListen + "/v1/evidence"
	request, err := http.NewRequestWithContext(w.Context(), http.MethodPost, url, bytes.NewReader(body))
	w.must(err)
	response, err := http.DefaultClient.Do(request)
	w.must(err)
	defer response.Body.Close()
	if want := map[bool]int{false: http.StatusAccepted, true: http.StatusConflict}[state.Current().Version.SlashesOnlyForks()]; response.StatusCode != want {
		w.Fatalf("the evidence was answered with %s", response.Status)
	}
}

// awaitFault waits until `status` fails for a fault of a node's keys.
func (w *network) awaitFault(n *node, fault string) {
	w.await("status says "+fault, func() bool {
		stdout, _, code := w.try("status --home %s", n.home)
		return code == 2 && strings.Contains(stdout, strings.ToUpper(fault))
	})
}
