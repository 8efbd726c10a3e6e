package state

import (
	"bytes"
	"errors"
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
	forget(store)
	return store, m, slices.Collect(maps.Keys(m))
}

// forget empties the caches.
func forget(store *Store) {
	store.buckets, store.balances = new(bucketCache), &balanceCache{setsPerShard: balanceSetsPerShard}
}

func TestABlockExecutesOnWhatTheMempoolHasReadAndSealsWithOneReadOfEachLeaf(t *testing.T) {
	fs := &countingFS{FS: vfs.NewMem()}
	store, m, _ := onDisk(t, fs)
	view, addresses := store.Committed(), append(slices.Collect(maps.Keys(span(scattered, 0, 300, 7))), bank)
	_, err := view.UnprovedBalances(addresses)
	if must(t, err); fs.reads.Swap(0) == 0 {
		t.Fatal("the files were never read")
	}
	for block := range 4 {
		draft := view.Draft()
		for _, address := range addresses {
			must(t, draft.Move(bank, address, 1))
			m[bank]--
			m[address]++
		}
		if reads := fs.reads.Swap(0); reads > 0 {
			t.Errorf("executing block %d took %d reads", block, reads)
		}
		if view, err = draft.Seal(); err != nil || view.Root() != m.root() {
			t.Fatalf("block %d has the wrong root (%v)", block, err)
		}
		// The first must also read the buckets, which doubles them. After a flush a few shards have a second file.
		if reads := fs.reads.Swap(0); block > 0 && reads > int64(len(addresses))*11/10 {
			t.Errorf("sealing block %d took %d reads", block, reads)
		}
		if block%2 == 1 {
			commit(t, view, false)
			must(t, store.slots[store.slot].Flush())
			fs.reads.Store(0)
		}
	}
}

func TestAfterAStartNoBlockReadsTheBucketsOfAFullTipWhicheverQuartersItChanges(t *testing.T) {
	neighbour := func(i int) ledger.Address {
		address := scattered(i)
		copy(address[:], []byte{0x55, 0x55, byte(i) << pageBits})
		return address
	}
	fs := &countingFS{FS: vfs.NewMem()}
	store := newStore(t, fs, bankOnly())
	defer func() { must(t, store.db.Close()) }()
	view, m := extend(t, store.Committed(), model{bank: bankBalance}, span(neighbour, 0, 2*pageWidth, 1000))
	commit(t, view, false)
	must(t, store.slots[store.slot].Flush())
	forget(store)
	_, err := store.loadTree(store.slot)
	must(t, err)
	for block := range 3 * pageWidth {
		payer, payee, draft := neighbour(block*5%pageWidth), neighbour(pageWidth+block*7%(pageWidth-1)), view.Draft()
		must(t, draft.Move(payer, payee, 1))
		m[payer]--
		m[payee]++
		fs.reads.Store(0)
		if view, err = draft.Seal(); err != nil || view.Root() != m.root() {
			t.Fatalf("block %d has the wrong root (%v)", block, err)
		}
		if leaves, reads := 1+min(1, payer[2]^payee[2]), fs.reads.Load(); reads > int64(leaves) {
			t.Errorf("sealing block %d took %d reads for %d leaves", block, reads, leaves)
		}
	}
}

func TestATentativeSealLeavesItsParentsBucketsForTheBlockThatWins(t *testing.T) {
	fs := &countingFS{FS: vfs.NewMem()}
	store, m, _ := onDisk(t, fs)
	addresses := slices.Collect(maps.Keys(span(scattered, 0, 300, 7)))
	for amount, tentative := range []bool{true, true, false} {
		draft, after := store.Committed().Draft(), maps.Clone(m)
		for _, address := range addresses {
			must(t, draft.Move(bank, address, ledger.Amount(amount+1)))
			after[bank] -= ledger.Amount(amount + 1)
			after[address] += ledger.Amount(amount + 1)
		}
		if fs.reads.Store(0); tentative {
			draft.Tentative()
		}
		if view, err := draft.Seal(); err != nil || view.Root() != after.root() {
			t.Fatalf("sibling %d has the wrong root (%v)", amount, err)
		}
		// The first must also read the buckets.
		if reads := fs.reads.Load(); amount > 0 && reads > int64(len(addresses))*11/10 {
			t.Errorf("sealing sibling %d took %d reads for %d accounts", amount, reads, len(addresses))
		}
	}
}

func TestWrongBucketsInTheCacheAreOnlyAMiss(t *testing.T) {
	store, m, addresses := onDisk(t, vfs.NewMem())
	view := store.Committed()
	for flipped := range (pageWidth + pageQuarters) * 3 {
		changed := model{}
		for _, address := range addresses {
			changed[address] = ledger.Amount(8 + flipped)
		}
		delete(changed, bank)
		if view, m = extend(t, view, m, changed); view.Root() != m.root() {
			t.Fatalf("after flip %d, the root is wrong", flipped)
		}
		for i := range store.buckets {
			for n := range store.buckets[i].pages.used {
				kept := store.buckets[i].pages.at(n)
				bucket := &kept.page[flipped%pageWidth]
				if flipped >= pageWidth*3 {
					bucket = &kept.quarters[flipped%pageQuarters]
				}
				if flipped%3 == 0 {
					bucket.Accounts ^= 1
				} else {
					bucket.Hash[flipped%keyBytes] ^= 1
				}
			}
		}
	}
}

func TestAWrongBalanceOrCountInTheCacheIsNeverProved(t *testing.T) {
	for name, spoil := range map[string]func(*account){"balance": func(a *account) { a.Before++ }, "count": func(a *account) { a.counted++ }} {
		store, _, _ := onDisk(t, vfs.NewMem())
		wrong := account{Change: Change{key: Key(crowded(1)), Before: 7}}
		spoil(&wrong)
		store.balances.put(&wrong)
		draft := store.Committed().Draft()
		must(t, draft.Move(bank, crowded(1), 1))
		if _, err := draft.Seal(); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("with a wrong %s, sealing gives %v", name, err)
		}
		if proved, err := store.Committed().Balances([]ledger.Address{crowded(1)}); err != nil || proved[0] != 7 {
			t.Errorf("with a wrong %s, the proved balance is %v (%v)", name, proved, err)
		}
	}
}

func TestACachedCountFollowsCommitsAndTheirUndoing(t *testing.T) {
	store, _, _ := onDisk(t, vfs.NewMem())
	views, counter := []*View{store.Committed()}, ledger.Row(scattered(1)).FeedCounter()
	for count := range ledger.Amount(3) {
		draft := views[count].Draft()
		must(t, draft.SetHeld(counter, count+1, bank))
		view, err := draft.Seal()
		must(t, err)
		views = append(views, view)
	}
	for _, committed := range []int{0, 1, 3, 2, 0, 3} {
		commit(t, views[committed], false)
		for want, view := range views {
			draft := view.Draft()
			_, count, err := draft.FeedCount(scattered(1))
			if must(t, errors.Join(err, draft.Prove())); count != ledger.Count(want) {
				t.Fatalf("with state %d committed, state %d counts %d", committed, want, count)
			}
		}
	}
}

func TestADamagedLeafIsReportedToTheMempoolEachTimeThatItIsProved(t *testing.T) {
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
