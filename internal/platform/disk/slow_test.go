package disk_test

import (
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func TestASyncThatHangsIsReported(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		var hangs atomic.Bool
		log, err := os.CreateTemp(t.TempDir(), "log")
		must(t, err)
		defer log.Close()
		db := open(t, disk.Config{
			Dir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(log, nil)),
			FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && hangs.Swap(false) {
					time.Sleep(10 * time.Second)
				}
				return nil
			})),
		})
		hangs.Store(true)
		must(t, db.Set([]byte("row"), nil, pebble.Sync))
		must(t, db.Close())
		if logged, _ := os.ReadFile(log.Name()); !strings.Contains(string(logged), "the disk is not answering") {
			t.Errorf("it logged %q", logged)
		}
	})
}
