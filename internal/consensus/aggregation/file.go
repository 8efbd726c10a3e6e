package aggregation

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The file is a checksum and then a batch. The checksum stands in for checking
// every signature again. A torn file is ignored, but the file is synced all the same: after a power cut
// that strikes every host, no peer has the records either.
const (
	FileName   = "host-records"
	fileDomain = "larchmont/host-records-file/v2"
)

func store(disk vfs.FS, dir string, records []directory.Record) error {
	encoded := wire.MustMarshal(&batch{Records: records})
	sum := wire.Sum(fileDomain, encoded)
	path := disk.PathJoin(dir, FileName)
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Concat(sum[:], encoded))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return disk.Rename(path+".new", path)
}

func load(disk vfs.FS, dir string) ([]directory.Record, error) {
	file, err := disk.Open(disk.PathJoin(dir, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	const sumBytes = len(wire.Hash{})
	if len(content) >= sumBytes {
		switch sum, encoded := wire.Hash(content[:sumBytes]), content[sumBytes:]; sum {
		case wire.Sum(fileDomain, encoded):
			return decodeBatch(encoded)
		case wire.Sum(earlierFileDomain, encoded):
			return decodeEarlierBatch(encoded)
		}
	}
	return nil, errors.New("the file is damaged")
}
