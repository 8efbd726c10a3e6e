package catchup

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// These are the cases of Ethereum's switch that need a network.

func TestCase04APeersChainGoesPastTheThresholdAndTheHeadStays(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(100)
		legacy := start(t, network.Node(nil))
		mined := legacy.Extend(ledger.KindWork, legacy.GenesisBlock(), 200)
		terminal := mined[99]
		near := start(t, network.Node(settings), legacy)
		near.awaitHead(terminal)

		// Gossip is judged in turn by its first receiver, so a later rival shows that
		// the shadow blocks before it have been dealt with.
		for _, shadow := range []*ledger.Block{mined[100], legacy.Mine(chaintest.Last(mined))} {
			if err := legacy.peers.Publish(t.Context(), shadow); err != nil {
				t.Fatal(err)
			}
		}
		p2ptest.Await(t, "a rival mined on the old rules arrives", func() bool {
			if err := legacy.peers.Publish(t.Context(), legacy.Mine(mined[98])); err != nil {
				t.Fatal(err)
			}
			return len(near.Terminals()) > 1
		})
		near.WantHead(terminal)
		if near.Has(mined[100].Header.Hash()) {
			t.Error("stored a child of the terminal block")
		}
		if census := near.peers.Census(); near.host.Banned(legacy.host.ID()) || census.Legacy != 1 {
			t.Errorf("did not keep the legacy peer: %+v", census)
		}

		// What it passes on ends at the terminal block, even to a node that would take more.
		legacy.stop()
		far := start(t, network.Node(nil), near)
		far.awaitHead(terminal)
	})
}

func TestCase05FiveSiblingTerminalBlocksAreAllRelayedAndEachTakesAPayload(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(4)
		maker := network.Node(settings)
		trunk := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 3)
		var engines []*engine
		for range 5 {
			engines = append(engines, start(t, replay(network.Node(settings), trunk), engines[:min(1, len(engines))]...))
		}
		var payloads []*ledger.Block
		for i, e := range engines {
			rival := maker.Mine(trunk[2], network.Pay(0, network.Address(1), ledger.Amount(i+1)))
			payloads = append(payloads, maker.Propose(rival))
			e.Take(rival)
			if err := e.peers.Publish(t.Context(), rival); err != nil {
				t.Fatal(err)
			}
		}
		// The last one missed the gossip altogether.
		for _, e := range append(engines, start(t, network.Node(settings), engines[4])) {
			p2ptest.Await(t, "it holds all five", func() bool { return len(e.Terminals()) == 5 })
			e.Take(payloads...)
		}
	})
}

func TestCase06NodesFarBehindSyncThroughTheTransition(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const mined, payloads = 1030, 510
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(mined)
		source := network.Node(settings)
		blocks := history(source, mined, payloads)
		first := start(t, source)
		for name, held := range map[string]int{"fresh": 0, "1,024 work blocks behind": mined - 1024, "500 payloads behind": mined + payloads - 500} {
			behind := start(t, replay(network.Node(settings), blocks[:held]), first)
			behind.awaitFinal(chaintest.Last(blocks))
			if status := behind.Status(); *status.Terminal != blocks[mined-1].Header || status.HistoryFrom != 0 {
				t.Errorf("%s: settled on %s, with history from %d", name, status.Terminal.Ref(), status.HistoryFrom)
			}
		}
	})
}

func TestCase16APeerWithAnotherThresholdIsCountedAndKept(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		ours := start(t, network.Node(chaintest.ThresholdAt(5)))
		other := network.Node(chaintest.ThresholdAt(3))
		blocks := history(other, 3, 4)
		theirs := start(t, other, ours)
		ours.awaitHead(blocks[2])
		differing := ours.peers.Census().Differing
		if !slices.ContainsFunc(differing, func(p peers.Peer) bool { return p.ID == theirs.host.ID() }) || ours.Has(blocks[3].Header.Hash()) {
			t.Fatalf("%d peers differ, and it holds their payload: %t", len(differing), ours.Has(blocks[3].Header.Hash()))
		}
	})
}
