package runs

import (
	"cmp"
	"crypto/rand"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Config is what an Index is made from.
type Config struct {
	DB *disk.DB
	// ListKey is that of the row which lists the files.
	ListKey []byte
	// Read returns the canonical block at a height, or false if its body is damaged. It is called on any goroutine. An error
	// stops the node, unless the height has been undone or pruned meanwhile.
	Read func(height uint64) (Block, bool, error)
	Sizes
}

// Sizes are zero, for the defaults, except in tests.
type Sizes struct {
	// A table holds so many entries, or one block's if those are more, and so many blocks. A start reads those blocks again.
	TableEntriesMax int
	TableBlocksMax  uint64
	// These bound the parts of a file that are kept in memory.
	TopEntriesMax  int
	FilterBytesMax uint64
}

// Index is for one writer. Each change must be followed by [Index.Save] and [Index.Saved].
type Index struct {
	Config
	View
	salt salt
	jobs []*job
	// background counts the jobs' goroutines, and those that remove files.
	background sync.WaitGroup
	unsaved    bool
	unlisted   []*file // They are removed once the list has been saved without them.
	nextHole   uint64  // Holes take turns, so that one which cannot be filled yet holds up no other.
}

// list is the row at [Config].ListKey.
type list struct {
	Salt  salt
	Files []listed `ssz-max:"1048576"`
}

type listed struct {
	Stretch Stretch
	UntilMs uint64
	Layout  layout
}

// Open returns the index of some stretches, lowest first, none of whose blocks is later than untilMs. It is closed with the store.
func Open(config Config, untilMs uint64, stretches ...Stretch) (*Index, error) {
	config.TableEntriesMax, config.TableBlocksMax = cmp.Or(config.TableEntriesMax, 1<<17), cmp.Or(config.TableBlocksMax, 1024)
	config.TopEntriesMax, config.FilterBytesMax = cmp.Or(config.TopEntriesMax, 1<<13), cmp.Or(config.FilterBytesMax, 1<<20)
	var saved list
	row, err := config.DB.Read(config.ListKey)
	if err != nil {
		return nil, err
	} else if row == nil {
		rand.Read(saved.Salt[:])
	} else if err := wire.Unmarshal(row, &saved); err != nil {
		return nil, config.DB.Corrupt(err)
	}
	x := &Index{Config: config, View: View{hasher: newHasher(&saved.Salt)}, salt: saved.Salt}
	config.DB.OnClose(x.close)
	for _, s := range stretches {
		if !s.IsEmpty() {
			x.runs = append(x.runs, run{Stretch: s, untilMs: untilMs})
		}
	}
	for _, l := range saved.Files {
		f, err := x.openFile(l.Layout)
		if err != nil {
			x.warn(l.Stretch, &l.Layout, err)
		}
		x.replace(l.Stretch, run{Stretch: l.Stretch, untilMs: l.UntilMs, file: f})
	}
	if err := x.removeStrays(); err != nil {
		return nil, config.DB.Explain(err)
	}
	x.fillSmallHoles()
	return x, nil
}

func (x *Index) warn(lost Stretch, l *layout, err error) {
	x.DB.Logger().Warn("a file of the index is damaged or missing, and will be rebuilt from the blocks; check the disk",
		"file", x.DB.Path(l.name()), "first_block", lost.First, "last_block", lost.Last, "error", err)
}

// removeStrays removes the files that a crash has left unlisted, and those that would not open.
func (x *Index) removeStrays() error {
	names, err := x.DB.FS().List(x.DB.Path(""))
	for _, name := range names {
		inUse := func(r run) bool { return r.file != nil && r.file.name() == name }
		if err == nil && strings.HasSuffix(name, disk.RunSuffix) && !slices.ContainsFunc(x.runs, inUse) {
			err = x.DB.FS().Remove(x.DB.Path(name))
		}
	}
	return err
}

func (x *Index) close() error {
	for _, j := range x.jobs {
		x.abandon(j)
	}
	x.background.Wait()
	x.Release()
	x.View, x.jobs = View{}, nil
	return nil
}

// Add takes a block that is above all the others, or below them all.
func (x *Index) Add(block Block) {
	at, downwards := len(x.runs)-1, len(x.runs) > 0 && block.Height < x.runs[0].First
	if downwards {
		at = 0
	}
	var end run
	if at >= 0 {
		end = x.runs[at]
	}
	if x.isBusy(end.Stretch) || !x.takes(end, &block, downwards) {
		end = x.newRun(end, &block, downwards)
	}
	x.extend(&end, &block)
	x.replace(end.Stretch, end)
	x.awaitRoom()
}

// takes reports whether a run can be extended by a block.
func (x *Index) takes(r run, block *Block, downwards bool) bool {
	if r.table == nil || r.table.downwards != downwards || r.Last-r.First+1 >= x.TableBlocksMax {
		return false
	}
	adjoins := downwards && block.Height+1 == r.First || !downwards && block.Height == r.Last+1
	return adjoins && r.table.count+block.NamesMax <= x.TableEntriesMax
}

// newRun gives a table the room that its neighbour has needed.
func (x *Index) newRun(neighbour run, block *Block, downwards bool) run {
	room := min(tableEntriesMin, x.TableEntriesMax)
	if neighbour.table != nil {
		room = max(room, min(neighbour.table.count*2, x.TableEntriesMax))
	}
	return run{Stretch: Stretch{block.Height, block.Height}, table: newTable(max(room, block.NamesMax), downwards)}
}

func (x *Index) extend(r *run, block *Block) {
	if needed := r.table.count + block.NamesMax; needed > len(r.table.entries) {
		r.table = r.table.copyOf(r.Stretch, min(4*needed, x.TableEntriesMax))
	} else if r.shortened {
		r.table = r.table.copyOf(r.Stretch, len(r.table.entries))
	}
	block.List(&Adder{table: r.table, hasher: x.hasher, height: block.Height, start: uint32(r.table.count)})
	r.Stretch = Stretch{min(r.First, block.Height), max(r.Last, block.Height)}
	r.untilMs, r.shortened = max(r.untilMs, block.TimeMs), false
}

// DropFrom forgets the blocks from a height on.
func (x *Index) DropFrom(height uint64) {
	x.abandonJobs(func(j *job) bool { return j.Last >= height })
	x.replace(Stretch{height, math.MaxUint64})
}

// DropBelow forgets the blocks below a height. A merge goes on, since it may outlast many prunings.
func (x *Index) DropBelow(height uint64) {
	x.abandonJobs(func(j *job) bool { return j.Last < height || j.First < height && j.lane == rebuilding })
	for _, j := range x.jobs {
		j.Stretch = j.From(height)
	}
	x.replace(Stretch{Last: math.MaxUint64}.Below(height))
}

// replace takes a stretch from the runs that have it, and gives it to others.
func (x *Index) replace(taken Stretch, added ...run) {
	if taken.IsEmpty() {
		return
	}
	at := x.placeOf(taken.First)
	next, above := append(make([]run, 0, len(x.runs)+len(added)+1), x.runs[:at]...), []run(nil)
	for ; at < len(x.runs) && x.runs[at].First <= taken.Last; at++ {
		old := x.runs[at]
		if old.First < taken.First {
			next = append(next, old.cutTo(old.Below(taken.First)))
		}
		if old.Last > taken.Last {
			above = append(above, old.cutTo(old.From(taken.Last+1)))
		}
		if x.unsaved = x.unsaved || old.file != nil; old.file != nil && old.Within(taken) == old.Stretch {
			x.unlisted = append(x.unlisted, old.file)
		}
	}
	x.unsaved = x.unsaved || slices.ContainsFunc(added, func(r run) bool { return r.file != nil })
	x.runs = append(append(append(next, added...), above...), x.runs[at:]...)
}

func (r run) cutTo(s Stretch) run {
	r.Stretch, r.shortened = s, true
	return r
}

// Save adds the list of files to a batch, if it has changed. It must be the batch that changes the chain likewise.
func (x *Index) Save(batch *pebble.Batch) error {
	if !x.unsaved {
		return nil
	}
	saved := list{Salt: x.salt}
	for _, r := range x.runs {
		if r.file != nil {
			saved.Files = append(saved.Files, listed{r.Stretch, r.untilMs, r.file.layout})
		}
	}
	x.unsaved = false
	return batch.Set(x.ListKey, wire.MustMarshal(&saved), nil)
}

// Saved is called once that batch has been committed.
func (x *Index) Saved() {
	if len(x.unlisted) == 0 {
		return
	}
	unlisted := x.unlisted
	x.unlisted = nil
	x.background.Go(func() {
		// Or a power cut could bring back the old list without its files. The next commit reports a failure.
		if x.DB.Sync() == nil {
			x.remove(unlisted...)
		}
	})
}

func (x *Index) remove(files ...*file) {
	for _, f := range files {
		_ = x.DB.FS().Remove(x.DB.Path(f.name())) // Or else the next start does.
		f.release()
	}
}
