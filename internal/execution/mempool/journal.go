package mempool

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	wal "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	recordItemsMax = 1024
	segmentSuffix  = ".log"
	// logBlockBytes is fixed by the format of Pebble's logs, which can be read from the start of any block.
	logBlockBytes = 32 << 10
	// deadTransfersMin is how many departed transfers are worth a rewrite: about 4 MB.
	deadTransfersMin = 20_000
	// expiriesMax is half as many again as the pool remembers, so a rewrite always ends well below it. It is up to 19 MB.
	expiriesMax = 3 * expiredGenerationMax
)

// record is the unit of the journal, which is written whole or not at all.
type record struct {
	// ChainID is that for which the signatures were checked. They are not checked again.
	ChainID   wire.Hash
	Transfers []savedTransfer `ssz-max:"1024"`
	Expired   []savedExpiry   `ssz-max:"1024"`
}

type savedTransfer struct {
	Local    bool
	Transfer ledger.Transfer
}

type savedExpiry struct {
	ID          wire.Hash
	ExpiresAtMs uint64
	// Generation says how old the news is, since a rewrite repeats some records and reorders others. See [recent.putBack].
	Generation uint64
	// Evicted marks a transfer that lost its place. It did not expire here, and must not do so at a start.
	Evicted bool
}

// journal records what enters the pool and what expires or is evicted, in numbered segments. Inclusions are not recorded, since
// the chain knows them; when they are most of the journal, the pool is written to a new segment
// and the old ones are deleted.
//
// Any goroutine may append or sync. Only one may rewrite or close. A sync is done without the lock,
// so a slow one holds up no client.
type journal struct {
	fs       vfs.FS
	dir      string
	chainID  wire.Hash
	segments []uint64 // Rising; the last is open.
	// syncing is full during a sync or a change of segment. It is no mutex, since waiting for one stops a virtual clock.
	syncing chan struct{}

	mu        sync.Mutex // Guards all below.
	file      vfs.File
	writer    *wal.Writer
	transfers int // In all segments.
	expiries  int // Likewise.
	dirty     bool
	err       error // The first failure. Nothing is written after it.
}

// openJournal passes a chain's whole records in dir to restore, oldest first. It fails if the disk reports an
// error, since the records that were not read would be deleted by the next rewrite.
func openJournal(fs vfs.FS, dir string, chainID wire.Hash, restore func(*record)) (*journal, error) {
	j := &journal{fs: fs, dir: dir, chainID: chainID, syncing: make(chan struct{}, 1)}
	if err := errors.Join(fs.MkdirAll(dir, 0o700), j.syncDir(fs.PathDir(dir))); err != nil {
		return nil, j.fail(err)
	}
	var err error
	if j.segments, err = j.list(segmentSuffix); err != nil {
		return nil, j.fail(err)
	}
	for _, number := range j.segments {
		err := j.replay(j.path(number), func(r *record) {
			j.transfers += len(r.Transfers)
			j.expiries += len(r.Expired)
			restore(r)
		})
		if err != nil {
			return nil, j.fail(err)
		}
	}
	if err := j.startSegment(); err != nil {
		return nil, j.fail(err)
	}
	return j, nil
}

// list returns the numbers of the folder's files of one kind, rising.
func (j *journal) list(suffix string) (numbers []uint64, _ error) {
	names, err := j.fs.List(j.dir)
	for _, name := range names {
		digits, fits := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); fits && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (j *journal) path(segment uint64) string {
	return j.fs.PathJoin(j.dir, strconv.FormatUint(segment, 10)+segmentSuffix)
}

func (j *journal) replay(path string, restore func(*record)) (err error) {
	file, err := j.fs.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// A crash tears the tail, and a bad disk may damage any record. Either way reading goes on at the log's
	// next block. What is lost was only pending: its senders, or the other pools, still have it.
	for at := int64(0); at < info.Size(); {
		reader := wal.NewReader(io.NewSectionReader(file, at, info.Size()-at), 0)
		soundBytes, err := j.restoreAll(reader, restore)
		if !wal.IsInvalidRecord(err) {
			return err
		}
		at += (soundBytes/logBlockBytes + 1) * logBlockBytes
	}
	return nil
}

// restoreAll reads records up to the end or the first failure, and returns how many bytes they took.
func (j *journal) restoreAll(reader *wal.Reader, restore func(*record)) (soundBytes int64, _ error) {
	for {
		next, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return soundBytes, nil
		}
		var data []byte
		if err == nil {
			data, err = io.ReadAll(next)
		}
		if err != nil {
			return soundBytes, err
		}
		// A record that passes its checksum and does not decode is of another release.
		if r := new(record); wire.Unmarshal(data, r) == nil && r.ChainID == j.chainID {
			restore(r)
		}
		soundBytes = reader.Offset()
	}
}

// startSegment directs appends to a new file, and syncs and closes the one before.
func (j *journal) startSegment() error {
	j.syncing <- struct{}{}
	defer func() { <-j.syncing }()
	number := uint64(1)
	if len(j.segments) > 0 {
		number += j.segments[len(j.segments)-1]
	}
	file, err := j.fs.Create(j.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	j.segments = append(j.segments, number)
	j.mu.Lock()
	previous := j.file
	j.file, j.writer = file, wal.NewWriter(file)
	j.mu.Unlock()
	if previous != nil {
		if err := errors.Join(previous.Sync(), previous.Close()); err != nil {
			return j.stop(err)
		}
	}
	return j.stop(j.syncDir(j.dir))
}

// stop remembers a failure, so that no later sync can vouch for what it may have lost. It returns err.
func (j *journal) stop(err error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err == nil {
		j.err = j.fail(err)
	}
	return err
}

func (j *journal) syncDir(path string) error {
	dir, err := j.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// append hands transfers to the operating system. [journal.failure] tells whether that worked.
func (j *journal) append(transfers []savedTransfer) {
	for chunk := range slices.Chunk(transfers, recordItemsMax) {
		j.write(&record{Transfers: chunk})
	}
}

func (j *journal) appendExpired(expired []savedExpiry) {
	for chunk := range slices.Chunk(expired, recordItemsMax) {
		j.write(&record{Expired: chunk})
	}
}

func (j *journal) write(r *record) {
	r.ChainID = j.chainID
	data := wire.MustMarshal(r)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err != nil {
		return
	}
	j.transfers += len(r.Transfers)
	j.expiries += len(r.Expired)
	j.dirty = true
	if _, err := j.writer.WriteRecord(data); err != nil {
		j.err = j.fail(err)
	}
}

func (j *journal) failure() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.err
}

func (j *journal) sync() error {
	j.syncing <- struct{}{}
	defer func() { <-j.syncing }()
	j.mu.Lock()
	file, dirty, err := j.file, j.dirty, j.err
	j.dirty = false
	j.mu.Unlock()
	if err != nil || !dirty {
		return err
	}
	return j.fail(j.stop(file.Sync()))
}

// outgrew reports whether a rewrite is due. Earlier runs' segments count, however small, so that
// restarts cannot pile them up.
func (j *journal) outgrew(live int) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.segments) > 1 || j.transfers > 2*live+deadTransfersMin || j.expiries > expiriesMax
}

// rewrite replaces the journal by what snapshot writes. Whatever enters the pool meanwhile is
// appended to the same new segment, and the old ones go only once that is synced.
func (j *journal) rewrite(snapshot func(write func(*record)) error) error {
	old := j.segments
	if err := j.startSegment(); err != nil {
		return j.fail(err)
	}
	j.mu.Lock()
	j.transfers, j.expiries = 0, 0
	j.mu.Unlock()
	if err := errors.Join(snapshot(j.write), j.sync()); err != nil {
		return err
	}
	for _, number := range old {
		if err := j.fs.Remove(j.path(number)); err != nil {
			return j.fail(err)
		}
	}
	j.segments = slices.Clone(j.segments[len(old):])
	return nil
}

func (j *journal) close() error { return errors.Join(j.sync(), j.fail(j.file.Close())) }

func (j *journal) fail(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the journal of waiting transfers in %s failed: %w; check the disk and its free space, then restart", j.dir, err)
}
