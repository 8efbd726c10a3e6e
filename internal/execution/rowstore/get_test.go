package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// checkGet compares [Version.Get] with a search of all the rows that there should be.
func checkGet(v *Version, all []byte, keys ...key) error {
	var got, want []byte
	for _, k := range keys {
		got, want = append(append(got, k[:]...), 0), append(append(want, k[:]...), 0)
		for row := range slices.Chunk(all, layout.RowBytes) {
			if key(row) == k {
				want[len(want)-1] = row[layout.KeyBytes]
			}
		}
	}
	if err := v.Get(got, 0, new(Buffer)); err != nil {
		return err
	} else if !bytes.Equal(got, want) {
		return fmt.Errorf("got %x, want %x", got, want)
	}
	return nil
}

// A read picks its pages by keys whose checksums it has not yet seen.
func TestAFlippedBitNeverHidesARowFromANarrowRead(t *testing.T) {
	fs, m := vfs.NewMem(), model{}
	for i := range 5 * pageRows {
		k := spread(i)
		k[0] &= 0x03 // One shard.
		m[k] = 1
	}
	s, all := open(t, fs, 1<<20), m.rows()
	defer s.db.Close()
	must(t, errors.Join(commit(s, m, 0), s.Flush()))
	only := s.Version().tables()[0]
	file, err := fs.OpenReadWrite(only.path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer file.Close()
	sound, err := io.ReadAll(file)
	must(t, err)
	for at := range only.offset(only.pages()) {
		_, err := file.WriteAt([]byte{sound[at] ^ 1<<(at%8)}, at)
		must(t, err)
		found := false
		for k := range m {
			err := checkGet(s.Version(), all, k)
			if found = found || err != nil; err != nil && !errors.Is(err, pebble.ErrCorruption) {
				t.Fatalf("with byte %d flipped: %v", at, err)
			}
		}
		if _, err = file.WriteAt(sound[at:at+1], at); err != nil || !found {
			t.Fatalf("byte %d was flipped, and every row was read (%v)", at, err)
		}
	}
}

func TestASmallTableIsSeldomReadForAKeyThatItLacks(t *testing.T) {
	var reads atomic.Int64
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	})), 1<<20)
	defer s.db.Close()
	const rows, changed, lookups = 40_000, 1000, 2000
	old, newer := span(spread, 0, rows, 1), span(spread, 0, changed, 2)
	must(t, errors.Join(commit(s, old, 0), s.Flush(), commit(s, newer, 0), s.Flush()))
	if tables := len(s.Version().tables()); tables != 4 {
		t.Fatalf("two shards have %d tables", tables)
	}
	for row := range slices.Chunk(newer.rows(), layout.RowBytes) {
		must(t, checkGet(s.Version(), row, key(row)))
	}
	unchanged := span(spread, changed, changed+lookups, 1).rows()
	reads.Store(0)
	for i := range lookups {
		must(t, checkGet(s.Version(), unchanged, spread(changed+i)))
	}
	if reads.Load() > lookups*5/4 {
		t.Errorf("%d rows took %d reads", lookups, reads.Load())
	}
}
