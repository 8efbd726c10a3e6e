package rowstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

const (
	writeBufferBytes = 256 << 10
	// writeBackBytes keeps a large file from piling up unwritten in front of a vote's fsync.
	writeBackBytes = 4 << 20
)

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// writer lays out a table's file. Its buffer remembers a failure until the flush.
type writer struct {
	listing
	Layout
	shard    int
	out      *bufio.Writer
	partial  []byte // The rows of a page that is not yet full.
	previous []byte // The last key so far.
	fences   []byte
	// positions is nil unless the table is to have a filter.
	positions []uint64
}

func (w *writer) add(rows []byte) error {
	if !w.ordered(rows) || bytes.Compare(w.previous, w.key(rows, 0)) >= 0 || shardOf(rows) != w.shard || shardOf(w.lastKey(rows)) != w.shard {
		return fmt.Errorf("the rows after key %x of shard %d are out of order", w.previous, w.shard)
	}
	w.previous = append(w.previous[:0], w.lastKey(rows)...)
	for i := 0; w.positions != nil && i < w.count(rows); i++ {
		w.positions = append(w.positions, position(w.key(rows, i)))
	}
	for size := pageRows * w.RowBytes; len(rows) > 0; {
		taken := min(size-len(w.partial), len(rows))
		if w.partial, rows = append(w.partial, rows[:taken]...), rows[taken:]; len(w.partial) == size {
			if err := w.endPage(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *writer) endPage() error {
	page := w.pages()
	if uint64(page) == spansMax*w.spanPages {
		w.doubleSpans()
	}
	if uint64(page)%w.spanPages == 0 {
		w.fences = binary.LittleEndian.AppendUint64(w.fences, position(w.key(w.partial, 0)))
	}
	w.rows += uint64(w.count(w.partial))
	stored := binary.LittleEndian.AppendUint32(w.partial, w.checksum(page, w.partial))
	_, err := w.out.Write(stored)
	w.partial = stored[:0]
	return err
}

// doubleSpans drops every other fence.
func (w *writer) doubleSpans() {
	for i := range spansMax / 2 {
		copy(w.fences[i*fenceBytes:][:fenceBytes], w.fences[2*i*fenceBytes:])
	}
	w.fences, w.spanPages = w.fences[:spansMax/2*fenceBytes], 2*w.spanPages
}

func (w *writer) finish() (err error) {
	if len(w.partial) > 0 {
		err = w.endPage()
	}
	footer := binary.LittleEndian.AppendUint64(w.fences, position(w.previous))
	_, footerErr := w.out.Write(binary.LittleEndian.AppendUint32(footer, w.checksum(w.pages(), footer)))
	return errors.Join(err, footerErr, w.out.Flush())
}

func (s *Store) path(number uint64) string {
	return s.db.Path(fmt.Sprintf("%02x-%06d%s", s.config.Prefix, number, disk.RowsSuffix))
}

// writeTable makes a synced file of rows, or returns nil if there are none. Its name
// is not durable until the directory is synced. After a failure the next start removes it.
// Unless filterRows is zero, it gets a filter, and has no more rows than that.
func (s *Store) writeTable(at place, rows Stream, filterRows uint64) (*table, error) {
	piece, err := rows()
	if len(piece) == 0 || err != nil {
		return nil, err
	}
	w := &writer{Layout: s.config.Kinds[at.kind()], shard: at.shard()}
	if filterRows > 0 {
		w.positions = make([]uint64, 0, filterRows)
	}
	w.listing = listing{number: s.numbered.Add(1), spanPages: spanPagesMin}
	file, err := s.db.FS().Create(s.path(w.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	w.out, _ = writeBuffers.Get().(*bufio.Writer)
	w.out.Reset(file)
	defer writeBuffers.Put(w.out)

	if err = w.add(piece); err == nil {
		err = rows.Each(func(piece []byte) error { return errors.Join(s.closed(), w.add(piece)) })
	}
	if err == nil {
		err = errors.Join(w.finish(), file.Sync())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	t, err := s.openTable(at, w.listing)
	if err == nil && w.positions != nil {
		t.filter = newFilter(len(w.positions), func(i int) uint64 { return w.positions[i] })
	}
	return t, err
}

func (s *Store) openTable(at place, listed listing) (*table, error) {
	t, err := openTable(s.db.FS(), s.path(listed.number), s.config.Kinds[at.kind()], listed)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.db.Corrupt(err)
	}
	return t, err
}

// retire removes the files of tables that are no longer listed.
func (s *Store) retire(tables []*table) (err error) {
	for _, t := range tables {
		t.closeWhenUnused()
		err = errors.Join(err, s.db.FS().Remove(t.path))
	}
	return err
}
