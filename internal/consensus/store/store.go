package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// Format names the layout of the store. Earlier ones held blocks of other rules, so none is migrated. A change
	// of layout alone should come with a [disk.Migration].
	Format = "consensus/9"
	// blindedFormat is that of a store that has held a blinded payload, which release 70e3f0b2 would call invalid.
	blindedFormat = "consensus/10"
)

// A table is the first byte of a key, and a small letter. Numbers in keys are big-endian, so that they sort.
type table byte

const (
	blocksTable   table = 'b' // height, hash, part: a part of a beacon.Block
	heightsTable  table = 'c' // height, hash: a byte if its payload is blinded; lists blocks without reading them
	erasTable     table = 'e' // era: beacon.EraProof
	finalityTable table = 'f' // height made final: beacon.FinalityProof
	linksTable    table = 'l' // hash: Link
	recordsTable  table = 'r' // name: one record each
	evidenceTable table = 'v' // era, hash: beacon.Evidence that waits for a block
)

func (t table) key(number uint64, suffix ...byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{byte(t)}, number), suffix...)
}

func (t table) named(name []byte) []byte { return append([]byte{byte(t)}, name...) }

var (
	genesisKey   = recordsTable.named([]byte("genesis"))
	finalizedKey = recordsTable.named([]byte("finalized"))
	summaryKey   = recordsTable.named([]byte("registry-summary"))
	payoutsKey   = recordsTable.named([]byte("registry-payouts"))
	tablesKey    = recordsTable.named([]byte("registry-tables"))
	safetyKey    = recordsTable.named([]byte("safety"))
)

const (
	// linksCached covers the walks that the engine client makes while an engine catches up.
	linksCached = 2048
	// blocksCached spares the newest blocks a second decoding on their way to the engine.
	blocksCached = 2
)

// Store is safe for concurrent use, except that the methods which change the chain must be called
// from one goroutine at a time.
type Store struct {
	db     *disk.DB
	links  *lru.Cache[wire.Hash, *Link]
	recent *lru.Cache[wire.Hash, *beacon.Block]
	// caching keeps a reader from caching a link that was deleted or replaced while it read.
	caching sync.RWMutex
	// finalized is the height of the newest finalized block.
	finalized atomic.Uint64

	// gate guards closed. A peer's request can outlive the network by a moment, and must then find
	// nothing, where a closed Pebble would panic.
	gate    sync.Mutex
	closed  bool
	readers sync.WaitGroup

	// The writer alone uses these.
	tablesRoot, payoutsRoot wire.Hash // Of those parts of the registry, as last written.
	weighedAt               uint64    // The finalized height at which pruning was last considered.
	oldest                  uint64    // Nothing below this height is left to prune.
}

// WithFormat adds the store's formats, and its migrations once there are any.
func WithFormat(config disk.Config) disk.Config {
	config.Format, config.Extended = Format, blindedFormat
	return config
}

// Open opens the store of the beacon chain whose genesis settings have this hash.
func Open(config disk.Config, genesis wire.Hash) (*Store, error) {
	return OpenInPlaceOf(config, genesis, false)
}

// OpenInPlaceOf is [Open], but if this genesis replaces others, it first empties a store that holds the chain of
// another, unless that has handed off. The companions are other files in its folder, which then go too.
func OpenInPlaceOf(config disk.Config, genesis wire.Hash, replaces bool, companions ...string) (*Store, error) {
	db, err := disk.Open(WithFormat(config))
	if err != nil {
		return nil, err
	}
	s := newStore(db)
	switch found := s.read(genesisKey); {
	case found == nil:
		s.set(genesisKey, genesis[:])
	case string(found) == string(genesis[:]):
	case replaces:
		// The engine refuses the file if it knows of this, but it may have lost its data, and it stores no notarization.
		if s.handedOff() {
			return nil, errors.Join(fmt.Errorf("%s holds a handoff by the validators whom the network file replaces; "+
				"keep it, and tell the file's signers at once", config.Dir), db.Close())
		}
		if err := errors.Join(s.discard(companions), db.Close()); err != nil {
			return nil, fmt.Errorf("%s holds a beacon chain that has been replaced; empty it: %w", config.Dir, err)
		}
		return Open(config, genesis)
	default:
		return nil, errors.Join(fmt.Errorf("%s holds the chain of another beacon genesis; "+
			"restore the network file that it was made with; if the network runs on another, "+
			"see \"On another beacon genesis\" in docs/troubleshooting.md", config.Dir), db.Close())
	}
	s.oldest = s.Oldest()
	return s, nil
}

func newStore(db *disk.DB) *Store {
	s := &Store{db: db}
	s.links, _ = lru.New[wire.Hash, *Link](linksCached) // It fails only for a size below 1.
	s.recent, _ = lru.New[wire.Hash, *beacon.Block](blocksCached)

	if height := s.read(finalizedKey); len(height) == 8 {
		s.finalized.Store(binary.BigEndian.Uint64(height))
	}
	return s
}

// ReadCheckpoint is [Store.Checkpoint] of a store that this process has not opened. It writes and locks nothing,
// and damage is only an error. A store that is in use may seem damaged for a moment.
func ReadCheckpoint(config disk.Config) (checkpoint core.Checkpoint, found bool, err error) {
	var damage error
	config.Fatal = func(err error) { damage = err }
	catch := func(err *error) {
		if damage != nil {
			_, *err = recover(), damage
		}
	}
	defer catch(&err) // Pebble may also give up as it opens.
	config = WithFormat(config)
	if err := disk.CheckFormat(config); err != nil {
		return checkpoint, false, err
	}
	err = disk.Verify(config, func(db *disk.DB) (err error) {
		defer catch(&err)
		checkpoint, found = newStore(db).Checkpoint()
		return nil
	})
	return checkpoint, found, err
}

// handedOff reports whether a payload is final, or is notarized and so may be final elsewhere. A notarization is
// stored with our next vote, and in the block that opens the next round.
func (s *Store) handedOff() bool {
	hasPayload := func(hash wire.Hash) bool { link := s.Link(hash); return link != nil && link.Payload() != nil }
	forPayload := func(certificate beacon.Vote) bool { return hasPayload(certificate.Statement.Block) }
	final, _ := s.Checkpoint()
	if !final.Header.Payload.IsZero() || slices.ContainsFunc(s.Safety().Highest, forPayload) {
		return true
	}
	for _, hash := range s.From(final.Header.Height) {
		if hasPayload(hash) && slices.ContainsFunc(s.Block(hash).Notarizations, forPayload) {
			return true
		}
	}
	return false
}

// discard empties the store in one write, so that a crash leaves all of it or none. The folder itself stays, since it may
// be a mount point, or a link to another disk.
func (s *Store) discard(companions []string) error {
	folder, err := s.db.FS().OpenDir(s.db.Path(""))
	if err != nil {
		return err
	}
	for _, name := range companions {
		err = errors.Join(err, s.db.FS().RemoveAll(s.db.Path(name)))
	}
	if err := errors.Join(err, folder.Sync(), folder.Close()); err != nil {
		return err
	}
	s.write(func(batch *pebble.Batch) error { return batch.DeleteRange([]byte{'a'}, []byte{'z' + 1}, nil) })
	return s.db.Sync()
}

// Close releases the store. Later reads find nothing, and there must be no later write.
func (s *Store) Close() error {
	s.gate.Lock()
	s.closed = true
	s.gate.Unlock()
	s.readers.Wait()
	return s.db.Close()
}

// enter admits a reader, who must then call s.readers.Done, unless the store is closed.
func (s *Store) enter() bool {
	s.gate.Lock()
	defer s.gate.Unlock()
	if !s.closed {
		s.readers.Add(1)
	}
	return !s.closed
}

// Sync returns once every earlier write is on disk.
func (s *Store) Sync() { s.must(s.db.Sync()) }

// Corrupt stops the process because the store holds something impossible.
func (s *Store) Corrupt(cause error) { s.db.Fatal(s.db.Corrupt(cause)) }

func (s *Store) must(err error) {
	if err != nil {
		s.db.Fatal(err)
	}
}

func (s *Store) read(key []byte) []byte {
	if !s.enter() {
		return nil
	}
	defer s.readers.Done()
	value, err := s.db.Read(key)
	s.must(err)
	return value
}

func (s *Store) set(key, value []byte) { s.must(s.db.Set(key, value, pebble.NoSync)) }

// write applies all that fill adds to a batch, or after a crash none of it.
func (s *Store) write(fill func(batch *pebble.Batch) error) { s.writeBlocks(nil, fill) }

// writeBlocks is write for a batch that will hold these blocks, and so should not grow by doubling.
func (s *Store) writeBlocks(blocks []*beacon.Block, fill func(batch *pebble.Batch) error) {
	const rowsShare, restBytes = 64, 4 << 10
	bytes := 0
	for _, block := range blocks {
		size := wire.MustSize(block)
		bytes += size + size/rowsShare + restBytes
	}
	batch := s.db.NewBatchWithSize(bytes)
	s.must(errors.Join(fill(batch), s.db.Commit(batch, pebble.NoSync), batch.Close()))
}

// decode returns nil for a nil value, which stands for a missing row.
func decode[T any](s *Store, value []byte) *T {
	if value == nil {
		return nil
	}
	decoded := new(T)
	if err := wire.Unmarshal(value, decoded); err != nil {
		s.Corrupt(err)
	}
	return decoded
}

// direction is the order in which rows are visited.
type direction bool

const (
	rising  direction = false
	falling direction = true
)

// rows yields a table's rows numbered from up to but not including to. They are valid until the next.
func (s *Store) rows(t table, from, to uint64, order direction) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if from >= to || !s.enter() {
			return
		}
		defer s.readers.Done()
		cursor, err := s.db.NewIter(&pebble.IterOptions{LowerBound: t.key(from), UpperBound: t.key(to)})
		s.must(err)
		defer func() { s.must(cursor.Close()) }()
		start, advance := cursor.First, cursor.Next
		if order == falling {
			start, advance = cursor.Last, cursor.Prev
		}
		for ok := start(); ok; ok = advance() {
			value, err := cursor.ValueAndErr()
			s.must(err)
			if !yield(cursor.Key(), value) {
				return
			}
		}
	}
}

func numberOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func hashOf(key []byte) wire.Hash { return wire.Hash(key[1+8:]) }
