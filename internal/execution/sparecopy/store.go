package sparecopy

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// shelfBlocks heights are listed together, and deleted together.
	shelfBlocks = 256
	// openMax shelves have their records listed in memory. That covers the legs of a fetch, beside the newest shelf.
	openMax = 16
	// bufferBytesMax of the memory in which a block was encoded is kept for the next.
	bufferBytesMax = 4 << 20
	warnEvery      = time.Minute

	recordsName = "%s-%09d-%d.blocks"
	wholeName   = "%s-%09d.whole"
)

// Store is the spare copies of one chain. It is safe for concurrent use. The nil Store keeps nothing.
type Store struct {
	fs         vfs.FS
	dir, chain string
	log        *slog.Logger

	// syncing is held through a sync, so that a second caller waits for the first. It is taken before mu.
	syncing sync.Mutex

	mu      sync.Mutex // Guards the rest.
	shelves []*shelf   // The lowest first.
	open    []*shelf   // The last used last.
	bytes   uint64
	// unsynced files have been written to, retired ones are to be closed, and named says that the folder has a new file.
	unsynced, retired []vfs.File
	named             bool
	// mishaps counts failures and damage, each of which leaves [Store.Run] something to mend.
	mishaps  uint64
	warnedAt time.Time
	buffer   []byte
	newer    newer
}

type shelf struct {
	number uint64
	files  []int // Their numbers, rising.
	bytes  uint64
	whole  bool
	// newestMs is the date of its newest block, or zero until [Store.Run] has needed that. Nothing else uses it.
	newestMs uint64

	// These are set only while it is open.
	records map[wire.Hash]record
	final   wire.Hash // Its last mark.
	writer  vfs.File
	written int64
}

// Open lists the folder, which it makes if need be.
func Open(disk vfs.FS, dir string, chainID wire.Hash, log *slog.Logger) *Store {
	s := &Store{fs: disk, dir: dir, chain: chainID.String()[:16], log: cmp.Or(log, slog.New(slog.DiscardHandler))}
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.makeFolder()
	names, unlisted := disk.List(dir)
	s.note(cmp.Or(err, unlisted))
	slices.Sort(names)
	for _, name := range names {
		number, file, rest := uint64(0), 0, strings.TrimPrefix(name, s.chain)
		if _, err := fmt.Sscanf(rest, "-%d-%d.blocks", &number, &file); err == nil {
			sh := s.shelf(number)
			sh.files = append(sh.files, file)
			slices.Sort(sh.files)
			info, err := disk.Stat(disk.PathJoin(dir, name))
			if s.note(err); err == nil {
				s.grow(sh, int(info.Size()))
			}
		} else if _, err := fmt.Sscanf(rest, "-%d.whole", &number); err == nil {
			sh := s.shelf(number) // Its files sort before this name.
			sh.whole = len(sh.files) > 0
		}
	}
	return s
}

func (s *Store) makeFolder() error {
	if err := s.fs.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	return s.syncFolder(s.fs.PathDir(s.dir))
}

// beginAgain makes a folder that has gone, and forgets all that was in it. It requires mu.
func (s *Store) beginAgain() {
	for _, sh := range s.shelves {
		s.shut(sh)
		sh.files, sh.bytes, sh.whole = nil, 0, false
	}
	s.bytes = 0
	s.note(s.makeFolder())
}

func (s *Store) grow(sh *shelf, bytes int) {
	sh.bytes, s.bytes = sh.bytes+uint64(bytes), s.bytes+uint64(bytes)
}

func (s *Store) recordsPath(sh *shelf, file int) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(recordsName, s.chain, sh.number, file))
}

func (s *Store) wholePath(sh *shelf) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(wholeName, s.chain, sh.number))
}

// note reports a failure, if there was one. It requires mu.
func (s *Store) note(err error) {
	if err == nil {
		return
	}
	if s.mishaps++; s.warnedAt.IsZero() || time.Since(s.warnedAt) >= warnEvery {
		s.warnedAt = time.Now()
		s.log.Warn("a spare copy of a block could not be kept, and will be made again; check the disk, and that the engine may write the folder",
			"folder", s.dir, "error", err)
	}
}

// find requires mu, as do shelf and use.
func (s *Store) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(s.shelves, number, func(sh *shelf, number uint64) int { return cmp.Compare(sh.number, number) })
}

// shelf adds an empty one if need be.
func (s *Store) shelf(number uint64) *shelf {
	i, found := s.find(number)
	if !found {
		s.shelves = slices.Insert(s.shelves, i, &shelf{number: number})
	}
	return s.shelves[i]
}

// use opens a shelf, and closes the one that was used least lately.
func (s *Store) use(sh *shelf) *shelf {
	s.open = append(slices.DeleteFunc(s.open, func(other *shelf) bool { return other == sh }), sh)
	if len(s.open) > openMax {
		s.shut(s.open[0])
	}
	if sh.records != nil {
		return sh
	}
	sh.records = map[wire.Hash]record{}
	for _, number := range sh.files {
		path := s.recordsPath(sh, number)
		file, err := s.fs.Open(path)
		if err != nil {
			s.spoil(sh, err)
			continue
		}
		for _, r := range scan(file, path) {
			sh.list(r)
		}
		_ = file.Close() // It was only read.
	}
	return sh
}

// list lets a later copy stand in for an earlier one, which must have been damaged.
func (sh *shelf) list(r record) {
	if r.marksFinality() {
		sh.final = r.hash
	} else {
		sh.records[r.hash] = r
	}
}

func (s *Store) shut(sh *shelf) {
	s.retire(sh)
	s.open, sh.records = slices.DeleteFunc(s.open, func(other *shelf) bool { return other == sh }), nil
}

func (s *Store) retire(sh *shelf) {
	if sh.writer != nil {
		s.retired, sh.writer = append(s.retired, sh.writer), nil
	}
}

// spoil has [Store.Run] look through a shelf again. It requires mu.
func (s *Store) spoil(sh *shelf, why error) {
	if sh.whole {
		sh.whole, why = false, errors.Join(why, s.fs.Remove(s.wholePath(sh)))
	}
	s.note(why)
}

// Put keeps a block, unless it has a sound copy already.
func (s *Store) Put(hash wire.Hash, block *ledger.Block) {
	s.PutEncoded(hash, &block.Header, wire.MustMarshal(&block.Body))
}

// PutEncoded is [Store.Put] for a caller that has the body in SSZ.
func (s *Store) PutEncoded(hash wire.Hash, header *ledger.Header, body []byte) {
	if s != nil && !s.holds(ledger.Ref{Height: header.Height, Hash: hash}) {
		s.write(header.Height, hash, header, body)
	}
}

// MarkFinal notes for [Newer] that a block is final under a beacon genesis.
func (s *Store) MarkFinal(block ledger.Ref, beacon wire.Hash) {
	if s != nil {
		s.write(block.Height, markOf(block.Hash, beacon), nil, nil)
	}
}

// markOf keeps a home that has left one beacon genesis from believing what was final there.
func markOf(block, beacon wire.Hash) wire.Hash {
	return wire.Sum("spare copy is final", slices.Concat(block[:], beacon[:]))
}

func (s *Store) write(height uint64, hash wire.Hash, header *ledger.Header, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sh := s.use(s.shelf(height / shelfBlocks))
	if sh.writer == nil {
		number := slices.Max(append([]int{0}, sh.files...)) + 1
		file, err := s.fs.Create(s.recordsPath(sh, number), vfs.WriteCategoryUnspecified)
		if err != nil {
			if errors.Is(err, fs.ErrNotExist) {
				s.beginAgain()
			}
			s.spoil(sh, err)
			return
		}
		sh.files, sh.writer, sh.written, s.named = append(sh.files, number), file, 0, true
	}
	r, encoded := encode(s.buffer, hash, header, body)
	if cap(encoded) <= bufferBytesMax {
		s.buffer = encoded
	}
	n, err := sh.writer.Write(encoded)
	r.path, r.offset = s.recordsPath(sh, sh.files[len(sh.files)-1]), sh.written+headBytes
	sh.written += int64(n)
	// A mark is not worth a sync of its own.
	if s.grow(sh, n); header != nil && !slices.Contains(s.unsynced, sh.writer) {
		s.unsynced = append(s.unsynced, sh.writer)
	}
	switch {
	case err == nil:
		sh.list(r)
	case sh.written > 0: // Nothing could be read after the torn record. An empty file is tried again, or a full disk would get one for each block.
		s.retire(sh)
		fallthrough
	default:
		s.spoil(sh, err)
	}
}

// Sync returns once every block that has been put is on disk.
func (s *Store) Sync() {
	if s == nil {
		return
	}
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.mu.Lock()
	unsynced, retired, named := s.unsynced, s.retired, s.named
	s.unsynced, s.retired, s.named = nil, nil, false
	s.mu.Unlock()
	var err error
	for _, file := range unsynced {
		err = errors.Join(err, file.SyncData())
	}
	for _, file := range retired {
		err = errors.Join(err, file.Close())
	}
	if named {
		err = errors.Join(err, s.syncFolder(s.dir))
	}
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for len(s.open) > 0 { // What was written may be gone, so it is read again.
			s.spoil(s.open[0], err)
			s.shut(s.open[0])
		}
	}
}

func (s *Store) syncFolder(name string) error {
	folder, err := s.fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Close syncs. There must be no later write.
func (s *Store) Close() {
	s.mu.Lock()
	for len(s.open) > 0 {
		s.shut(s.open[0])
	}
	s.mu.Unlock()
	s.Sync()
}

// locate returns the record of a block, if there is one.
func (s *Store) locate(block ledger.Ref) (r record, found bool) {
	if s == nil {
		return r, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, exists := s.find(block.Height / shelfBlocks); exists {
		r, found = s.use(s.shelves[i]).records[block.Hash]
	}
	return r, found
}

// read returns some part of a block, or nil if there is no sound copy. It forgets one that is damaged.
func read[Part any](s *Store, block ledger.Ref, part func(*record, io.ReaderAt) (*Part, error)) *Part {
	r, found := s.locate(block)
	if !found {
		return nil
	}
	file, err := s.fs.Open(r.path)
	if err == nil {
		defer func() { _ = file.Close() }() // It was only read.
		var value *Part
		if value, err = part(&r, file); err == nil {
			return value
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The shelf may have been deleted meanwhile.
	if i, exists := s.find(block.Height / shelfBlocks); exists && s.shelves[i].records[block.Hash] == r {
		delete(s.shelves[i].records, block.Hash)
		// A crash can cut a record short, and then nothing rested on it.
		if s.shelves[i].whole || !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, io.EOF) {
			s.spoil(s.shelves[i], fmt.Errorf("block %s in %s: %w", block, r.path, err))
		}
	}
	return nil
}

func (s *Store) holds(block ledger.Ref) bool {
	r, found := s.locate(block)
	return found && (r.sound || read(s, block, (*record).contents) != nil)
}

// Block returns the copy of a block, or nil. Its body has not been hashed.
func (s *Store) Block(block ledger.Ref) *ledger.Block { return read(s, block, (*record).block) }

// Header returns that of a block of which there is a copy, or nil.
func (s *Store) Header(block ledger.Ref) *ledger.Header { return read(s, block, (*record).header) }

// BytesFrom is the disk that the copies take, but for the shelves below a height.
func (s *Store) BytesFrom(height uint64) uint64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := s.bytes
	below, _ := s.find(height / shelfBlocks)
	for _, sh := range s.shelves[:below] {
		bytes -= sh.bytes
	}
	return bytes
}

// remove deletes a shelf. The word that it is whole goes first.
func (s *Store) remove(sh *shelf) {
	s.mu.Lock()
	paths := []string{s.wholePath(sh)}
	for _, number := range sh.files {
		paths = append(paths, s.recordsPath(sh, number))
	}
	s.shut(sh)
	s.shelves, s.bytes = slices.DeleteFunc(s.shelves, func(other *shelf) bool { return other == sh }), s.bytes-sh.bytes
	s.mu.Unlock()
	for _, path := range paths {
		if err := s.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.log.Warn("old spare copies could not be deleted", "error", err)
		}
	}
}
