package archive

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func mustDo(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// That pruned blocks cannot be read does not show that their files have gone. Blocks here are a
// second apart, so a window holds one segment of each index, as the shortest real window does.
func TestTheFilesOfAStoreThatPrunesStopGrowing(t *testing.T) {
	t.Parallel()
	const window, windows, transfers = 4096, 6, 2
	fs, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	db, err := disk.Open(disk.Config{Dir: "d", FS: fs, Replaceable: BodiesTable, MemtableBytes: 512 << 10})
	mustDo(t, err)
	defer db.Close()
	diskBytes := func() (sum int64) {
		names, _ := fs.List("d")
		for _, name := range names {
			if info, err := fs.Stat("d/" + name); err == nil && disk.Immutable(name) {
				sum += info.Size()
			}
		}
		return sum
	}
	a, ancestors, from := New(db), merkle.Accumulator{}, uint64(0)
	var unpruned int64
	rowsAfterTwo := map[byte]int{}
	for height := range uint64(window * windows) {
		block := &ledger.Block{Header: ledger.Header{Height: height, TimeMs: height << 10}}
		ids := make([]wire.Hash, transfers)
		for i := range ids {
			paid := ledger.Transfer{ExpiresAtMs: block.Header.TimeMs + 60_000, Memo: make([]byte, 32)}
			_, _ = random.Read(ids[i][:])
			_, _ = random.Read(paid.Payee[:])
			block.Body.Transfers = append(block.Body.Transfers, paid)
			block.Body.Outcomes = append(block.Body.Outcomes, ledger.Applied)
		}
		batch, record := a.NewBatch(), &Record{Hash: block.Header.Hash(), Header: block.Header}
		batch.PutBlock(record, block)
		ancestors = batch.AddCanonical(ancestors, record.Hash)
		batch.Index(Indexed{Block: block, IDs: ids})
		if height >= from+window+groupLeaves {
			batch.Prune(from, &a.RecordAt(from+groupLeaves).Header)
			from += groupLeaves
		}
		if batch.Commit(); (height+1)%window == 0 {
			mustDo(t, db.Flush())
			if unpruned == 0 {
				unpruned = diskBytes()
			}
			for _, table := range []byte{
				tableAccounts, tableBodies, tableChain, tableExpiries, tableHeaders, tableIDs, tableSubtrees,
			} {
				if rows := countRows(a, table); height < 2*window {
					rowsAfterTwo[table] = rows
				} else if rows > rowsAfterTwo[table]*21/20 {
					t.Fatalf("table %c has grown from %d rows to %d", table, rowsAfterTwo[table], rows)
				}
			}
			t.Logf("%d bytes at height %d, of which %d are thought live",
				diskBytes(), height, a.Bytes(&a.RecordAt(from).Header, height))
		}
	}
	p2ptest.Await(t, "compactions have freed the disk", func() bool { return diskBytes() < unpruned*7/2 })
	wantEveryAncestor(t, a, ancestors, 97)
}

func wantEveryAncestor(t *testing.T, a *Archive, ancestors merkle.Accumulator, step uint64) {
	t.Helper()
	for height := uint64(0); height < ancestors.Size; height += step {
		leaf, err := a.AncestorLeaf(height)
		mustDo(t, err)
		path, err := a.ProveAncestor(height, ancestors.Size)
		if mustDo(t, err); !merkle.Verify(ancestors.Root(), leaf, height, ancestors.Size, path) {
			t.Fatalf("the proof of height %d is false", height)
		}
	}
}

func countRows(a *Archive, table byte) (count int) {
	a.scan([]byte{table}, []byte{table + 1}, func(_, _ []byte) bool { count++; return true })
	return count
}

func TestAPowerCutAtAnyWriteOfAMigrationLosesNoAncestor(t *testing.T) {
	t.Parallel()
	const groups = 2*migrationStepGroups + 1
	const pruned, size = groups*groupLeaves + 5, groups*groupLeaves + 40
	memory := vfs.NewCrashableMem()
	old := disk.Config{Dir: "d", FS: memory, Format: "engine/1", MemtableBytes: 1 << 20}
	db, err := disk.Open(old)
	mustDo(t, err)
	batch, ancestors := New(db).NewBatch(), merkle.Accumulator{}
	for height := range uint64(size) {
		ancestors = batch.AddCanonical(ancestors, wire.Sum("block", numberKey(0, height)))
	}
	batch.deleteBelow(tableChain, pruned) // This is all that pruning used to do to these tables.
	batch.Commit()
	mustDo(t, errors.Join(db.Flush(), db.Close()))

	var mu sync.Mutex
	cuts, random := map[string]*vfs.MemFS{}, rand.New(rand.NewPCG(1, 2))
	current := old
	current.Format = "engine/2"
	current.Migrations = []disk.Migration{{From: "engine/1", To: "engine/2", Step: PackPrunedLeaves}}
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
	db, err = disk.Open(current)
	mustDo(t, errors.Join(err, db.Close()))

	resumed := 0
	for _, cut := range cuts {
		old.FS, current.FS = cut, cut
		// The old release either finds its store untouched, or refuses it.
		if db, err := disk.Open(old); err == nil {
			if packed := countRows(New(db), tableLeaves); packed > 0 {
				t.Fatalf("the old release opened a store with %d packed groups", packed)
			}
			mustDo(t, db.Close())
		} else if !errors.Is(err, disk.ErrFormat) || !strings.Contains(err.Error(), "a newer release wrote it") {
			t.Fatal(err)
		}
		first := true
		current.Migrations[0].Step = func(store pebble.Reader, batch *pebble.Batch, cursor []byte) ([]byte, error) {
			if first && len(cursor) > 0 {
				resumed++
			}
			first = false
			return PackPrunedLeaves(store, batch, cursor)
		}
		db, err := disk.Open(current)
		mustDo(t, err)
		a := New(db)
		packed, rows := countRows(a, tableLeaves), countRows(a, tableSubtrees)
		if packed != groups || rows > 2*(groups+40) {
			t.Fatalf("%d groups are packed, and %d subtrees are left", packed, rows)
		}
		wantEveryAncestor(t, a, ancestors, 101)
		mustDo(t, db.Close())
	}
	if t.Logf("%d cuts, of which %d left it half done", len(cuts), resumed); resumed == 0 {
		t.Error("no cut fell within the migration")
	}
}
