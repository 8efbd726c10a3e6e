package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// onDisk returns a store whose files hold accounts in plain buckets and in a split one.
func onDisk(t *testing.T, fs vfs.FS) (*Store, model, []ledger.Address) {
	store, accounts := newStore(t, fs, bankOnly()), span(scattered, 0, 300, 7)
	t.Cleanup(func() { must(t, store.db.Close()) })
	maps.Copy(accounts, span(crowded, 0, 200, 7))
	view, m := extend(t, store.Committed(), model{bank: bankBalance}, accounts)
	commit(t, view, false)
	must(t, store.slots[store.slot].Flush())
	store.caches = newCaches(1)
	return store, m, slices.Collect(maps.Keys(m))
}

func TestAnAccountIsReadOnceFromAdmissionThroughItsBlocks(t *testing.T) {
	fs := &countingFS{FS: vfs.NewMem()}
	store, m, _ := onDisk(t, fs)
	// Each has a leaf of its own, and one of those is in a split bucket.
	view, addresses := store.Committed(), append(slices.Collect(maps.Keys(span(scattered, 0, 300, 7))), crowded(0), bank)
	_, err := view.Balances(addresses[:100])
	must(t, err)
	store.ReadAhead(addresses)
	store.ahead.reader.Wait()
	if fs.bytes.Swap(0) == 0 {
		t.Fatal("the files were never read")
	}
	for balance := range ledger.Amount(3) {
		changed := model{}
		for _, address := range addresses {
			changed[address] = 8 + balance
		}
		delete(changed, bank)
		if view, m = extend(t, view, m, changed); view.Root() != m.root() {
			t.Fatalf("root %s, want %s", view.Root(), m.root())
		}
		// The mempool reads the committed state, which is now behind.
		old, err := store.Committed().Balances(addresses)
		if must(t, err); slices.Min(old) != 7 {
			t.Fatalf("the committed balances begin at %s", slices.Min(old))
		}
	}
	if read := fs.bytes.Load(); read > 0 {
		t.Errorf("the blocks read %d bytes", read)
	}
}

func TestNothingInTheCacheIsBelieved(t *testing.T) {
	store, m, addresses := onDisk(t, vfs.NewMem())
	for flipped := 0; flipped < 700; flipped += 7 {
		balances, err := store.Committed().Balances(addresses)
		must(t, err)
		for i, address := range addresses {
			if balances[i] != m[address] {
				t.Fatalf("with byte %d flipped, the balance is %s, want %s", flipped, balances[i], m[address])
			}
		}
		for _, c := range []*cache{store.caches.leafCache, store.caches.bandCache} {
			for i := range c.shards {
				for _, at := range c.shards[i].at {
					value := c.shards[i].value(at)
					value[flipped%len(value)] ^= 1
				}
			}
		}
	}
}

func TestADamagedLeafIsReportedToTheMempoolAndNotCached(t *testing.T) {
	store, _, _ := onDisk(t, vfs.NewMem())
	changes := make([][]byte, kinds)
	changes[kindAccount] = rows{}.append(Key(crowded(1)), 1)
	must(t, store.slots[store.slot].Commit(store.db.NewBatch(), changes))
	for range 2 {
		if _, err := store.Committed().Balances([]ledger.Address{crowded(1)}); !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("got %v", err)
		}
	}
}

func TestTheCacheKeepsToItsBudgetAndShrinksWhenIdle(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		c, shard := newCache(8*cacheChunkBytes<<cacheShardBits, leavesCachedFor), uint64(1)<<(64-cacheShardBits)
		value := func(key uint64) []byte { return bytes.Repeat(fmt.Append(nil, key, " "), 200) }
		for key := range uint64(5000) {
			if c.put(key%shard, value(key)); !c.renew(0) {
				t.Fatalf("an entry that is renewed was lost at %d", key)
			}
		}
		s := &c.shards[0]
		if len(s.chunks) != 8 || len(s.at) > 8*cacheChunkBytes/1000+1 || c.get(nil, 1) != nil {
			t.Fatalf("%d chunks hold %d entries", len(s.chunks), len(s.at))
		}
		for key := range s.at {
			if !bytes.Equal(c.get(nil, key), value(key)) {
				t.Fatalf("entry %d has changed", key)
			}
		}
		for _, squeezed := range []bool{true, false} {
			c.squeezed.Store(squeezed)
			for key := range uint64(500) {
				c.put(key, value(key))
			}
			if want := map[bool]int{true: 2, false: 8}[squeezed]; len(s.chunks) != want {
				t.Fatalf("it has %d chunks, not %d", len(s.chunks), want)
			}
		}
		for key := range uint64(500) {
			time.Sleep(time.Second)
			c.put(key, value(key))
		}
		if len(s.chunks) > 2 {
			t.Errorf("%d chunks are left", len(s.chunks))
		}
	})
}

// slowFS takes a millisecond over each read of a file of rows.
type slowFS struct{ vfs.FS }

type slowFile struct{ vfs.File }

func (s slowFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || !bytes.HasSuffix([]byte(name), []byte(disk.RowsSuffix)) {
		return file, err
	}
	return slowFile{file}, nil
}

func (f slowFile) ReadAt(into []byte, offset int64) (int, error) {
	time.Sleep(time.Millisecond)
	return f.File.ReadAt(into, offset)
}

func TestASlowDiskGetsManyReadsAtOnce(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		store, _, addresses := onDisk(t, slowFS{vfs.NewMem()})
		_, err := store.Committed().Balances(addresses[:20])
		must(t, err)
		began := time.Now()
		_, err = store.Committed().Balances(addresses[20:])
		// One after another, they would take over half a second.
		if must(t, err); time.Since(began) > 30*time.Millisecond {
			t.Errorf("%d accounts took %v", len(addresses), time.Since(began))
		}
	})
}
