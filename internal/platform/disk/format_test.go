package disk_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// An earlier release merged rows, so its stores name a merger of their own.
func TestAStoreThatPebbleRefusesIsToldFromACorruptOneAndLeftUsable(t *testing.T) {
	dir := t.TempDir()
	merger := &pebble.Merger{Name: "larchmont.rows", Merge: pebble.DefaultMerger.Merge}
	old, err := pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6, Merger: merger})
	must(t, err)
	must(t, errors.Join(old.Set([]byte("\x00format"), []byte("engine/1"), pebble.Sync), old.Close()))

	_, err = disk.Open(disk.Config{Dir: dir, Format: "engine/2"})
	if !errors.Is(err, disk.ErrFormat) || !strings.Contains(err.Error(), `"engine/1"`) {
		t.Fatalf("got %v", err)
	}
	old, err = pebble.Open(dir, &pebble.Options{Merger: merger})
	must(t, err)
	must(t, old.Close())
}

func TestAStoreOfALaterPebbleIsOfAnotherFormat(t *testing.T) {
	dir, _ := storeWithTable(t)
	markers, err := filepath.Glob(filepath.Join(dir, "marker.format-version.*"))
	must(t, err)
	must(t, os.Rename(markers[0], strings.TrimSuffix(markers[0], filepath.Ext(markers[0]))+".999"))
	if _, err := disk.Open(disk.Config{Dir: dir}); !errors.Is(err, disk.ErrFormat) {
		t.Fatalf("got %v", err)
	}
}

func TestADamagedMergerNameIsCorruptionAndNoOtherFormat(t *testing.T) {
	config := disk.Config{Dir: t.TempDir(), Format: "engine/2"}
	must(t, open(t, config).Close())
	paths, err := filepath.Glob(filepath.Join(config.Dir, "OPTIONS-*"))
	must(t, err)
	text, err := os.ReadFile(paths[0])
	must(t, errors.Join(err, os.WriteFile(paths[0], bytes.Replace(text, []byte("merger=l"), []byte("merger=x"), 1), 0o600)))
	if _, err := disk.Open(config); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func TestTheFormatOfAStoreCanBeCheckedWhileItsOwnerStartsAndWrites(t *testing.T) {
	config := disk.Config{Dir: t.TempDir(), Format: "engine/2"}
	db := open(t, config)
	if err := disk.CheckFormat(disk.Config{Dir: config.Dir, Format: "engine/3"}); !errors.Is(err, disk.ErrFormat) {
		t.Errorf("an open store of another format: %v", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var checker sync.WaitGroup
	defer checker.Wait()
	defer stop()
	checker.Go(func() {
		for ctx.Err() == nil {
			if err := disk.CheckFormat(config); err != nil {
				t.Error(err)
			}
		}
	})
	for range 30 {
		must(t, errors.Join(db.Set([]byte("row"), nil, pebble.NoSync), db.Compact(ctx, []byte{0}, []byte{0xFF}, false), db.Close()))
		db = open(t, config)
	}
	must(t, db.Close())
}
