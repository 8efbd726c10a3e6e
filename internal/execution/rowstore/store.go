package rowstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

const (
	// commitBytesMin is what a small commit counts for, which bounds how many a start must replay.
	commitBytesMin = 1 << 10
	// forkBytesMin is the least commit that is worth a goroutine.
	forkBytesMin = 16 << 10
	// stallLogs is how many times its limit the log may reach before commits wait for a flush.
	stallLogs = 3
)

// ErrClosed is returned once the Pebble store has been closed.
var ErrClosed = errors.New("the store of rows is closed")

// Config describes a store. Only LogBytes may differ from one start to the next.
type Config struct {
	// Prefix is the first byte of the store's keys in Pebble, and begins the names of its files.
	// The caller may keep records of its own there, if their second byte is not a capital letter.
	Prefix byte
	// Kinds are the sorts of row. Elsewhere a kind is an index into this.
	Kinds []Layout
	// LogBytes is the length at which a flush begins. Memory holds about as much.
	LogBytes int
}

// Store is rows of several kinds. It is safe for concurrent use, and is closed with its [disk.DB].
type Store struct {
	db       *disk.DB
	config   Config
	version  atomic.Pointer[Version]
	numbered atomic.Uint64 // The highest number that a file has had.
	closing  atomic.Bool

	// mu guards the following fields, and is held to replace version.
	mu       sync.Mutex
	flushed  sync.Cond
	flushing bool
	sequence uint64 // Of the next commit.
	logBytes int
	failure  error // Of a flush. No later commit succeeds.
}

// Open reads a store, which is empty if it is new.
func Open(db *disk.DB, config Config) (*Store, error) {
	s := &Store{db: db, config: config}
	s.flushed.L = &s.mu
	version := emptyVersion(config.Kinds)
	s.version.Store(version)
	db.OnClose(s.close)
	if err := s.scan(recordListing, func(key, value []byte) error { return s.openListed(version, key, value) }); err != nil {
		return nil, db.Explain(err)
	}
	return s, db.Explain(errors.Join(s.removeUnlisted(), s.scan(recordLog, s.replay)))
}

// CheckFiles fails if a file that the store lists is missing or short. Unlike [Open] it changes nothing.
func CheckFiles(db *disk.DB, config Config) error {
	s, version := &Store{db: db, config: config}, emptyVersion(config.Kinds)
	err := s.scan(recordListing, func(key, value []byte) error { return s.openListed(version, key, value) })
	for _, t := range version.tables() {
		err = errors.Join(err, t.file.Close())
	}
	return db.Explain(err)
}

func (s *Store) openListed(version *Version, key, value []byte) error {
	listings, err := decodeListings(value)
	if err != nil || len(key) != 2 || int(binary.BigEndian.Uint16(key)) >= len(version.stacks) {
		return s.db.Corrupt(errors.Join(fmt.Errorf("cannot read the list of files for shard %x", key), err))
	}
	at := place(binary.BigEndian.Uint16(key))
	for _, listed := range listings {
		t, err := s.openTable(at, listed)
		if err != nil {
			return err
		}
		version.stacks[at].tables = append(version.stacks[at].tables, t)
		s.numbered.Store(max(s.numbered.Load(), t.number))
	}
	return nil
}

// removeUnlisted clears away the files that a crash left half written, or not yet removed.
func (s *Store) removeUnlisted() error {
	listed := map[string]bool{}
	for _, t := range s.Version().tables() {
		listed[t.path] = true
	}
	names, err := s.db.FS().List(s.db.Path(""))
	for _, name := range names {
		ours := strings.HasPrefix(name, fmt.Sprintf("%02x-", s.config.Prefix)) && strings.HasSuffix(name, disk.RowsSuffix)
		if path := s.db.Path(name); ours && !listed[path] {
			err = errors.Join(err, s.db.FS().Remove(path))
		}
	}
	return err
}

func (s *Store) replay(key, value []byte) error {
	changes, err := decodeChanges(s.config.Kinds, value)
	if err != nil || len(key) != 8 || s.logBytes > 0 && binary.BigEndian.Uint64(key) != s.sequence {
		return s.db.Corrupt(errors.Join(fmt.Errorf("the log of rows is broken at %x", key), err))
	}
	s.sequence = binary.BigEndian.Uint64(key)
	s.advance(s.Version().with(changes), len(value))
	return nil
}

func (s *Store) advance(next *Version, bytes int) {
	s.version.Store(next)
	s.sequence++
	s.logBytes += max(bytes, commitBytesMin)
}

// Version returns the rows as the last commit left them.
func (s *Store) Version() *Version { return s.version.Load() }

// awaitRoom waits while the log is full and a flush is under way.
func (s *Store) awaitRoom() {
	for s.flushing && s.logBytes >= stallLogs*s.config.LogBytes {
		s.flushed.Wait()
	}
}

// Commit commits batch, without a sync, together with changes: some rows of each kind.
// The caller still closes the batch.
func (s *Store) Commit(batch *pebble.Batch, changes [][]byte) error {
	if err := checkChanges(s.config.Kinds, changes); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaitRoom(); s.failure != nil {
		return s.failure
	}
	size := changesBytes(changes)
	if size == lengthBytes*len(changes) {
		return s.db.Commit(batch, pebble.NoSync)
	}
	if err := s.log(batch, changes); err != nil {
		return err
	}
	// Everything else waits for a commit, so its two halves run side by side.
	next := make(chan *Version, 1)
	if merge := func() { next <- s.Version().with(changes) }; size >= forkBytesMin {
		go merge()
	} else {
		merge()
	}
	err := s.db.Commit(batch, pebble.NoSync)
	version := <-next
	if err != nil {
		return s.db.Explain(err)
	}
	if s.advance(version, size); !s.flushing && s.logBytes >= s.config.LogBytes {
		s.startFlush()
	}
	return nil
}

// Clear removes every row, and every record under the store's prefix. It gives the space back at
// once, but for the files of versions that are still held. No write may run beside it.
func (s *Store) Clear() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaitFlush()
	if err := s.excise(pebble.KeyRange{Start: []byte{s.config.Prefix}, End: []byte{s.config.Prefix + 1}}); err != nil {
		return s.db.Explain(err)
	}
	s.logBytes = 0
	return s.db.Explain(errors.Join(s.retire(s.version.Swap(emptyVersion(s.config.Kinds)).tables()), s.removeUnlisted()))
}

// excise drops keys, durably and after all that was committed before. A range deletion would keep their space until compactions came by.
func (s *Store) excise(span pebble.KeyRange) error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	used := iterator.First()
	if err := iterator.Close(); err != nil || !used {
		return err
	}
	// An excision does not wait its turn in Pebble's log, so it could outlast earlier writes.
	if err := s.db.Sync(); err != nil {
		return err
	}
	return s.db.Excise(context.Background(), span)
}

func (s *Store) closed() error {
	if s.closing.Load() {
		return ErrClosed
	}
	return nil
}

// close abandons a flush, since the log still has its rows.
func (s *Store) close() (err error) {
	s.closing.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaitFlush()
	for _, t := range s.Version().tables() {
		err = errors.Join(err, t.file.Close())
	}
	s.failure = ErrClosed
	return err
}
