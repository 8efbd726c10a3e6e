package disk_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"runtime"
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

// slowLinks calls a function before each hard link.
type slowLinks struct {
	vfs.FS
	linking func()
}

func (s slowLinks) Link(old, name string) error {
	s.linking()
	return s.FS.Link(old, name)
}

// waitsToRead reports whether a goroutine is held up at a read lock, which a virtual clock cannot tell.
func waitsToRead() bool {
	stacks := make([]byte, 1<<20)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("[sync.RWMutex.RLock"))
}

func TestACheckpointHoldsNoCommitWithoutTheChangeOfTablesBeforeIt(t *testing.T) {
	for name, change := range map[string]func(*disk.DB) error{
		"ingest": func(db *disk.DB) error {
			table, path, err := db.NewTable("new")
			if err != nil {
				return err
			}
			return errors.Join(table.Set([]byte("k"), []byte("new")), table.Close(), db.Ingest(t.Context(), []string{path}))
		},
		"excise": func(db *disk.DB) error {
			return db.Excise(t.Context(), pebble.KeyRange{Start: []byte("k"), End: []byte("l")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			var db *disk.DB
			var armed atomic.Bool
			changed := make(chan error, 1)
			fs := &slowLinks{vfs.NewMem(), func() {
				if armed.Swap(false) {
					go func() { changed <- errors.Join(change(db), db.Set([]byte("done"), []byte("yes"), pebble.Sync)) }()
					for len(changed) == 0 && !waitsToRead() {
						runtime.Gosched()
					}
				}
			}}
			db = open(t, disk.Config{Dir: "d", FS: fs})
			defer func() { must(t, db.Close()) }()
			must(t, errors.Join(db.Set([]byte("k"), []byte("old"), pebble.Sync), db.Flush()))
			armed.Store(true)
			dir, _, err := db.Checkpoint()
			must(t, err)
			must(t, <-changed)
			copied := open(t, disk.Config{Dir: dir, FS: fs})
			defer func() { must(t, copied.Close()) }()
			row, err := copied.Read([]byte("k"))
			must(t, err)
			done, err := copied.Read([]byte("done"))
			if must(t, err); done != nil && string(row) == "old" {
				t.Error("the copy records a change that it lacks")
			}
		})
	}
}

// A start that is killed after it has flushed one log, and before it makes the next, leaves none to replay.
func TestACheckpointOpensThoughTheStoreHadNoLogToReplay(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, disk.Config{Dir: "d", FS: fs})
	must(t, db.Set([]byte("key"), []byte("kept"), pebble.Sync))
	must(t, db.Close())
	if _, err := disk.Open(disk.Config{Dir: "d", FS: noNewLogs{fs}}); !errors.Is(err, errNoNewLog) {
		t.Fatalf("the start that should stop half-way gave %v", err)
	}
	db = open(t, disk.Config{Dir: "d", FS: fs})
	defer func() { must(t, db.Close()) }()
	dir, _, err := db.Checkpoint()
	must(t, err)
	copied := open(t, disk.Config{Dir: dir, FS: fs})
	_, held, err := copied.Get([]byte("key"))
	must(t, err)
	must(t, errors.Join(held.Close(), copied.Close()))
}

var errNoNewLog = errors.New("it may make no log")

type noNewLogs struct{ vfs.FS }

func (n noNewLogs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".log" {
		return nil, errNoNewLog
	}
	return n.FS.Create(name, category)
}
