package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	a, ancestors, from := Open(db, Options{}), merkle.Accumulator{}, uint64(0)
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
				tableBefore, tableBodies, tableChain, tableExpiries, tableHeaders, tableSubtrees, tableTallies,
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
