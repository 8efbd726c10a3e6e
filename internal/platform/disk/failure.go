package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The ways in which a store fails. Errors from this package wrap one of them.
var (
	ErrFormat  = errors.New("store has another format")
	ErrFull    = errors.New("disk is full")
	ErrCorrupt = errors.New("store is corrupt")
	ErrInUse   = errors.New("store is in use")
	ErrIO      = errors.New("disk failed")
	ErrRemoved = errors.New("the command was interrupted, or the node stopped while a checkpoint of its store was being read; try again")
)

// Explain adds the kind of failure and its remedy to an error from Pebble or
// the file system. It returns nil, and errors that it has explained, unchanged.
func (db *DB) Explain(err error) error {
	is := func(kind error) bool { return errors.Is(err, kind) }
	dir := db.config.Dir
	switch {
	case err == nil || slices.ContainsFunc([]error{ErrFormat, ErrFull, ErrCorrupt, ErrInUse, ErrIO, ErrRemoved}, is):
		return err
	case is(syscall.ENOSPC) || is(syscall.EDQUOT):
		return fmt.Errorf("%w: free some space for %s and start again (%w)", ErrFull, dir, err)
	case pebble.IsCorruptionError(err) || is(fs.ErrNotExist): // A store opens only files that it has made.
		return db.Corrupt(err)
	case is(syscall.EAGAIN):
		return fmt.Errorf("%w: stop the other process that has %s open (%w)", ErrInUse, dir, err)
	case db.wasRemoved():
		return ErrRemoved
	default:
		return fmt.Errorf("%w: check the device and permissions of %s and start again (%w)", ErrIO, dir, err)
	}
}

// explainOpen also knows that if the system reported nothing, the fault is in what the files say.
// Pebble does not mark all such faults as corruption.
func (db *DB) explainOpen(err error) error {
	explained := db.Explain(err)
	if _, system := errors.AsType[syscall.Errno](err); !system && errors.Is(explained, ErrIO) {
		return db.Corrupt(err)
	}
	return explained
}

// Corrupt explains that the store holds something impossible.
func (db *DB) Corrupt(cause error) error {
	if db.wasRemoved() {
		return ErrRemoved
	}
	return fmt.Errorf("%w: %s (%w)", ErrCorrupt, db.config.IfCorrupt, cause)
}

func (db *DB) wasRemoved() bool { return db.config.Removed != nil && db.config.Removed() }

// Fatal stops the process because of a disk error. It does not return.
func (db *DB) Fatal(err error) {
	err = db.Explain(err)
	db.config.Fatal(err)
	panic(err)
}

func (db *DB) eventListener() *pebble.EventListener {
	log := db.config.Logger
	return &pebble.EventListener{
		// Left to itself, Pebble retries a failed flush for ever while writes stall.
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				db.Fatal(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if !holdsReplaceable(info.Path) {
				db.Fatal(db.Corrupt(fmt.Errorf("%s: %w", info.Path, info.Details)))
			}
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			log.Warn("the disk is not keeping up, so writes are waiting", "dir", db.config.Dir, "reason", info.Reason)
		},
		LowDiskSpace: func(info pebble.LowDiskSpaceInfo) {
			log.Warn("the disk is nearly full", "dir", db.config.Dir, "free_mib", info.AvailBytes>>20)
		},
	}
}

// hungAfter is how long a write or a sync may take before the log says so.
const hungAfter = 5 * time.Second

// reportHangs times each write to a real disk. Pebble does that by itself only if it is given no file system.
func (db *DB) reportHangs(files vfs.FS) (vfs.FS, io.Closer) {
	if vfs.Root(files) != vfs.Default {
		return files, io.NopCloser(nil)
	}
	return vfs.WithDiskHealthChecks(files, hungAfter, nil, func(info vfs.DiskSlowInfo) {
		db.config.Logger.Warn("the disk is not answering; check the device", "file", info.Path, "operation", info.OpType, "waited", info.Duration)
	})
}

type pebbleLogger struct{ db *DB }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.db.config.Logger.Debug("store", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.db.config.Logger.Error("store", "detail", fmt.Sprintf(format, args...))
}

// Fatalf keeps the cause wrapped, so that a full disk is told from a broken one.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := pebbleFailure{message: fmt.Sprintf(format, args...)}
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err.cause = cause
		}
	}
	l.db.Fatal(err)
}

type pebbleFailure struct {
	message string
	cause   error
}

func (f pebbleFailure) Error() string { return f.message }
func (f pebbleFailure) Unwrap() error { return f.cause }
