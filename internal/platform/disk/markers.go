package disk

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// orderedMarkers syncs the directory before Pebble makes or removes a marker. Pebble makes a manifest
// and the marker that names it, removes the old marker, and only then syncs. A power cut could keep a
// later step without an earlier one, and the store would never open again.
type orderedMarkers struct{ vfs.FS }

func (o orderedMarkers) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.syncBefore(name); err != nil {
		return nil, err
	}
	return o.FS.Create(name, category)
}

func (o orderedMarkers) Remove(name string) error {
	if err := o.syncBefore(name); err != nil {
		return err
	}
	return o.FS.Remove(name)
}

func (o orderedMarkers) syncBefore(name string) error {
	if !strings.HasPrefix(o.PathBase(name), "marker.manifest.") {
		return nil
	}
	return syncDir(o.FS, o.PathDir(name))
}

func (o orderedMarkers) Unwrap() vfs.FS { return o.FS }

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// SyncDir makes durable the names of the files in the store's directory.
func (db *DB) SyncDir() error { return syncDir(db.config.FS, db.config.Dir) }
