package mempool

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Pebble takes this damage for the log's end, and a writable opening deletes all that follows.
func TestACopyForTheFirstReleaseDestroysNothingThatAStartWouldSalvage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	b := newBench(t, 2000, fs)
	var kept []ledger.Transfer
	for _, count := range []int{500, 250, 1} {
		kept = append(kept, b.fill(1, count)...)
		b.flush()
	}
	config := b.config
	b.kill()
	for _, path := range disktest.Files(t, fs, "pool")[".log"] {
		if info, _ := fs.Stat(path); info.Size() > 100_000 {
			disktest.Flip(t, fs, path, 8*100_000)
		}
	}
	back := config
	back.OldDir = "old"
	if err := CopyToOldDir(back); !errors.Is(err, disk.ErrUnsalvaged) {
		t.Errorf("a copy of the damaged log gave %v", err)
	}
	b.open(config, fs)
	b.flush()
	b.kill()
	if err := errors.Join(CopyToOldDir(back), fs.RemoveAll(config.Dir)); err != nil {
		t.Fatal(err)
	}
	b.open(back, fs)
	b.wantFound(kept)
}
