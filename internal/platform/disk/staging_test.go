package disk_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func TestAStoreOpensOnADiskThatItsOldCheckpointHasFilled(t *testing.T) {
	fs := vfs.NewMem()
	db, err := disk.Open(disk.Config{FS: fs, Dir: "store"})
	if err != nil {
		t.Fatal(err)
	}
	checkpoint, _, err := db.Checkpoint()
	if _, err := disk.Open(disk.Config{FS: fs, Dir: "store"}); err == nil {
		t.Fatal("it is open twice")
	}
	_, stillThere := fs.Stat(checkpoint)
	if err := errors.Join(err, stillThere, db.Close()); err != nil {
		t.Fatal(err)
	}
	full := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if names, _ := fs.List(checkpoint); len(names) > 0 && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	if db, err = disk.Open(disk.Config{FS: full, Dir: "store", Fatal: func(err error) { t.Error(err) }}); err == nil {
		err = db.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
}
