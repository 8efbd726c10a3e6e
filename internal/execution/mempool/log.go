package mempool

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A key is a table, the first bytes of the chain's id, and a row's number. Signatures are not checked again
// at a start, so another chain's rows must stay unread.
const (
	logFormat                                        = "mempool/1"
	keptTable, shelfTable, expiryTable, lastRowTable = 'k', 's', 'e', 'l'
)

type keptRow struct {
	ID       wire.Hash
	Subnet   uint64
	Transfer ledger.Transfer
}

type expiryRow struct {
	ID          wire.Hash
	ExpiresAtMs uint64
}

// log is the pool's store. Writes gather in memory, and whoever first needs one on disk syncs them all. It is safe for concurrent use.
type log struct {
	db      *disk.DB
	chainID wire.Hash
	synced  atomic.Uint64 // The last kept row that is on disk.
	marked  uint64        // The same, by the name of the tail's copy.

	mu      sync.Mutex // Guards all below.
	batch   *pebble.Batch
	lastRow uint64
	tail    []commit      // Oldest first.
	syncing chan struct{} // Closed when the sync that is going on ends. Waiting for a mutex would stop a virtual clock.
	err     error         // The first failure. No later sync can vouch for what it may have lost.
}

func storeConfig(config Config) disk.Config {
	return disk.Config{
		Dir: config.Dir, FS: config.FS, Format: logFormat, Logger: config.Logger, Fatal: config.Fatal,
		CacheBytes: 1 << 18, MemtableBytes: int64(config.Scale) * 2 << 20,
		IfCorrupt: "start the node again, and it keeps what can be read; only if that fails, delete " + config.Dir +
			", and its clients must send again what is not final",
	}
}

func openLog(config Config) (*log, error) {
	db, err := disk.Open(storeConfig(config))
	if err != nil {
		return nil, err
	}
	l := &log{db: db, chainID: config.ChainID, batch: db.NewBatch()}
	if err := l.mendTail(config.Dir); err != nil {
		return nil, errors.Join(db.Explain(err), db.Close())
	}
	return l, nil
}

func appendNumber(key []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(key, number)
}

func (l *log) key(table byte, row uint64) []byte {
	return appendNumber(append(append(make([]byte, 0, 17), table), l.chainID[:8]...), row)
}

func rowOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[9:]) }

// keep appends an encoded [keptRow], and returns its number.
func (l *log) keep(value []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastRow++
	_ = l.batch.Set(l.key(keptTable, l.lastRow), value, nil) // Only a batch with an index can fail.
	return l.lastRow
}

// nextRow is the number of the next kept row. To sync that syncs all that has been written so far.
func (l *log) nextRow() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastRow + 1
}

// set deletes the row if the value is nil.
func (l *log) set(key, value []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if value == nil {
		_ = l.batch.Delete(key, nil)
	} else {
		_ = l.batch.Set(key, value, nil)
	}
}

// sync returns once that kept row is on disk. For one that does not exist yet, it syncs all that has been written.
func (l *log) sync(row uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing != nil && l.synced.Load() < row {
		other := l.syncing
		l.mu.Unlock()
		<-other
		l.mu.Lock()
	}
	if l.synced.Load() >= row || l.err != nil || l.batch.Empty() {
		return l.err
	}
	batch, last := l.batch, l.lastRow
	done := commit{FromRow: l.synced.Load(), LastRow: last, Writes: slices.Clone(batch.Repr())}
	l.batch, l.syncing = l.db.NewBatch(), make(chan struct{})
	l.mu.Unlock()
	err := l.commit(batch, last)
	l.mu.Lock()
	if l.err = err; err == nil {
		l.synced.Store(last)
		l.tail = trimTail(append(l.tail, done))
	}
	close(l.syncing)
	l.syncing = nil
	return err
}

func (l *log) commit(batch *pebble.Batch, lastRow uint64) error {
	return errors.Join(batch.Set([]byte{lastRowTable}, binary.AppendUvarint(nil, lastRow), nil), l.db.Commit(batch, pebble.Sync), batch.Close())
}

// read returns nil for a kept row that has been deleted, or is yet to be synced.
func (l *log) read(row uint64) (saved *keptRow) {
	value, err := l.db.Read(l.key(keptTable, row))
	if value != nil {
		saved = new(keptRow)
		err = wire.Unmarshal(value, saved)
	}
	if err != nil {
		l.db.Fatal(err)
	}
	return saved
}

// replay visits a table's rows, oldest first.
func replay[Row any](l *log, table byte, visit func(key []byte, row *Row)) error {
	rows, err := l.db.NewIter(&pebble.IterOptions{LowerBound: l.key(table, 0), UpperBound: l.key(table, everyRow)})
	if err != nil {
		return l.db.Explain(err)
	}
	for rows.First(); rows.Valid(); rows.Next() {
		var row Row
		if err := wire.Unmarshal(rows.Value(), &row); err != nil {
			return errors.Join(l.db.Corrupt(err), rows.Close())
		}
		visit(rows.Key(), &row)
	}
	return l.db.Explain(rows.Close())
}

const everyRow = 1<<64 - 1

func (l *log) flush() error { return errors.Join(l.sync(everyRow), l.copyTail()) }
