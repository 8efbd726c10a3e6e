package disk

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logCategory is what Pebble calls the writes to its live log. The copy of a log in a checkpoint is not among them.
const logCategory vfs.DiskWriteCategory = "pebble-wal"

// watched stops the process as soon as a log or a blob file cannot be written. Pebble 2.1.7 reports neither. For a
// log it panics in whichever goroutine commits next, with its locks held, so a server that recovers from the panic
// hangs. For a blob file it follows a nil pointer while cleaning up. The operator would not learn that the disk is full.
type watched struct {
	vfs.FS
	db *DB
}

func (w watched) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(name, category)
	switch {
	case category == logCategory:
		return w.watchLog(file, err)
	case err == nil && holdsReplaceable(name):
		return watchedFile{file, w.checkBlob}, nil
	case err == nil && strings.HasPrefix(w.PathBase(name), "marker."):
		w.db.markerMoved.Store(true)
	}
	return file, err
}

// ReuseForWrite is called only for logs.
func (w watched) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.watchLog(w.FS.ReuseForWrite(old, name, category))
}

// OpenDir watches the store's own folder, whose sync is part of making a log.
func (w watched) OpenDir(name string) (vfs.File, error) {
	dir, err := w.FS.OpenDir(name)
	if err != nil || name != w.db.config.Dir {
		return dir, err
	}
	return watchedFile{dir, w.checkDir}, nil
}

func (w watched) Unwrap() vfs.FS { return w.FS }

func (w watched) watchLog(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, w.checkLog(err)
	}
	return watchedFile{file, w.checkLog}, nil
}

// checkLog leaves the panic to Pebble if [Config].Fatal returns, since this may be the goroutine that writes the log.
func (w watched) checkLog(err error) error {
	if err != nil && w.db.opened.Load() {
		w.db.config.Fatal(w.db.Explain(err))
	}
	return err
}

func (w watched) checkDir(err error) error {
	if moved := w.db.markerMoved.Swap(false); !moved || err == nil {
		return w.checkLog(err)
	}
	w.db.config.Fatal(w.db.Explain(err))
	return err
}

func (w watched) checkBlob(err error) error {
	if err != nil {
		w.db.Fatal(err)
	}
	return nil
}

type watchedFile struct {
	vfs.File
	check func(error) error
}

func (w watchedFile) Write(data []byte) (int, error) {
	written, err := w.File.Write(data)
	return written, w.check(err)
}

func (w watchedFile) SyncTo(length int64) (bool, error) {
	full, err := w.File.SyncTo(length)
	return full, w.check(err)
}

func (w watchedFile) Stat() (vfs.FileInfo, error) {
	info, err := w.File.Stat()
	return info, w.check(err)
}

func (w watchedFile) Sync() error     { return w.check(w.File.Sync()) }
func (w watchedFile) SyncData() error { return w.check(w.File.SyncData()) }
func (w watchedFile) Close() error    { return w.check(w.File.Close()) }
