package disk_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, config disk.Config) *disk.DB {
	t.Helper()
	db, err := disk.Open(config)
	must(t, err)
	return db
}

// storeWithTable returns a closed store on the real disk and its only table.
func storeWithTable(t *testing.T) (dir, table string) {
	dir = t.TempDir()
	db := open(t, disk.Config{Dir: dir})
	must(t, db.Set([]byte("key"), bytes.Repeat([]byte("v"), 1000), pebble.NoSync))
	must(t, db.Flush())
	must(t, db.Close())
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	if err != nil || len(tables) != 1 {
		t.Fatalf("tables %v, %v", tables, err)
	}
	return dir, tables[0]
}

// fatalError returns what stopped action.
func fatalError(action func()) (err error) {
	defer func() { err, _ = recover().(error) }()
	action()
	return nil
}

func TestAnotherFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	must(t, open(t, disk.Config{Dir: "d", FS: fs, Format: "engine/1"}).Close())
	if _, err := disk.Open(disk.Config{Dir: "d", FS: fs, Format: "engine/2"}); !errors.Is(err, disk.ErrFormat) {
		t.Fatalf("got %v", err)
	}
	must(t, open(t, disk.Config{Dir: "d", FS: fs, Format: "engine/1"}).Close())
}

func TestSyncedWritesSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db := open(t, disk.Config{Dir: "home/engine", FS: fs})
	must(t, db.Set([]byte("key"), []byte("value"), pebble.NoSync))
	must(t, db.Sync())
	after := open(t, disk.Config{Dir: "home/engine", FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	if value, err := after.Read([]byte("key")); string(value) != "value" {
		t.Fatalf("got %q, %v", value, err)
	}
	must(t, errors.Join(db.Close(), after.Close()))
}

func TestFailedSyncIsFatalAndTheStoreRecovers(t *testing.T) {
	for cause, want := range map[error]error{syscall.ENOSPC: disk.ErrFull, syscall.EIO: disk.ErrIO} {
		var broken atomic.Bool
		memory := vfs.NewCrashableMem()
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return cause
			}
			return nil
		}))
		db := open(t, disk.Config{Dir: "d", FS: fs, Fatal: func(error) {}})
		must(t, db.Set([]byte("before"), []byte("kept"), pebble.Sync))
		broken.Store(true)
		if err := fatalError(func() { _ = db.Set([]byte("key"), nil, pebble.Sync) }); !errors.Is(err, want) {
			t.Fatalf("%v: got %v", cause, err)
		}
		after := open(t, disk.Config{Dir: "d", FS: memory.CrashClone(vfs.CrashCloneCfg{})})
		if value, err := after.Read([]byte("before")); string(value) != "kept" {
			t.Fatalf("got %q, %v", value, err)
		}
		must(t, after.Close())
	}
}

func TestAFullDiskDuringAFlushIsFatal(t *testing.T) {
	for _, kind := range []string{".sst", ".blob"} {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && filepath.Ext(op.Path) == kind {
				return syscall.ENOSPC
			}
			return nil
		}))
		stopped := make(chan error, 1)
		db := open(t, disk.Config{Dir: "d", FS: fs, Replaceable: 'k', Fatal: func(err error) {
			stopped <- err
			select {} // Where a node would exit.
		}})
		must(t, db.Set([]byte("key"), []byte("value"), pebble.Sync))
		_, err := db.AsyncFlush()
		must(t, err)
		if err := <-stopped; !errors.Is(err, disk.ErrFull) {
			t.Fatalf("%s: got %v", kind, err)
		}
	}
}

func TestCorruptTableIsFatal(t *testing.T) {
	dir, table := storeWithTable(t)
	content, err := os.ReadFile(table)
	must(t, err)
	content[500] ^= 1
	must(t, os.WriteFile(table, content, 0o600))
	got := fatalError(func() { _, _ = open(t, disk.Config{Dir: dir, Fatal: func(error) {}}).Read([]byte("key")) })
	if !errors.Is(got, disk.ErrCorrupt) {
		t.Fatalf("got %v", got)
	}
}

func TestCloneSharesTablesAndNothingElse(t *testing.T) {
	from, table := storeWithTable(t)
	to := filepath.Join(t.TempDir(), "clone")
	must(t, disk.Clone(nil, from, to))
	original, err := os.Stat(table)
	must(t, err)
	if linked, err := os.Stat(filepath.Join(to, filepath.Base(table))); err != nil || !os.SameFile(original, linked) {
		t.Fatalf("the table is not shared: %v", err)
	}
	clone := open(t, disk.Config{Dir: to})
	must(t, clone.Delete([]byte("key"), pebble.Sync))
	source := open(t, disk.Config{Dir: from})
	if value, err := source.Read([]byte("key")); len(value) != 1000 {
		t.Fatalf("the clone's write reached the original: %v", err)
	}
	must(t, errors.Join(clone.Close(), source.Close()))
	if disk.Clone(nil, from, to) == nil {
		t.Fatal("cloned over a store")
	}
}

func TestDamageBeforeSyncedWritesInTheLogIsNotTakenForATornEnd(t *testing.T) {
	dir := t.TempDir()
	db := open(t, disk.Config{Dir: dir})
	for i := range byte(8) {
		must(t, db.Set([]byte{'k', i}, make([]byte, 20<<10), pebble.Sync))
	}
	must(t, db.Close())
	logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
	must(t, err)
	content, err := os.ReadFile(logs[len(logs)-1])
	must(t, err)
	content[500] ^= 1
	must(t, os.WriteFile(logs[len(logs)-1], content, 0o600))
	if _, err := disk.Open(disk.Config{Dir: dir}); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func TestAStoreThatLacksAFileIsCorruptAndNotAFailedDevice(t *testing.T) {
	dir, _ := storeWithTable(t)
	manifests, err := filepath.Glob(filepath.Join(dir, "MANIFEST-*"))
	must(t, err)
	for _, manifest := range manifests {
		must(t, os.Remove(manifest))
	}
	if _, err := disk.Open(disk.Config{Dir: dir}); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// Whoever can read Pebble's lock file can hold a lock on it, and so keep the node from starting.
func TestOtherUsersCannotEnterAStore(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	must(t, open(t, disk.Config{Dir: dir}).Close())
	info, err := os.Stat(dir)
	if must(t, err); info.Mode().Perm() != 0o700 {
		t.Fatalf("it has mode %o", info.Mode().Perm())
	}
}

// A copy may skip the empty file that names the manifest, or not have come to it yet.
func TestAStartThatMissesTheStoresMarkerDeletesNothing(t *testing.T) {
	for _, flushed := range []bool{true, false} {
		dir, aside := t.TempDir(), filepath.Join(t.TempDir(), "marker")
		db := open(t, disk.Config{Dir: dir})
		if must(t, db.Set([]byte("key"), []byte("value"), pebble.Sync)); flushed {
			must(t, db.Flush())
		}
		must(t, db.Close())
		markers, err := filepath.Glob(filepath.Join(dir, "marker.manifest.*"))
		must(t, errors.Join(err, os.Rename(markers[0], aside)))
		if db, err = disk.Open(disk.Config{Dir: dir}); err == nil {
			t.Errorf("flushed %t: it started without the marker", flushed)
			must(t, db.Close())
		}

		must(t, os.Rename(aside, markers[0]))
		db = open(t, disk.Config{Dir: dir})
		if value, err := db.Read([]byte("key")); string(value) != "value" {
			t.Errorf("flushed %t: with the marker back it holds %q, %v", flushed, value, err)
		}
		must(t, db.Close())
	}
}
