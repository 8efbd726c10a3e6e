package disk_test

import (
	"bytes"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// slowCopies calls a function after each write to a checkpoint's log.
type slowCopies struct {
	vfs.FS
	wrote func()
}

func (s slowCopies) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if copied, _ := filepath.Match("d/staging/*/*.log", name); copied && err == nil {
		return slowCopy{file, s.wrote}, nil
	}
	return file, err
}

type slowCopy struct {
	vfs.File
	wrote func()
}

func (s slowCopy) Write(data []byte) (int, error) {
	defer s.wrote()
	return s.File.Write(data)
}

// If a log is written over an old one, a copy that has passed the log's end has old bytes there. Once the writer has
// overtaken it, the copy has a hole before writes that say that the hole was synced.
func TestACheckpointOpensThoughTheWriterOvertakesTheCopyOfItsLog(t *testing.T) {
	for name, overtakes := range map[string]bool{"overtaken": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			var db *disk.DB
			var copies atomic.Int32
			write := func(count int) {
				for range count {
					must(t, db.Set([]byte("key"), bytes.Repeat([]byte("v"), 40<<10), pebble.Sync))
				}
			}
			fs := slowCopies{vfs.NewMem(), func() {
				if overtakes && copies.Add(1) == 1 {
					write(4)
				}
			}}
			db = open(t, disk.Config{Dir: "d", FS: fs})
			defer func() { must(t, db.Close()) }()
			for range 4 {
				write(10)
				must(t, db.Flush())
				db.TestOnlyWaitForCleaning()
			}
			must(t, db.Set([]byte("key"), []byte("last"), pebble.Sync))
			dir, _, err := db.Checkpoint()
			must(t, err)
			must(t, open(t, disk.Config{Dir: dir, FS: fs}).Close())
		})
	}
}
