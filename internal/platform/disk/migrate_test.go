package disk_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// appending is a migration of two steps, each of which adds a letter to one row. It fails once at failAt.
func appending(from, to, letters string, failAt *byte) disk.Migration {
	step := func(store pebble.Reader, batch *pebble.Batch, cursor []byte) ([]byte, error) {
		letter := letters[len(cursor)]
		if letter == *failAt {
			*failAt = 0
			return nil, errors.New("interrupted")
		}
		value, closer, err := store.Get([]byte("row"))
		if err != nil {
			return nil, err
		}
		err = errors.Join(batch.Set([]byte("row"), []byte(string(value)+string(letter)), nil), closer.Close())
		if len(cursor) > 0 {
			return nil, err
		}
		return []byte{0}, err
	}
	return disk.Migration{From: from, To: to, Step: step}
}

func TestMigrationsRunInOrderAndEachStepOnceWhereverTheyAreInterrupted(t *testing.T) {
	for _, failAt := range []byte("abcd") {
		config := disk.Config{Dir: "d", FS: vfs.NewMem(), Format: "engine/1"}
		db := open(t, config)
		must(t, errors.Join(db.Set([]byte("row"), []byte("-"), pebble.Sync), db.Close()))
		config.Format, config.Migrations = "engine/3", []disk.Migration{
			appending("engine/2", "engine/3", "cd", &failAt), appending("engine/1", "engine/2", "ab", &failAt),
		}
		halfDone := failAt == 'b'
		if _, err := disk.Open(config); err == nil {
			t.Fatal("it opened a store that was not migrated")
		}
		// A release that has dropped the first migration cannot finish it, and must not take it for finished.
		if halfDone {
			_, err := disk.Open(disk.Config{Dir: "d", FS: config.FS, Format: "engine/2"})
			if !errors.Is(err, disk.ErrFormat) {
				t.Fatalf("half way to its format: %v", err)
			}
		}
		for range 2 {
			db = open(t, config)
			if row, _ := db.Read([]byte("row")); string(row) != "-abcd" {
				t.Errorf("the row is %q", row)
			}
			must(t, db.Close())
		}
	}
}

func TestAStoreThatCannotBeMigratedIsRefusedWithItsRemedyAndLeftAsItWas(t *testing.T) {
	for found, remedy := range map[string]string{
		"engine/10":   "a newer release wrote it",
		"engine/7":    "too old for this release to migrate, so run the release that wrote it",
		"consensus/9": "no folder has been renamed",
	} {
		fs := vfs.NewMem()
		must(t, open(t, disk.Config{Dir: "d", FS: fs, Format: found}).Close())
		before := fs.String() // Each file's name and size.
		_, err := disk.Open(disk.Config{Dir: "d", FS: fs, Format: "engine/9", Migrations: []disk.Migration{
			{From: "engine/7", To: "engine/8"}, // It leads nowhere, so it must not be begun.
		}})
		if !errors.Is(err, disk.ErrFormat) || !strings.Contains(err.Error(), remedy) {
			t.Errorf("%s: %v", found, err)
		}
		if after := fs.String(); after != before {
			t.Errorf("%s: the files were\n%s\nand are now\n%s", found, before, after)
		}
		must(t, open(t, disk.Config{Dir: "d", FS: fs, Format: found}).Close())
	}
}

// doubling is a migration that doubles each of some large rows, one in a step.
func doubling(rows byte, resumed *int) []disk.Migration {
	first := true
	step := func(store pebble.Reader, batch *pebble.Batch, cursor []byte) ([]byte, error) {
		key := []byte{'r', 0}
		if copy(key[1:], cursor) > 0 && first {
			*resumed++
		}
		first = false
		value, closer, err := store.Get(key)
		if err != nil {
			return nil, err
		}
		if err = errors.Join(batch.Set(key, bytes.Repeat(value, 2), nil), closer.Close()); key[1]+1 == rows {
			return nil, err
		}
		return []byte{key[1] + 1}, err
	}
	return []disk.Migration{{From: "engine/1", To: "engine/2", Step: step}}
}

func TestAPowerCutAtAnyWriteOfAMigrationLosesNoRow(t *testing.T) {
	const rows, rowBytes = 8, 30_000
	memory := vfs.NewCrashableMem()
	// Each few steps fill the memtable, and a log is synced as it is closed. So some cuts fall within the migration.
	old := disk.Config{Dir: "d", FS: memory, Format: "engine/1", MemtableBytes: 256 << 10}
	db := open(t, old)
	for i := range byte(rows) {
		must(t, db.Set([]byte{'r', i}, bytes.Repeat([]byte{i}, rowBytes), pebble.Sync))
	}
	must(t, errors.Join(db.Flush(), db.Close()))
	wantRows := func(db *disk.DB, size int) {
		for i := range byte(rows) {
			if row, err := db.Read([]byte{'r', i}); !bytes.Equal(row, bytes.Repeat([]byte{i}, size)) {
				t.Fatalf("row %d has %d bytes, want %d (%v)", i, len(row), size, err)
			}
		}
		must(t, db.Close())
	}

	var mu sync.Mutex
	cuts, random, resumed := map[string]*vfs.MemFS{}, rand.New(rand.NewPCG(1, 2)), 0
	current := old
	current.Format, current.Migrations = "engine/2", doubling(rows, &resumed)
	current.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for _, keptPercent := range []int{0, 100} {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				left := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random})
				cuts[left.String()] = left // Files only grow, so the same names and sizes are the same disk.
			}
		}
		return nil
	}))
	must(t, open(t, current).Close())

	for _, cut := range cuts {
		old.FS, current.FS, current.Migrations = cut, cut, doubling(rows, &resumed)
		// The old release either finds its store untouched, or refuses it.
		if db, err := disk.Open(old); err == nil {
			wantRows(db, rowBytes)
		} else if !errors.Is(err, disk.ErrFormat) || !strings.Contains(err.Error(), "a newer release wrote it") {
			t.Fatal(err)
		}
		wantRows(open(t, current), 2*rowBytes)
	}
	if t.Logf("%d cuts, of which %d left it half done", len(cuts), resumed); resumed == 0 {
		t.Error("no cut fell within the migration")
	}
}
