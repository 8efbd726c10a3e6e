package catchup

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestServingIsRaisedByTheChainsGrowthAndFallsBackWhenThatStops(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		node := network.Node(nil)
		// Each block has one transfer, and comes a second after its parent.
		head := chaintest.Last(node.Extend(ledger.KindWork, node.GenesisBlock(), 2*growthBlocks))
		if justMined(network, head); growth(node.Chain) != transferBytes {
			t.Errorf("%.0f bytes a second, want %d", growth(node.Chain), transferBytes)
		}
		if network.NowMs.Add(ledger.LifetimeMaxMs); growth(node.Chain) > 1 {
			t.Errorf("%.0f bytes a second, an hour after the last block", growth(node.Chain))
		}
	})
}
