package runs

import (
	"crypto/aes"
	"errors"
	"slices"
)

// ErrRebuilding means that a search needs some heights whose run has been lost, and is being made again.
var ErrRebuilding = errors.New("a part of its index was damaged, and is being rebuilt")

// A Stretch is the heights from First to Last. It has none if First is the greater.
type Stretch struct{ First, Last uint64 }

// Has reports whether a height is in the stretch.
func (s Stretch) Has(height uint64) bool { return s.First <= height && height <= s.Last }

// IsEmpty reports whether the stretch has no height.
func (s Stretch) IsEmpty() bool { return s.First > s.Last }

// Within returns the heights that both stretches have.
func (s Stretch) Within(other Stretch) Stretch {
	return Stretch{max(s.First, other.First), min(s.Last, other.Last)}
}

// Below returns the stretch's heights below one.
func (s Stretch) Below(height uint64) Stretch {
	if height == 0 {
		return Stretch{First: 1}
	}
	return Stretch{s.First, min(s.Last, height-1)}
}

// From returns the stretch's heights from one on.
func (s Stretch) From(height uint64) Stretch { return Stretch{max(s.First, height), s.Last} }

// A run answers for a stretch from a table or from a file. With neither it is a hole.
type run struct {
	Stretch
	untilMs uint64 // None of its blocks is later.
	table   *table
	file    *file
	// shortened says that the table has entries outside the stretch, so that it must be copied before the stretch grows.
	shortened bool
}

func (r run) isHole() bool { return r.table == nil && r.file == nil }

func (r *run) search(from Entry, within Stretch, visit func(Entry) bool, reads *int) (more bool, err error) {
	within = within.Within(r.Stretch)
	switch from.Height = within.First; {
	case within.IsEmpty():
		return true, nil
	case r.table != nil:
		return r.table.search(&from, within.Last, visit), nil
	case r.file != nil:
		if more, err = r.file.search(&from, within.Last, visit, reads); err == nil {
			return more, nil
		}
	}
	return false, ErrRebuilding
}

// A View is the index at one moment. The zero value is empty.
type View struct {
	hasher *hasher
	runs   []run // Lowest first. The list is never changed.
}

// Retain keeps the view's files open until [View.Release]. It is for the writer, on the view that it has now.
func (v View) Retain() View {
	for i := range v.runs {
		if f := v.runs[i].file; f != nil {
			f.users.Add(1)
		}
	}
	return v
}

// Release undoes [View.Retain].
func (v View) Release() {
	for i := range v.runs {
		if f := v.runs[i].file; f != nil {
			f.release()
		}
	}
}

// Find looks for a name that at most one block has, among the blocks from a time on. It may look further back.
func (v View) Find(space Space, name *[32]byte, fromMs uint64) (entry Entry, found bool, err error) {
	if len(v.runs) == 0 {
		return entry, false, nil
	}
	key, reads := v.hasher.entry(space, name, 0, new([aes.BlockSize]byte)), 0
	for i := len(v.runs) - 1; i >= 0 && !found; i-- {
		if r := &v.runs[i]; r.untilMs >= fromMs {
			if _, failure := r.search(key, r.Stretch, func(e Entry) bool {
				entry, found = e, true
				return false
			}, &reads); failure != nil {
				err = failure
			}
		}
	}
	if found {
		return entry, true, nil
	}
	return entry, false, err
}

// Search visits a name's entries in a stretch, lowest first, until visit returns false. It returns how many pages it read.
func (v View) Search(space Space, name *[32]byte, within Stretch, visit func(Entry) bool) (reads int, err error) {
	if len(v.runs) == 0 || within.IsEmpty() {
		return 0, nil
	}
	key := v.hasher.entry(space, name, 0, new([aes.BlockSize]byte))
	for i, more := v.placeOf(within.First), true; more && i < len(v.runs) && v.runs[i].First <= within.Last; i++ {
		more, err = v.runs[i].search(key, within, visit, &reads)
	}
	return reads, err
}

// placeOf returns the place of the first run that reaches a height.
func (v View) placeOf(height uint64) int {
	at, _ := slices.BinarySearchFunc(v.runs, height, func(r run, height uint64) int {
		if r.Last < height {
			return -1
		}
		return 1
	})
	return at
}

// Bytes estimates the disk that the entries from a height on take.
func (v View) Bytes(from uint64) (total uint64) {
	for _, r := range v.runs[v.placeOf(from):] {
		if f := r.file; f != nil {
			share := float64(r.Last+1-max(from, r.First)) / float64(f.Written.Last+1-f.Written.First)
			total += uint64(share * float64(f.pagesAt()+f.Pages*pageBytes))
		}
	}
	return total
}
