package execution

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAStartRefusesAFileThatLeavesTheBeaconChainAsARunningNodeDoes(t *testing.T) {
	beaconAt := func(timeMs uint64) *network.Handoff {
		return &network.Handoff{Beacon: &network.Beacon{
			TimeMs: timeMs, Rules: network.DefaultRules(), Validators: []network.Validator{{Stake: ledger.DepositMin}},
			DepositBlock: ledger.Ref{Height: 5, Hash: wire.Hash{1}},
		}}
	}
	for name, section := range map[string]*network.Handoff{"the old rules": nil, "no genesis": {}, "another genesis": beaconAt(2)} {
		file := testNetwork()
		file.Handoff = beaconAt(1)
		config := testConfig(t, networktest.Sign(file))
		next := file.Next()
		next.Handoff = section
		if err := errors.Join(BuildGenesis(t.Context(), config), home.WriteNetwork(config.Home.NetworkFile(), networktest.SignedBy(next, 0))); err != nil {
			t.Fatal(err)
		}
		if err := BuildGenesis(t.Context(), config); err == nil || !strings.Contains(err.Error(), "network install "+file.Revision().Name()) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
