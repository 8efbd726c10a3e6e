package state

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

var families = []func(int) ledger.Address{scattered, crowded, adjacent}

// forks is a store, and every state that has been made on it.
type forks struct {
	fs        vfs.FS
	store     *Store
	views     []*View
	models    []model
	committed model
}

func (f *forks) pick(t *rapid.T) (*View, model) {
	i := len(f.views) - 1 - rapid.IntRange(0, len(f.views)-1).Draw(t, "age")
	return f.views[i], f.models[i]
}

func (f *forks) Extend(t *rapid.T) {
	view, m := f.pick(t)
	family := families[rapid.IntRange(0, len(families)-1).Draw(t, "family")]
	from := rapid.IntRange(0, 100).Draw(t, "from")
	count := rapid.SampledFrom([]int{1, 2, 40, 63, 64, 65, 140}).Draw(t, "count")
	view, m = extend(t, view, m, span(family, from, from+count, ledger.Amount(rapid.IntRange(0, 2).Draw(t, "balance"))))
	if view.Root() != m.root() {
		t.Fatalf("root %s, want %s", view.Root(), m.root())
	}
	f.views, f.models = append(f.views, view), append(f.models, m)
}

func (f *forks) Commit(t *rapid.T) {
	view, m := f.pick(t)
	commit(t, view, false)
	f.committed = m
}

func (f *forks) Warm(t *rapid.T) {
	var addresses []ledger.Address
	for _, family := range families {
		addresses = append(addresses, family(rapid.IntRange(0, 200).Draw(t, "account")))
	}
	must(t, f.store.Warm(addresses))
}

func (f *forks) Read(t *rapid.T) {
	view, m := f.pick(t)
	for _, family := range families {
		address := family(rapid.IntRange(0, 200).Draw(t, "account"))
		if balance, err := view.Balance(address); err != nil || balance != m[address] {
			t.Fatalf("balance %s, %v, want %s", balance, err, m[address])
		}
	}
	requireState(t, view, m)
}

// Settle has the store fold amendments into their leaves, and the next reads come from there.
func (f *forks) Settle(t *rapid.T) {
	must(t, f.store.db.Flush())
	if rapid.Bool().Draw(t, "compact") {
		span := f.store.slot.span()
		must(t, f.store.db.Compact(context.Background(), span.Start, span.End, false))
	}
	f.store.leaves = newLeafCache()
}

func TestViewsMatchAModelThroughForksAndCommitsInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := &forks{fs: vfs.NewMem(), committed: model{bank: bankBalance}}
		f.store = newStore(t, f.fs, bankOnly())
		f.views, f.models = []*View{f.store.Committed()}, []model{f.committed}
		t.Repeat(map[string]func(*rapid.T){"extend": f.Extend, "commit": f.Commit, "read": f.Read, "warm": f.Warm, "settle": f.Settle})

		must(t, f.store.db.Close())
		reopened := openStore(t, f.fs)
		defer reopened.db.Close()
		requireState(t, reopened.Committed(), f.committed)
		// Emptying every account must leave no stale summary or leaf behind.
		emptied := model{}
		for address := range f.committed {
			emptied[address] = 0
		}
		delete(emptied, bank)
		view, _ := extend(t, reopened.Committed(), f.committed, emptied)
		commit(t, view, false)
		summaries := &pebble.IterOptions{LowerBound: reopened.slot.key(kindBucket), UpperBound: reopened.slot.key(kindPart + 1)}
		must(t, reopened.scanSubtrees(summaries, func(at Subtree, _ Summary) {
			if at != subtreeOf(bank, bucketDepth) {
				t.Fatalf("the summary of %s was left behind", at)
			}
		}))
		leaves, err := reopened.db.NewIter(kindBounds(reopened.slot, kindLeaf))
		must(t, err)
		defer leaves.Close()
		if !leaves.First() || !bytes.Equal(leaves.Value(), rows{}.append(bank, bankBalance)) || leaves.Next() {
			t.Fatalf("the leaves on disk are not the bank's alone")
		}
	})
}

func TestAStuffedBucketCostsABoundedUpdate(t *testing.T) {
	store := newStore(t, vfs.NewMem(), bankOnly())
	defer store.db.Close()
	view, m := extend(t, store.Committed(), model{bank: bankBalance}, span(adjacent, 0, 20000, 1))
	commit(t, view, false)
	requireState(t, view, m)

	draft := view.Draft()
	must(t, draft.Move(bank, adjacent(12345), 1))
	read := 0
	for _, leaf := range draft.leaves {
		read += leaf.count()
	}
	child, err := draft.Seal()
	must(t, err)
	if written := len(child.link.step.summaries); read > leafAccountsMax+1 || written > addressBits {
		t.Fatalf("one transfer read %d accounts and wrote %d summaries", read, written)
	}
}

func TestGenesisHoldsListedStakedAndFillerAccounts(t *testing.T) {
	genesis := bankOnly()
	genesis.Filler = network.Filler{Count: genesisPartAccounts + 1, Balance: 3}
	genesis.Deposits = []ledger.StakeRequest{{Amount: 5}, {Amount: 6}}
	m := model{bank: bankBalance, ledger.StakingAccount: 11}
	for i := range genesis.Filler.Count {
		m[genesis.Filler.Address(i)] = 3
	}
	store := newStore(t, vfs.NewMem(), genesis)
	defer store.db.Close()
	requireState(t, store.Committed(), m)
	if levels := store.db.Metrics().Levels; levels[len(levels)-1].TableBytesIngested == 0 {
		t.Fatal("no accounts were ingested into the bottom level")
	}
}

func TestMoneyIsNeitherMadeNorDestroyed(t *testing.T) {
	store := newStore(t, vfs.NewMem(), bankOnly())
	defer store.db.Close()
	base := store.Committed()
	for name, changes := range map[string][]Change{
		"made":      {{Address: scattered(1), After: 1}},
		"destroyed": {{Address: bank, After: 1}},
		"wrapped":   {{Address: scattered(1), After: 1 << 63}, {Address: scattered(2), After: 1 << 63}},
	} {
		if _, err := base.With(changes); !errors.Is(err, ErrNotConserved) {
			t.Errorf("%s: got %v", name, err)
		}
	}

	view, _ := extend(t, base, model{bank: bankBalance}, model{scattered(1): 5})
	view.changes[0].After++ // A stray write between executing and committing.
	batch := store.db.NewBatch()
	defer batch.Close()
	if err := store.Commit(batch, view, true); !errors.Is(err, ErrNotConserved) {
		t.Fatalf("got %v", err)
	}
	requireState(t, store.Committed(), model{bank: bankBalance})
}

func TestDamagedRowsAreFound(t *testing.T) {
	fs := vfs.NewMem()
	store := newStore(t, fs, bankOnly())
	key, stray := store.slot.leafKey(nil, &bank), scattered(1)
	audit := func(name string, damaging error) {
		must(t, damaging)
		if _, err := store.Committed().Audit(context.Background()); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	audit("changed", store.db.Set(key, rows{}.append(bank, 1), pebble.NoSync))
	audit("short", store.db.Set(key, []byte{1}, pebble.NoSync))
	audit("missing", store.db.Delete(key, pebble.NoSync))
	store.leaves = newLeafCache() // It still has the row, and would give the right answer.
	if _, err := store.Committed().Balance(bank); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a missing row was read as an empty balance: %v", err)
	}
	if err := store.Committed().Draft().Move(bank, stray, 1); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a missing row was read as an empty account: %v", err)
	}
	must(t, store.db.Delete(store.slot.summaryKey(nil, subtreeOf(bank, bucketDepth)), pebble.NoSync))
	if _, err := Open(store.db); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("opened without a bucket: %v", err)
	}
	must(t, store.db.Close())
}

func TestReadersAreUndisturbedByCommits(t *testing.T) {
	store := newStore(t, vfs.NewMem(), bankOnly())
	defer store.db.Close()
	balances := span(scattered, 0, 600, 7)
	maps.Copy(balances, span(crowded, 0, 100, 7))
	held, m := extend(t, store.Committed(), model{bank: bankBalance}, balances)
	pinned, err := held.Pin()
	must(t, err)

	var readers sync.WaitGroup
	for _, balance := range []func(ledger.Address) (ledger.Amount, error){held.Balance, pinned.Balance} {
		readers.Go(func() {
			for i := range 2000 {
				if found, err := balance(crowded(i % 100)); found != 7 || err != nil {
					t.Errorf("read %s, %v", found, err)
					return
				}
			}
		})
	}
	head, headModel := held, m
	for i := range 50 {
		head, headModel = extend(t, head, headModel, span(crowded, 0, 100, ledger.Amount(i%3)))
		commit(t, head, false)
	}
	readers.Wait()
	requireState(t, held, m)

	must(t, errors.Join(pinned.Close(), pinned.Close()))
	if _, err := pinned.Balance(bank); !errors.Is(err, ErrClosed) {
		t.Fatalf("got %v", err)
	}
}
