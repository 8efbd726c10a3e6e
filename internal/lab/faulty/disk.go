package faulty

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badDisk is the real disk, except that it can be full, fail to sync, and lose its power.
//
// It remembers how much of each file it has written was synced, and which files'
// directories have not been synced since they were made. Files are taken to be
// written in order, as all of the node's are. Renames and removals are never lost.
type badDisk struct {
	vfs.FS
	// full is asked before each write, and failing before each sync of a file.
	full, failing func() bool
	// beforeChange may copy the disk.
	beforeChange func()
	// syncsNothing only notes each sync, for a disk that need not outlive this process.
	syncsNothing bool

	// power is held for reading by every change, and for good by cutPower.
	power sync.RWMutex

	mu    sync.Mutex
	files map[string]*progress
}

// progress is guarded by badDisk.mu.
type progress struct {
	written, synced int64
	unlisted        bool
}

func newBadDisk(full func() bool) *badDisk {
	return &badDisk{
		FS: vfs.Default, full: full, failing: func() bool { return false }, beforeChange: func() {},
		files: map[string]*progress{},
	}
}

// cutPower drops all that was not synced, and returns how many bytes that was.
// Every later change to the disk blocks for ever.
func (d *badDisk) cutPower() (lostBytes int64, err error) {
	d.power.Lock()
	return d.dropUnsynced(func(path string) string { return path })
}

// dropUnsynced needs d.power. It acts on each file at the path that place gives for it.
func (d *badDisk) dropUnsynced(place func(path string) string) (lostBytes int64, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for path, p := range d.files {
		switch {
		case p.unlisted:
			lostBytes += p.written
			err = errors.Join(err, os.Remove(place(path)))
		case p.written > p.synced:
			lostBytes += p.written - p.synced
			err = errors.Join(err, os.Truncate(place(path), p.synced))
		}
	}
	return lostBytes, err
}

// copyTrees copies folders as a crash would leave them at one moment, each to its name with the suffix added.
func (d *badDisk) copyTrees(dirs []string, suffix string, powerLost bool) (lostBytes int64, err error) {
	d.power.Lock()
	defer d.power.Unlock()
	for _, dir := range dirs {
		err = errors.Join(err, os.MkdirAll(dir, 0o700), os.Mkdir(dir+suffix, 0o700), os.CopyFS(dir+suffix, os.DirFS(dir)))
	}
	if err != nil || !powerLost {
		return 0, err
	}
	return d.dropUnsynced(func(path string) string {
		dir := dirs[max(0, slices.IndexFunc(dirs, func(dir string) bool { return strings.HasPrefix(path, dir) }))]
		return dir + suffix + strings.TrimPrefix(path, dir)
	})
}

// synced runs a real sync, if any is wanted, and then the note of it.
func (d *badDisk) synced(sync func() error, note func()) error {
	if d.syncsNothing {
		sync = func() error { return nil }
	}
	return d.change(sync, note)
}

// change runs an operation and, if it succeeds, the note of what it did.
func (d *badDisk) change(operation func() error, note func()) error {
	d.beforeChange()
	d.power.RLock()
	defer d.power.RUnlock()
	if err := operation(); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	note()
	return nil
}

func noSpace(path string) error { return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC} }

func (d *badDisk) track(path string, p *progress, open func() (vfs.File, error)) (vfs.File, error) {
	f := &badFile{disk: d, path: filepath.Clean(path), progress: p}
	err := d.change(
		func() (err error) { f.File, err = open(); return err },
		func() { d.files[f.path] = p })
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d *badDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.full() {
		return nil, noSpace(name)
	}
	return d.track(name, &progress{unlisted: true}, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *badDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	p := &progress{unlisted: true}
	if info, err := d.Stat(name); err == nil {
		p = &progress{written: info.Size(), synced: info.Size()}
	}
	return d.track(name, p, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d *badDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &badDir{File: dir, disk: d, path: filepath.Clean(name)}, nil
}

func (d *badDisk) Link(oldname, newname string) error {
	return d.change(func() error { return d.FS.Link(oldname, newname) }, func() {
		d.files[filepath.Clean(newname)] = &progress{unlisted: true}
	})
}

func (d *badDisk) Rename(oldname, newname string) error {
	oldname, newname = filepath.Clean(oldname), filepath.Clean(newname)
	return d.change(func() error { return d.FS.Rename(oldname, newname) }, func() {
		delete(d.files, newname)
		if p := d.files[oldname]; p != nil {
			d.files[newname], p.unlisted = p, false
		}
		d.forget(oldname)
	})
}

func (d *badDisk) Remove(name string) error {
	return d.change(func() error { return d.FS.Remove(name) }, func() { d.forget(name) })
}

func (d *badDisk) RemoveAll(name string) error {
	return d.change(func() error { return d.FS.RemoveAll(name) }, func() { d.forget(name) })
}

func (d *badDisk) forget(name string) {
	name = filepath.Clean(name)
	for path := range d.files {
		if path == name || strings.HasPrefix(path, name+string(filepath.Separator)) {
			delete(d.files, path)
		}
	}
}

type badFile struct {
	vfs.File
	disk     *badDisk
	path     string
	progress *progress
	offset   int64
}

func (f *badFile) Write(data []byte) (n int, err error) {
	if f.disk.full() {
		return 0, noSpace(f.path)
	}
	err = f.disk.change(
		func() (err error) { n, err = f.File.Write(data); return err },
		func() {
			f.offset += int64(n)
			f.progress.written = max(f.progress.written, f.offset)
		})
	return n, err
}

func (f *badFile) WriteAt(data []byte, offset int64) (n int, err error) {
	if f.disk.full() {
		return 0, noSpace(f.path)
	}
	err = f.disk.change(
		func() (err error) { n, err = f.File.WriteAt(data, offset); return err },
		func() { f.progress.written = max(f.progress.written, offset+int64(n)) })
	return n, err
}

// sync counts only what was written before it began.
func (f *badFile) sync(operation func() error) error {
	if f.disk.failing() {
		return &fs.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
	}
	f.disk.mu.Lock()
	written := f.progress.written
	f.disk.mu.Unlock()
	return f.disk.synced(operation, func() { f.progress.synced = max(f.progress.synced, written) })
}

func (f *badFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *badFile) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo may promise nothing, and so it does not.
func (f *badFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

type badDir struct {
	vfs.File
	disk *badDisk
	path string
}

func (d *badDir) Sync() error {
	return d.disk.synced(d.File.Sync, func() {
		for path, p := range d.disk.files {
			if filepath.Dir(path) == d.path {
				p.unlisted = false
			}
		}
	})
}
