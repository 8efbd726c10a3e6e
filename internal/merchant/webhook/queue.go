package webhook

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	queueFormat        = "webhooks/1"
	queueCacheBytes    = 4 << 20
	queueMemtableBytes = 4 << 20
	// messageIDBytes is how much of a hash a webhook-id shows.
	messageIDBytes = 16
)

// countKey holds how many events have ever been queued, and labelKey the [label]. Every other key is an account
// and an event's number, and its value is the message id and then the body.
const countKey, labelKey = "count", "label"

// label says whose events a queue holds.
type label struct {
	// ID is random, and the cursor file repeats it.
	ID string `json:"id"`
	// ChainID is set before the first event is queued.
	ChainID *wire.Hash `json:"chain_id"`
	// Followed are the accounts whose events have been queued as far as the cursor. Each other one that was ever listed is in one of Gaps.
	Followed []ledger.Address `json:"followed"`
	Gaps     []gap            `json:"gaps"`
	// Revision counts the saves, since the accounts can change while no event is queued.
	Revision uint64 `json:"revision"`
}

// queue holds the events that have not been delivered, in order for each account. One goroutine
// pushes, while many peek and remove.
type queue struct {
	db       *disk.DB
	label    label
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

func openQueue(dir string, log *slog.Logger) (*queue, error) {
	db, err := disk.Open(disk.Config{
		Dir: dir, Format: queueFormat, Adopted: true, Logger: log, CacheBytes: queueCacheBytes, MemtableBytes: queueMemtableBytes,
		IfCorrupt: "restore " + dir + " and its cursor file from one backup, or delete both and give --from the cursor " +
			"of the last event that every server has taken",
	})
	if err != nil {
		return nil, err
	}
	q := &queue{db: db}
	if err := q.load(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return q, nil
}

func (q *queue) load() error {
	count, err := q.db.Read([]byte(countKey))
	if err != nil {
		return err
	}
	if q.used = count != nil; q.used {
		q.count = binary.BigEndian.Uint64(count)
	}
	if text, err := q.db.Read([]byte(labelKey)); err != nil {
		return err
	} else if text != nil {
		return json.Unmarshal(text, &q.label)
	}
	q.label.ID = rand.Text()
	return q.saveLabel()
}

func (q *queue) saveLabel() error {
	q.label.Revision++
	text, err := json.Marshal(q.label)
	if err != nil {
		return err
	}
	return q.db.Set([]byte(labelKey), text, pebble.Sync)
}

// bind names the queue's chain, unless it has one.
func (q *queue) bind(chainID wire.Hash) error {
	if q.label.ChainID != nil {
		return nil
	}
	q.label.ChainID = &chainID
	return q.saveLabel()
}

// markUsed writes the count, even if it is zero.
func (q *queue) markUsed() error {
	return q.db.Set([]byte(countKey), binary.BigEndian.AppendUint64(nil, q.count), pebble.Sync)
}

func (q *queue) close() { _ = q.db.Close() } // What matters is synced already.

func keyOf(account ledger.Address, number uint64) []byte {
	return binary.BigEndian.AppendUint64(account[:], number)
}

// push follows [queue.bind].
func (q *queue) push(entries []client.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	chainID := *cmp.Or(q.label.ChainID, new(wire.Hash))
	batch := q.db.NewBatch()
	defer batch.Close()
	for _, entry := range entries {
		body, err := json.Marshal(eventOf(chainID, entry))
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
	return q.db.Commit(batch, pebble.NoSync)
}

// sync makes all that has been pushed durable.
func (q *queue) sync() error {
	if !q.unsynced {
		return nil
	}
	q.unsynced = false
	return q.db.Sync()
}

// peek returns an account's first event, or nil. The search begins at
// number from, which spares it a walk over the marks that removed events leave.
func (q *queue) peek(account ledger.Address, from uint64) (first *message, _ error) {
	rows, err := q.db.NewIter(&pebble.IterOptions{LowerBound: keyOf(account, from),
		UpperBound: keyOf(account, math.MaxUint64)})
	if err != nil {
		return nil, err
	}
	if rows.First() {
		value := rows.Value()
		first = &message{
			number: binary.BigEndian.Uint64(rows.Key()[len(account):]),
			id:     fmt.Sprintf("msg_%x", value[:messageIDBytes]), body: bytes.Clone(value[messageIDBytes:]),
		}
	}
	return first, q.db.Explain(rows.Close())
}

// remove does not sync. If a crash undoes it, the event is only delivered again.
func (q *queue) remove(account ledger.Address, number uint64) error {
	return q.db.Delete(keyOf(account, number), pebble.NoSync)
}
