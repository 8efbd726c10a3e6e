package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble checks each byte that it reads, but not that it has read all that it wrote. It takes a damaged
// record of its manifest for the end of the manifest, and it does not miss a log that has gone. Either can
// lose a stretch of old commits while later ones remain, and the rows of that stretch then look as if they
// had never been written.
//
// So each commit carries its own number, and also adds one to a sum that Pebble works out from all the
// commits that it can find. The two agree only if no commit before the last is missing. A store that has
// lost only its newest commits is merely old, and every start allows for that.
const (
	lastCommitKey = "\xFFlast"
	commitsKey    = "\xFFsum"
	numberBytes   = 8
)

// Commit applies a batch, and counts it. With [pebble.Sync] it also waits for the disk. All writes should
// come this way and not through the batch's own Commit. The caller still closes the batch.
func (db *DB) Commit(batch *pebble.Batch, durability *pebble.WriteOptions) error {
	if err := db.commit(batch); err != nil || !durability.GetSync() {
		return db.Explain(err)
	}
	return db.Sync()
}

func (db *DB) commit(batch *pebble.Batch) error {
	db.committing.Lock()
	defer db.committing.Unlock()
	db.commits++
	return errors.Join(
		batch.Set([]byte(lastCommitKey), encodeNumber(db.commits), nil),
		batch.Merge([]byte(commitsKey), encodeNumber(1), nil),
		batch.Commit(pebble.NoSync),
	)
}

// Set commits one row.
func (db *DB) Set(key, value []byte, durability *pebble.WriteOptions) error {
	batch := db.NewBatch()
	return errors.Join(batch.Set(key, value, nil), db.Commit(batch, durability), batch.Close())
}

// Delete commits the removal of one row.
func (db *DB) Delete(key []byte, durability *pebble.WriteOptions) error {
	batch := db.NewBatch()
	return errors.Join(batch.Delete(key, nil), db.Commit(batch, durability), batch.Close())
}

func (db *DB) checkCommits() error {
	last, err := db.Read([]byte(lastCommitKey))
	if err != nil {
		return err
	}
	found, err := db.Read([]byte(commitsKey))
	if err != nil {
		return err
	}
	if db.commits = decodeNumber(last); decodeNumber(found) != db.commits {
		return db.Corrupt(fmt.Errorf("of %d commits, only %d can be found", db.commits, decodeNumber(found)))
	}
	return nil
}

func encodeNumber(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }

// decodeNumber takes a missing row for zero. It adds up numbers that lie end to end, which is how Pebble's default
// merger leaves the sum of an adopted store that the earlier release has run on again.
func decodeNumber(value []byte) (total uint64) {
	for ; len(value) >= numberBytes; value = value[numberBytes:] {
		total += binary.LittleEndian.Uint64(value)
	}
	return total
}

// summing is the merger that adds up the values of a key.
func summing() *pebble.Merger {
	return &pebble.Merger{Name: "larchmont.sum", Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		total := sum(decodeNumber(value))
		return &total, nil
	}}
}

type sum uint64

func (s *sum) MergeNewer(value []byte) error { return s.MergeOlder(value) }

func (s *sum) MergeOlder(value []byte) error {
	*s += sum(decodeNumber(value))
	return nil
}

func (s *sum) Finish(bool) ([]byte, io.Closer, error) { return encodeNumber(uint64(*s)), nil, nil }
