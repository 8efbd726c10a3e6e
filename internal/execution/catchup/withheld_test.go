//go:build slow

package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A node holds twenty days of mined blocks, and has slept through the handoff. Its peer claims the whole gap, and serves a snapshot.
func TestANodeWithALongHistoryCatchesUpThoughTheGapIsWithheld(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for name, withheld := range map[string]bool{"control": false, "withheld": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				source, sleeper, final := sleepThroughTheHandoff(t)
				tamper(source, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
					if block := source.Block(wanted.Newest); withheld && block != nil && block.Header.Height < snapshotGapMin/2 {
						await.Sleep(ctx, 25*time.Second)
						return new(blockList), nil
					}
					return source.honest().blocks(ctx, wanted)
				})
				node, began := prepare(t, sleeper, Config{}, source.startServing()).start(), time.Now()
				for ; node.Follow(final, final) != nil; time.Sleep(10 * time.Second) {
					if time.Since(began) > 70*time.Minute {
						t.Fatalf("after 70 minutes its tip is at %d of %d", node.Status().Tip.Height, final.Header.Height)
					}
				}
				if lost := node.Status().HistoryFrom > 20; lost != withheld || lost && time.Since(began) < time.Hour {
					t.Errorf("after %v its history begins at %d", time.Since(began), node.Status().HistoryFrom)
				}
			})
		})
	}
}

func sleepThroughTheHandoff(t *testing.T) (source *engine, sleeper *chaintest.Node, final *ledger.Block) {
	const dayMs = 24 * 3600 * 1000
	net, settings := chaintest.NewNetwork(t), &network.Handoff{Threshold: 310} // The work of 22 blocks, a day apart.
	source = prepare(t, net.Node(settings, snapshotsEvery(1024)), Config{})
	sleeper = net.Node(settings, snapshotsEvery(1024), func(c *chain.Config) { c.Retention = 7 * 24 * time.Hour })
	final = source.GenesisBlock()
	for height := range 22 {
		net.NowMs.Add(dayMs)
		final = source.Make(ledger.KindWork, final, dayMs)
		if source.Take(final); height < 20 {
			sleeper.Take(final)
		}
	}
	net.NowMs.Add(dayMs)
	for range snapshotGapMin + 100 {
		final = source.Make(ledger.KindStaked, final, 2000)
		source.MustFollow(final, final)
	}
	return source, sleeper, final
}

// For over an hour its only peer is on the old rules, and offers a snapshot of that chain. The next has pruned the gap,
// and one that holds it comes a second later.
func TestANodeKeepsALongHistoryThoughItsFirstPeersAreOfNoUse(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		source, sleeper, final := sleepThroughTheHandoff(t)
		node, mined := prepare(t, sleeper, Config{}).start(), ledger.Ref{Height: 1100, Hash: wire.Hash{1}}
		_ = node.Follow(final, final)
		stranger(t, node, peers.Status{Head: mined, LastWork: mined, Snapshots: []ledger.Ref{{Height: 1024}}}, func(*engine) {})
		node.awaitPeers(1)
		time.Sleep(70 * time.Minute)

		jumped := peers.Status{
			Head: final.Header.Ref(), HistoryFrom: snapshotGapMin / 2, Digest: node.peers.Digest(),
			Snapshots: []ledger.Ref{source.Snapshots.Offered()[0].Ref()},
		}
		stranger(t, node, jumped, func(*engine) {})
		node.awaitPeers(2)
		time.Sleep(time.Second)
		prepare(t, source.Node, Config{}, node).startServing()
		p2ptest.Await(t, "it has gained on the chain", func() bool { return node.Status().Tip.Height > 500 })
		if from := node.Status().HistoryFrom; from > 20 {
			t.Errorf("its history begins at %d", from)
		}
	})
}
