package chain_test

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// flushingOften has commits, rollbacks and crashes meet the flushes of the accounts.
func flushingOften(c *chain.Config) { c.StateLogBytes = 2 << 10 }

// The consensus layer may come back knowing less than it did, and name the head that it had then.
func TestARunIsNotUndoneAfterARestart(t *testing.T) {
	b := newBacklog(t, 30)
	for name, older := range map[string][2]*ledger.Block{"no choice": {}, "an older choice": {b.blocks[10], b.blocks[9]}} {
		node := b.node()
		takeFinal(t, node, b.blocks[1:])
		node = node.Restart(node.Settings())
		node.MustFollow(older[0], older[1])
		if tip := node.Status().Tip; tip != b.tip().Header || len(node.Dropped) > 0 {
			t.Errorf("%s undid %d finalized blocks, back to %s", name, len(node.Dropped), tip.Ref())
		}
		b.wantAsMade(t, node)
	}
}

// A node that fetches a gap hears of no finality until it has all of it. An old state keeps every
// change since in memory, and a run has as many as the fullest block.
func TestRunsWithoutFinalityKeepNoOldStatesInMemory(t *testing.T) {
	b := newBacklog(t, 40)
	node := b.node()
	node.Take(b.blocks[:5]...)
	node.MustFollow(b.blocks[4], b.blocks[4])
	var old []weak.Pointer[state.View]
	for run := range slices.Chunk(b.blocks[5:], 2) {
		old = append(old, weak.Make(node.State().Committed()))
		takeFinal(t, node, run)
	}
	runtime.GC()
	old = old[:len(old)-1] // That is the state two blocks back, which the tip's root covers.
	if kept := slices.DeleteFunc(old, func(view weak.Pointer[state.View]) bool { return view.Value() == nil }); len(kept) > 0 {
		t.Errorf("it keeps the states before %d of its %d runs", len(kept), len(old))
	}
	b.wantAsMade(t, node)
}

// An old snapshot keeps files that have since been replaced, in the end a whole copy of the state.
func TestReadersOfOldSnapshotsCannotFillTheDisk(t *testing.T) {
	fs := vfs.NewMem()
	server, err := chaintest.NewNetwork(t).Open(fs, chaintest.ThresholdAt(1), snapshotsEvery(2))
	check(t, err)
	blocks := finalize(server, mined(server, 1), 1+ledger.RootLag)
	lent := server.Snapshots.Offered()[0].Hash()
	server.Snapshots.Lease(lent, "reader")
	finalize(server, blocks, 20)

	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 30, TotalBytes: 200 << 30})
	check(t, server.Upkeep())
	_, err = server.Snapshots.Accounts(lent)
	check(t, err)

	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 200 << 30})
	check(t, server.Upkeep())
	_, err = server.Snapshots.Accounts(lent)
	wantError(t, err, blocktree.ErrNotFound)
	if held := server.Snapshots.Offered(); len(held) != 2 {
		t.Errorf("it offers %d snapshots, want the two newest", len(held))
	}
}

func TestReadersGoOnWhileTheWriterWaitsForAFlush(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		slowDisk := make(chan struct{})
		var slow atomic.Bool
		net := chaintest.NewNetwork(t)
		node, err := net.Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, disk.RowsSuffix) && slow.Load() {
				<-slowDisk
			}
			return nil
		})), nil, func(c *chain.Config) { c.StateLogBytes = 1 })
		check(t, err)
		synctest.Wait() // For the flush of genesis.
		slow.Store(true)
		first := node.Mine(node.GenesisBlock(), net.Pay(0, net.Address(1), 5))
		var writer sync.WaitGroup
		writer.Go(func() { node.Mine(first, net.Pay(0, net.Address(1), 5)) })
		synctest.Wait()

		// If this waits for the writer, the test never ends.
		balance, at, err := node.Balance(query.ViewHead, net.Address(1))
		if err != nil || balance != chaintest.Funds+5 || at.Header != first.Header {
			t.Errorf("read %d at %s (%v), want the balance after the first block", balance, at.Header.Ref(), err)
		}
		close(slowDisk)
		if writer.Wait(); node.Head().Height != 2 {
			t.Errorf("the writer stopped at height %d", node.Head().Height)
		}
	})
}
