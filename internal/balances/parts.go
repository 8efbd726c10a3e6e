package balances

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/state"
)

const (
	// An entry is an account's row, and the number of its line.
	keyBytes   = len(state.Key{})
	entryBytes = state.RowBytes + 8

	// firstPartBits make parts that can each be sorted in memory, up to two billion accounts that are evenly spread.
	// A part that is too large is divided again, by laterPartBits.
	firstPartBits, laterPartBits = 10, 4
	partBufferBytes              = 1024 * entryBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// bitsAt returns at least 57 bits of an entry's key, from some depth on, as the top of a number.
func bitsAt(entry []byte, depth int) uint64 {
	from := min(depth/8, keyBytes-8)
	return binary.BigEndian.Uint64(entry[from:]) << (depth - 8*from)
}

// parts divides entries, whose keys begin alike down to some depth, by the next few bits.
type parts struct {
	dir         string
	depth, bits int

	mu   sync.Mutex // Guards list while entries are being added.
	list []part
}

// A part is entries in no order: those in its file, if it has needed one, and then those in memory.
type part struct {
	file      *os.File
	fileBytes int64
	checksum  uint32 // Of the file. A flipped bit would give somebody's money to nobody.
	recent    []byte
}

func newParts(dir string, depth, bits int) *parts {
	return &parts{dir: dir, depth: depth, bits: bits, list: make([]part, 1<<bits)}
}

// add is safe for concurrent use.
func (ps *parts) add(entries []byte) error {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for ; len(entries) > 0; entries = entries[entryBytes:] {
		p := &ps.list[bitsAt(entries, ps.depth)>>(64-ps.bits)]
		if p.recent = append(p.recent, entries[:entryBytes]...); len(p.recent) == partBufferBytes {
			if err := p.spill(ps.dir); err != nil {
				return fmt.Errorf("sorting needs %d bytes of disk for each row: %w", entryBytes, err)
			}
		}
	}
	return nil
}

func (ps *parts) count() (entries uint64) {
	for i := range ps.list {
		entries += uint64(ps.list[i].count())
	}
	return entries
}

func (ps *parts) close() {
	for i := range ps.list {
		ps.list[i].close()
	}
}

func (p *part) count() int { return (int(p.fileBytes) + len(p.recent)) / entryBytes }

func (p *part) spill(dir string) (err error) {
	if p.file == nil {
		if p.file, err = os.CreateTemp(dir, ".sorting-*"); err != nil {
			return err
		}
		// With no name, it is freed however the process ends.
		if err := os.Remove(p.file.Name()); err != nil {
			return err
		}
	}
	_, err = p.file.Write(p.recent)
	p.fileBytes, p.checksum = p.fileBytes+int64(len(p.recent)), crc32.Update(p.checksum, castagnoli, p.recent)
	p.recent = p.recent[:0]
	return err
}

// each passes all the entries to use, some at a time. They are sound only if it returns nil.
func (p *part) each(use func(entries []byte) error) error {
	buffer, checksum := make([]byte, min(partBufferBytes, p.fileBytes)), uint32(0)
	for at := int64(0); at < p.fileBytes; at += partBufferBytes {
		if _, err := p.file.ReadAt(buffer, at); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, castagnoli, buffer)
		if err := use(buffer); err != nil {
			return err
		}
	}
	if checksum != p.checksum {
		return errors.New("the disk gave back other bytes than it was given; use another")
	}
	return use(p.recent)
}

// close frees its disk and its memory.
func (p *part) close() {
	if p.file != nil {
		_ = p.file.Close() // Nothing in it is needed any more.
	}
	*p = part{}
}
