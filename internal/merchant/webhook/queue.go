package webhook

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// messageIDBytes is how much of a hash a webhook-id shows.
const messageIDBytes = 16

// countKey holds how many events have ever been queued. Every other key is an account and an event's
// number, and its value is the message id and then the body.
const countKey = "count"

// queue holds the events that have not been delivered, in order for each account. One goroutine
// pushes, while many peek and remove.
type queue struct {
	db       *pebble.DB
	count    uint64
	unsynced bool
	used     bool // An earlier run has had a cursor.
}

// message is a queued event.
type message struct {
	number uint64
	id     string
	body   []byte
}

// quietLogger keeps Pebble's routine notes out of the process's log.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openQueue(dir string) (*queue, error) {
	// Pebble would let other users in, who could then hold its lock file.
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := disk.CheckMarker(vfs.Default, dir); err != nil {
		return nil, fmt.Errorf("cannot open %s: %w", dir, err)
	}
	db, err := pebble.Open(dir, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, fmt.Errorf("cannot open %s; is another `larchmont webhooks` using it? %w", dir, err)
	}
	q := &queue{db: db}
	count, closer, err := db.Get([]byte(countKey))
	if err == nil {
		q.count, q.used = binary.BigEndian.Uint64(count), true
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, errors.Join(err, db.Close())
	}
	return q, nil
}

// markUsed writes the count, even if it is zero.
func (q *queue) markUsed() error {
	return q.db.Set([]byte(countKey), binary.BigEndian.AppendUint64(nil, q.count), pebble.Sync)
}

func (q *queue) close() { _ = q.db.Close() } // What matters is synced already.

func keyOf(account ledger.Address, number uint64) []byte {
	return binary.BigEndian.AppendUint64(account[:], number)
}

func (q *queue) push(entries []client.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	batch := q.db.NewBatch()
	defer batch.Close()
	for _, entry := range entries {
		body, err := json.Marshal(eventOf(entry))
		if err != nil {
			return err
		}
		// The id is the same on every attempt and after any restart, so that a server can drop repeats.
		id := wire.Sum("larchmont/webhook/v1", entry.Account[:], entry.Block.Hash[:], []byte(entry.Cursor))
		value := append(id[:messageIDBytes:messageIDBytes], body...)
		if err := batch.Set(keyOf(entry.Account, q.count), value, nil); err != nil {
			return err
		}
		q.count++
	}
	if err := batch.Set([]byte(countKey), binary.BigEndian.AppendUint64(nil, q.count), nil); err != nil {
		return err
	}
	q.unsynced = true
	return batch.Commit(pebble.NoSync)
}

// sync makes all that has been pushed durable.
func (q *queue) sync() error {
	if !q.unsynced {
		return nil
	}
	q.unsynced = false
	return q.db.LogData(nil, pebble.Sync)
}

// peek returns an account's first event, or nil, and whether another follows. The search begins at
// number from, which spares it a walk over the marks that removed events leave.
func (q *queue) peek(account ledger.Address, from uint64) (first *message, more bool, _ error) {
	rows, err := q.db.NewIter(&pebble.IterOptions{LowerBound: keyOf(account, from),
		UpperBound: keyOf(account, math.MaxUint64)})
	if err != nil {
		return nil, false, err
	}
	if rows.First() {
		value := rows.Value()
		first = &message{
			number: binary.BigEndian.Uint64(rows.Key()[len(account):]),
			id:     fmt.Sprintf("msg_%x", value[:messageIDBytes]), body: bytes.Clone(value[messageIDBytes:]),
		}
		more = rows.Next()
	}
	return first, more, rows.Close()
}

// remove does not sync. If a crash undoes it, the event is only delivered again.
func (q *queue) remove(account ledger.Address, number uint64) error {
	return q.db.Delete(keyOf(account, number), pebble.NoSync)
}
