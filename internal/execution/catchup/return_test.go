package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// An engine left the chain at height 3, and has so many unfinalized payloads of its own. Its peer has finalized height 423, offers a
// snapshot at 416, and has pruned all below 256.
func returnFromAFork(t *testing.T, fillers int) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		node := network.Node(chaintest.ThresholdAt(2), snapshotsEvery(32))
		source, final := prunedSource(t, network, func(source *chaintest.Node, _ *ledger.Block) {
			for height := range uint64(3) {
				replay(node, []*ledger.Block{source.Block(source.HashAt(height + 1))})
			}
		})
		own := chaintest.Last(node.Extend(ledger.KindStaked, node.Block(node.HashAt(3)), fillers))
		node.MustFollow(own, nil)
		e := prepare(t, node, Config{}, prepare(t, source, Config{}).startServing()).start()
		for began := time.Now(); e.Follow(final, final) != nil; time.Sleep(time.Second) {
			if time.Since(began) > 20*time.Minute {
				t.Fatalf("after 20 minutes its tip is still its own block %d, and its peer keeps history from %d",
					e.Status().Tip.Height, source.Status().HistoryFrom)
			}
		}
	})
}

func TestAnEngineOnALongForkTakesASnapshotOnceTheForkIsPruned(t *testing.T) {
	returnFromAFork(t, 300)
}

func TestAnEngineWhoseForkIsPastEverySnapshotTakesOneToo(t *testing.T) {
	returnFromAFork(t, 430)
}

func TestAnEngineOnAShortForkTakesASnapshotOnceItsTipIsPruned(t *testing.T) { returnFromAFork(t, 200) }

type trustedRestart struct {
	mines, archive, replays bool
	settings                *network.Handoff
}

// A new node begins a snapshot at its trusted block, and is restarted when it has one chunk. Its miner, which never rests
// for a fetch, may have found a block on genesis by then.
func restartInATrustedSnapshot(t *testing.T, c trustedRestart) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net := chaintest.NewNetwork(t)
		net.Genesis.Filler = network.Filler{Count: 2 * state.ChunkAccountsMax, Balance: 1}
		net.ChainID = (&network.File{Genesis: net.Genesis}).ChainID()
		source := prepare(t, net.Node(c.settings, snapshotsEvery(32)), Config{})
		blocks := source.Extend(ledger.KindWork, source.GenesisBlock(), 110)
		var asked atomic.Int32
		var flowing atomic.Bool
		tamper(source, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			if asked.Add(1) > 1 && !flowing.Load() {
				<-ctx.Done()
			}
			return source.honest().chunk(ctx, wanted)
		})
		config := Config{TrustedBlock: blocks[69].Header.Hash()}
		guarded := func(config *chain.Config) { config.Guarded = c.archive }
		fresh := prepare(t, net.Node(c.settings, snapshotsEvery(32), guarded), config, source.startServing()).start()
		p2ptest.Await(t, "it has a chunk", func() bool { return asked.Load() > 1 })
		if c.mines {
			fresh.Mine(fresh.GenesisBlock())
		}
		fresh.stop()
		flowing.Store(true)
		fresh = prepare(t, fresh.Restart(c.settings, snapshotsEvery(32), guarded), config, source).start()
		fresh.awaitHead(chaintest.Last(blocks))
		if executed := len(fresh.Recent()); executed > 110-64+1 != c.replays {
			t.Errorf("it executed %d blocks, though it had begun the snapshot at height 64; that is still on its disk: %t",
				executed, fresh.State().Importing() != nil)
		}
	})
}

func TestAMinerGoesOnWithItsTrustedSnapshotAfterARestart(t *testing.T) {
	restartInATrustedSnapshot(t, trustedRestart{mines: true})
}

// So near the handoff it serves nothing without a lease.
func TestAnArchiveThatMinesGoesOnWithItsTrustedSnapshotAfterARestart(t *testing.T) {
	restartInATrustedSnapshot(t, trustedRestart{mines: true, archive: true, settings: chaintest.ThresholdAt(120)})
}

func TestAnArchiveThatHasServedItsBlocksReplaysInPlaceOfItsTrustedSnapshot(t *testing.T) {
	restartInATrustedSnapshot(t, trustedRestart{mines: true, archive: true, replays: true})
}

func TestANodeThatMinedNothingGoesOnWithItsTrustedSnapshot(t *testing.T) {
	restartInATrustedSnapshot(t, trustedRestart{})
}

// The engine was down while the handoff was put off, and then settled. It hears of the new plan while it walks
// back from the finalized block, under the old one.
func TestAWalkUnderAPlanThatHasSinceChangedDoesNotHaltTheNode(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		net, later := chaintest.NewNetwork(t), chaintest.ThresholdAt(20)
		source := prepare(t, net.Node(later), Config{})
		final := chaintest.Last(history(source.Node, 20, 5))
		sleeper := net.Node(chaintest.ThresholdAt(5))
		tamper(source, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
			if err := sleeper.SetSettings(later); err != nil {
				t.Error(err)
			}
			return source.honest().headers(ctx, wanted)
		})
		_ = sleeper.Follow(final, final)
		prepare(t, sleeper, Config{}, source.startServing()).start().awaitFinal(final)
	})
}
