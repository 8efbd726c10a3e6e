package rowstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"runtime"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table's file is pages, and then the fences. Each of those ends with its checksum.
const (
	pageRows      = 16 // Fewer in the last.
	checksumBytes = 4
	fenceBytes    = 8

	// A span is the pages between two fences. At 60 GB these make one of 8,192 rows, in which a
	// guess is out by about 35.
	spanPagesMin = 4
	spansMax     = 4096

	// The margin around a guess is so many standard deviations. Random keys overstep the first once in 30 reads, and
	// the second almost never.
	firstMargin, secondMargin = 2, 5
	// guessPagesMax stops a guess among crowded keys from reading them all.
	guessPagesMax = 64
	// streamPages is how many a merge reads at once.
	streamPages = 128
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// listing is what the list of files says of a table.
type listing struct {
	number, rows, spanPages uint64
}

// checksum also covers the file's number and the page's, so a sound page in the wrong place fails.
func (l listing) checksum(page int, content []byte) uint32 {
	return crc32.Update(uint32(l.number*0x9E3779B1)+uint32(page), castagnoli, content)
}

func (l listing) pages() int { return int((l.rows + pageRows - 1) / pageRows) }

// table is a file of at least one row. It is immutable.
type table struct {
	listing
	Layout
	path string
	file vfs.File
	// fences holds the position of the first row of each span, and then that of the very last row.
	fences []uint64
	filter filter
}

func openTable(fs vfs.FS, path string, layout Layout, listed listing) (*table, error) {
	t := &table{listing: listed, Layout: layout, path: path}
	if listed.rows == 0 || listed.spanPages == 0 || listed.rows > math.MaxInt64>>16 || uint64(t.pages()-1)/listed.spanPages >= spansMax {
		return nil, t.damaged("it is listed as %+v", listed)
	}
	var err error
	if t.file, err = fs.Open(path, vfs.RandomReadsOption); err != nil {
		return nil, err
	}
	t.fences = make([]uint64, uint64(t.pages()-1)/listed.spanPages+2)
	footer := make([]byte, len(t.fences)*fenceBytes+checksumBytes)
	if err = t.readAt(footer, t.offset(t.pages())); err == nil {
		footer, err = t.checked(t.pages(), footer)
	}
	if err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	for i := range t.fences {
		t.fences[i] = binary.LittleEndian.Uint64(footer[i*fenceBytes:])
	}
	return t, nil
}

// closeWhenUnused lets versions that still read the table go on, though its file has been removed.
func (t *table) closeWhenUnused() {
	runtime.AddCleanup(t, func(file vfs.File) { _ = file.Close() }, t.file) // It was only read.
}

func (t *table) damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", pebble.ErrCorruption, t.path, fmt.Sprintf(format, args...))
}

// offset returns where a page begins. That after the last is the fences.
func (t *table) offset(page int) int64 {
	return int64(min(uint64(page)*pageRows, t.rows))*int64(t.RowBytes) + int64(page)*checksumBytes
}

func (t *table) readAt(into []byte, offset int64) error {
	read, err := t.file.ReadAt(into, offset)
	runtime.KeepAlive(t)
	switch {
	case read == len(into):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return t.damaged("it ends at or before byte %d", offset+int64(read))
	}
	return err
}

// checked returns a page without its checksum.
func (t *table) checked(page int, stored []byte) ([]byte, error) {
	content := stored[:len(stored)-checksumBytes]
	if t.checksum(page, content) != binary.LittleEndian.Uint32(stored[len(content):]) {
		return nil, t.damaged("page %d fails its checksum", page)
	}
	return content, nil
}

// read returns the rows of the pages from one to just before another. It uses buffer's memory.
func (t *table) read(buffer []byte, from, to int) ([]byte, error) {
	stored, err := t.readPages(buffer, from, to)
	if err != nil {
		return nil, err
	}
	return t.unpack(stored[:0], stored, from)
}

func (t *table) readPages(buffer []byte, from, to int) ([]byte, error) {
	size := int(t.offset(to) - t.offset(from))
	stored := slices.Grow(buffer[:0], size)[:size]
	return stored, t.readAt(stored, t.offset(from))
}

func (t *table) pageBytes() int { return pageRows*t.RowBytes + checksumBytes }

// unpack checks some pages, the first of which has that number, and appends their rows.
func (t *table) unpack(rows, stored []byte, page int) ([]byte, error) {
	for ; len(stored) > 0; page++ {
		size := min(len(stored), t.pageBytes())
		content, err := t.checked(page, stored[:size])
		if err != nil {
			return nil, err
		}
		rows, stored = append(rows, content...), stored[size:]
	}
	return rows, nil
}

// readNarrowed is [table.read] for only the pages that seem to have the positions from start to end, and a row on either
// side. Most of a guess is its margins, which then need no checking. It returns the pages that it has taken.
func (t *table) readNarrowed(buffer []byte, from, to int, start, end uint64) (rows []byte, _, _ int, err error) {
	all, err := t.readPages(buffer, from, to)
	if err != nil {
		return nil, 0, 0, err
	}
	stored, size := all, t.pageBytes()
	for len(stored) > size && position(stored[size:][:t.KeyBytes]) < start {
		stored, from = stored[size:], from+1
	}
	for to-from > 1 && position(stored[(to-from-1)*size-checksumBytes-t.RowBytes:][:t.KeyBytes]) > end {
		stored, to = stored[:(to-from-1)*size], to-1
	}
	rows, err = t.unpack(all[:0], stored, from)
	return rows, from, to, err
}

// locate returns the pages from low to just before high, in which the rows from first to last certainly are, and those
// in which they are likely to be. high is zero if the table has none.
func (t *table) locate(first, last []byte, margin float64) (low, from, to, high int) {
	start, end, spans := position(first), position(last), len(t.fences)-1
	if end < t.fences[0] || start > t.fences[spans] || t.filter.lacks(start, end) {
		return 0, 0, 0, 0
	}
	guess := GuessAmong(len(t.fences), start, func(i int) uint64 { return t.fences[i] })
	below := SearchNear(spans, min(guess, spans-1), func(i int) bool { return t.fences[i] >= start })
	lowSpan := max(below-1, 0)
	highSpan := lowSpan
	for highSpan+1 < spans && t.fences[highSpan+1] <= end {
		highSpan++
	}
	low, high = lowSpan*int(t.spanPages), min((highSpan+1)*int(t.spanPages), t.pages())
	from = min(max(low, t.guess(lowSpan, start, -margin)), high-1)
	return low, from, max(min(high, t.guess(highSpan, end, margin)+1), from+1), high
}

// hint has the kernel begin the read that [table.around] will make.
func (t *table) hint(first, last []byte) {
	if _, from, to, high := t.locate(first, last, firstMargin); high > 0 && to-from <= guessPagesMax {
		_ = t.file.Prefetch(t.offset(from), t.offset(to)-t.offset(from)) // The read itself will meet any failure.
		runtime.KeepAlive(t)
	}
}

// around returns some rows, among which are all those from first to last. It uses buffer's memory.
func (t *table) around(buffer, first, last []byte) ([]byte, error) {
	var low, from, to, high int
	for _, margin := range [...]float64{firstMargin, secondMargin} {
		if low, from, to, high = t.locate(first, last, margin); high == 0 {
			return buffer[:0], nil
		} else if to-from > guessPagesMax {
			break
		}
		rows, from, to, err := t.readNarrowed(buffer, from, to, position(first), position(last))
		if err != nil || (from == low || t.compare(rows, first) <= 0) && (to == high || t.compare(t.lastKey(rows), last) >= 0) {
			return rows, err
		}
	}
	from, err := t.bisect(buffer, low, high, first)
	if err != nil {
		return nil, err
	}
	if to, err = t.bisect(buffer, from, high, last); err != nil {
		return nil, err
	}
	return t.read(buffer, from, to+1)
}

// guess returns the page of a span that is at a position, or so many standard deviations to one side of it.
func (t *table) guess(span int, at uint64, deviations float64) int {
	start, end, side := t.fences[span], t.fences[span+1], math.Copysign(1, deviations)
	share := (side + 1) / 2
	if start < end {
		share = float64(min(max(at, start), end)-start) / float64(end-start)
	}
	before := uint64(span) * t.spanPages * pageRows
	rows := float64(min(t.spanPages*pageRows, t.rows-before))
	// How many random keys fall below a point is binomial.
	margin := side + deviations*math.Sqrt(rows*share*(1-share))
	return int(float64(before)+rows*share+margin) / pageRows
}

// bisect returns the last page before high that begins at or below key, or low if no later one does.
func (t *table) bisect(buffer []byte, low, high int, key []byte) (page int, failure error) {
	page = low + sort.Search(high-low-1, func(i int) bool {
		rows, err := t.read(buffer, low+i+1, low+i+2)
		if err != nil {
			failure = err
			return true
		}
		return bytes.Compare(t.key(rows, 0), key) > 0
	})
	return page, failure
}

func (t *table) stream() Stream {
	var piece []byte
	next := 0
	return func() (_ []byte, err error) {
		from := next
		if next = min(next+streamPages, t.pages()); from == next {
			return nil, nil
		}
		piece, err = t.read(piece, from, next)
		return piece, err
	}
}
