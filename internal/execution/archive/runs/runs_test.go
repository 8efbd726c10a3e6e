package runs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
)

const firstHeight, accounts = 1 << 33, 30

// A chain is the plain model of an index. It is never changed.
type chain struct {
	first  uint64
	blocks []block
}

// A block's ids are the numbers from firstID on. It changes the accounts that it names with a value that is not zero.
type block struct {
	firstID, ids uint64
	accounts     [accounts]*uint64
}

func (c *chain) stretch() Stretch { return Stretch{c.first, c.first + uint64(len(c.blocks)) - 1} }

func nameOf(n uint64) *[32]byte {
	name := new([32]byte)
	binary.BigEndian.PutUint64(name[24:], n)
	return name
}

func (b *block) at(height uint64) Block {
	return Block{Height: height, TimeMs: height, NamesMax: int(b.ids) + 2*accounts, List: func(names *Adder) {
		for i := range b.ids {
			e := names.Add(IDs, nameOf(b.firstID+i))
			e.Value, e.HasValue = i, true
		}
		for i, value := range slices.Concat(b.accounts[:], b.accounts[:]) {
			if value != nil {
				e := names.Add(Accounts, nameOf(uint64(i%accounts)))
				e.Value, e.HasValue = *value, *value != 0
			}
		}
	}}
}

// A rig is an index beside its model. Each commit names the chain that it leaves, so the rig goes on from whatever a crash has kept.
type rig struct {
	*Index
	t          *testing.T
	random     *rand.Rand
	sizes      Sizes
	fs         *vfs.MemFS
	watch      func(errorfs.Op)
	chains     []*chain
	now        atomic.Pointer[chain]
	unreadable sync.Map
	nextID     uint64
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t *testing.T, seed uint64, sizes Sizes) *rig {
	r := &rig{t: t, random: rand.New(rand.NewPCG(seed, 0)), sizes: sizes, chains: []*chain{{first: firstHeight}}}
	r.open(vfs.NewCrashableMem())
	t.Cleanup(func() { must(t, r.DB.Close()) })
	return r
}

func (r *rig) open(memory *vfs.MemFS) {
	var fs vfs.FS = memory
	if watch := r.watch; watch != nil {
		fs = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error { watch(op); return nil }))
	}
	db, err := disk.Open(disk.Config{Dir: "store", FS: fs, MemtableBytes: 256 << 10, Fatal: func(err error) { panic(err) }})
	must(r.t, err)
	row, err := db.Read([]byte("chain"))
	must(r.t, err)
	number, _ := binary.Uvarint(row)
	r.fs = memory
	r.now.Store(r.chains[number])
	r.Index, err = Open(Config{DB: db, ListKey: []byte("list"), Read: r.read, Sizes: r.sizes}, math.MaxUint64, r.chains[number].stretch())
	must(r.t, err)
}

func (r *rig) reopen(fs *vfs.MemFS) {
	must(r.t, r.DB.Close())
	r.open(fs)
}

func (r *rig) read(height uint64) (Block, bool, error) {
	c := r.now.Load()
	if !c.stretch().Has(height) {
		return Block{}, false, fmt.Errorf("there is no block %d", height)
	}
	_, damaged := r.unreadable.Load(height)
	return c.blocks[height-c.first].at(height), !damaged, nil
}

func (r *rig) commit(next *chain) {
	batch := r.DB.NewBatch()
	r.chains = append(r.chains, next)
	number := binary.AppendUvarint(nil, uint64(len(r.chains)-1))
	must(r.t, errors.Join(batch.Set([]byte("chain"), number, nil), r.Save(batch), r.DB.Commit(batch, pebble.NoSync), batch.Close()))
	r.now.Store(next)
	r.Saved()
}

// newBlock nearly always names account 0, whose entries then fill whole pages.
func (r *rig) newBlock(idsMax uint64) block {
	b := block{firstID: r.nextID, ids: r.random.Uint64N(idsMax)}
	r.nextID += b.ids
	for i := range b.accounts {
		if r.random.IntN(10*(i+1)) < 9 {
			b.accounts[i] = new([]uint64{0, 1, r.random.Uint64(), math.MaxUint64}[r.random.IntN(4)])
		}
	}
	return b
}

// fork undoes some blocks and adds one, in one commit.
func (r *rig) fork(undone int, added block) {
	c := r.now.Load()
	next := &chain{c.first, append(slices.Clip(c.blocks[:len(c.blocks)-undone]), added)}
	if undone > 0 {
		r.DropFrom(next.stretch().Last)
	}
	r.Tend()
	r.Add(added.at(next.stretch().Last))
	r.commit(next)
}

func (r *rig) backfill(added block) {
	c := r.now.Load()
	r.Tend()
	r.Add(added.at(c.first - 1))
	r.commit(&chain{c.first - 1, slices.Concat([]block{added}, c.blocks)})
}

func (r *rig) prune(count int) {
	c := r.now.Load()
	r.DropBelow(c.first + uint64(count))
	r.commit(&chain{c.first + uint64(count), c.blocks[count:]})
}

func (r *rig) settle() {
	r.Settle()
	r.commit(r.now.Load())
	r.background.Wait()
}

func (r *rig) files() []string { return disktest.Files(r.t, r.fs, "store")[disk.RunSuffix] }

// compare asks about some ids that the chain has, has lost or never had, and about stretches of some accounts.
// It returns how many questions the view could not answer.
func (r *rig) compare(v View, c *chain, questions int) (unanswered int) {
	r.t.Helper()
	for range questions {
		id := r.random.Uint64N(r.nextID + 5)
		at := slices.IndexFunc(c.blocks, func(b block) bool { return id-b.firstID < b.ids })
		e, found, err := v.Find(IDs, nameOf(id), 0)
		if errors.Is(err, ErrRebuilding) {
			unanswered++
		} else if found != (at >= 0) || found && (e.Height != c.first+uint64(at) || e.Value != id-c.blocks[at].firstID) {
			r.t.Fatalf("id %d is at %+v, found %t; the model has it in block %d after %d", id, e, found, at, c.first)
		}
		if !r.compareAccount(v, c) {
			unanswered++
		}
	}
	return unanswered
}

func (r *rig) compareAccount(v View, c *chain) (answered bool) {
	r.t.Helper()
	account, first := r.random.IntN(1+r.random.IntN(accounts)), c.first-3+r.random.Uint64N(uint64(len(c.blocks))+6)
	within, countMax := Stretch{first, first + r.random.Uint64N(1<<r.random.IntN(13))}, 1+r.random.IntN(1000)
	var got, want [][2]uint64
	for i, b := range c.blocks {
		if height := c.first + uint64(i); b.accounts[account] != nil && within.Has(height) && len(want) < countMax {
			want = append(want, [2]uint64{height, *b.accounts[account]})
		}
	}
	_, err := v.Search(Accounts, nameOf(uint64(account)), within, func(e Entry) bool {
		if got = append(got, [2]uint64{e.Height, e.Value}); e.HasValue != (e.Value != 0) {
			r.t.Errorf("the entry is %+v", e)
		}
		return len(got) < countMax
	})
	if errors.Is(err, ErrRebuilding) { // What came before must still be right.
		want = want[:min(len(want), len(got))]
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("account %d in %v: got %v (%v), want %v", account, within, got, err, want)
	}
	return err == nil
}

func (r *rig) wantWhole() {
	r.t.Helper()
	r.unreadable.Clear()
	for round := 0; round == 0 || r.compare(r.View, r.now.Load(), 100) > 0; round++ { // The questions may find more damage.
		if r.settle(); round > 100 || slices.ContainsFunc(r.runs, run.isHole) {
			r.t.Fatalf("the index is still not whole: %+v", r.runs)
		}
	}
}

// damage flips a bit of a file, cuts it short, removes it, or puts another in its place.
func (r *rig) damage(fs *vfs.MemFS) {
	files := disktest.Files(r.t, fs, "store")[disk.RunSuffix]
	if len(files) == 0 {
		return
	}
	path, other := files[r.random.IntN(len(files))], files[r.random.IntN(len(files))]
	content := disktest.Read(r.t, fs, path)
	switch r.random.IntN(5) {
	case 0:
		must(r.t, fs.Remove(path))
		return
	case 1:
		content = content[:r.random.IntN(len(content))]
	case 2:
		content = disktest.Read(r.t, fs, other)
	default:
		content[r.random.IntN(len(content))] ^= 1 << r.random.IntN(8)
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(r.t, err)
	_, err = file.Write(content)
	must(r.t, errors.Join(err, file.Sync(), file.Close()))
}

func TestTheIndexAgreesWithAListOfBlocksThroughForksPruningCrashesAndDamage(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, damages := newRig(t, seed, Sizes{TableEntriesMax: 100 << (seed % 3), TableBlocksMax: 12, TopEntriesMax: 2, FilterBytesMax: 4 * lineBytes}), seed%2 == 1
			old, oldChain := r.Retain(), r.now.Load()
			for range 2000 {
				switch roll, length := r.random.IntN(200), len(r.now.Load().blocks); {
				case roll < 3:
					crashed := r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random})
					if old.Release(); damages {
						r.damage(crashed)
						r.unreadable.Store(r.now.Load().first+r.random.Uint64N(uint64(length)+1), true)
					}
					r.reopen(crashed)
					old, oldChain = r.Retain(), r.now.Load()
				case roll < 5:
					r.wantWhole()
				case roll < 7:
					r.Flush()
					r.commit(r.now.Load())
				case roll < 10:
					old.Release()
					old, oldChain = r.Retain(), r.now.Load()
				case roll < 30:
					must(t, r.DB.Sync())
				case roll < 34 && length > 20:
					r.prune(r.random.IntN(20))
				case roll < 50 && length > 0:
					r.backfill(r.newBlock(40))
				case roll < 60:
					r.fork(r.random.IntN(min(length+1, 1<<r.random.IntN(6))), r.newBlock(40))
				default:
					r.fork(0, r.newBlock(1+40*uint64(roll%7)/3))
				}
				// A start makes the tables again at once, so without damage there is always an answer.
				if unanswered := r.compare(old, oldChain, 1) + r.compare(r.View, r.now.Load(), 2); unanswered > 0 && !damages {
					t.Fatalf("%d questions have no answer: %+v", unanswered, r.runs)
				}
			}
			old.Release()
			r.wantWhole()
		})
	}
}

func TestAPowerCutAtAnyWriteLosesNoFileThatTheListNames(t *testing.T) {
	r := newRig(t, 1, Sizes{TableEntriesMax: 100, TableBlocksMax: 12})
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	memory, random := r.fs, rand.New(rand.NewPCG(2, 0))
	must(t, r.DB.Close())
	r.watch = func(op errorfs.Op) {
		if mu.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 3), RNG: random}))
		}
		mu.Unlock()
	}
	r.open(memory)
	for sinceMerge := 0; sinceMerge < 15; {
		if slices.ContainsFunc(r.runs, func(in run) bool { return in.file != nil && in.Last-in.First > 20 }) {
			sinceMerge++ // The next files make the removal of its inputs durable, though the chain syncs no more.
		} else {
			must(t, r.DB.Sync())
		}
		r.fork(min(r.random.IntN(6)/4, len(r.now.Load().blocks)), r.newBlock(20))
		r.settle()
	}
	r.watch = nil
	r.reopen(disktest.Copy(memory))
	for i, cut := range cuts {
		r.reopen(cut)
		for _, in := range r.runs {
			if in.file == nil && in.Last+2*r.sizes.TableBlocksMax < r.now.Load().stretch().Last || in.isHole() {
				t.Fatalf("after a cut at write %d, the file for %v is lost", i, in.Stretch)
			}
		}
		if r.compare(r.View, r.now.Load(), 20) > 0 {
			t.Fatalf("after a cut at write %d, some questions have no answer", i)
		}
	}
	t.Logf("%d cuts", len(cuts))
}

// Nothing here is ever final, as on the mined chain.
func TestFilesAndRewritesGrowOnlyWithTheLogarithmOfHistory(t *testing.T) {
	r := newRig(t, 1, Sizes{TableEntriesMax: 256, TopEntriesMax: 4})
	written, seen := uint64(0), map[uint64]bool{}
	for range 6000 {
		r.fork(min(r.random.IntN(20)/19, len(r.now.Load().blocks)), r.newBlock(60))
		r.settle()
		for _, in := range r.runs {
			if in.file != nil && !seen[in.file.ID] {
				written, seen[in.file.ID] = written+in.file.Entries, true
			}
		}
	}
	var kept uint64
	for _, in := range r.runs[:len(r.runs)-1] {
		kept += in.file.Entries
	}
	if files := r.files(); written > 4*kept || len(files) >= 3*fanIn || len(files) != len(r.runs)-1 {
		t.Errorf("%d entries were written for %d that are kept, in %d runs and %d files", written, kept, len(r.runs), len(files))
	}
	r.wantWhole()
	whole := r.Bytes(0)
	r.prune(len(r.now.Load().blocks) - 50)
	if r.settle(); r.Bytes(0) > whole/20 || len(r.files()) > fanIn+1 {
		t.Errorf("of %d bytes, pruning has left %d in %d files", whole, r.Bytes(0), len(r.files()))
	}
}

func TestOnlySearchesThatNeedADamagedBodyWaitForIt(t *testing.T) {
	r := newRig(t, 1, Sizes{})
	for range 9 {
		r.fork(0, r.newBlock(20))
	}
	r.unreadable.Store(uint64(firstHeight+4), true)
	r.reopen(disktest.Copy(r.syncedDisk()))
	search := func(first, last uint64) error {
		_, err := r.Search(Accounts, nameOf(0), Stretch{firstHeight + first, firstHeight + last}, func(Entry) bool { return true })
		return err
	}
	_, _, unknown := r.Find(IDs, nameOf(r.nextID), 0)
	if must(t, errors.Join(search(0, 3), search(5, 8))); !errors.Is(search(4, 4), ErrRebuilding) || !errors.Is(unknown, ErrRebuilding) {
		t.Errorf("an account in that block: %v; an unknown id: %v", search(4, 4), unknown)
	}
	if r.unreadable.Clear(); !r.Fill(firstHeight+4) || r.compare(r.View, r.now.Load(), 100) > 0 {
		t.Error("the hole stays once its block can be read")
	}
}

func (r *rig) syncedDisk() *vfs.MemFS {
	must(r.t, r.DB.Sync())
	return r.fs
}

func TestEachStoreHasKeysOfItsOwn(t *testing.T) {
	key := func(r *rig, space Space) Entry { return r.hasher.entry(space, nameOf(1), 0, new([16]byte)) }
	one, other := newRig(t, 1, Sizes{}), newRig(t, 1, Sizes{})
	if key(one, IDs) == key(other, IDs) || key(one, IDs) == key(one, Accounts) {
		t.Error("a name has the same key in two stores, or in two spaces")
	}
}
