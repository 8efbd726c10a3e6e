package disk_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
)

// Pebble takes the damaged record of the last flush for a torn one, and opens without the table that it names.
func TestAStoreThatHasLostOldCommitsAndKeptNewOnesIsRefusedAtEveryStart(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db := open(t, disk.Config{Dir: "d", FS: fs})
	must(t, db.Set([]byte("old"), []byte("value"), pebble.NoSync))
	must(t, db.Flush())
	for range 2 { // Pebble keeps a flushed log for reuse, and could read it again until then.
		must(t, errors.Join(db.Set([]byte("lost"), []byte("value"), pebble.NoSync), db.Flush()))
	}
	must(t, errors.Join(db.Set([]byte("new"), []byte("value"), pebble.Sync), db.Close()))
	files := disktest.Files(t, fs, "d")
	for _, flushed := range files[".log"][:len(files[".log"])-1] {
		must(t, fs.Remove(flushed))
	}
	must(t, open(t, disk.Config{Dir: "d", FS: disktest.Copy(fs)}).Close())

	manifest := files["MANIFEST"][len(files["MANIFEST"])-1]
	disktest.Flip(t, fs, manifest, 8*len(disktest.Read(t, fs, manifest))-1)
	for start := range 2 {
		if _, err := disk.Open(disk.Config{Dir: "d", FS: fs}); !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("start %d: got %v", start, err)
		}
	}
}
