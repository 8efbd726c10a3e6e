package mempool

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"

	wal "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// CopyToOldDir adds a closed pool's transfers to the first release's journal, for a node that goes back to that release.
// The log stays as it is, and an upgrade takes each transfer only once. A damaged log is refused until a start has salvaged it.
func CopyToOldDir(config Config) (err error) {
	files, dir := config.FS, config.OldDir
	if err := setAsideIfCorrupt(config); err != nil { // Or the opening could delete what a start would salvage.
		return err
	}
	if err := disk.CheckSalvaged(files, config.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	from, err := openLog(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, from.db.Close()) }()
	file, err := createOldSegment(files, dir)
	if err != nil {
		return err
	}
	journal := wal.NewWriter(file)
	write := func(_ []byte, saved *keptRow) {
		record := oldRecord{ChainID: config.ChainID, Transfers: []oldTransfer{{Local: true, Transfer: saved.Transfer}}}
		_, _ = journal.WriteRecord(wire.MustMarshal(&record)) // Close returns its error.
	}
	err = errors.Join(replay(from, keptTable, write), replay(from, shelfTable, write), journal.Close(), file.Sync(), file.Close())
	if err != nil {
		return err
	}
	folder, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func createOldSegment(files vfs.FS, dir string) (vfs.File, error) {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	names, err := files.List(dir)
	for number := 1; err == nil; number++ {
		if name := strconv.Itoa(number) + ".log"; !slices.Contains(names, name) {
			return files.Create(files.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		}
	}
	return nil, err
}
