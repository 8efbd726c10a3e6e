package runs

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

const (
	// A merge rests after each stint, of about a millisecond, so that on one core it delays no block.
	stintEntries, stintRest = 1 << 15, 2 * time.Millisecond
	// writeBackBytes spreads a large file's writes, which the log's syncs would otherwise queue behind.
	writeBackBytes = 8 << 20
)

// A steadyWriter appends from some place on, and has the disk keep up.
type steadyWriter struct {
	file vfs.File
	at   int64
}

func (s *steadyWriter) Write(bytes []byte) (int, error) {
	count, err := s.file.WriteAt(bytes, s.at)
	if s.at += int64(count); err == nil && s.at%writeBackBytes < int64(count) {
		err = s.file.SyncData()
	}
	return count, err
}

// A writer makes a file from entries that come in order.
type writer struct {
	layout
	out    *bufio.Writer // It keeps the first error.
	filter filterWriter
	levels []*pageWriter
	top    []Entry
	topMax int
}

func (w *writer) add(e *Entry) {
	if w.Entries++; e.isID() {
		w.IDs++
		w.filter.add(e, &w.layout)
	}
	w.addAt(0, e)
}

// addAll gathers a few entries at a time, so that their misses of the processor's cache overlap.
func (w *writer) addAll(entries []Entry, order []uint64) {
	var gathered [64]Entry
	for few := range slices.Chunk(order, len(gathered)) {
		for i, at := range few {
			gathered[i] = entries[uint32(at)]
		}
		for i := range few {
			w.add(&gathered[i])
		}
	}
}

// addAt gives the tree another level when its top has grown too large to keep in memory.
func (w *writer) addAt(level int, e *Entry) {
	if level < len(w.levels) {
		page := w.levels[level]
		if page.add(e, w.Written.First); page.isFull() {
			w.endPage(level)
		}
	} else if w.top = append(w.top, *e); len(w.top) > w.topMax {
		outgrown := w.top
		w.top, w.levels = nil, append(w.levels, new(pageWriter))
		for i := range outgrown {
			w.addAt(level, &outgrown[i])
		}
	}
}

func (w *writer) endPage(level int) {
	if page := w.levels[level]; page.end > 0 {
		first := page.first
		first.Value, first.HasValue = w.Pages, true
		w.write(page, level)
		w.addAt(level+1, &first)
	}
}

func (w *writer) write(page *pageWriter, level int) {
	_, _ = w.out.Write(page.seal(uint8(level), w.ID, w.Pages))
	w.Pages++
}

func (w *writer) finish() error {
	for level := 0; level < len(w.levels); level++ { // Ending a page can add a level.
		w.endPage(level)
	}
	page := new(pageWriter)
	w.TopFrom = w.Pages
	for i := range w.top {
		if page.add(&w.top[i], w.Written.First); page.isFull() || i == len(w.top)-1 {
			w.write(page, len(w.levels))
		}
	}
	w.filter.moveTo(w.Lines, &w.layout)
	return errors.Join(w.filter.out.Flush(), w.out.Flush())
}

// writeFile returns once the file and its name are on disk. Until it is whole it lies in the folder that each start empties.
func (x *Index) writeFile(of Stretch, idsMax uint64, fill func(*writer) error) (*file, error) {
	var id [8]byte
	rand.Read(id[:])
	w := &writer{layout: layout{ID: binary.LittleEndian.Uint64(id[:]), Written: of, Lines: idsMax/idsPerLine + 1}, levels: []*pageWriter{{}}, topMax: x.TopEntriesMax}
	fs := x.DB.FS()
	staged := fs.PathJoin(x.DB.Path(disk.StagingDir), w.name())
	handle, err := fs.Create(staged, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	w.filter.out = bufio.NewWriterSize(io.NewOffsetWriter(handle, 0), scanPages*pageBytes)
	w.out = bufio.NewWriterSize(&steadyWriter{file: handle, at: int64(w.pagesAt())}, scanPages*pageBytes)
	if err = fill(w); err == nil {
		err = errors.Join(w.finish(), handle.Sync())
	}
	if err = cmp.Or(err, handle.Close()); err != nil {
		_ = fs.Remove(staged) // Or else the next start does.
		return nil, err
	}
	if err := errors.Join(fs.Rename(staged, x.DB.Path(w.name())), x.DB.SyncDir()); err != nil {
		return nil, err
	}
	return x.openFile(w.layout)
}

// merge adds the entries of some files. It fails with [ErrRebuilding] if one is damaged.
func (w *writer) merge(ctx context.Context, inputs []run) error {
	var all, going []*scanner
	for _, input := range inputs {
		s := &scanner{file: input.file, within: input.Stretch, buffer: make([]byte, scanPages*pageBytes)}
		if all = append(all, s); s.advance() {
			going = append(going, s)
		}
	}
	for len(going) > 0 {
		least := 0
		for i := 1; i < len(going); i++ {
			if going[i].before(&going[least].Entry) {
				least = i
			}
		}
		if w.add(&going[least].Entry); !going[least].advance() {
			going = slices.Delete(going, least, least+1)
		}
		if w.Entries%stintEntries == 0 && !await.Sleep(ctx, stintRest) {
			return ctx.Err()
		}
	}
	if slices.ContainsFunc(all, func(s *scanner) bool { return s.err != nil }) {
		return ErrRebuilding
	}
	return nil
}
