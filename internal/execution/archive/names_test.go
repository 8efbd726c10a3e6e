package archive

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// The heights of a story cross the end of a long segment of accounts.
	storyFrom, storyAccounts = 4000, 40
	// Its first segments of ids are in the catalogue, and cross the end of a volume.
	storyFromMs, storyCatalogued = 28 << segmentBits, 36
)

var storySizes = Options{Sizes: runs.Sizes{TableEntriesMax: 64, TableBlocksMax: 8}}

// A story is an archive that an earlier release may have begun, beside a list of its blocks.
type story struct {
	*Archive
	t       *testing.T
	fs      *vfs.MemFS
	random  *rand.Rand
	version ledger.Version
	known   map[wire.Hash]Indexed // Every block that it has had.
	signed  []ledger.Transfer     // Likewise.
	chain   []Indexed             // Those that it holds.
}

func storeOn(fs vfs.FS) disk.Config {
	return disk.Config{
		Dir: "store", FS: fs, Format: "engine/11", Extended: "engine/12", Migrations: compat.EngineMigrations(),
		Replaceable: BodiesTable, MemtableBytes: 256 << 10,
	}
}

// newStory writes some blocks as an earlier format has them, and closes the store.
func newStory(t *testing.T, seed uint64, format string, blocks int) *story {
	s := &story{t: t, fs: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(seed, 0)), known: map[wire.Hash]Indexed{}}
	config := storeOn(s.fs)
	config.Format, config.Extended = format, ""
	db, err := disk.Open(config)
	mustDo(t, err)
	s.Archive = New(db)
	for range blocks {
		batch, block := s.NewBatch(), s.child()
		s.chain = append(s.chain, block)
		batch.indexAsRows(block, len(s.chain)/20%2 == 0 && s.random.IntN(2) == 0, storyCatalogued)
		if format == "engine/10" {
			batch.delete(numberKey(tableTallies, block.Block.Header.Height))
		}
		s.commit(batch, block)
	}
	mustDo(t, errors.Join(db.Sync(), db.Close()))
	s.version = ledger.NewestVersion
	return s
}

// open goes on from whatever the disk has.
func (s *story) open(fs vfs.FS) {
	db, err := disk.Open(storeOn(fs))
	mustDo(s.t, err)
	s.Archive, s.chain = Open(db, Options{KeepsFormat: true, Sizes: storySizes.Sizes}), nil
	meta, _ := s.Meta()
	for block, found := s.known[meta.Tip]; found && block.Block.Header.Height >= meta.From; block, found = s.known[block.Block.Header.Parent] {
		s.chain = append(s.chain, block)
	}
	slices.Reverse(s.chain)
}

// child has new transfers, and some that were undone.
func (s *story) child() Indexed {
	block := &ledger.Block{Header: ledger.Header{Height: storyFrom, TimeMs: storyFromMs, Nonce: s.random.Uint64(), Version: s.version}}
	header, body, included := &block.Header, &block.Body, s.places()
	if len(s.chain) > 0 {
		parent := &s.chain[len(s.chain)-1].Block.Header
		header.Height, header.Parent, header.TimeMs = parent.Height+1, parent.Hash(), parent.TimeMs+1+s.random.Uint64N(1<<(10+s.random.IntN(13)))
	}
	for range s.random.IntN(6) {
		s.signed = append(s.signed, ledger.Transfer{
			Payer: ledger.Address{byte(s.random.IntN(storyAccounts))}, Payee: ledger.Address{byte(s.random.IntN(3))},
			Amount: ledger.Amount(len(s.signed)), ExpiresAtMs: header.TimeMs + s.random.Uint64N(ledger.LifetimeMaxMs+1),
		})
	}
	for _, paid := range s.signed[max(len(s.signed)-60, 0):] {
		_, has := included[paid.ID(wire.Hash{})]
		if mayBePruned := len(s.chain) > 0 && paid.ExpiresAtMs <= s.chain[0].Block.Header.TimeMs+ledger.LifetimeMaxMs; !has && !mayBePruned && paid.LiveAt(header.TimeMs) {
			body.Transfers, body.Outcomes = append(body.Transfers, paid), append(body.Outcomes, ledger.Outcome(s.random.IntN(2)))
		}
	}
	before := map[ledger.Address]ledger.Amount{}
	indexed := Indexed{Block: block, IDs: body.IDs(wire.Hash{}), Before: maps.All(before)}
	for _, address := range block.Accounts() {
		if roll := s.random.IntN(4); roll < 3 {
			before[address] = []ledger.Amount{0, ledger.Amount(s.random.Uint32()), math.MaxUint64}[roll]
		}
	}
	block.CommitBody(indexed.IDs)
	s.known[header.Hash()] = indexed
	return indexed
}

func (s *story) commit(batch *Batch, added ...Indexed) {
	for _, indexed := range added {
		record := &Record{Hash: indexed.Block.Header.Hash(), Header: indexed.Block.Header}
		batch.PutBlock(record, indexed.Block)
		batch.set(numberKey(tableChain, record.Header.Height), record.Hash[:])
	}
	batch.SetMeta(&Meta{Tip: s.chain[len(s.chain)-1].Block.Header.Hash(), From: s.chain[0].Block.Header.Height})
	batch.Commit()
}

func (s *story) fork(undone int) {
	batch, kept := s.NewBatch(), len(s.chain)-undone
	for _, block := range slices.Backward(s.chain[kept:]) {
		batch.RemoveCanonical(block.Block, block.IDs)
	}
	s.chain = slices.Clip(s.chain[:kept])
	block := s.child()
	s.chain = append(s.chain, block)
	batch.Index(block)
	s.commit(batch, block)
}

// prune leaves the last two hours, as the chain does.
func (s *story) prune(count int) {
	if keep := &s.chain[count].Block.Header; keep.TimeMs+2*ledger.LifetimeMaxMs < s.chain[max(len(s.chain)-40, 0)].Block.Header.TimeMs {
		batch := s.NewBatch()
		batch.Prune(s.chain[0].Block.Header.Height, keep)
		s.chain = s.chain[count:]
		s.commit(batch)
	}
}

func (s *story) fetchOlder() {
	if older, found := s.known[s.chain[0].Block.Header.Parent]; found {
		batch := s.NewBatch()
		batch.Index(older)
		s.chain = slices.Concat([]Indexed{older}, s.chain)
		s.commit(batch, older)
	}
}

func (s *story) places() map[wire.Hash]Place {
	places := map[wire.Hash]Place{}
	for _, block := range s.chain {
		for i, id := range block.IDs {
			places[id] = Place{block.Block.Header.Height, uint32(i), block.Block.Body.Outcomes[i]}
		}
	}
	return places
}

func (s *story) compare(questions int) {
	s.t.Helper()
	frozen, places, oldest, tip := s.Freeze(), s.places(), &s.chain[0].Block.Header, &s.chain[len(s.chain)-1].Block.Header
	defer frozen.Release()
	for i := 0; i < questions && len(s.signed) > 0; i++ {
		paid := &s.signed[len(s.signed)-1-s.random.IntN(min(len(s.signed), 1<<s.random.IntN(12)))]
		id := paid.ID(wire.Hash{})
		want, has := places[id]
		if got, found, err := frozen.Find(id, oldest.TimeMs); err != nil || found != has || got != want {
			s.t.Fatalf("by its id, a transfer is at %+v, found %t (%v); the model says %+v, %t", got, found, err, want, has)
		}
		got, found := frozen.FindExpiring(id, paid.ExpiresAtMs, max(oldest.TimeMs, paid.ExpiresAtMs-ledger.LifetimeMaxMs), tip.TimeMs)
		if found = found && got.Height >= oldest.Height; found != has || has && got != want {
			s.t.Fatalf("by its expiry, a transfer is at %+v, found %t; the model says %+v, %t", got, found, want, has)
		}
		key, before := ledger.ExpiryKeyOf(paid.ExpiresAtMs, id), ledger.ExpiryKey{AtMs: paid.ExpiresAtMs}
		if listed := slices.Contains(frozen.Expiring(before, key.AtMs+1, tip.Height, 9), key); listed != has && key.AtMs > oldest.TimeMs+ledger.LifetimeMaxMs {
			s.t.Fatalf("among the expiries a transfer is listed: %t", listed)
		}
		s.compareAccount(frozen)
	}
}

func (s *story) compareAccount(frozen *Frozen) {
	s.t.Helper()
	address, from := ledger.Address{byte(s.random.IntN(storyAccounts))}, s.random.IntN(len(s.chain))
	blocks, countMax := s.chain[from:][:1+s.random.IntN(len(s.chain)-from)], 1+s.random.IntN(100)
	var got, want []Touch
	for _, block := range blocks {
		if before, changed := maps.Collect(block.Before)[address]; slices.Contains(block.Block.Accounts(), address) && len(want) < countMax {
			want = append(want, Touch{Height: block.Block.Header.Height, Changed: changed, Before: before})
		}
	}
	first := blocks[0].Block.Header.Height
	_, err := frozen.Touches(address, first, first+uint64(len(blocks))-1, func(touch Touch) bool {
		got = append(got, touch)
		return len(got) < countMax
	})
	if err != nil || !slices.Equal(got, want) {
		s.t.Fatalf("in %d blocks from %d, got %v (%v), want %v", len(blocks), first, got, err, want)
	}
}

func TestAMigratedStoreAgreesWithAListOfBlocksThroughForksPruningAndCrashes(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, seed, []string{"engine/10", "engine/11"}[seed%2], 130)
			s.open(s.fs)
			defer func() { mustDo(t, s.db.Close()) }()
			for step := range 500 {
				if s.version = ledger.NewestVersion; step < int(seed%3)*70 { // The index stays open for a while.
					s.version = ledger.Version1
				} else if step == 150 {
					s.fork(int(seed) * 4) // In some stories, back into the old rows.
				}
				switch roll := s.random.IntN(40); {
				case roll < 1:
					s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * s.random.IntN(3), RNG: s.random})
					mustDo(t, s.db.Close())
					s.open(s.fs)
				case roll < 5:
					s.Sync()
				case roll < 8 && step > 100:
					s.prune(s.random.IntN(min(len(s.chain), 20)))
				case roll < 11:
					s.fetchOlder()
				case roll < 15:
					s.fork(s.random.IntN(min(len(s.chain), 1<<s.random.IntN(4))))
				default:
					s.fork(0)
				}
				s.compare(4)
			}
			for s.chain[0].Block.Header.Height < storyFrom+300 {
				s.fork(0)
				s.prune(1)
			}
			for _, table := range []byte("ADGIMSY") {
				if rows := countRows(s.Archive, table); rows > 0 {
					t.Errorf("table %c still has %d rows, and none of its blocks is left", table, rows)
				}
			}
			s.compare(200)
		})
	}
}

func TestAPowerCutAtAnyWriteOfTheMigrationLosesNothing(t *testing.T) {
	for _, format := range []string{"engine/10", "engine/11"} {
		s := newStory(t, 1, format, 120)
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		random, old := rand.New(rand.NewPCG(2, 0)), s.chain
		s.open(errorfs.Wrap(s.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if mu.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 3), RNG: random}))
			}
			mu.Unlock()
			return nil
		})))
		for range 12 {
			s.fork(0)
		}
		s.Settle()
		mustDo(t, s.db.Close())
		for i, cut := range cuts {
			if s.open(cut); len(s.chain) < len(old) {
				t.Fatalf("%s: after a cut at write %d, %d blocks are left", format, i, len(s.chain))
			}
			s.compare(10)
			mustDo(t, s.db.Close())
		}
		t.Logf("%s: %d cuts", format, len(cuts))
	}
}

func TestARowThatAMigratedStoreHasLostIsNotTakenForAnAbsence(t *testing.T) {
	for _, lost := range []string{"E", "I", "EI", "EF", "EFI"} {
		for _, age := range []int{0, 100} {
			s := newStory(t, 1, "engine/11", 120)
			s.open(s.fs)
			block := s.chain[len(s.chain)-1-age]
			for i := age; len(block.IDs) == 0; i++ {
				block = s.chain[len(s.chain)-1-i]
			}
			header, id, expiresAtMs := &block.Block.Header, block.IDs[0], block.Block.Body.Transfers[0].ExpiresAtMs
			keys := map[rune][]byte{
				'E': halvedKey(id, expiresAtMs, header.Height), 'F': numberKey(tableTallies, header.Height),
				'I': append(numberKey('I', header.TimeMs>>segmentBits), id[:]...),
			}
			for _, table := range lost {
				mustDo(t, s.db.Delete(keys[table], pebble.Sync))
			}
			mustDo(t, s.db.Close())
			err := disktest.Run(func(fatal func(error)) error {
				config := storeOn(s.fs)
				config.Fatal = fatal
				db, err := disk.Open(config)
				if err == nil {
					Open(db, storySizes).guard(signed{id, expiresAtMs}, s.chain)
				}
				return err
			})
			if !errors.Is(err, disk.ErrCorrupt) {
				t.Errorf("without its rows in tables %s, %d blocks ago: %v", lost, age, err)
			}
		}
	}
}

func TestABlockThatHasLostItsOldBalancesStopsTheNodeAndIsNotIndexedWithoutThem(t *testing.T) {
	s := newStory(t, 1, "engine/11", 30)
	s.open(s.fs)
	for s.fork(0); len(s.chain[len(s.chain)-1].IDs) == 0; {
		s.fork(0)
	}
	key := append(blockKey(tableBefore, s.chain[len(s.chain)-1].Block.Header.Ref()), 0, 0)
	mustDo(t, errors.Join(s.db.Delete(key, pebble.Sync), s.db.Close()))
	err := disktest.Run(func(fatal func(error)) error {
		config := storeOn(s.fs)
		config.Fatal = fatal
		db, err := disk.Open(config)
		if err == nil {
			Open(db, storySizes)
		}
		return err
	})
	if !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("it opens with %v", err)
	}
}

// The rows are compared with those of a store that the earlier release has given the same blocks.
func TestAStoreKeepsItsFormatAndItsRowsWhileOnlyBlocksOfTheRetiredRulesCome(t *testing.T) {
	s, rows := newStory(t, 1, "engine/11", 20), func(a *Archive) (all []string) {
		for _, table := range []byte("AEFIMPR") {
			a.scan([]byte{table}, []byte{table + 1}, func(key, value []byte) bool {
				all = append(all, fmt.Sprintf("%x %x", key, value))
				return true
			})
		}
		return all
	}
	s.open(s.fs)
	defer func() { mustDo(t, s.db.Close()) }()
	s.version = ledger.Version2
	for s.fork(19); len(s.chain) < 60; {
		s.fork(s.random.IntN(4) / 3)
	}
	earlier := newStory(t, 1, "engine/11", 1)
	earlier.open(earlier.fs)
	defer func() { mustDo(t, earlier.db.Close()) }()
	batch := earlier.NewBatch()
	for _, block := range s.chain[1:] {
		batch.indexAsRows(block, false, storyCatalogued)
	}
	batch.Commit()
	s.Sync()
	release := disk.Config{Dir: "store", FS: s.fs, Format: "engine/11"}
	if err := disk.CheckFormat(release); err != nil || !slices.Equal(rows(s.Archive), rows(earlier.Archive)) {
		t.Errorf("the earlier release says %v, or would have other rows", err)
	}
	s.version = ledger.NewestVersion
	s.fork(0)
	if s.Sync(); !errors.Is(disk.CheckFormat(release), disk.ErrFormat) {
		t.Error("the earlier release would still open it, and lack a block's ids")
	}
}

// A backup of a running node is a checkpoint. Without its runs, a restored archive would rebuild them for hours.
func TestACheckpointHasTheRunsThatItLists(t *testing.T) {
	s := newStory(t, 1, "engine/11", 30)
	s.open(s.fs)
	for range 300 {
		s.fork(0)
	}
	dir, _, err := s.db.Checkpoint()
	mustDo(t, errors.Join(err, s.db.Close()))
	copied := vfs.NewMem()
	_, err = vfs.Clone(s.fs, copied, dir, "store")
	mustDo(t, err)
	db, err := disk.Open(storeOn(copied))
	mustDo(t, err)
	defer db.Close()
	for _, block := range s.chain[:len(s.chain)-40] { // So that nothing can be rebuilt.
		mustDo(t, db.Delete(append(bodyKey(block.Block.Header.Ref()), 0, 0), pebble.NoSync))
	}
	s.Archive = Open(db, storySizes)
	s.compare(200)
}
