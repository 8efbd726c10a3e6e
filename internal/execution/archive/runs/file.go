package runs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// A file is a run on disk: its filter, and then a B-tree. The leaves, of level 0, lie in order, with the pages of higher
// levels among them. Each page has an entry in the level above, which is its own first with its number for a value.
// The top level comes last, and is kept in memory.
type file struct {
	layout
	handle vfs.File
	top    []Entry
	filter []byte // Nil if it is too large to keep in memory.
	users  atomic.Int32
	// damage is the first failure to read it.
	damage atomic.Pointer[error]
}

// A layout is what the store's list says of a file.
type layout struct {
	ID             uint64 // Random, so that no other file can pass for it.
	Written        Stretch
	Entries, IDs   uint64
	Lines          uint64
	TopFrom, Pages uint64
}

func (l *layout) name() string { return fmt.Sprintf("%016x%s", l.ID, disk.RunSuffix) }

func (l *layout) pagesAt() uint64 { return (l.Lines*lineBytes + pageBytes - 1) / pageBytes * pageBytes }

// openFile makes the caller the file's first user.
func (x *Index) openFile(l layout) (*file, error) {
	handle, err := x.DB.FS().Open(x.DB.Path(l.name()), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	f, pages := &file{layout: l, handle: handle}, make([]byte, (l.Pages-l.TopFrom)*pageBytes)
	if l.Lines <= x.FilterBytesMax/lineBytes {
		f.filter = make([]byte, l.Lines*lineBytes)
	}
	if err := errors.Join(f.read(pages, l.TopFrom), f.readUnits(f.filter, 0, lineBytes, 0)); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	for ; len(pages) > 0; pages = pages[pageBytes:] {
		for page := readPage(pages, l.Written.First); page.next(); {
			f.top = append(f.top, page.Entry)
		}
	}
	f.users.Store(1)
	return f, nil
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		_ = f.handle.Close() // It was only read.
	}
}

// read fills a buffer with pages, from that one on, and checks them.
func (f *file) read(pages []byte, number uint64) error {
	return f.readUnits(pages, f.pagesAt(), pageBytes, number)
}

// readUnits is read for pages or for lines, which begin at start.
func (f *file) readUnits(units []byte, start, size, number uint64) (err error) {
	if len(units) > 0 {
		_, err = f.handle.ReadAt(units, int64(start+number*size))
	}
	for ; len(units) > 0 && err == nil; units, number = units[size:], number+1 {
		if checksum(units[:size], f.ID, number) != binary.LittleEndian.Uint32(units[size-crc32.Size:]) {
			err = fmt.Errorf("the %d bytes at %d fail their checksum", size, start+number*size)
		}
	}
	if err != nil {
		f.damage.CompareAndSwap(nil, new(err))
	}
	return err
}

var pagePool = sync.Pool{New: func() any { return new([pageBytes]byte) }}

// mayHold is false only for an id that the file lacks.
func (f *file) mayHold(id *Entry, buffer *[pageBytes]byte) (bool, error) {
	number := lineOf(id, f.Lines)
	if f.filter != nil {
		return (*line)(f.filter[number*lineBytes:]).mayHold(id), nil
	}
	err := f.readUnits(buffer[:lineBytes], 0, lineBytes, number)
	return (*line)(buffer[:]).mayHold(id), err
}

// search is [table.search]. It also counts the pages that it reads.
func (f *file) search(from *Entry, last uint64, visit func(Entry) bool, reads *int) (more bool, err error) {
	if len(f.top) == 0 {
		return true, nil
	}
	buffer := pagePool.Get().(*[pageBytes]byte)
	defer pagePool.Put(buffer)
	if from.isID() {
		if may, err := f.mayHold(from, buffer); err != nil || !may {
			return true, err
		}
	}
	above := sort.Search(len(f.top), func(i int) bool { return from.before(&f.top[i]) })
	for number, inLeaves := f.top[max(above, 1)-1].Value, false; number < f.TopFrom; {
		*reads++
		if err := f.read(buffer[:], number); err != nil {
			return false, err
		}
		page, isLeaf := readPage(buffer[:], f.Written.First), buffer[0] == 0
		if inLeaves = inLeaves || isLeaf; !inLeaves {
			number = page.childFor(from)
			continue
		}
		for isLeaf && page.next() {
			if page.before(from) {
				continue
			} else if !page.sameKey(from) || page.Height > last {
				return true, nil
			} else if !visit(page.Entry) {
				return false, nil
			}
		}
		number++
	}
	return true, nil
}

// childFor returns the number of the last page below this one that begins at or before an entry, or else of the first.
func (p *pageReader) childFor(e *Entry) (number uint64) {
	p.next()
	for number = p.Value; p.next() && !e.before(&p.Entry); {
		number = p.Value
	}
	return number
}

// scanPages is how many a merge reads at once from each file.
const scanPages = 64

// A scanner goes through a file's entries of some stretch, in order.
type scanner struct {
	pageReader
	file          *file
	within        Stretch
	buffer, ahead []byte
	number        uint64 // Of the first page that has not been read.
	err           error
}

func (s *scanner) advance() bool {
	for {
		for s.next() {
			if s.within.Has(s.Height) {
				return true
			}
		}
		if len(s.ahead) == 0 {
			s.ahead = s.buffer[:min(scanPages, s.file.TopFrom-s.number)*pageBytes]
			if s.err = s.file.read(s.ahead, s.number); s.err != nil || len(s.ahead) == 0 {
				return false
			}
			s.number += uint64(len(s.ahead) / pageBytes)
		}
		if s.ahead[0] == 0 {
			s.pageReader = readPage(s.ahead, s.file.Written.First)
		}
		s.ahead = s.ahead[pageBytes:]
	}
}
