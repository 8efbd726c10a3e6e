package chain_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// runFor lets a chain tend itself for a while, and then until the test ends.
func runFor(t *testing.T, node *chaintest.Node, span time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- node.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		check(t, <-ended)
	})
	time.Sleep(span)
	synctest.Wait()
}

// stallFor adds payloads that do not become final, each with one transfer.
func stallFor(node *chaintest.Node, blocks []*ledger.Block, count int) []*ledger.Block {
	for i := range count {
		parent := chaintest.Last(blocks)
		payment := ledger.Transfer{Payee: ledger.Address{9, byte(i)}, Amount: 3, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + 30*minuteMs}
		blocks = append(blocks, node.Make(ledger.KindStaked, parent, minuteMs, node.Network.Sign(0, payment)))
		node.MustFollow(chaintest.Last(blocks), nil)
	}
	return blocks
}

// joinBySnapshot brings an empty node to the server's head, and returns the height of the snapshot that it took.
func joinBySnapshot(t *testing.T, server *chaintest.Node, blocks []*ledger.Block) uint64 {
	t.Helper()
	if len(server.Snapshots.Offered()) == 0 {
		t.Fatal("the server offers no snapshot")
	}
	node := server.Network.Node(server.Settings())
	pivot := install(t, node, server)
	backfill(t, node, server)
	node.Take(blocks[pivot.Height+1:]...)
	node.MustFollow(chaintest.Last(blocks), nil)
	node.WantHead(chaintest.Last(blocks))
	return pivot.Height
}

// The disk is real, and the accounts are flushed often, since the node and its fork of the store share files.
func TestANodeThatRestartsInAStallOffersTheLastFinalSnapshotAgain(t *testing.T) {
	t.Chdir(t.TempDir())
	race.Bubble(t, func(t *testing.T) {
		options := []func(*chain.Config){snapshotsEvery(50), func(c *chain.Config) { c.StateLogBytes = 64 << 10 }}
		server, err := chaintest.NewNetwork(t).Open(vfs.Default, chaintest.ThresholdAt(5), options...)
		check(t, err)
		blocks := stallFor(server, finalize(server, mined(server, 5), 110), 200)
		server = server.Restart(server.Settings(), options...)
		runFor(t, server, 2*time.Minute)
		blocks = stallFor(server, blocks, 100)
		if height := joinBySnapshot(t, server, blocks); height != 100 {
			t.Fatalf("it offers the snapshot at %d", height)
		}
		server.MustFollow(chaintest.Last(blocks), nil)
		server.WantHead(chaintest.Last(blocks))

		// Once finality is back, newer snapshots replace it, and its files go.
		finalize(server, blocks, 100)
		time.Sleep(2 * time.Minute)
		synctest.Wait()
		if left, err := server.FS.List(server.DB.Path("staging")); err != nil || len(left) > 0 {
			t.Fatalf("%v is still on the disk (%v)", left, err)
		}
		_, err = server.Audit(t.Context())
		check(t, err)
	})
}

func TestANodeThatCaughtUpInRunsOffersTheNewestSnapshotInAStall(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
		source, server := net.Node(settings), net.Node(settings, snapshotsEvery(50))
		blocks := finalize(source, mined(source, 5), 160)
		server.Take(blocks[1:52]...)
		server.MustFollow(blocks[50], blocks[50])
		_, err := server.ImportFinal(t.Context(), blocks[52:])
		check(t, err)
		server.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
		runFor(t, server, 2*time.Minute)
		if height := joinBySnapshot(t, server, blocks); height != 150 {
			t.Fatalf("the newest that it offers is at %d", height)
		}
	})
}

// Blocks are a minute apart, so the hour before the snapshot is older than the retention.
func TestARestartDoesNotPruneTheHourBeforeTheLastFinalSnapshot(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		options := []func(*chain.Config){snapshotsEvery(300), func(c *chain.Config) { c.Retention = 1 }}
		server := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(5), options...)
		blocks := finalize(server, mined(server, 5), 340)
		server = server.Restart(server.Settings(), options...)
		runFor(t, server, 2*time.Minute)
		joinBySnapshot(t, server, blocks)
	})
}

func TestNoSnapshotIsRebuiltWhileBlocksBecomeFinal(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		server := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(5), snapshotsEvery(50))
		blocks := finalize(server, mined(server, 5), 50)
		server = server.Restart(server.Settings(), snapshotsEvery(50))
		runFor(t, server, 0)
		for range 20 {
			blocks = finalize(server, blocks, 1)
			time.Sleep(10 * time.Second)
		}
		if slices.ContainsFunc(server.Snapshots.Offered(), func(h ledger.Header) bool { return h.Height == 50 }) {
			t.Fatal("it has rebuilt one")
		}
	})
}
