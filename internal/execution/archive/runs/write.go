package runs

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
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
	writeBackBytes = 1 << 20
)

// A writer makes a file from entries that come in order.
type writer struct {
	layout
	out    *bufio.Writer // It keeps the first error.
	levels []*pageWriter
	top    []Entry
	topMax int
}

func (w *writer) add(e *Entry) {
	w.Entries++
	w.addAt(0, e)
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
	return w.out.Flush()
}

// writeFile returns once the file and its name are on disk. Until it is whole it lies in the folder that each start empties.
func (x *Index) writeFile(of Stretch, fill func(*writer) error) (*file, error) {
	var id [8]byte
	rand.Read(id[:])
	w := &writer{layout: layout{ID: binary.LittleEndian.Uint64(id[:]), Written: of}, levels: []*pageWriter{{}}, topMax: x.TopEntriesMax}
	fs := x.DB.FS()
	staged := fs.PathJoin(x.DB.Path(disk.StagingDir), w.name())
	handle, err := fs.Create(staged, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	handle = vfs.NewSyncingFile(handle, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	w.out = bufio.NewWriterSize(handle, scanPages*pageBytes)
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
	return openFile(x.DB, w.layout)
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
