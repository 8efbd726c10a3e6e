package compat

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	wal "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// JournalFolder is where, within the engine's folder, the first release kept its waiting transfers.
const JournalFolder = "pool"

// JournalRecord is the unit of that journal's segments (N.log), and of its files of orphans (N.orphans).
type JournalRecord struct {
	ChainID   wire.Hash
	Transfers []journalTransfer `ssz-max:"1024"`
	Expired   []Expiry          `ssz-max:"1024"`
}

type journalTransfer = struct {
	Local    bool
	Transfer ledger.Transfer
}

// An Expiry names a transfer that left the pool unpaid.
type Expiry struct {
	ID                      wire.Hash
	ExpiresAtMs, Generation uint64
	Evicted                 bool
}

// Journal is a folder of such files. Records of other chains are passed over.
type Journal struct {
	FS      vfs.FS
	Dir     string
	ChainID wire.Hash
	Logger  *slog.Logger
}

// Read visits the transfers in the order in which they came. It returns those that expired, oldest first, and not the evicted.
func (j Journal) Read(visit func(*ledger.Transfer)) (expired []Expiry, _ error) {
	names, err := j.FS.List(j.Dir)
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	for _, name := range names {
		err = errors.Join(err, j.readFile(j.FS.PathJoin(j.Dir, name), func(r *JournalRecord) {
			for i := range r.Transfers {
				visit(&r.Transfers[i].Transfer)
			}
			expired = append(expired, r.Expired...)
		}))
	}
	slices.SortStableFunc(expired, func(a, b Expiry) int { return cmp.Compare(a.Generation, b.Generation) })
	return slices.DeleteFunc(expired, func(e Expiry) bool { return e.Evicted }), err
}

// readFile goes on at the next block of a file after a record that is torn or damaged, as that release did.
func (j Journal) readFile(path string, visit func(*JournalRecord)) error {
	const blockBytes = 32 << 10
	file, err := j.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	for at := int64(0); err == nil && at < info.Size(); {
		reader, soundBytes := wal.NewReader(io.NewSectionReader(file, at, info.Size()-at), 0), int64(0)
		for err == nil {
			var next io.Reader
			var data []byte
			if next, err = reader.Next(); err == nil {
				data, err = io.ReadAll(next)
			}
			if r := new(JournalRecord); err == nil && wire.Unmarshal(data, r) == nil && r.ChainID == j.ChainID {
				visit(r)
				soundBytes = reader.Offset()
			}
		}
		if wal.IsInvalidRecord(err) {
			j.Logger.Warn("passed over a torn or damaged record of waiting transfers", "file", path)
			at, err = at+(soundBytes/blockBytes+1)*blockBytes, nil
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}

// OpenJournalFiles opens the files that a journal had at one moment, for a backup. A running engine only appends to a file,
// and deletes one only when another holds what it needs, so they are whole if no name came or went meanwhile.
func OpenJournalFiles[File io.Closer](dir string, open func(path string) (File, error)) ([]File, error) {
	const triesMax = 100
	for range triesMax {
		before, err := os.ReadDir(dir)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		var files []File
		for i := 0; err == nil && i < len(before); i++ {
			var file File
			if file, err = open(filepath.Join(dir, before[i].Name())); err == nil {
				files = append(files, file)
			}
		}
		after, _ := os.ReadDir(dir) // A failure makes the lists differ.
		if err == nil && slices.EqualFunc(before, after, func(a, b fs.DirEntry) bool { return a.Name() == b.Name() }) {
			return files, nil
		}
		for _, file := range files {
			_ = file.Close()
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, errors.New("the files of waiting transfers keep changing; make the backup again, or stop the engine first")
}
