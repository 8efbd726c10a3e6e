package execution

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// To go back after the store has been migrated, an operator deletes the engine's folder, and the journal in it.
func TestAnUpgradeLocksTheFirstReleaseOutOnlyOnceItsWaitingTransfersAreSafe(t *testing.T) {
	config := testConfig(t, earlierNetwork())
	old := openWired(t, config)
	id := old.transfer.ID(old.chain.ChainID())
	old.submit()
	old.stop()
	first := disk.Config{Dir: config.Home.DataDir(home.EnginePart), Format: "engine/10"}
	old.must(os.RemoveAll(first.Dir))
	db, err := disk.Open(first)
	old.must(err)
	files := mempool.Config{ChainID: old.chain.ChainID(), FS: vfs.Default, Dir: config.Home.MempoolDir(), OldDir: filepath.Join(first.Dir, "pool")}
	old.must(errors.Join(db.Close(), mempool.CopyToOldDir(files), os.RemoveAll(files.Dir)))

	old.must(os.WriteFile(files.Dir, nil, 0o600)) // No log can be made there.
	if err := BuildGenesis(t.Context(), config); err == nil || disk.CheckFormat(first) != nil {
		t.Fatalf("a start that could not save them gave %v, and the first release says %v", err, disk.CheckFormat(first))
	}
	old.must(os.Remove(files.Dir))
	old.must(BuildGenesis(t.Context(), config)) // This is a start that ends before it has opened the pool.
	old.must(os.RemoveAll(first.Dir))
	again := openWired(t, config)
	defer again.stop()
	defer again.goRun(again.pool.Run)()
	p2ptest.Await(t, "the transfer waits for a block again", func() bool { return again.pool.Has(id) })
}
