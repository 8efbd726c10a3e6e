package rowstore

import (
	"iter"
	"slices"
)

// memoryRatio is how much larger each run in memory is kept than the one above it.
const memoryRatio = 2

// runPieceRows keeps small the buffers of a merge, which are as large as its pieces.
const runPieceRows = 128

// place numbers the shards of all kinds.
type place int

func placeOf(kind, shard int) place { return place(kind*Shards + shard) }

func (p place) kind() int  { return int(p) / Shards }
func (p place) shard() int { return int(p) % Shards }

// stack is a shard's runs, oldest first. Versions share its slices, so none is ever written to.
type stack struct {
	tables         []*table
	frozen, recent []run
}

// A run is some rows in memory.
type run struct {
	rows   []byte
	filter filter
}

// stream merges the tables from the nth on with some runs.
func (s *stack) stream(layout Layout, nth int, runs []run) Stream {
	all := StreamOf()
	for _, run := range slices.Backward(runs) {
		all = layout.merged(StreamOf(slices.Collect(slices.Chunk(run.rows, runPieceRows*layout.RowBytes))...), all)
	}
	for _, t := range slices.Backward(s.tables[nth:]) {
		all = layout.merged(t.stream(), all)
	}
	if nth == 0 {
		return layout.live(all)
	}
	return all
}

// inMemory yields the runs that may have a position from start to end, oldest first.
func (s *stack) inMemory(start, end uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, runs := range [...][]run{s.frozen, s.recent} {
			for i := range runs {
				if !runs[i].filter.lacks(start, end) && !yield(runs[i].rows) {
					return
				}
			}
		}
	}
}

// Version is the rows of a store at some moment. It needs no closing, but keeps its memory and the
// space of its files while it is held. It is safe for concurrent use, until the store is closed.
type Version struct {
	kinds  []Layout
	stacks []stack // By place.
}

func emptyVersion(kinds []Layout) *Version {
	return &Version{kinds: kinds, stacks: make([]stack, len(kinds)*Shards)}
}

func (v *Version) clone() *Version { return &Version{kinds: v.kinds, stacks: slices.Clone(v.stacks)} }

// with returns the version after changes, which are rows for each kind. It keeps none of their memory.
func (v *Version) with(changes [][]byte) *Version {
	next := v.clone()
	for kind, rows := range changes {
		for layout := v.kinds[kind]; len(rows) > 0; {
			shard, own, rest := layout.cutShard(rows)
			s := &next.stacks[placeOf(kind, shard)]
			s.recent, rows = push(layout, s.recent, own), rest
		}
	}
	return next
}

func push(layout Layout, runs []run, rows []byte) []run {
	before := len(runs)
	for ; len(runs) > 0 && len(rows)*memoryRatio > len(runs[len(runs)-1].rows); runs = runs[:len(runs)-1] {
		top := runs[len(runs)-1].rows
		rows = layout.Overlay(make([]byte, 0, len(top)+len(rows)), top, rows)
	}
	if len(runs) == before {
		rows = slices.Clone(rows)
	}
	at := func(i int) uint64 { return position(layout.key(rows, i)) }
	return append(slices.Clip(runs), run{rows, newFilter(layout.count(rows), at)})
}

// Scan returns all the rows of one shard.
func (v *Version) Scan(kind, shard int) Stream {
	s := &v.stacks[placeOf(kind, shard)]
	return s.stream(v.kinds[kind], 0, slices.Concat(s.frozen, s.recent))
}

// Buffer is memory for reads to use again. The zero value is ready. It is for one goroutine.
type Buffer struct {
	read, found, spare []byte
}

func (b *Buffer) overlay(layout Layout, rows []byte) {
	if len(rows) > 0 {
		b.found, b.spare = layout.Overlay(b.spare[:0], b.found, rows), b.found
	}
}

// Range appends to out the rows whose keys are from first to last.
func (v *Version) Range(out []byte, kind int, first, last []byte, b *Buffer) (_ []byte, err error) {
	layout := v.kinds[kind]
	for shard := shardOf(first); shard <= shardOf(last); shard++ {
		s := &v.stacks[placeOf(kind, shard)]
		b.found = b.found[:0]
		for _, t := range s.tables {
			if b.read, err = t.around(b.read, first, last); err != nil {
				return nil, err
			}
			b.overlay(layout, layout.between(b.read, first, last))
		}
		for rows := range s.inMemory(position(first), position(last)) {
			b.overlay(layout, layout.between(rows, first, last))
		}
		out = layout.appendLive(out, b.found)
	}
	return out, nil
}

// Get fills in the values of some rows that have their keys and zeros. The keys share their first eight bytes, and so a read.
func (v *Version) Get(rows []byte, kind int, b *Buffer) (err error) {
	layout, s := v.kinds[kind], &v.stacks[placeOf(kind, shardOf(rows))]
	for _, t := range s.tables {
		b.read = b.read[:0]
		for row := range slices.Chunk(rows, layout.RowBytes) {
			if key := row[:layout.KeyBytes]; !layout.spans(b.read, key) {
				if b.read, err = t.around(b.read, key, key); err != nil {
					return err
				}
			}
			layout.copyValue(row, b.read)
		}
	}
	at := position(layout.key(rows, 0))
	for others := range s.inMemory(at, at) {
		for row := range slices.Chunk(rows, layout.RowBytes) {
			layout.copyValue(row, others)
		}
	}
	return nil
}

// A Span is the keys from First to Last.
type Span struct{ First, Last []byte }

// Hint starts the reads of a later [Version.Range], within one shard, and does not wait for them.
func (v *Version) Hint(kind int, span Span) {
	for _, t := range v.stacks[placeOf(kind, shardOf(span.First))].tables {
		t.hint(span.First, span.Last)
	}
}

// Bytes is the size of the rows in files.
func (v *Version) Bytes() (total uint64) {
	for _, t := range v.tables() {
		total += uint64(t.offset(t.pages()))
	}
	return total
}

func (v *Version) tables() (all []*table) {
	for i := range v.stacks {
		all = append(all, v.stacks[i].tables...)
	}
	return all
}
