package disk_test

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
)

// fullFor returns a disk that is full, once it is told so, for the chosen operations alone.
func fullFor(chosen func(errorfs.Op) bool) (vfs.FS, *atomic.Bool) {
	var full atomic.Bool
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && chosen(op) {
			return syscall.ENOSPC
		}
		return nil
	})), &full
}

func onLog(kind errorfs.OpKind) func(errorfs.Op) bool {
	return func(op errorfs.Op) bool { return op.Kind == kind && filepath.Ext(op.Path) == ".log" }
}

// No commit here waits for the disk, so Pebble would find each failure only in a later one.
func TestALogThatCannotBeWrittenStopsTheStoreWithTheRemedy(t *testing.T) {
	for name, c := range map[string]struct {
		fails func(errorfs.Op) bool
		want  error
	}{
		"write":   {onLog(errorfs.OpFileWrite), disk.ErrFull},
		"sync":    {onLog(errorfs.OpFileSyncData), disk.ErrFull},
		"create":  {onLog(errorfs.OpCreate), disk.ErrFull},
		"folder":  {func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync && op.Path == "d" }, disk.ErrFull},
		"control": {func(errorfs.Op) bool { return false }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			fs, full := fullFor(c.fails)
			err := disktest.Run(func(fatal func(error)) error {
				db, err := disk.Open(disk.Config{Dir: "d", FS: fs, MemtableBytes: 256 << 10, Fatal: fatal})
				full.Store(true)
				for i := byte(0); err == nil && i < 100; i++ { // Enough for several logs.
					err = db.Set([]byte{'k', i}, make([]byte, 20<<10), pebble.NoSync)
				}
				if err != nil {
					return errors.New("it did not stop: " + err.Error())
				}
				return db.Close()
			})
			if !errors.Is(err, c.want) {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func TestACheckpointWhoseLogDoesNotFitStopsNothing(t *testing.T) {
	fs, full := fullFor(func(op errorfs.Op) bool {
		return onLog(errorfs.OpFileWrite)(op) && strings.Contains(op.Path, disk.StagingDir)
	})
	must(t, disktest.Run(func(fatal func(error)) error {
		db, err := disk.Open(disk.Config{Dir: "d", FS: fs, Fatal: fatal})
		if err != nil {
			return err
		}
		full.Store(true)
		err = db.Set([]byte("key"), []byte("value"), pebble.Sync)
		if _, _, refusal := db.Checkpoint(); !errors.Is(refusal, disk.ErrFull) {
			t.Errorf("got %v", refusal)
		}
		return errors.Join(err, db.Close())
	}))
}
