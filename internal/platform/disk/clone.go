package disk

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RowsSuffix ends the name of a file of rows, which package rowstore keeps beside Pebble's tables.
const RowsSuffix = ".rows"

// RunSuffix ends the name of a sorted run of the archive's index, which can be made again from the blocks.
const RunSuffix = ".run"

// Immutable reports whether a store's file of that name never changes once written.
func Immutable(name string) bool {
	return slices.Contains([]string{".sst", blobSuffix, RowsSuffix, RunSuffix}, filepath.Ext(name))
}

// Clone copies the closed store in from to the new or empty directory to. Tables
// never change once written, so the two share them by hard links where the file
// system allows. A nil fs means the real disk.
func Clone(fs vfs.FS, from, to string) error {
	if fs == nil {
		fs = vfs.Default
	}
	if err := clone(fs, from, to); err != nil {
		return fmt.Errorf("clone the store in %s to %s: %w", from, to, err)
	}
	return nil
}

func clone(fs vfs.FS, from, to string) error {
	names, err := fs.List(from)
	if err != nil {
		return err
	}
	if err := fs.MkdirAll(to, 0o700); err != nil {
		return err
	}
	if present, err := fs.List(to); err != nil || len(present) > 0 {
		return errors.Join(errors.New("the destination must be empty"), err)
	}
	for _, name := range names {
		if name == StagingDir || name == "LOCK" {
			continue
		}
		duplicate := vfs.Copy
		if Immutable(name) {
			duplicate = vfs.LinkOrCopy
		}
		if err := duplicate(fs, fs.PathJoin(from, name), fs.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return syncDir(fs, to)
}
