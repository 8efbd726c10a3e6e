package chain_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// restartInAStall returns a node that lacks its snapshot at height 10.
func restartInAStall(t *testing.T, fs vfs.FS) (*chaintest.Node, []*ledger.Block) {
	server, err := chaintest.NewNetwork(t).Open(fs, chaintest.ThresholdAt(5), snapshotsEvery(10), flushesOften)
	check(t, err)
	blocks := stallFor(server, finalize(server, mined(server, 5), 8), 10)
	return server.Restart(server.Settings(), snapshotsEvery(10), flushesOften), blocks
}

func flushesOften(c *chain.Config) { c.StateLogBytes = 8 << 10 }

type diskWithRoom struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (d diskWithRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes.Load(), TotalBytes: 1 << 40}, nil
}

// A fork begins by copying the store's logs and flushing them. If that fills the disk, the engine stops.
func TestANearlyFullDiskGetsNoForkUntilItHasRoom(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		var freeBytes, writes atomic.Uint64
		freeBytes.Store(1 << 20)
		watched := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, "fork") {
				writes.Add(1)
			}
			return nil
		}))
		server, blocks := restartInAStall(t, diskWithRoom{watched, &freeBytes})
		runFor(t, server, time.Hour)
		if writes.Load() > 0 {
			t.Fatalf("it wrote to a fork %d times", writes.Load())
		}
		freeBytes.Store(1 << 36)
		time.Sleep(10 * time.Minute)
		joinBySnapshot(t, server, blocks)
	})
}

func TestAPowerCutAtAnyWriteOfARebuildLosesNothingAndLeavesNothing(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		disk := &crashes{memory: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2)), seen: map[crashKey]bool{}}
		server, blocks := restartInAStall(t, disk.memory)
		server.Close()
		server, err := server.Network.Open(disk.fs(), server.Settings(), snapshotsEvery(10))
		check(t, err)
		before := len(disk.all)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		check(t, server.Run(ctx))
		server.Close()
		t.Logf("%d crashes", len(disk.all)-before)
		for i, crash := range disk.all[before:] {
			node, err := server.Network.Open(crash.disk, server.Settings(), snapshotsEvery(10))
			check(t, err)
			node.WantHead(chaintest.Last(blocks))
			_, err = node.Audit(t.Context())
			check(t, err)
			if left, err := node.FS.List(node.DB.Path("staging")); err != nil || len(left) > 0 {
				t.Fatalf("after crash %d, %v is still on the disk (%v)", i, left, err)
			}
			node.Close()
		}
	})
}
