package disk

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

func encodeRows(contents map[byte]byte) (encoded []byte) {
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		row := [RowBytes]byte{RowNameBytes - 1: name, RowBytes - 1: contents[name]}
		encoded = append(encoded, row[:]...)
	}
	return encoded
}

func TestMergedRowsMatchAMapHoweverTheyAreCompacted(t *testing.T) {
	key := []byte("rows")
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		db, err := Open(Config{Dir: "store", FS: vfs.NewMem(), MemtableBytes: 1 << 20})
		check(err)
		defer db.Close()
		want := map[byte]byte{1: 1, 3: 1, 5: 1}
		check(db.Set(key, encodeRows(want), pebble.NoSync))
		// A snapshot makes compactions merge some of the versions without the oldest.
		pinned := db.NewSnapshot()
		defer func() { check(pinned.Close()) }()
		t.Repeat(map[string]func(*rapid.T){
			"merge": func(t *rapid.T) {
				changes := rapid.MapOfN(rapid.ByteMax(6), rapid.ByteMax(2), 1, 4).Draw(t, "changes")
				check(db.Merge(key, encodeRows(changes), pebble.NoSync))
				maps.Copy(want, changes)
				maps.DeleteFunc(want, func(_, content byte) bool { return content == 0 })
			},
			"pin": func(*rapid.T) {
				check(pinned.Close())
				pinned = db.NewSnapshot()
			},
			"flush":   func(*rapid.T) { check(db.Flush()) },
			"compact": func(t *rapid.T) { check(db.Compact(t.Context(), key, []byte("s"), false)) },
			"": func(t *rapid.T) {
				if found, err := db.Read(key); err != nil || !bytes.Equal(found, encodeRows(want)) {
					t.Fatalf("read %x, %v, want the rows %v", found, err, want)
				}
			},
		})
	})
}

func TestMergingPartOfARowIsCorruption(t *testing.T) {
	db, err := Open(Config{Dir: "store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := db.Merge([]byte("rows"), make([]byte, RowBytes+1), pebble.NoSync); err != nil {
		t.Fatal(err)
	}
	if _, err := db.Read([]byte("rows")); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}
