package state

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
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

// Redo seals a draft that meets its accounts one by one, and reads more than it changes.
func (f *forks) Redo(t *rapid.T) {
	view, m := f.pick(t)
	family := families[rapid.IntRange(0, len(families)-1).Draw(t, "family")]
	from := rapid.IntRange(0, 100).Draw(t, "from")
	next, changes := m.with(span(family, from, from+70, ledger.Amount(rapid.IntRange(0, 1).Draw(t, "balance"))))
	draft := view.Draft()
	for i, change := range changes {
		account, err := draft.account(change.Address)
		must(t, err)
		account.After = change.After
		_, err = draft.Balance(family(from + 2*i))
		must(t, err)
	}
	must(t, draft.Prove())
	view, err := draft.Seal()
	if must(t, err); view.Root() != next.root() {
		t.Fatalf("root %s, want %s", view.Root(), next.root())
	}
	f.views, f.models = append(f.views, view), append(f.models, next)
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

// Admit reads as the mempool does, through a cache that other forks have filled.
func (f *forks) Admit(t *rapid.T) {
	view, m := f.pick(t)
	var addresses []ledger.Address
	for _, n := range rapid.SliceOfN(rapid.IntRange(0, 600), 0, 40).Draw(t, "accounts") {
		addresses = append(addresses, families[n%len(families)](n/len(families)), bank)
	}
	if rapid.Bool().Draw(t, "cold") {
		f.store.chill.until.Store(new(time.Now().Add(coldFor)))
		defer f.store.chill.until.Store(nil)
	}
	unproved, err := view.UnprovedBalances(addresses)
	must(t, err)
	balances, err := view.Balances(addresses)
	must(t, err)
	for i, address := range addresses {
		if balances[i] != m[address] || unproved[i] != m[address] {
			t.Fatalf("balance %s, and %s unproved, want %s", balances[i], unproved[i], m[address])
		}
	}
}

// Flush has the next reads come from files.
func (f *forks) Flush(t *rapid.T) { must(t, f.store.slots[f.store.slot].Flush()) }

func allRows(t tester, store *Store, kind int) (all []byte) {
	for shard := range rowstore.Shards {
		must(t, store.slots[store.slot].Version().Scan(kind, shard).Each(func(piece []byte) error {
			all = append(all, piece...)
			return nil
		}))
	}
	return all
}

func TestViewsMatchAModelThroughForksAndCommitsInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := &forks{fs: vfs.NewMem(), committed: model{bank: bankBalance}}
		f.store = newStore(t, f.fs, bankOnly())
		f.views, f.models = []*View{f.store.Committed()}, []model{f.committed}
		t.Repeat(map[string]func(*rapid.T){
			"extend": f.Extend, "commit": f.Commit, "read": f.Read, "redo": f.Redo, "flush": f.Flush, "admit": f.Admit,
		})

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
		if len(allRows(t, reopened, kindBucket)) != bucketRowBytes || len(allRows(t, reopened, kindPart)) > 0 {
			t.Fatalf("a summary was left behind")
		}
		if !bytes.Equal(allRows(t, reopened, kindAccount), rows{}.append(Key(bank), bankBalance)) {
			t.Fatalf("the accounts on disk are not the bank alone")
		}
	})
}

// countingFS counts the bytes that are read from files of rows.
type countingFS struct {
	vfs.FS
	bytes, reads atomic.Int64
}

type countedFile struct {
	vfs.File
	counts *countingFS
}

func (c *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, disk.RowsSuffix) {
		return file, err
	}
	return countedFile{file, c}, nil
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	f.counts.bytes.Add(int64(len(into)))
	f.counts.reads.Add(1)
	return f.File.ReadAt(into, offset)
}

func TestAStuffedBucketCostsABoundedUpdate(t *testing.T) {
	fs := &countingFS{FS: vfs.NewMem()}
	store := newStore(t, fs, bankOnly())
	defer store.db.Close()
	const stuffed = 100_000
	view, m := extend(t, store.Committed(), model{bank: bankBalance}, span(adjacent, 0, stuffed, 1))
	commit(t, view, false)
	must(t, store.slots[store.slot].Flush())
	requireState(t, view, m)

	fs.bytes.Store(0)
	draft := view.Draft()
	must(t, draft.Move(bank, adjacent(12345), 1))
	child, err := draft.Seal()
	must(t, err)
	// The way down is 39 bands long, and is taken twice.
	if read, written := fs.bytes.Load(), len(child.link.step.parts); read == 0 || read > int64(stuffed*rowBytes/4) || written > keyBits/bandBits {
		t.Fatalf("one transfer read %d bytes and wrote %d summaries", read, written)
	}
}

func TestGenesisHoldsListedStakedAndFillerAccounts(t *testing.T) {
	genesis := bankOnly()
	genesis.Filler = network.Filler{Count: 100_000, Balance: 3}
	genesis.Deposits = []ledger.StakeRequest{{Amount: 5}, {Amount: 6}}
	m := model{bank: bankBalance, ledger.StakingAccount: 11}
	for i := range genesis.Filler.Count {
		m[genesis.Filler.Address(i)] = 3
	}
	store := newStore(t, vfs.NewMem(), genesis)
	defer store.db.Close()
	requireState(t, store.Committed(), m)
	if store.Bytes() < uint64(len(m)*rowBytes) {
		t.Fatal("the accounts are not in files that clones can share")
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

// The rows are changed through the store, so their checksums are sound and only the hashes can tell.
func TestWrongRowsAreFoundByEveryReader(t *testing.T) {
	victim := crowded(1)
	row := func(kind int, content []byte) [][]byte {
		changes := make([][]byte, kinds)
		changes[kind] = content
		return changes
	}
	type place struct {
		at      Subtree
		summary Summary
	}
	for name, wrong := range map[string]func(at place) [][]byte{
		"changed account": func(place) [][]byte { return row(kindAccount, rows{}.append(Key(victim), 1)) },
		"missing account": func(place) [][]byte { return row(kindAccount, rows{}.append(Key(victim), 0)) },
		"added account":   func(at place) [][]byte { return row(kindAccount, rows{}.append(at.at.Prefix, 1)) },
		"changed part":    func(at place) [][]byte { return row(kindPart, appendPartRow(nil, &at.at, Summary{Accounts: 1})) },
		"rehashed part": func(at place) [][]byte {
			return row(kindPart, appendPartRow(nil, &at.at, Summary{Accounts: at.summary.Accounts}))
		},
		"missing part": func(at place) [][]byte { return row(kindPart, appendPartRow(nil, &at.at, Summary{})) },
		"added part": func(at place) [][]byte {
			return row(kindPart, appendPartRow(nil, new(at.at.child(1)), at.summary))
		},
		"missing bucket": func(place) [][]byte {
			return row(kindBucket, appendBucketRow(nil, new(subtreeOf(Key(victim), bucketDepth)), Summary{}))
		},
	} {
		fs := vfs.NewMem()
		store := newStore(t, fs, bankOnly())
		view, _ := extend(t, store.Committed(), model{bank: bankBalance}, span(crowded, 0, 200, 7))
		commit(t, view, false)
		from, err := view.source(store.tree)
		must(t, err)
		must(t, from.read(func(c *cursor) {
			at, summary := c.find(Key(victim))
			must(t, store.slots[store.slot].Commit(store.db.NewBatch(), wrong(place{at, summary})))
		}))
		forget(store)

		_, auditErr := view.Audit(context.Background())
		_, balanceErr := view.Balance(victim)
		_, balancesErr := view.Balances([]ledger.Address{victim})
		found := []error{auditErr, balanceErr, balancesErr}
		// A draft is stopped whether it changes the account, or only looks at it and changes another or none.
		for _, payee := range []ledger.Address{victim, scattered(1), bank} {
			draft := view.Draft()
			_, err := draft.Balance(victim)
			must(t, errors.Join(err, draft.Move(bank, payee, 1)))
			_, err = draft.Seal()
			found = append(found, err, draft.Prove())
		}
		if name == "missing bucket" {
			_, err := Open(store.db)
			found = append(found, err)
		}
		for reader, err := range found {
			if !errors.Is(err, disk.ErrCorrupt) {
				t.Errorf("%s: reader %d got %v", name, reader, err)
			}
		}
		must(t, store.db.Close())
	}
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
