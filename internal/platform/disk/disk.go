package disk

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/process"
)

const (
	defaultCacheBytes    = 16 << 20
	defaultMemtableBytes = 8 << 20

	// StagingDir is the folder of a store that holds unfinished work. Each start empties it.
	StagingDir = "staging"
)

// Config says where a store is and what it may cost.
type Config struct {
	// Dir is the store's directory. It is made if it is missing.
	Dir string
	// FS is the file system. Nil means the real disk.
	FS vfs.FS
	// Format names the layout of the keys and its version, such as "engine/1".
	Format string
	// Extended, unless empty, names the same layout with something added that earlier releases would misread. A store has that
	// format only from [DB.Extend] on, so they can open it until then.
	Extended string
	// Migrations bring stores of earlier formats to Format when they are opened. Any other is refused.
	Migrations []Migration
	// Adopted is for a kind of store that an earlier release opened with Pebble's defaults. Such a store opens as it
	// is, is guarded from then on, and stays compressed. Its keys may lie in any table, if they are not this package's.
	Adopted bool
	// IfCorrupt says what to do about a corrupt store. Empty means that it is chain data, which peers have too.
	IfCorrupt string
	// Removed is for a checkpoint that another process lends. It reports whether that has taken it back, which explains
	// a failure better than damage does. It may be nil.
	Removed func() bool
	// Logger may be nil.
	Logger *slog.Logger
	// CacheBytes bounds the block cache. Zero means 16 MiB.
	CacheBytes int64
	// MemtableBytes is the size of a write buffer, of which there are two or
	// three, on top of the cache. Zero means 8 MiB.
	MemtableBytes int64
	// Replaceable, unless zero, is a table whose values the caller can fetch again. Damage to one of
	// them is an error for its reader, and does not stop the process.
	Replaceable byte
	// Ascending lists other large tables whose keys come nearly in order, in a store that has a Replaceable one.
	Ascending []byte
	// Fatal is called, on any goroutine, when the store can no longer be
	// trusted. Nil logs the error, or prints it if there is no Logger, and ends the process. If it returns, the
	// goroutine that met the error panics.
	Fatal func(error)
}

// DB is an open store.
type DB struct {
	*pebble.DB
	config    Config
	options   *pebble.Options
	closers   []func() error
	stopwatch io.Closer   // See [DB.reportHangs].
	marked    bool        // This opening gave the store its format.
	opened    atomic.Bool // Until then Pebble returns the failures of its log.
	// markerMoved says that the folder has not been synced since. Pebble panics if that sync fails, even as it opens.
	markerMoved atomic.Bool

	committing sync.Mutex // Guards commits, and keeps their numbers in order.
	commits    uint64
	removing   sync.RWMutex // See [DB.Checkpoint].
}

// Open opens the store in config.Dir, or makes an empty one.
func Open(config Config) (*DB, error) {
	db := &DB{config: config.withDefaults()}
	db.options = db.pebbleOptions()
	err := CheckMarker(db.config.FS, config.Dir)
	if err != nil {
		return nil, db.Corrupt(err)
	}
	if err := CheckFormat(config); err != nil {
		return nil, err
	}
	db.freeStaging()
	db.options.FS, db.stopwatch = db.reportHangs(db.options.FS)
	if db.DB, err = pebble.Open(config.Dir, db.options); err != nil {
		return nil, errors.Join(db.explainOpen(err), db.stopwatch.Close())
	}
	db.opened.Store(true)
	for _, check := range []func() error{db.checkCommits, db.checkFormat, db.clearStaging} {
		if err := check(); err != nil {
			return nil, errors.Join(err, db.Close())
		}
	}
	if config.Adopted && db.marked {
		// The rows that it had belong to no counted commit, so the loss of the manifest's end could take them unnoticed.
		// Each opening begins a manifest whose first record lists every table, and no store opens without that record.
		if err := db.Close(); err != nil {
			return nil, db.Explain(err)
		}
		return Open(config)
	}
	return db, nil
}

func (c Config) withDefaults() Config {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	logged := c.Logger != nil
	if !logged {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.CacheBytes == 0 {
		c.CacheBytes = defaultCacheBytes
	}
	if c.MemtableBytes == 0 {
		c.MemtableBytes = defaultMemtableBytes
	}
	if c.IfCorrupt == "" {
		c.IfCorrupt = "delete " + c.Dir + " and start the node again; it will catch up from its peers"
	}
	if c.Fatal == nil {
		c.Fatal = func(err error) {
			c.Logger.Error("stopping: the store cannot be trusted", "error", err)
			if !logged {
				fmt.Fprintln(os.Stderr, "larchmont:", err)
			}
			os.Exit(process.DiskFaultCode())
		}
	}
	return c
}

func (db *DB) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 private{watched{sparing{orderedMarkers{db.config.FS}}, db}},
		FormatMajorVersion: pebble.FormatValueSeparation,
		Merger:             summing(),
		Logger:             pebbleLogger{db},
		EventListener:      db.eventListener(),
		// Pebble charges its memtables to the cache: the live one, and the one
		// that it keeps for reuse.
		CacheSize:    db.config.CacheBytes + 2*db.config.MemtableBytes,
		MemTableSize: uint64(db.config.MemtableBytes),
		// A slow disk should delay flushes for a while before it delays votes.
		MemTableStopWritesThreshold: 3,
		// Level 0 is compacted at four layers and not two, which halves the rewriting of random keys.
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 24,
		MaxOpenFiles:          4096,
	}
	// Compactions set off by reads would rewrite tables that clones share.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.FileCacheShards = 2
	// The usual scheduler wakes the process ten times a second, to see whether more compactions may run at once. Here that is
	// always one, and each starts the next as it ends. This is the same scheduler without that timer.
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	if db.config.Adopted {
		options.Merger.Name = pebble.DefaultMerger.Name // Pebble refuses a store whose merger has changed its name.
	} else { // Hashes, keys and signatures do not compress.
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		// Missing the cache costs much the same for 8 KB as for 4, and half as many ranges
		// then straddle two blocks.
		options.Levels[level].BlockSize = 8 << 10
		options.Levels[level].IndexBlockSize = 16 << 10
	}
	if db.config.Replaceable != 0 {
		keepApart(options)
		options.Experimental.SpanPolicyFunc = db.config.cutFiles
	}
	options.EnsureDefaults()
	return options
}

// private keeps other users out of a new store. One who could read Pebble's lock file could also lock it,
// and the node would not start.
type private struct{ vfs.FS }

func (p private) MkdirAll(dir string, _ os.FileMode) error { return p.FS.MkdirAll(dir, 0o700) }

func (p private) Unwrap() vfs.FS { return p.FS }

// freeStaging gives back the space of unfinished work, such as a backup's checkpoint, since Pebble needs some to open.
// It leaves alone a store that is in use. The steps that follow report any failure.
func (db *DB) freeStaging() {
	fs := db.config.FS
	if names, _ := fs.List(db.Path(StagingDir)); len(names) == 0 {
		return
	}
	if lock, err := fs.Lock(db.Path("LOCK")); err == nil {
		_ = fs.RemoveAll(db.Path(StagingDir))
		_ = lock.Close()
	}
}

func (db *DB) clearStaging() error {
	dir := db.config.FS.PathJoin(db.config.Dir, StagingDir)
	if err := db.config.FS.RemoveAll(dir); err != nil {
		return db.Explain(err)
	}
	return db.Explain(db.config.FS.MkdirAll(dir, 0o700))
}

// Read returns a copy of the value at key, or nil if there is none.
func (db *DB) Read(key []byte) ([]byte, error) { return db.ReadIn(db.DB, key) }

// ReadIn is Read for a snapshot of the store.
func (db *DB) ReadIn(snapshot pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := snapshot.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, db.Explain(err)
	}
	return append([]byte{}, value...), closer.Close()
}

// Logger is that of the store.
func (db *DB) Logger() *slog.Logger { return db.config.Logger }

// FS is the file system of the store, for files that are kept beside Pebble's.
func (db *DB) FS() vfs.FS { return heldRemovals{db.config.FS, &db.removing} }

// Path is that of a file in the store's directory.
func (db *DB) Path(name string) string { return db.config.FS.PathJoin(db.config.Dir, name) }

// OnClose has Close call closer first. It is for setting up, and not safe for concurrent use.
func (db *DB) OnClose(closer func() error) { db.closers = append(db.closers, closer) }

// Close closes the store, and all that was opened on it.
func (db *DB) Close() (err error) {
	for _, closer := range db.closers {
		err = errors.Join(err, closer())
	}
	return errors.Join(err, db.DB.Close(), db.stopwatch.Close())
}

// Sync returns once everything that was committed before it is on disk.
func (db *DB) Sync() error {
	return db.Explain(db.LogData(nil, pebble.Sync))
}

// NewTable starts a sorted table for Ingest, and returns it with its path. The
// table has no Bloom filter, so it suits rows that are read by range. Tables
// that were never ingested are removed by the next Open.
func (db *DB) NewTable(name string) (*sstable.Writer, string, error) {
	path := db.config.FS.PathJoin(db.config.Dir, StagingDir, name)
	file, err := db.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, "", db.Explain(err)
	}
	options := db.options.MakeWriterOptions(len(db.options.Levels)-1, db.TableFormat())
	options.FilterPolicy = nil
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), path, nil
}
