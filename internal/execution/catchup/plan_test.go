package catchup

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestANodeOnAHeavierForkBelowTheDepositBlockFetchesTheLighterChainThroughIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		source := net.Node(&network.Handoff{})
		honest := source.Extend(ledger.KindWork, source.GenesisBlock(), 240)
		settings := &network.Handoff{Beacon: &network.Beacon{Rules: network.DefaultRules(), DepositBlock: honest[199].Header.Ref()}}
		if err := source.SetSettings(settings); err != nil {
			t.Fatal(err)
		}
		// Blocks that come at once raise the difficulty, so the fork is far the heavier while it is still short.
		misled := net.Node(settings)
		for fork := misled.GenesisBlock(); fork.Header.Height < 150; {
			fork = misled.Make(ledger.KindWork, fork, 1)
		}
		tip := chaintest.Last(honest).Header
		if misled.Head().TotalWork < 2*tip.TotalWork {
			t.Fatal("the fork is too light to show anything")
		}
		node := start(t, misled, start(t, source))
		p2ptest.Await(t, "it has the honest chain", func() bool { return node.Head() == tip })
	})
}

func TestANodeThatMissedThePlanNeedsTheLeaseOnceItsChosenPeersHaveSettled(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		unarmed := &network.Handoff{Beacon: &network.Beacon{Rules: network.DefaultRules()}}
		source := net.Node(&network.Handoff{})
		deposit := source.Mine(source.GenesisBlock())
		unarmed.Beacon.DepositBlock = deposit.Header.Ref()
		armed := chaintest.ThresholdAt(3)
		armed.Beacon = unarmed.Beacon
		if err := source.SetSettings(armed); err != nil {
			t.Fatal(err)
		}
		terminal := source.Mine(source.Mine(deposit))
		payload := source.Propose(terminal)
		justMined(net, terminal)
		missed := start(t, net.Node(unarmed), start(t, source))
		missed.awaitHead(terminal)
		missed.awaitSyncing("does not vouch for the head") // Whatever its peers say.

		source.MustFollow(payload, payload)
		missed.awaitSyncing("larchmont network install")
		// That was only its peers' word, and the consensus layer overrules it.
		missed.MustFollow(nil, nil)
		missed.awaitServing()
	})
}

func TestANodeOnTheOldRulesServesNoHeadOnceItsChosenPeersHaveHandedOffAndStillTakesTransfers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		source := net.Node(chaintest.ThresholdAt(3))
		terminal := chaintest.Last(source.Extend(ledger.KindWork, source.GenesisBlock(), 3))
		payload := source.Propose(terminal)
		justMined(net, terminal)
		legacy := start(t, net.Node(nil), start(t, source))
		legacy.awaitHead(terminal)
		legacy.awaitServing()

		source.MustFollow(payload, payload)
		legacy.awaitSyncing("on the old rules")
		if _, err := legacy.TransferStatus(wire.Hash{1}, net.NowMs.Load()+1000); err != nil {
			t.Errorf("it would refuse a transfer: %v", err)
		}
	})
}

// With too little stake online nothing is notarized, so the node's consensus layer never halts, and no peer settles.
func TestALeaseInAStallDoesNotVouchForAMinedHeadAmongPeersThatHaveHandedOff(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		source := net.Node(&network.Handoff{})
		deposit := source.Mine(source.GenesisBlock())
		beacon := &network.Beacon{Rules: network.DefaultRules(), DepositBlock: deposit.Header.Ref()}
		if err := source.SetSettings(&network.Handoff{Beacon: beacon, Threshold: chaintest.ThresholdAt(3).Threshold}); err != nil {
			t.Fatal(err)
		}
		terminal := source.Mine(source.Mine(deposit))
		payload := source.Propose(terminal)
		justMined(net, terminal)
		missed := start(t, net.Node(&network.Handoff{Beacon: beacon}), start(t, source))
		missed.awaitHead(terminal)
		serves := func(stalled bool) bool {
			choice := engineapi.ForkChoice{LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, Stalled: stalled}
			return missed.Choose(t.Context(), choice) == nil && missed.Status().Syncing.IsZero()
		}
		p2ptest.Await(t, "it serves, since a stall alone does not stop it so far from a handoff", func() bool { return serves(true) })

		source.MustFollow(payload, nil)
		p2ptest.Await(t, "it stops serving", func() bool { return !serves(true) })
		missed.awaitSyncing("larchmont network install")
		if !serves(false) {
			t.Fatal("its peers' word stops it, though a quorum is notarizing empty blocks")
		}
	})
}

// Settled peers stand level with its terminal block for ever, and must not be taken to vouch for it.
func TestANodeWithNoBeaconGenesisStopsServingOnceItsChosenPeersHaveSettled(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		source := net.Node(chaintest.ThresholdAt(3))
		terminal := source.Mine(source.Mine(source.Mine(source.GenesisBlock())))
		payload := source.Propose(terminal)
		justMined(net, terminal)
		missed := start(t, net.Node(&network.Handoff{}), start(t, source))
		missed.awaitHead(terminal)
		missed.awaitServing()

		source.MustFollow(payload, payload)
		missed.awaitSyncing("larchmont network install")
	})
}

// Miners who missed the same file go on to the node's own threshold. Its beacon head is then the last empty block, which
// is older than that terminal block, so nothing but its peers shows that validators have another plan.
func TestALeaseInAStallDoesNotVouchForTheNodesOwnTerminalBlockAmongPeersThatEndedOnAnother(t *testing.T) {
	for name, laterBy := range map[string]int{"the same plan": 0, "a later plan": 2} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				net := chaintest.NewNetwork(t)
				miner := net.Node(&network.Handoff{})
				mined := miner.Extend(ledger.KindWork, miner.GenesisBlock(), 5)
				endingAt := func(last int) *chaintest.Node {
					beacon := &network.Beacon{Rules: network.DefaultRules(), DepositBlock: mined[0].Header.Ref()}
					node := net.Node(&network.Handoff{Beacon: beacon, Threshold: mined[last].Header.TotalWork})
					node.Take(mined[:last+1]...)
					return node
				}
				source, own := endingAt(2), mined[2+laterBy]
				justMined(net, own)
				payload := source.Propose(mined[2])
				node := start(t, endingAt(2+laterBy), start(t, source))
				serves := func(stalled bool) bool {
					choice := engineapi.ForkChoice{LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, Stalled: stalled}
					return node.Choose(t.Context(), choice) == nil && node.Status().Syncing.IsZero()
				}
				if !serves(false) || serves(true) {
					t.Fatal("it must serve its terminal block with a quorum, and not without")
				}
				source.MustFollow(payload, nil)
				time.Sleep(time.Minute)
				if serves(true) {
					t.Fatal("it serves in a stall")
				}
			})
		})
	}
}
