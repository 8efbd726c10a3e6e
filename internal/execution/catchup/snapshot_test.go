package catchup

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// crowdedNetwork has a state of four chunks.
func crowdedNetwork(t *testing.T) *chaintest.Network {
	n := chaintest.NewNetwork(t)
	n.Genesis.Filler = network.Filler{Count: 2*state.ChunkAccountsMax + 1000, Balance: 5}
	n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
	return n
}

func TestASnapshotOutlastsPeersThatLieStallOrLeaveAndBringsTheReplayGuard(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := crowdedNetwork(t), chaintest.ThresholdAt(10)
		source := network.Node(settings, snapshotsEvery(32))
		blocks := history(source, 10, 60)
		liar, staller, leaver := prepare(t, source, Config{}), prepare(t, source, Config{}), prepare(t, source, Config{})
		var faults atomic.Int32
		tamper(liar, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			faults.Or(1)
			chunk, err := liar.honest().chunk(ctx, wanted)
			chunk.Rows[len(chunk.Rows)-1]++
			return chunk, err
		})
		tamper(staller, "chunk/1", func(ctx context.Context, _ *chunkRequest) (*state.Chunk, error) {
			faults.Or(2)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		tamper(leaver, "chunk/1", func(ctx context.Context, _ *chunkRequest) (*state.Chunk, error) {
			faults.Or(4)
			go leaver.host.Close()
			<-ctx.Done()
			return nil, ctx.Err()
		})
		fresh := prepare(t, network.Node(settings, snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 32}, liar.startServing(), staller.startServing(), leaver.startServing()).start()
		fresh.awaitPeers(3)
		final := chaintest.Last(blocks)
		_ = fresh.Follow(final, final)
		p2ptest.Await(t, "every faulty peer has had its turn", func() bool { return faults.Load() == 7 && fresh.host.Banned(liar.host.ID()) })
		prepare(t, source, Config{}, fresh).startServing()
		staller.stop()

		fresh.awaitFinal(final)
		if _, _, err := fresh.BalanceAt(63, network.Address(0)); err == nil {
			t.Error("it executed the blocks before the snapshot")
		}
		for _, block := range blocks {
			for _, paid := range block.Body.Transfers {
				if !fresh.Includes(paid.ID(network.ChainID), paid.ExpiresAtMs) {
					t.Fatalf("the replay guard lacks the transfer in block %d", block.Header.Height)
				}
			}
		}
	})
}

func TestASnapshotResumesAfterARestartThoughANewerOneIsOffered(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := crowdedNetwork(t), chaintest.ThresholdAt(10)
		source := prepare(t, network.Node(settings, snapshotsEvery(32)), Config{})
		final := chaintest.Last(history(source.Node, 10, 30))
		var served, allowed atomic.Int32
		allowed.Store(1)
		tamper(source, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			if served.Load() >= allowed.Load() {
				return nil, errors.New("not now")
			}
			served.Add(1)
			return source.honest().chunk(ctx, wanted)
		})
		config := Config{SnapshotBeyondBlocks: 32} // The snapshot at 32 leaves it far from 70, and is not taken again.
		first := prepare(t, network.Node(settings, snapshotsEvery(32)), config, source.startServing()).start()
		_ = first.Follow(final, final)
		p2ptest.Await(t, "it reports progress", func() bool { p := first.syncer.Progress(); return p.Unit == Accounts && p.Done > 0 })
		first.stop()

		for range 30 {
			final = source.Extend(ledger.KindStaked, final, 1)[0]
			source.MustFollow(final, final)
		}
		allowed.Store(1000)
		second := prepare(t, first.Restart(settings, snapshotsEvery(32)), config, source)
		_ = second.Follow(final, final)
		second.start().awaitFinal(final)
		if served.Load() != 4 {
			t.Fatalf("fetched %d chunks of 4", served.Load())
		}
	})
}

func TestASnapshotThatWasBegunIsChosenAgainLongAfter(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(10)
		source := network.Node(settings, snapshotsEvery(600))
		blocks := history(source, 10, 600+headersMax)
		begun := blocks[599].Header
		fresh := prepare(t, network.Node(settings, snapshotsEvery(600)), Config{}, prepare(t, source, Config{}).startServing()).startServing()
		fresh.awaitPeers(1)
		if _, err := fresh.State().Import(begun.StateRoot); err != nil {
			t.Fatal(err)
		}
		chosen, err := fresh.syncer.chooseSnapshot(t.Context(), &chaintest.Last(blocks).Header, false)
		if err != nil || chosen.Header != begun {
			t.Fatalf("chose %v, %v; want block %s", chosen, err, begun.Ref())
		}
	})
}

func TestAnEmptyDiskStartsFromATrustedWorkBlock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		source := network.Node(nil, snapshotsEvery(32))
		blocks := source.Extend(ledger.KindWork, source.GenesisBlock(), 110)
		justMined(network, chaintest.Last(blocks))
		fresh := prepare(t, network.Node(nil, snapshotsEvery(32)), Config{TrustedBlock: blocks[69].Header.Hash()}, start(t, source)).start()
		p2ptest.Await(t, "it serves", func() bool { return fresh.Status().Syncing.IsZero() })
		fresh.WantHead(chaintest.Last(blocks))
		if len(fresh.Recent()) > 110-64+1 {
			t.Fatalf("it executed %d blocks, though the snapshot was at height 64", len(fresh.Recent()))
		}
	})
}

func TestASnapshotIsKeptForAPeerThatAsksForItsChunks(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(10)
		source := network.Node(settings, snapshotsEvery(32))
		// Far enough for a snapshot even if the ten work blocks arrive before word of finality.
		final := chaintest.Last(history(source, 10, 40))
		read, beganMs := source.Snapshots.Offered()[0].Hash(), network.NowMs.Load()
		fresh := prepare(t, network.Node(settings, snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 32}, prepare(t, source, Config{}).startServing()).start()
		_ = fresh.Follow(final, final)
		fresh.awaitFinal(final)
		if executed := len(fresh.Recent()); executed > 32 {
			t.Fatalf("it executed %d blocks, so it never asked for the snapshot at height 32", executed)
		}
		// Each poll moved the clock a slot, which on a slow machine adds up to the ten minutes that a loan lasts.
		network.NowMs.Store(beganMs)

		for range 3 * 32 {
			final = source.Extend(ledger.KindStaked, final, 1)[0]
			source.MustFollow(final, final)
		}
		if _, err := source.Snapshots.Accounts(read); err != nil {
			t.Fatalf("three newer snapshots displaced the one that was being read: %v", err)
		}
	})
}

// Nobody can choose a later end once the network has settled, but this node can do without its snapshot.
func TestANodeWhoseTrustedSnapshotIsRuledOutIsToldToDeleteIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		source := net.Node(nil, snapshotsEvery(32))
		blocks := source.Extend(ledger.KindWork, source.GenesisBlock(), 110)
		justMined(net, chaintest.Last(blocks))
		node := net.Node(nil, snapshotsEvery(32))
		fresh := prepare(t, node, Config{TrustedBlock: blocks[69].Header.Hash()}, start(t, source)).start()
		p2ptest.Await(t, "it serves", func() bool { return fresh.Status().Syncing.IsZero() })
		err := node.SetSettings(&network.Handoff{Threshold: blocks[50].Header.TotalWork})
		if err == nil || !strings.Contains(err.Error(), "delete its engine folder") {
			t.Errorf("an end below the snapshot: %v", err)
		}
		if err := node.SetSettings(&network.Handoff{Threshold: blocks[80].Header.TotalWork}); err != nil {
			t.Errorf("an end above it: %v", err)
		}
	})
}

func TestKnownIssueANodeWhoseTrustedSnapshotIsRuledOutDoesNotRecoverWithTheFileAlone(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		source := net.Node(nil, snapshotsEvery(32))
		blocks := source.Extend(ledger.KindWork, source.GenesisBlock(), 110)
		justMined(net, chaintest.Last(blocks))
		node := net.Node(nil, snapshotsEvery(32))
		fresh := prepare(t, node, Config{TrustedBlock: blocks[69].Header.Hash()}, start(t, source)).start()
		p2ptest.Await(t, "it serves", func() bool { return fresh.Status().Syncing.IsZero() })
		override := &network.Handoff{Threshold: blocks[50].Header.TotalWork}
		if err := source.SetSettings(override); err != nil {
			t.Fatalf("a node that has every block: %v", err)
		}
		knownissue.Shows(t, node.SetSettings(override))
	})
}
