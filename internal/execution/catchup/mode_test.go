package catchup

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// At 3,200 nodes a few engines took a snapshot of 2 GB to cross 300 blocks.
func TestANodeThatIsNearReplaysThoughNoPeerHasYetSaidThatItIsPastTheHandoff(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(70)
		source := network.Node(settings, snapshotsEvery(32))
		terminal := chaintest.Last(history(source, 70, 0))
		peer := prepare(t, source, Config{}) // Its status stays as it is now, and offers the snapshot at 32.
		final := source.Propose(terminal)
		source.MustFollow(final, final)

		node := prepare(t, network.Node(settings, snapshotsEvery(32)), Config{}, peer.run(peer.host.Run))
		_ = node.Follow(final, final)
		node.start().awaitFinal(final)
		if _, _, err := node.BalanceAt(1, network.Address(0)); err != nil || len(node.peers.All()[0].Snapshots) == 0 {
			t.Fatalf("it did not execute the first block (%v), or no snapshot was on offer", err)
		}
	})
}

// prunedSource has seven hours of payloads, of which it keeps the last three or so.
func prunedSource(t *testing.T, network *chaintest.Network, midway func(*chaintest.Node, *ledger.Block)) (*chaintest.Node, *ledger.Block) {
	source := network.Node(chaintest.ThresholdAt(2), snapshotsEvery(32), func(c *chain.Config) { c.Retention = 1 })
	final := chaintest.Last(history(source, 2, 1))
	for i := range 420 {
		final = source.Make(ledger.KindStaked, final, 60_000)
		if source.MustFollow(final, final); i == 100 {
			midway(source, final)
		}
	}
	if err := source.Upkeep(); err != nil || source.Status().HistoryFrom == 0 {
		t.Fatalf("nothing was pruned (%v)", err)
	}
	return source, final
}

func TestANodeThatIsNearTakesASnapshotOnceItsPeersHavePrunedWhatItNeeds(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		source, final := prunedSource(t, network, func(*chaintest.Node, *ledger.Block) {})
		node := prepare(t, network.Node(chaintest.ThresholdAt(2), snapshotsEvery(32)), Config{}, prepare(t, source, Config{}).startServing())
		_ = node.Follow(final, final)
		node.start().awaitFinal(final)
	})
}

func TestANodeWhoseSnapshotsHourHasSinceBeenPrunedTakesAnother(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		node := prepare(t, network.Node(chaintest.ThresholdAt(2), snapshotsEvery(32)), Config{})
		source, final := prunedSource(t, network, func(source *chaintest.Node, final *ledger.Block) {
			early := prepare(t, source, Config{}, node.startServing()).startServing()
			defer early.stop()
			node.awaitPeers(1)
			if err := node.syncer.takeSnapshot(t.Context(), &final.Header, false, never); err != nil {
				t.Fatal(err)
			}
		})
		node.awaitPeers(0)
		prepare(t, source, Config{}, node).startServing()
		node.awaitPeers(1)
		_ = node.Follow(final, final)

		d := newSyncTasks(node.syncer)
		for tries := 0; ; tries++ {
			wanted := node.Wanted()
			duty := d.next(&wanted)
			if duty == nil {
				break
			}
			if err := duty(t.Context()); tries > 2*fruitlessAfterJumpMax {
				t.Fatalf("it is stuck: %v", err)
			}
			d.mode.fruitless *= 8 // As if time had passed.
		}
		node.WantHead(final)
	})
}

// halfFetched returns a node that holds one chunk of the snapshot at 32, the peer that lent it, and a
// chain that has since moved on so far that others no longer keep that snapshot.
func halfFetched(t *testing.T) (node *engine, lender, other *chaintest.Node, final *ledger.Block) {
	network, settings := crowdedNetwork(t), chaintest.ThresholdAt(10)
	lender = network.Node(settings, snapshotsEvery(32))
	blocks := history(lender, 10, 30)
	other, final = replay(network.Node(settings, snapshotsEvery(32)), blocks), chaintest.Last(blocks)
	node = prepare(t, network.Node(settings, snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 32})
	begun := blocks[31].Header
	chunk, err := newServer(lender.Chain).chunk(t.Context(), &chunkRequest{Block: begun.Hash()})
	accounts, importErr := node.State().Import(begun.StateRoot)
	if err := errors.Join(err, importErr, accounts.Add(chunk)); err != nil {
		t.Fatal(err)
	}
	for range 64 {
		lender.Snapshots.Lease(begun.Hash(), "reader")
		final = lender.Extend(ledger.KindStaked, final, 1)[0]
		lender.MustFollow(final, final)
		replay(other, []*ledger.Block{final})
	}
	_ = node.Follow(final, final)
	return node, lender, other, final
}

func TestABegunSnapshotIsKeptWhileThePeersThatLentItAreAwayOrFew(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		node, lender, other, final := halfFetched(t)
		var asked, served atomic.Int32
		node.start()
		for range 3 {
			restarted := prepare(t, other, Config{}, node)
			tamper(restarted, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
				asked.Add(1)
				return restarted.honest().headers(ctx, wanted)
			})
			restarted.startServing()
		}
		p2ptest.Await(t, "it has looked at their offers a few times", func() bool { return asked.Load() >= 3 })

		last := prepare(t, lender, Config{}, node)
		tamper(last, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			if wanted.Block == lender.HashAt(32) {
				served.Add(1)
			}
			return last.honest().chunk(ctx, wanted)
		})
		last.startServing()
		node.awaitFinal(final)
		if served.Load() != 3 {
			t.Fatalf("it fetched %d more chunks of its snapshot, of which it lacked 3", served.Load())
		}
	})
}

func TestABegunSnapshotThatNobodyKeepsIsGivenUpForANewerOne(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		node, _, other, final := halfFetched(t)
		prepare(t, other, Config{}, node.startServing()).startServing()
		node.awaitPeers(1)
		d := newSyncTasks(node.syncer)
		for tries := 0; node.Status().Tip.Height == 0; tries++ {
			if err := d.reachFinalized(t.Context(), &final.Header); tries > 100 {
				t.Fatalf("it is stuck: %v", err)
			}
			d.mode.snapshotFailingFor *= 2 // As if time had passed.
		}
		if tip := node.Status().Tip.Height; tip != 96 {
			t.Fatalf("it is at height %d, not at the newest snapshot", tip)
		}
	})
}

func TestALargerStateIsWorthALongerReplayAndALongerWait(t *testing.T) {
	const small, large = 46_000_000, 1_500_000_000 // 2 GB and 60.
	const dayBlocks = 115_200
	if hourBlocks := uint64(dayBlocks / 24); worthASnapshot(0) < 2*hourBlocks {
		t.Error("a snapshot is taken to save less than the hour of blocks that it needs")
	}
	if gap := worthASnapshot(small); gap < snapshotGapMin || gap > dayBlocks/8 || worthASnapshot(large) < 3*dayBlocks {
		t.Errorf("snapshots are taken beyond %d and %d blocks", gap, worthASnapshot(large))
	}
	for held, want := range map[uint64]time.Duration{0: 20 * time.Second, small: 66 * time.Second, large: 10 * time.Minute} {
		var r syncMode
		r.snapshotFailed(time.Hour, held, true)
		waited := time.Second
		for ; r.snapshotFailed(time.Second, held, false); waited += time.Second {
		}
		if waited != want {
			t.Errorf("holding %d accounts it gave up after %v, not %v", held, waited, want)
		}
	}
}

func TestCallersCannotHideThatTheChosenPeersHavePruned(t *testing.T) {
	peer := func(subnet byte, chosen bool, historyFrom uint64) peers.Peer {
		remote := p2p.Remote{Subnet: p2p.SubnetOf(netip.AddrFrom4([4]byte{subnet})), Chosen: chosen}
		return peers.Peer{Remote: remote, Status: peers.Status{Head: ledger.Ref{Height: 900}, HistoryFrom: historyFrom}}
	}
	var honest, all []peers.Peer
	for subnet := range byte(4) {
		honest = append(honest, peer(10+subnet, true, 500))
		all = append(all, peer(subnet, true, 0), peer(subnet, false, 0))
	}
	if all = append(all, honest...); !halfHavePruned(honest, 100, 99) || !halfHavePruned(all, 100, 99) || halfHavePruned(all, 500, 499) {
		t.Error("it is wrong about what they have pruned")
	}
}

// The gap is a week, and grows by a block in each second.
func TestOnlyAReplayThatGainsOnTheChainGoesOnSparingALongHistory(t *testing.T) {
	for _, c := range []struct {
		blocksPerSecond float64
		spared          bool
	}{{0, false}, {0.5, false}, {1.01, false}, {1.5, true}, {100, true}} {
		var mode syncMode
		gap := float64(7 * 24 * 3600)
		for spells := 0; gap > 0 && mode.lagLeft(uint64(gap)) > 0; spells++ {
			if spells > 1000 {
				t.Fatalf("at %v blocks a second the replay does not end", c.blocksPerSecond)
			}
			took := max(mode.lagLeft(uint64(gap)), retryAfter)
			mode.replayedFor(took, time.Duration(float64(took)*c.blocksPerSecond))
			gap -= took.Seconds() * (c.blocksPerSecond - 1)
		}
		if gap <= 0 != c.spared {
			t.Errorf("at %v blocks a second it ends with a gap of %.0f", c.blocksPerSecond, gap)
		}
	}
}
