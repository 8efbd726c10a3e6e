package state

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// crashes keeps what a power cut would leave before each write to a disk.
type crashes struct {
	memory *vfs.MemFS

	mu      sync.Mutex
	random  *rand.Rand
	disks   []*vfs.MemFS
	durable []int // For each disk, how many roots had been synced.
	synced  int
}

func newCrashes() *crashes {
	return &crashes{memory: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2))}
}

func (c *crashes) fs() vfs.FS {
	return errorfs.Wrap(c.memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// A table in staging takes hundreds of writes, and is deleted unread when the
		// store opens. The cuts before its creation and its sync stand for them all.
		staging := op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "staging")
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !staging {
			c.cut()
		}
		return nil
	}))
}

// cut loses all or some unsynced data, as a power cut may, or none, as SIGKILL does.
func (c *crashes) cut() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, keptPercent := range []int{0, 50, 100} {
		c.disks = append(c.disks, c.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: c.random}))
		c.durable = append(c.durable, c.synced)
	}
}

func (c *crashes) markSynced(roots int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.synced = roots
}

// reopen checks a crashed disk: its state is whole, and is the one that the caller's note names.
func reopen(t *testing.T, fs vfs.FS) (*Store, Audit) {
	t.Helper()
	store := openStore(t, fs)
	audit, err := store.Committed().Audit(context.Background())
	must(t, err)
	note, err := store.db.Read([]byte(noteKey))
	must(t, err)
	var noted wire.Hash
	copy(noted[:], note)
	if audit.Root != noted || audit.Root != store.Committed().Root() {
		t.Fatalf("the accounts hash to %s, the tree to %s, and the note says %s", audit.Root, store.Committed().Root(), noted)
	}
	return store, audit
}

func TestACrashAtAnyWriteLeavesACommittedState(t *testing.T) {
	crashes := newCrashes()
	store := newStore(t, crashes.fs(), bankOnly())
	view, m := store.Committed(), model{bank: bankBalance}
	roots := []wire.Hash{{}, view.Root()}
	crashes.markSynced(1)
	var fork *View
	for i := range 12 {
		// Buckets split and merge, and commit 9 is a reorganisation four blocks deep.
		view, m = extend(t, view, m, span(families[i%3], 10*i, 10*i+90, []ledger.Amount{5, 0, 7, 8}[i%4]))
		next := view
		switch i {
		case 4:
			fork, _ = extend(t, view, m, span(crowded, 0, 300, 1))
		case 9:
			next = fork
		}
		roots = append(roots, next.Root())
		commit(t, next, i%3 != 1)
		if i%3 != 1 {
			crashes.markSynced(len(roots) - 1)
		}
		if i%5 == 4 {
			must(t, store.db.Flush())
		}
	}
	must(t, store.db.Close())

	reached := map[wire.Hash]bool{}
	for i, fs := range crashes.disks {
		store, audit := reopen(t, fs)
		if !slices.Contains(roots[crashes.durable[i]:], audit.Root) {
			t.Fatalf("crash %d lost a synced commit", i)
		}
		if !audit.Root.IsZero() && audit.Supply != bankBalance {
			t.Fatalf("crash %d left a supply of %s", i, audit.Supply)
		}
		reached[audit.Root] = true
		must(t, store.db.Close())
	}
	if !reached[fork.Root()] || !reached[wire.Hash{}] || !reached[view.Root()] {
		t.Fatalf("%d crashes reached only %d states", len(crashes.disks), len(reached))
	}
}

func TestACrashAtAnyWriteOfAnImportLeavesTheOldStateOrTheNew(t *testing.T) {
	// All but a few accounts are in two chunks, which are large enough to be ingested.
	genesis := bankOnly()
	for i := range ChunkAccountsMax + 1 {
		genesis.Accounts = append(genesis.Accounts, network.Account{Address: crowded(i), Balance: 1})
	}
	origin := newStore(t, vfs.NewMem(), genesis)
	defer origin.db.Close()
	pinned, err := origin.Committed().Pin()
	must(t, err)
	defer pinned.Close()

	crashes := newCrashes()
	must(t, newStore(t, crashes.memory, bankOnly()).db.Close())
	store := openStore(t, crashes.fs())
	crashes.mu.Lock()
	start := len(crashes.disks)
	crashes.mu.Unlock()
	im, err := store.Import(pinned.Root())
	must(t, err)
	fetch(t, im, pinned, 1000)
	finish(t, im)
	must(t, store.db.Close())

	for i, fs := range crashes.disks[start:] {
		store, audit := reopen(t, fs)
		if audit.Root != pinned.Root() {
			requireState(t, store.Committed(), model{bank: bankBalance})
			im, err := store.Import(pinned.Root())
			must(t, err)
			fetch(t, im, pinned, 1000)
			audit, err = finish(t, im).Audit(context.Background())
			must(t, err)
		}
		if audit.Root != pinned.Root() || audit.Supply != genesis.Supply() {
			t.Fatalf("crash %d ended at %+v", i, audit)
		}
		must(t, store.db.Close())
	}
	t.Logf("%d crashes", len(crashes.disks)-start)
}
