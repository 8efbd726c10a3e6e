package catchup

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Such a claim is never pursued, so no proof of it would ever fail.
func TestAClaimOfMoreWorkThanAHeldBlockHasKeepsAFreshHeadBackOnlyForAWhile(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		node := net.Node(nil)
		head := chaintest.Last(node.Extend(ledger.KindWork, node.GenesisBlock(), 5))
		justMined(net, head)
		f, liars := newFollower(prepare(t, node, Config{}).startServing().syncer), freshSurvey().add(3, true, 99).peers
		for i := range liars {
			liars[i].LastWork = head.Header.Ref()
		}
		f.doubt(liars)
		time.Sleep(examineWithin)
		if doubt := f.doubt(liars); doubt != "" {
			t.Error(doubt)
		}
	})
}

// The node's one chosen peer is honest, and on the old rules. Its chain may have more work, but lacks the deposit block.
func TestAPeerOnAForkBelowTheDepositBlockKeepsAFreshHeadBackOnlyForAWhile(t *testing.T) {
	for name, forked := range map[string]int{"lighter": 10, "heavier": 40} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				net := chaintest.NewNetwork(t)
				upgraded, legacy := net.Node(&network.Handoff{}), net.Node(nil)
				mined := upgraded.Extend(ledger.KindWork, upgraded.GenesisBlock(), 30)
				beacon := &network.Beacon{Rules: network.DefaultRules(), DepositBlock: mined[19].Header.Ref(), TimeMs: 2 * chaintest.GenesisMs}
				if err := upgraded.SetSettings(&network.Handoff{Beacon: beacon}); err != nil {
					t.Fatal(err)
				}
				for fork := legacy.GenesisBlock(); int(fork.Header.Height) < forked; {
					fork = legacy.Make(ledger.KindWork, fork, chaintest.BlockTimeMs/2)
				}
				justMined(net, chaintest.Last(mined))
				node := start(t, upgraded, prepare(t, legacy, Config{}).startServing())
				time.Sleep(2 * time.Minute)
				if why := node.Status().Syncing; !why.IsZero() {
					t.Error(why.Text)
				}
			})
		})
	}
}
