package runs

import (
	"context"
	"errors"
	"slices"
)

const (
	// fanIn files of one tier are merged into one of the next. Those of the last, which have 25 days of 100 transfers
	// a second, are left alone.
	fanIn, tiers = 8, 5
	// tablesMax bounds the memory, in full tables. Beyond it the writer waits for the disk.
	tablesMax = 3
	// unreadBlocksMax keeps one attempt at a hole from reporting more damaged bodies than can be fetched at once.
	unreadBlocksMax = 128
)

// A lane has one job at a time, so that a long merge holds up no short one. Those from zero up merge the files of that tier.
type lane int

const flushing, rebuilding lane = -1, -2

// A job makes, in the background, the runs that are to replace those of a stretch. Only the writer puts them in the list.
type job struct {
	Stretch
	lane   lane
	cancel context.CancelFunc
	done   chan struct{}
	made   []run
	err    error
}

// Tend takes the results of the jobs that have ended, and starts those that are due. It reports whether the view has changed.
func (x *Index) Tend() (changed bool) {
	for _, j := range slices.Clone(x.jobs) {
		select {
		case <-j.done:
			changed = x.collect(j) || changed
		default:
		}
	}
	for _, r := range x.runs {
		if r.file != nil && r.file.damage.Load() != nil {
			x.warn(r.Stretch, &r.file.layout, *r.file.damage.Load())
			x.abandonJobs(func(j *job) bool { return !j.Within(r.Stretch).IsEmpty() })
			x.replace(r.Stretch, run{Stretch: r.Stretch, untilMs: r.untilMs})
			changed = true
		}
	}
	x.startFlush()
	x.startRebuild()
	for tier := range lane(tiers - 1) {
		x.startMerge(tier)
	}
	return changed
}

// Settle is [Index.Tend], again and again until nothing is left to do but wait for damaged bodies.
func (x *Index) Settle() {
	for idle := 0; idle <= len(x.runs); idle++ {
		x.Tend()
		for len(x.jobs) > 0 {
			if x.collect(x.jobs[0]) {
				idle = 0
			}
		}
	}
}

func (x *Index) start(in lane, of Stretch, work func(context.Context) ([]run, error)) {
	ctx, cancel := context.WithCancel(context.Background())
	j := &job{Stretch: of, lane: in, cancel: cancel, done: make(chan struct{})}
	x.jobs = append(x.jobs, j)
	x.background.Go(func() {
		defer close(j.done)
		j.made, j.err = work(ctx)
	})
}

// collect waits for a job, and reports whether it has changed anything.
func (x *Index) collect(j *job) bool {
	<-j.done
	j.cancel()
	x.jobs = slices.DeleteFunc(x.jobs, func(other *job) bool { return other == j })
	if errors.Is(j.err, ErrRebuilding) { // The damaged file has been marked.
		return true
	}
	changed := x.install(j.First, j.made, j.err)
	if changed && j.lane == rebuilding && !slices.ContainsFunc(x.runs, run.isHole) {
		x.DB.Logger().Info("rebuilt the index from the blocks")
	}
	return changed
}

// install lists runs, less any heights that have been pruned since they were begun.
func (x *Index) install(first uint64, made []run, err error) (changed bool) {
	if err != nil {
		x.DB.Fatal(err)
	}
	for _, r := range made {
		r.Stretch = r.From(first)
		x.replace(r.Stretch, r)
	}
	return len(made) > 0
}

func (x *Index) abandonJobs(outdated func(*job) bool) {
	x.jobs = slices.DeleteFunc(x.jobs, func(j *job) bool {
		if !outdated(j) {
			return false
		}
		x.abandon(j)
		return true
	})
}

func (x *Index) abandon(j *job) {
	j.cancel()
	x.background.Go(func() {
		if <-j.done; len(j.made) > 0 && j.made[0].file != nil {
			x.remove(j.made[0].file)
		}
	})
}

func (x *Index) jobIn(in lane) *job {
	if i := slices.IndexFunc(x.jobs, func(j *job) bool { return j.lane == in }); i >= 0 {
		return x.jobs[i]
	}
	return nil
}

func (x *Index) isBusy(s Stretch) bool {
	return slices.ContainsFunc(x.jobs, func(j *job) bool { return !j.Within(s).IsEmpty() })
}

// startFlush writes a table that can take no more blocks, which is any but those at the ends.
func (x *Index) startFlush() {
	for i, r := range x.runs {
		if r.table == nil || i == 0 && r.table.downwards || i == len(x.runs)-1 && !r.table.downwards {
			continue
		} else if x.jobIn(flushing) != nil {
			return
		}
		entries := r.table.entries[:r.table.count]
		x.start(flushing, r.Stretch, func(context.Context) ([]run, error) { return x.flush(r, entries) })
	}
}

func (x *Index) flush(r run, entries []Entry) ([]run, error) {
	order, ids := sorted(entries, r.Stretch, r.table.downwards)
	f, err := x.writeFile(r.Stretch, ids, func(w *writer) error {
		w.addAll(entries, order)
		return nil
	})
	return []run{{Stretch: r.Stretch, untilMs: r.untilMs, file: f}}, err
}

// Flush writes out every table before a stop, so that the next start need read no blocks. If the disk fails, it will.
func (x *Index) Flush() (changed bool) {
	x.abandonJobs(func(*job) bool { return true })
	for _, r := range x.runs {
		if r.table != nil {
			if made, err := x.flush(r, r.table.entries[:r.table.count]); err == nil {
				changed = x.install(r.First, made, nil)
			}
		}
	}
	return changed
}

func (x *Index) hasRoom() bool {
	room := tablesMax * x.TableEntriesMax
	for _, r := range x.runs {
		if r.table != nil {
			room -= max(min(len(r.table.entries), x.TableEntriesMax), int(r.Last-r.First+1)*x.TableEntriesMax/int(x.TableBlocksMax))
		}
	}
	return room >= 0
}

func (x *Index) awaitRoom() {
	for x.startFlush(); !x.hasRoom() && x.jobIn(flushing) != nil; x.startFlush() {
		x.collect(x.jobIn(flushing))
	}
}

// tierOf puts the bounds halfway between the usual sizes.
func (x *Index) tierOf(f *file) (tier lane) {
	for bound := uint64(x.TableEntriesMax) * fanIn / 2; f.Entries >= bound; bound *= fanIn {
		tier++
	}
	return tier
}

// startMerge looks for enough files of a tier that have only smaller ones between them.
func (x *Index) startMerge(tier lane) {
	for first, count, i := 0, 0, 0; i < len(x.runs) && x.jobIn(tier) == nil; i++ {
		r := x.runs[i]
		if i > 0 && x.runs[i-1].Last+1 != r.First {
			first, count = i, 0
		}
		if r.file == nil || x.tierOf(r.file) > tier || x.isBusy(r.Stretch) {
			first, count = i+1, 0
		} else if x.tierOf(r.file) == tier {
			if count++; count == fanIn {
				x.merge(tier, View{runs: x.runs[first : i+1]})
			}
		}
	}
}

// merge does nothing unless the disk has room to spare, since the files answer as well unmerged.
func (x *Index) merge(tier lane, inputs View) {
	if usage, err := x.DB.FS().GetDiskUsage(x.DB.Path("")); err == nil && usage.AvailBytes < 2*inputs.Bytes(0) {
		return
	}
	merged := run{Stretch: Stretch{inputs.runs[0].First, inputs.runs[len(inputs.runs)-1].Last}}
	var ids uint64
	for _, r := range inputs.Retain().runs {
		merged.untilMs, ids = max(merged.untilMs, r.untilMs), ids+r.file.IDs
	}
	x.start(tier, merged.Stretch, func(ctx context.Context) (_ []run, err error) {
		defer inputs.Release()
		merged.file, err = x.writeFile(merged.Stretch, ids, func(w *writer) error { return w.merge(ctx, inputs.runs) })
		return []run{merged}, err
	})
}

func (x *Index) startRebuild() {
	from := x.placeOf(x.nextHole)
	for i := range x.runs {
		if hole := x.runs[(from+i)%len(x.runs)]; hole.isHole() && x.jobIn(rebuilding) == nil && x.hasRoom() {
			x.nextHole = hole.Last + 1
			x.start(rebuilding, hole.Stretch, func(ctx context.Context) ([]run, error) { return x.rebuild(ctx, hole.Stretch) })
		}
	}
}

// rebuild makes about one full table from the start of a hole. It goes round the blocks that cannot be read.
func (x *Index) rebuild(ctx context.Context, hole Stretch) (made []run, err error) {
	hole = hole.Below(hole.First + x.TableBlocksMax)
	for height, names, unread := hole.First, 0, 0; height <= hole.Last && unread < unreadBlocksMax && ctx.Err() == nil; height++ {
		block, readable, err := x.Read(height)
		if err != nil {
			return nil, err
		} else if !readable {
			unread++
			continue
		}
		if len(made) > 0 && names+block.NamesMax > x.TableEntriesMax {
			break
		} else if len(made) == 0 || !x.takes(made[len(made)-1], &block, false) {
			made = append(made, x.newRun(run{}, &block, false))
		}
		last := &made[len(made)-1]
		names -= last.table.count
		x.extend(last, &block)
		names += last.table.count
	}
	return made, nil
}

// Fill rebuilds a table's worth at once, from a height on, if that is in a hole.
func (x *Index) Fill(height uint64) (changed bool) {
	at := x.placeOf(height)
	if at == len(x.runs) || !x.runs[at].isHole() || !x.runs[at].Has(height) {
		return false
	}
	x.abandonJobs(func(j *job) bool { return j.lane == rebuilding })
	made, err := x.rebuild(context.Background(), x.runs[at].From(height))
	return x.install(height, made, err)
}

// fillSmallHoles makes again the tables that a process had when it ended. It leaves the rest of a larger hole to the background.
func (x *Index) fillSmallHoles() {
	for _, hole := range x.runs {
		for height, fills := hole.First, 0; hole.isHole() && height <= hole.Last && fills <= tablesMax; fills++ {
			x.Fill(height)
			x.awaitRoom()
			for height <= hole.Last && !x.runs[x.placeOf(height)].isHole() {
				height = x.runs[x.placeOf(height)].Last + 1
			}
		}
	}
}
