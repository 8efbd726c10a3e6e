//go:build slow

package catchup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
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

// prunedPeer calls a node. It says that it has pruned the gap, and serves the source's snapshot and the hour before that.
func prunedPeer(node, source *engine, final *ledger.Block, from uint64) {
	status := peers.Status{
		Head: final.Header.Ref(), HistoryFrom: from, Digest: node.peers.Digest(),
		Snapshots: []ledger.Ref{source.Snapshots.Offered()[0].Ref()},
	}
	honest := source.honest()
	stranger(node.t, node, status, func(e *engine) {
		tamper(e, "pivot/1", honest.pivot)
		tamper(e, "chunk/1", honest.chunk)
		tamper(e, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
			if top, _ := source.Header(wanted.Newest); top.Height < from+uint64(wanted.Count) {
				return new(headerList), nil
			}
			return honest.headers(ctx, wanted)
		})
		tamper(e, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			if top, _ := source.Header(wanted.Newest); top.Height < from {
				return new(blockList), nil
			}
			return honest.blocks(ctx, wanted)
		})
	})
}

// awaitFinalWithin returns how long the node takes.
func (e *engine) awaitFinalWithin(limit time.Duration, final *ledger.Block) time.Duration {
	began := time.Now()
	for ; e.Follow(final, final) != nil; time.Sleep(10 * time.Second) {
		if time.Since(began) > limit {
			e.t.Fatalf("after %v its tip is at %d of %d", limit, e.Status().Tip.Height, final.Header.Height)
		}
	}
	return time.Since(began)
}

// Nobody is dishonest. One peer holds the gap, and the other has pruned it. The first goes away when the node has part of it.
func TestALongHistoryOutlastsARestartOfTheOnlyPeerThatHoldsTheGap(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for name, returns := range map[string]bool{"it returns": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				source, sleeper, final := sleepThroughTheHandoff(t)
				node := prepare(t, sleeper, Config{}, source.startServing()).start()
				_ = node.Follow(final, final)
				prunedPeer(node, source, final, snapshotGapMin/2)
				p2ptest.Await(t, "it has gained on the chain", func() bool { return node.Status().Tip.Height > 500 })
				source.stop()
				if time.Sleep(2 * time.Minute); returns {
					prepare(t, source.Node, Config{}, node).startServing()
				}
				node.awaitFinalWithin(15*time.Minute, final)
				if from := node.Status().HistoryFrom; from <= 20 != returns {
					t.Errorf("its history begins at %d", from)
				}
			})
		})
	}
}

// Its peer serves the start of the gap, which spans three days, and withholds the rest.
func TestANodeWithALongHistoryCatchesUpThoughOnlyPartOfTheGapIsServed(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		source, sleeper, final := sleepThroughTheHandoff(t)
		tamper(source, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			if top, _ := source.Header(wanted.Newest); top.Height > 1000 && top.Height < snapshotGapMin/2 {
				await.Sleep(ctx, 25*time.Second)
				return new(blockList), nil
			}
			return source.honest().blocks(ctx, wanted)
		})
		node := prepare(t, sleeper, Config{}, source.startServing()).start()
		for range 1000 { // So that the gap is still far.
			final = source.Make(ledger.KindStaked, final, 2000)
			source.MustFollow(final, final)
		}
		node.awaitFinalWithin(70*time.Minute, final)
	})
}

// The gap is near, and the node's honest peer has pruned it. A stranger holds it, and gives one leg in every few minutes.
// It leaves the other requests unanswered, so that the node never fails ten times running.
func TestAStrangerWhoDripsAPrunedGapDoesNotKeepANodeFromASnapshot(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for name, drips := range map[string]bool{"control": false, "dripped": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(2)
				source := prepare(t, n.Node(settings, snapshotsEvery(1024)), Config{})
				final := chaintest.Last(history(source.Node, 2, 1))
				for range 8200 {
					final = source.Make(ledger.KindStaked, final, 750)
					source.MustFollow(final, final)
				}
				node := prepare(t, n.Node(settings, snapshotsEvery(1024)), Config{}).start()
				prunedPeer(node, source, final, 3000)
				if drips {
					dripTheGap(node, source)
					node.awaitPeers(2)
				}
				t.Logf("it had caught up after %v", node.awaitFinalWithin(90*time.Minute, final))
			})
		})
	}
}

func dripTheGap(node, source *engine) {
	var dueAt atomic.Int64
	stranger(node.t, node, peers.Status{}, func(e *engine) {
		tamper(e, "headers/1", source.honest().headers)
		tamper(e, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			top, _ := source.Header(wanted.Newest)
			if next := top.Height <= node.Status().Tip.Height+uint64(wanted.Count); !next || time.Now().Unix() < dueAt.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			dueAt.Store(time.Now().Add(4 * time.Minute).Unix())
			return source.honest().blocks(ctx, wanted)
		})
	})
}

// It had given up on the gap before it restarted. Its peer keeps the snapshot for only ten minutes without a reader.
func TestANodeWithALongHistoryGoesOnWithItsSnapshotAfterARestart(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		source, sleeper, final := sleepThroughTheHandoff(t)
		begun := source.Snapshots.Offered()[0]
		chunk, err := source.honest().chunk(t.Context(), &chunkRequest{Block: begun.Hash()})
		accounts, importErr := sleeper.State().Import(begun.StateRoot)
		if err := errors.Join(err, importErr, accounts.Add(chunk)); err != nil {
			t.Fatal(err)
		}
		node := prepare(t, sleeper, Config{}).start()
		prunedPeer(node, source, final, snapshotGapMin/2)
		node.awaitFinalWithin(time.Minute, final)
	})
}

// pausing holds up the first to look at it, as a stop of the whole process would. A virtual clock knows no other pause.
type pausing struct {
	context.Context

	pause func()
}

func (p pausing) Done() <-chan struct{} {
	p.pause()
	return p.Context.Done()
}

// Its peer is honest, and holds the gap. The node is stopped for two hours just after its replay has begun.
func TestANodesOwnPauseInAReplayDoesNotCostItsLongHistory(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for name, pause := range map[string]time.Duration{"control": 0, "paused": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				source, sleeper, final := sleepThroughTheHandoff(t)
				node := prepare(t, sleeper, Config{}, source.startServing()).startServing()
				_ = node.Follow(final, final)
				duties, ctx := newSyncTasks(node.syncer), pausing{t.Context(), sync.OnceFunc(func() { time.Sleep(pause) })}
				p2ptest.Await(t, "a snapshot is on offer", duties.isOffered)
				for attempts := 0; node.Status().Tip.Height < 500 && attempts < 10; attempts++ {
					_ = duties.reachFinalized(ctx, &final.Header)
				}
				if at := node.Status(); at.HistoryFrom > 20 || at.Tip.Height < 500 {
					t.Errorf("its history runs from %d to %d", at.HistoryFrom, at.Tip.Height)
				}
			})
		})
	}
}
