package disk

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const manifestMarker = "marker.manifest."

// NamesManifest reports whether a file is the empty one without which a folder is no store.
func NamesManifest(name string) bool { return strings.HasPrefix(name, manifestMarker) }

// CheckMarker refuses a folder that has tables or logs, and lacks that file. Pebble would take it for a new
// store, and delete them.
func CheckMarker(fs vfs.FS, dir string) error {
	names, _ := fs.List(dir) // Pebble reports a folder that cannot be read.
	holdsData := func(name string) bool { return Immutable(name) || strings.HasSuffix(name, ".log") }
	if slices.ContainsFunc(names, holdsData) && !slices.ContainsFunc(names, NamesManifest) {
		return errors.New("it lacks its empty file " + manifestMarker + "*, so if it is a copy, copy that too")
	}
	return nil
}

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
	if !NamesManifest(o.PathBase(name)) {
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
