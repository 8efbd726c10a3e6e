package disk_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func TestAFailedSyncOfAMarkersFolderDuringAStartIsADiskFault(t *testing.T) {
	memory := vfs.NewMem()
	db, err := disk.Open(disk.Config{Dir: "d", FS: memory})
	must(t, err)
	must(t, errors.Join(db.Set([]byte("key"), []byte("kept"), pebble.Sync), db.Close()))
	var moved atomic.Bool
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && disk.NamesManifest(memory.PathBase(op.Path)) {
			moved.Store(true)
		} else if op.Kind == errorfs.OpFileSync && op.Path == "d" && moved.Swap(false) {
			return syscall.EIO
		}
		return nil
	}))
	stopped := make(chan error, 1)
	go func() {
		_, err := disk.Open(disk.Config{Dir: "d", FS: fs, Fatal: func(err error) {
			stopped <- err
			select {} // Where a node would exit.
		}})
		stopped <- err
	}()
	if err := <-stopped; !errors.Is(err, disk.ErrIO) {
		t.Fatalf("got %v", err)
	}
}
