package mempool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Pebble opens a store whole or not at all, and no peer can replace this one. But its rows are not compressed, and each
// proves itself by its id and signature. So a start sets a corrupt store aside, and searches its bytes for rows.
// Some will have been deleted since they were written. Those are final or have expired, and go again at their first review.
const (
	// damagedSuffix names the next folder if [disk.AsideFolder] exists, and so on.
	damagedSuffix = ".damaged"
	// repairsMax bounds the rows in which a flipped bit is looked for, since a vain search takes most of a second.
	repairsMax = 32

	// An encoded [keptRow] is recognized by two offsets: that of its transfer, which ends its head, and that of
	// the memo, which ends the fields that every transfer has. A bundle has two more, the last for its signatures.
	rowHeadBytes, plainFixedBytes, bundleFixedBytes = 44, 172, 180

	// A header begins each block of a write-ahead log and of the tail's copy, even in the middle of a row.
	walBlockBytes, walHeaderBytes, tailHeaderBytes = 32 << 10, 19, 7
)

// setAsideIfCorrupt reads every row, since damage that is met later stops the process.
func setAsideIfCorrupt(config Config) error {
	if _, err := config.FS.Stat(config.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := config.FS.Stat(config.FS.PathJoin(config.Dir, disk.SettingAsideMark)); err == nil {
		return setAside(config.FS, config.Dir)
	}
	store := storeConfig(config)
	err := disk.Verify(store, func(db *disk.DB) error {
		rows, err := db.NewIter(nil)
		if err != nil {
			return db.Explain(err)
		}
		for rows.First(); rows.Valid(); rows.Next() {
			_ = rows.Value()
		}
		return db.Explain(rows.Close())
	}, func(db *disk.DB) error { return copyAsideIfCutShort(db, config.Dir) })
	if !errors.Is(err, disk.ErrCorrupt) {
		return err
	} else if err := disk.CheckFormat(store); err != nil {
		return err
	}
	return setAside(config.FS, config.Dir)
}

// copyAsideIfCutShort saves the write-ahead logs for a salvage if the store lacks rows that were synced. Pebble has
// then taken damage for the log's end, and its first writable opening would delete all that follows.
func copyAsideIfCutShort(db *disk.DB, dir string) error {
	l := log{db: db}
	if _, err := l.readEnds(dir); err != nil || l.marked <= l.lastRow {
		return err
	}
	files, aside := db.FS(), db.Path(disk.AsideFolder)
	names, err := files.List(dir)
	err = errors.Join(err, files.MkdirAll(aside, 0o700))
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".log") {
			// The number spares the files of a salvage that was interrupted.
			err = vfs.Copy(files, db.Path(name), files.PathJoin(aside, fmt.Sprint(l.marked, "-", name)))
		}
	}
	return db.Explain(errors.Join(err, syncDir(files, aside), syncDir(files, dir)))
}

// setAside moves the store's files, and not its folder, which may be a mount point or a link to another disk.
// Each attempt has a new folder within that, so it overwrites nothing of one that was interrupted.
func setAside(files vfs.FS, dir string) error {
	mark, aside := files.PathJoin(dir, disk.SettingAsideMark), files.PathJoin(dir, disk.AsideFolder)
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	for slices.Contains(names, files.PathBase(aside)) {
		aside += damagedSuffix
	}
	if file, err := files.OpenReadWrite(mark, vfs.WriteCategoryUnspecified); err != nil { // Create would first remove it.
		return err
	} else if err := errors.Join(file.Close(), files.MkdirAll(aside, 0o700), syncDir(files, dir)); err != nil {
		return err
	}
	for _, name := range names {
		info, err := files.Stat(files.PathJoin(dir, name))
		if err == nil && !info.IsDir() && name != disk.SettingAsideMark {
			err = renameSynced(files, files.PathJoin(dir, name), files.PathJoin(aside, name))
		}
		if err != nil {
			return err
		}
	}
	if err := syncDir(files, dir); err != nil {
		return err
	}
	return errors.Join(files.Remove(mark), syncDir(files, dir))
}

// salvageStore also looks beside the store, where earlier releases set it aside.
func (p *Pool) salvageStore(dir string) error {
	return errors.Join(p.salvage(dir+damagedSuffix), p.salvage(p.config.FS.PathJoin(dir, disk.AsideFolder)))
}

// salvage adds to the log what it finds in a folder that was set aside, and only then deletes that.
func (p *Pool) salvage(dir string) error {
	files := p.config.FS
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if err := p.salvage(dir + damagedSuffix); err != nil {
		return err
	}
	slices.Sort(names)
	s := salvager{pool: p}
	for _, name := range names {
		data, err := readUnframed(files, files.PathJoin(dir, name))
		if err != nil {
			return p.log.db.Explain(err)
		}
		s.search(data)
		if err := p.log.flush(); err != nil {
			return err
		}
	}
	p.log.db.Logger().Error("the mempool's log was corrupt, and has been made again from what could be read; check the device, "+
		"and have clients send again what is not final", "dir", p.config.Dir, "rows_read", s.read, "rows_unreadable", s.unreadable)
	return files.RemoveAll(dir)
}

// readUnframed returns a file without the headers that can split a row, and nothing of a folder.
func readUnframed(files vfs.FS, path string) ([]byte, error) {
	if info, err := files.Stat(path); err != nil || info.IsDir() {
		return nil, err
	}
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	headerBytes := 0
	if strings.HasSuffix(path, ".log") {
		headerBytes = walHeaderBytes
	} else if strings.HasPrefix(files.PathBase(path), tailPrefix) {
		headerBytes = tailHeaderBytes
	}
	data, err := io.ReadAll(file)
	joined := data[:0]
	for block := range slices.Chunk(data, walBlockBytes) {
		joined = append(joined, block[min(headerBytes, len(block)):]...)
	}
	return joined, err
}

type salvager struct {
	pool                      *Pool
	read, unreadable, repairs int
}

// search gives a pool's worth of rows their charges, and shelves the rest.
func (s *salvager) search(data []byte) {
	for p := s.pool; len(data) >= rowHeadBytes+plainFixedBytes; data = data[1:] {
		sizes := rowSizes(data)
		if len(sizes) == 0 {
			continue
		}
		saved := s.rowAt(data, sizes)
		if saved == nil {
			s.unreadable++
		} else if s.read++; p.kept.waiting < p.config.TransfersMax {
			p.inherit(saved)
		} else {
			p.log.set(p.log.shelfKey(0, uint64(s.read), saved.ID), wire.MustMarshal(saved))
			p.shelf.added.Add(1)
		}
	}
}

// rowSizes returns the sizes that a row at the start of data could have, if its two offsets are right but for one bit.
func rowSizes(data []byte) (sizes []int) {
	wrongBits := func(end int, want uint32) int {
		return bits.OnesCount32(binary.LittleEndian.Uint32(data[end-4:]) ^ want)
	}
	spare := 1 - wrongBits(rowHeadBytes, rowHeadBytes)
	var size, step, steps int
	switch {
	case wrongBits(rowHeadBytes+plainFixedBytes, plainFixedBytes) <= spare:
		size, step, steps = plainFixedBytes, 1, ledger.MemoBytesMax
	case wrongBits(rowHeadBytes+plainFixedBytes, bundleFixedBytes) <= spare && len(data) >= rowHeadBytes+bundleFixedBytes:
		size = int(min(binary.LittleEndian.Uint32(data[rowHeadBytes+bundleFixedBytes-4:]), ledger.BundleBytesMax))
		step, steps = len(ledger.Signature{}), ledger.SignersMax
	default:
		return nil
	}
	for size += rowHeadBytes; len(sizes) <= steps && size <= len(data); size += step {
		sizes = append(sizes, size)
	}
	return sizes
}

// rowAt returns the row at the start of data, if that is sound or has one flipped bit.
func (s *salvager) rowAt(data []byte, sizes []int) *keptRow {
	for _, size := range sizes {
		if saved := s.proved(data[:size]); saved != nil {
			return saved
		}
	}
	if s.repairs++; s.repairs > repairsMax {
		return nil
	}
	for _, size := range sizes {
		row := slices.Clone(data[:size])
		for bit := range 8 * size {
			row[bit/8] ^= 1 << (bit % 8)
			if saved := s.proved(row); saved != nil {
				return saved
			}
			row[bit/8] = data[bit/8]
		}
	}
	return nil
}

// proved returns nil unless the bytes are a rightly signed transfer with its id. The pool will vouch for that signature.
func (s *salvager) proved(row []byte) *keptRow {
	saved := &keptRow{ID: wire.Hash(row), Subnet: binary.LittleEndian.Uint64(row[len(wire.Hash{}):])}
	t := &saved.Transfer
	if t.UnmarshalSSZ(row[rowHeadBytes:]) != nil || t.ID(s.pool.config.ChainID) != saved.ID {
		return nil
	}
	if checked, _ := s.pool.CheckAll([]*ledger.Transfer{t}); checked[0] == nil {
		return nil
	}
	return saved
}
