package disk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	forkCacheBytes    = 1 << 20
	forkMemtableBytes = 4 << 20
)

// Checkpoint makes a copy of the open store, as it was at one moment, and returns the copy's directory.
// Tables are shared by hard links, so it is quick, but it keeps their space until remove is called or
// the store is next opened. Only one checkpoint may exist at a time.
//
// Pebble copies its own files, and among their rows are the lists of the files of rows and runs. Those are added
// afterwards, and none may be removed in between, so every file that the copy lists is there. So are
// some that it does not list, which its first start clears away as it would after a crash.
func (db *DB) Checkpoint() (dir string, remove func() error, err error) {
	return db.checkpointAs("checkpoint", RowsSuffix, RunSuffix)
}

// Fork opens a checkpoint as a store of its own, with small buffers, for changes that need not outlast the process.
// It lacks the files of runs. The caller ends it with discard. Only one fork may exist at a time.
func (db *DB) Fork() (fork *DB, discard func() error, err error) {
	dir, remove, err := db.checkpointAs("fork", RowsSuffix)
	if err != nil {
		return nil, nil, err
	}
	config := db.config
	config.Dir, config.CacheBytes, config.MemtableBytes = dir, forkCacheBytes, min(config.MemtableBytes, forkMemtableBytes)
	if fork, err = Open(config); err != nil {
		return nil, nil, errors.Join(err, remove())
	}
	return fork, func() error { return errors.Join(fork.Close(), remove()) }, nil
}

func (db *DB) checkpointAs(name string, suffixes ...string) (dir string, remove func() error, err error) {
	fs := db.config.FS
	dir = fs.PathJoin(db.config.Dir, StagingDir, name)
	remove = func() error { return db.Explain(fs.RemoveAll(dir)) }
	// Pebble copies only a manifest that it has begun since the store opened, and with no log to replay it waits for a flush.
	if err = db.checkpoint(dir, suffixes); err == nil && hasEmptyManifest(fs, dir) {
		if err = errors.Join(fs.RemoveAll(dir), db.Flush()); err == nil {
			err = db.checkpoint(dir, suffixes)
		}
	}
	if errors.Is(err, os.ErrNotExist) { // The usual remedy would delete a store that is running, and may mend itself.
		err = fmt.Errorf("%w: it has lost a file, so it cannot be copied; keep the store and your earlier backups, and check the disk (%w)", ErrCorrupt, err)
	}
	if err != nil {
		return "", nil, errors.Join(db.Explain(err), remove())
	}
	return dir, remove, nil
}

func hasEmptyManifest(fs vfs.FS, dir string) bool {
	names, _ := fs.List(dir) // Whoever opens the checkpoint reports a folder that cannot be read.
	return slices.ContainsFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, "MANIFEST-") {
			return false
		}
		info, err := fs.Stat(fs.PathJoin(dir, name))
		return err == nil && info.Size() == 0
	})
}

func (db *DB) checkpoint(dir string, suffixes []string) error {
	fs := db.config.FS
	db.removing.Lock()
	defer db.removing.Unlock()
	if err := db.DB.Checkpoint(dir, pebble.WithFlushedWAL()); err != nil {
		return err
	}
	names, err := fs.List(db.config.Dir)
	for _, name := range names {
		if err == nil && slices.Contains(suffixes, filepath.Ext(name)) {
			err = vfs.LinkOrCopy(fs, db.Path(name), fs.PathJoin(dir, name))
		}
	}
	return err
}

// Ingest is Pebble's, but waits for a checkpoint that is being made. Pebble chooses a checkpoint's tables first and
// copies its log last, so the copy would lack a table that came in between, and yet hold the commits that followed it.
func (db *DB) Ingest(ctx context.Context, paths []string) error {
	db.removing.RLock()
	defer db.removing.RUnlock()
	return db.DB.Ingest(ctx, paths)
}

// Excise is Pebble's, but waits for a checkpoint as [DB.Ingest] does, since it too bypasses the log.
func (db *DB) Excise(ctx context.Context, span pebble.KeyRange) error {
	db.removing.RLock()
	defer db.removing.RUnlock()
	return db.DB.Excise(ctx, span)
}

// heldRemovals makes the removal of a file wait for a checkpoint that is being made.
type heldRemovals struct {
	vfs.FS
	removing *sync.RWMutex
}

func (h heldRemovals) Remove(name string) error {
	h.removing.RLock()
	defer h.removing.RUnlock()
	return h.FS.Remove(name)
}

func (h heldRemovals) Unwrap() vfs.FS { return h.FS }
