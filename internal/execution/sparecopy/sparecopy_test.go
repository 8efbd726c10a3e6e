package sparecopy

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var chainID = wire.Sum("chain", nil)

// engine holds the blocks that its history says. Their heights are their places, and their times in milliseconds.
type engine struct {
	history History
	blocks  []*ledger.Block
}

func newEngine(tip uint64, transfers int) *engine {
	e := &engine{history: History{Tip: tip, Final: tip}}
	for height := range tip + 1 {
		block := &ledger.Block{Header: ledger.Header{Kind: ledger.KindStaked, Height: height, TimeMs: height}}
		for i := range transfers {
			block.Body.Transfers = append(block.Body.Transfers, ledger.Transfer{Amount: ledger.Amount(i)})
		}
		e.blocks = append(e.blocks, block)
	}
	return e
}

func (e *engine) History() History { return e.history }

func (e *engine) Has(hash wire.Hash) bool {
	for height := e.history.From; height <= e.history.Tip; height++ {
		if e.HashAt(height) == hash {
			return true
		}
	}
	return false
}

func (e *engine) HashAt(height uint64) wire.Hash      { return e.blocks[height].Header.Hash() }
func (e *engine) BlockAt(height uint64) *ledger.Block { return e.blocks[height] }

func open(disk vfs.FS) *Store { return Open(disk, "spare", chainID, nil) }

func put(s *Store, blocks ...*ledger.Block) *Store {
	for _, block := range blocks {
		s.Put(block.Header.Hash(), block)
	}
	s.Sync()
	return s
}

// tend runs the store for a few rounds, and returns how many blocks then have a copy, and the lowest of them.
func tend(t *testing.T, s *Store, e *engine) (count int, lowest uint64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*tendEvery+time.Second)
		defer cancel()
		s.Run(ctx, e)
	})
	return copies(t, s, e)
}

func copies(t *testing.T, s *Store, e *engine) (count int, lowest uint64) {
	for _, block := range e.blocks[1:] {
		if read := s.Block(block.Header.Ref()); read != nil {
			if !reflect.DeepEqual(wire.MustMarshal(read), wire.MustMarshal(block)) {
				t.Fatalf("the copy of block %d differs from it", block.Header.Height)
			}
			if count++; count == 1 {
				lowest = block.Header.Height
			}
		}
	}
	return count, lowest
}

func TestWhatWasSyncedOutlivesAPowerCutAtEveryBlockAndATornEndHidesNothing(t *testing.T) {
	e, disk := newEngine(shelfBlocks+20, 30), vfs.NewCrashableMem()
	random := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))}
	for height := 1; height+1 < len(e.blocks); height++ {
		s := put(open(disk), e.blocks[height])
		s.Put(e.HashAt(uint64(height+1)), e.blocks[height+1])
		disk = disk.CrashClone(random)
	}
	if count, _ := copies(t, open(disk), e); count < len(e.blocks)-2 {
		t.Errorf("%d blocks of %d are left", count, len(e.blocks)-2)
	}
}

func TestABlockIsCopiedOnce(t *testing.T) {
	e, disk := newEngine(10, 3), vfs.NewMem()
	once := put(open(disk), e.blocks...).BytesFrom(0)
	if again := put(put(open(disk), e.blocks...), e.blocks...).BytesFrom(0); again != once || once == 0 {
		t.Errorf("they took %d bytes, and then %d", once, again)
	}
}

func TestNoFlippedBitGivesAWrongBlockAndEachIsMended(t *testing.T) {
	e, disk := newEngine(3, 1), vfs.NewCrashableMem()
	size := put(open(disk), e.blocks[1:]...).BytesFrom(0)
	for at := range int(size) {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		disktest.Flip(t, damaged, disktest.Files(t, damaged, "spare")[".blocks"][0], 8*at+at%8)
		if count, _ := copies(t, open(damaged), e); count == 3 {
			t.Fatalf("the flip at %d went unnoticed", at)
		}
		tend(t, open(damaged), e)
		if count, _ := copies(t, open(damaged), e); count != 3 {
			t.Fatalf("after a flip at %d, %d blocks have a copy", at, count)
		}
	}
}

func TestDamageInAShelfThatWasWholeIsMendedOnceItIsFound(t *testing.T) {
	e, disk := newEngine(600, 1), vfs.NewMem()
	tend(t, open(disk), e)
	disktest.Flip(t, disk, disktest.Files(t, disk, "spare")[".blocks"][0], 8*(headBytes+1))
	s := open(disk)
	if count, _ := copies(t, s, e); count != 599 {
		t.Fatalf("%d blocks have a copy", count)
	}
	if count, _ := tend(t, s, e); count != 600 {
		t.Errorf("%d blocks have a copy", count)
	}
}

func TestAFailingDiskStopsNothingAndTheCopiesAreMadeLater(t *testing.T) {
	e, failing := newEngine(600, 1), true
	s := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileWrite {
			return errors.New("no space left")
		}
		return nil
	})))
	if count, _ := tend(t, put(s, e.blocks...), e); count != 0 || len(s.shelves[2].files) > 1 {
		t.Fatalf("%d blocks have a copy, and a shelf has %d files", count, len(s.shelves[2].files))
	}
	failing = false
	if count, _ := tend(t, s, e); count != 600 {
		t.Errorf("%d blocks have a copy", count)
	}
}

func TestAFolderThatIsDeletedIsMadeAndFilledAgain(t *testing.T) {
	e, disk := newEngine(600, 1), vfs.NewMem()
	s := open(disk)
	tend(t, s, e)
	if err := disk.RemoveAll("spare"); err != nil {
		t.Fatal(err)
	}
	e = newEngine(3*shelfBlocks, 1)
	tend(t, put(s, e.blocks[601:]...), e)
	if count, _ := copies(t, open(disk), e); count != 3*shelfBlocks {
		t.Errorf("%d blocks have a copy", count)
	}
}

// crowded says how much of a disk of 100 GB is free.
type crowded struct {
	vfs.FS
	freeBytes uint64
}

func (c crowded) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: c.freeBytes, TotalBytes: 100e9}, nil
}

func TestCopiesLastAsLongAsHistoryWithinTheBoundsAndNeverGoBeforeTheEngineHasThemAgain(t *testing.T) {
	const tip, roomy = 8 * shelfBlocks, 50e9
	shelfBytes := put(open(vfs.NewMem()), newEngine(shelfBlocks-1, 1).blocks...).BytesFrom(0)
	for name, c := range map[string]struct {
		history           History
		freeBytes, lowest uint64
	}{
		"the engine keeps them, though they are old": {History{Final: tip, ExpiredMs: tip}, roomy, 1},
		"it has pruned them":                         {History{From: 600, Final: tip, ExpiredMs: 600}, roomy, 512},
		"it has jumped over them":                    {History{From: 2000, Final: tip, ExpiredMs: 300}, roomy, 256},
		"it has pruned them to keep to the budget":   {History{From: 600, Final: tip, BytesMax: 9 * shelfBytes, SharedBytes: 8 * shelfBytes}, roomy, 512},
		"they are over the budget by themselves":     {History{Final: tip, BytesMax: 3*shelfBytes + 1000}, roomy, 5 * shelfBlocks},
		"the disk is nearly full":                    {History{Final: tip}, 1e9, tip},
		"it is, but the engine has been put back":    {History{Tip: 300, Final: 300, BytesMax: 1}, 1e9, 256},
	} {
		e := newEngine(tip, 1)
		s := put(open(crowded{vfs.NewMem(), c.freeBytes}), e.blocks...)
		e.history = c.history
		e.history.Tip = cmp.Or(c.history.Tip, tip)
		if count, lowest := tend(t, s, e); lowest != c.lowest || uint64(count) != tip-lowest+1 {
			t.Errorf("%s: %d copies are left, from height %d", name, count, lowest)
		}
	}
}

func TestHistoryFromBeforeAnUpgradeIsCopiedNewestFirstWhileThereIsRoom(t *testing.T) {
	const tip = 8*shelfBlocks - 1
	for name, c := range map[string]struct {
		history History
		lowest  uint64
	}{
		"with room":                 {History{From: 100}, 100},
		"with its budget all taken": {History{BytesMax: 1e9, SharedBytes: 1e9}, 6 * shelfBlocks},
	} {
		e := newEngine(tip, 1)
		e.history = c.history
		e.history.Tip, e.history.Final = tip, tip
		if count, lowest := tend(t, open(vfs.NewMem()), e); lowest != c.lowest || uint64(count) != tip-lowest+1 {
			t.Errorf("%s: there are %d copies, from height %d", name, count, lowest)
		}
	}
}

func TestOnlyWhatTheStoreLacksIsIndexedAndOnlyUntilItIsFinalAgain(t *testing.T) {
	e, disk := newEngine(900, 0), vfs.NewMem()
	put(open(disk), e.blocks...).MarkFinal(e.blocks[898].Header.Ref(), wire.Hash{1})
	e.history = History{Tip: 300, Final: 299, Beacon: wire.Hash{2}}
	s := open(disk)
	if tend(t, s, e); s.Newer().Final != nil {
		t.Error("it believes the finality of another beacon genesis")
	}
	e.history.Beacon = wire.Hash{1}
	tend(t, s, e)
	ref, found := s.Find(e.HashAt(301))
	if newer := s.Newer(); newer.Blocks != 600 || newer.Final.Height != 898 || !found || s.Header(ref).Height != 301 {
		t.Errorf("it found %+v", newer)
	}
	other := Open(disk, "spare", wire.Sum("another chain", nil), nil)
	if other.BytesFrom(0) > 0 {
		t.Error("another chain takes them for its own")
	}
	e.history = History{Tip: 900, Final: 900}
	s.forgetNewer(e.history.Final)
	if _, found := s.Find(e.HashAt(301)); found || s.Newer() != (Newer{}) {
		t.Error("the index is still in memory")
	}
}

func BenchmarkPut(b *testing.B) {
	const transfers = 4000
	s, block := Open(vfs.Default, b.TempDir(), chainID, nil), newEngine(0, transfers).blocks[0]
	defer s.Close()
	var syncing time.Duration
	for b.Loop() {
		block.Header.Height++
		s.Put(block.Header.Hash(), block)
		began := time.Now()
		s.Sync()
		syncing += time.Since(began)
	}
	b.ReportMetric(float64((b.Elapsed()-syncing).Nanoseconds())/float64(b.N*transfers), "ns/transfer")
	b.ReportMetric(float64(s.BytesFrom(0))/float64(b.N*transfers), "B/transfer")
	b.ReportMetric(syncing.Seconds()*1000/float64(b.N), "ms/sync")
}
