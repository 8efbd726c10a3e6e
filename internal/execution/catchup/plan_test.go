package catchup

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestANodeOnAHeavierForkBelowTheDepositBlockFetchesTheLighterChainThroughIt(t *testing.T) {
	t.Parallel()
	net := chaintest.NewNetwork(t)
	source := net.Node(&network.Handoff{})
	honest := source.Extend(ledger.KindWork, source.GenesisBlock(), 120)
	settings := &network.Handoff{Beacon: &network.Beacon{Rules: network.DefaultRules(), DepositBlock: honest[99].Header.Ref()}}
	if err := source.SetSettings(settings); err != nil {
		t.Fatal(err)
	}
	// Blocks that come at once raise the difficulty, so the fork is far the heavier while it is still short.
	misled := net.Node(settings)
	for fork := misled.GenesisBlock(); fork.Header.Height < 70; {
		fork = misled.Make(ledger.KindWork, fork, 1)
	}
	tip := chaintest.Last(honest).Header
	if misled.Head().TotalWork < 2*tip.TotalWork {
		t.Fatal("the fork is too light to show anything")
	}
	node := start(t, misled, start(t, source))
	p2ptest.Await(t, "it has the honest chain", func() bool { return node.Head() == tip })
}
