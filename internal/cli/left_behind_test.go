package cli

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAnOverrideSaysThatTheNetworkMayHaveSwitchedAlready(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	const dir = home.Home("h")
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil {
		t.Fatal(err)
	}
	rules := network.DefaultRules()
	file.Handoff = &network.Handoff{Beacon: &network.Beacon{
		TimeMs: file.Genesis.TimeMs + 1, Rules: rules, Validators: []network.Validator{{Key: bls.GenerateKey().PublicKey(), Stake: rules.MinStake}},
	}}
	if err := home.WriteNetwork(dir.NetworkFile(), file); err != nil {
		t.Fatal(err)
	}
	serveOn(t, dir.APISocket(), func(string) any { return rest.Handoff{Phase: rest.PhaseWork, Warning: "the network has switched"} })
	if said := succeed(t, "handoff override --home h --threshold 0 --dry-run"); !strings.Contains(said, "LEFT BEHIND: the network has switched") {
		t.Error(said)
	}
}
