package mempool

import (
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	wal "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble finds damage in its write-ahead log only if a later block of 32 KB shows that the damaged part had been synced.
// At the end it looks like a write that a power cut tore, and is dropped. So each upkeep copies the last commits to
// a file, whose name says how many rows were synced, and a start makes again those that the store has lost.
const (
	tailPrefix = "synced-"
	tailBytes  = 64 << 10
)

// commit is one batch of the log.
type commit struct {
	FromRow, LastRow uint64 // It has the kept rows after the first, and up to the second.
	Writes           []byte
}

// trimTail keeps the commits that lie within tailBytes of the start of the last.
func trimTail(tail []commit) []commit {
	first := len(tail) - 1
	for bytes := 0; first > 0 && bytes < tailBytes; bytes += len(tail[first].Writes) {
		first--
	}
	return slices.Delete(tail, 0, first)
}

func (l *log) tailPath(row uint64) string { return l.db.Path(fmt.Sprint(tailPrefix, row)) }

// copyTail needs no sync, since the store has all of it, and an older name is still true. Only one goroutine may call it.
func (l *log) copyTail() error {
	l.mu.Lock()
	tail, was, synced := slices.Clone(l.tail), l.marked, l.synced.Load()
	l.mu.Unlock()
	if synced == was {
		return nil
	}
	file, err := l.db.FS().Create(l.tailPath(synced), vfs.WriteCategoryUnspecified)
	if err != nil {
		return l.db.Explain(err)
	}
	l.marked = synced
	records := wal.NewWriter(file)
	record, err := records.Next()
	if err == nil {
		err = gob.NewEncoder(record).Encode(tail)
	}
	return l.db.Explain(errors.Join(err, records.Close(), file.Close(), l.db.FS().RemoveAll(l.tailPath(was))))
}

// readTail returns nothing of a copy that is torn or damaged.
func (l *log) readTail() (tail []commit) {
	file, err := l.db.FS().Open(l.tailPath(l.marked))
	if err != nil {
		return nil
	}
	defer file.Close()
	record, err := wal.NewReader(file, 0).Next()
	if err != nil || gob.NewDecoder(record).Decode(&tail) != nil {
		return nil
	}
	return tail
}

// readEnds finds the last row by the store and by the tail's copies, whose names it returns.
func (l *log) readEnds(dir string) ([]string, error) {
	last, err := l.db.Read([]byte{lastRowTable})
	if err != nil {
		return nil, err
	}
	l.lastRow, _ = binary.Uvarint(last)
	names, err := l.db.FS().List(dir)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, tailPrefix) })
	for _, name := range names {
		number, _ := strconv.ParseUint(name[len(tailPrefix):], 10, 64)
		l.marked = max(l.marked, number)
	}
	return names, nil
}

// mendTail only reports what is missing from both, and leaves that to [Pool.salvage].
func (l *log) mendTail(dir string) error {
	names, err := l.readEnds(dir)
	if err != nil {
		return err
	}
	if stored := l.lastRow; l.marked > stored {
		lost := l.marked - stored
		for _, c := range l.readTail() {
			if batch := l.db.NewBatch(); c.LastRow > stored {
				if err := batch.SetRepr(c.Writes); err != nil {
					return err
				} else if err := l.commit(batch, c.LastRow); err != nil {
					return err
				}
				lost, l.lastRow = lost-(c.LastRow-c.FromRow), c.LastRow
			}
		}
		if lost > 0 {
			l.db.Logger().Error("damage has cut off transfers that this node had called pending; searching for them", "dir", dir, "transfers", lost)
		} else {
			l.db.Logger().Warn("the end of the mempool's log was damaged, and has been mended from its copy; check the device", "dir", dir)
		}
	}
	l.synced.Store(l.lastRow)
	for _, name := range names {
		if path := l.db.Path(name); path != l.tailPath(l.marked) {
			err = errors.Join(err, l.db.FS().Remove(path))
		}
	}
	return errors.Join(err, l.copyTail())
}
