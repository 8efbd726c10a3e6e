package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// sparing declines Pebble's requests to reserve space. Pebble reserves a whole memtable's worth for
// each of four logs from its first minute, which is 160 MB a node, to speed up syncs that we make
// only a few times a slot.
type sparing struct{ vfs.FS }

func (s sparing) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return sparingFile{file}, nil
}

// ReuseForWrite makes a new log, where Pebble would write over an old one. A checkpoint copies the log while it is being
// written, and only of a file that just grows is every such copy a beginning.
func (s sparing) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := s.Remove(old); err != nil {
		return nil, err
	}
	return s.Create(name, category)
}

func (s sparing) Unwrap() vfs.FS { return s.FS }

type sparingFile struct{ vfs.File }

func (sparingFile) Preallocate(int64, int64) error { return nil }
