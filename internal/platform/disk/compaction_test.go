package disk_test

import (
	"crypto/rand"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// No timer starts a compaction that was left waiting, so each must start the next.
func TestCompactionsFollowEachOtherUntilNoneIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := open(t, disk.Config{Dir: "store", FS: vfs.NewMem(), MemtableBytes: 64 << 10})
		for i := range 20_000 {
			must(t, db.Set([]byte("k"+rand.Text()), make([]byte, 400), pebble.NoSync))
			if i%5000 == 4000 {
				must(t, db.Compact(t.Context(), []byte("kA"), []byte("kM"), true))
			}
		}
		synctest.Wait()
		if state := db.Metrics(); state.Compact.Count < 10 || state.Levels[0].Sublevels >= 8 || state.Compact.NumInProgress > 0 {
			t.Errorf("compactions have stopped:\n%s", state)
		}
		must(t, db.Close())
	})
}
