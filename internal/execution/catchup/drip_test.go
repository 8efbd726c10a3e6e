//go:build slow

package catchup

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// A node begins a snapshot of 32 chunks that only one peer offers. That peer sends a chunk at once, and then one after each
// pause. It leaves other requests unanswered. An honest peer then comes, with newer snapshots.
func dripASnapshot(t *testing.T, pause time.Duration) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		n, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(10)
		n.Genesis.Filler = network.Filler{Count: 17 * state.ChunkAccountsMax, Balance: 5}
		n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
		dripper := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{})
		blocks := history(dripper.Node, 10, 30)
		honest, final := replay(n.Node(settings, snapshotsEvery(32)), blocks), chaintest.Last(blocks)
		var mu sync.Mutex
		var sentAt time.Time
		tamper(dripper, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			mu.Lock()
			due := time.Since(sentAt) >= pause
			if due {
				sentAt = time.Now()
			}
			if mu.Unlock(); due {
				return dripper.honest().chunk(ctx, wanted)
			}
			<-ctx.Done()
			return nil, errors.New("not now")
		})
		node := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 16}, dripper.startServing())
		_ = node.Follow(final, final)
		node.start()
		p2ptest.Await(t, "it has begun", func() bool { p := node.syncer.Progress(); return p.Unit == Accounts && p.Done > 0 })
		for range 100 {
			final = honest.Extend(ledger.KindStaked, final, 1)[0]
			honest.MustFollow(final, final)
		}
		prepare(t, honest, Config{}, node).startServing()
		began := time.Now()
		for ; node.Follow(final, final) != nil; time.Sleep(10 * time.Second) {
			if time.Since(began) > 6*time.Minute {
				t.Fatalf("after six minutes beside an honest peer it says: %s", node.syncer.Progress())
			}
		}
		t.Logf("it had caught up after %v", time.Since(began))
	})
}

func TestADrippedSnapshotIsLeftForOneThatHonestPeersOffer(t *testing.T) {
	for _, pause := range []time.Duration{5 * time.Minute, 25 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) { dripASnapshot(t, pause) })
	}
}

func TestASnapshotWhoseServerStopsIsLeft(t *testing.T) {
	dripASnapshot(t, 24*time.Hour)
}

// Its one server is slow, and a stranger offers a newer snapshot that does not exist.
func TestASlowSnapshotEndsThoughAStrangerOffersANewerOne(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		n, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(10)
		n.Genesis.Filler = network.Filler{Count: 17 * state.ChunkAccountsMax, Balance: 5}
		n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
		slow := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{})
		final := chaintest.Last(history(slow.Node, 10, 30))
		tamper(slow, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			await.Sleep(ctx, 25*time.Second)
			return slow.honest().chunk(ctx, wanted)
		})
		node := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 16}, slow.startServing())
		_ = node.Follow(final, final)
		stranger(t, node.start(), peers.Status{Snapshots: []ledger.Ref{{Height: 64}}}, func(*engine) {})
		for began := time.Now(); node.Follow(final, final) != nil; time.Sleep(10 * time.Second) {
			if time.Since(began) > 30*time.Minute {
				t.Fatalf("after half an hour it says: %s", node.syncer.Progress())
			}
		}
		if executed := len(node.Recent()); executed > 40-32+1 {
			t.Fatalf("it executed %d blocks, and so did without the snapshot", executed)
		}
	})
}
