package disk_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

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
		"engine/7":    "run an earlier release first",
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
