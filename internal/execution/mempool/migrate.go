package mempool

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"

	wal "github.com/cockroachdb/pebble/v2/record"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// oldRecord is the unit of the first release's journal (N.log) and of its files of orphans (N.orphans).
type oldRecord struct {
	ChainID   wire.Hash
	Transfers []oldTransfer `ssz-max:"1024"`
	Expired   []oldExpiry   `ssz-max:"1024"`
}

type oldTransfer = struct {
	Local    bool
	Transfer ledger.Transfer
}

type oldExpiry struct {
	ID                      wire.Hash
	ExpiresAtMs, Generation uint64
	Evicted                 bool
}

// CopyFromOldDir puts the transfers of those files in the log, and leaves the files as they are. It is for a node that is
// about to lock the first release out: to go back it must then delete the engine's folder, which holds them.
func CopyFromOldDir(config Config) error {
	dir := config.OldDir
	names, err := config.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	config.OldDir, config.RestoredDir = "", ""
	p, err := Open(config, nil) // It only loads and saves, so it needs no ledger.
	if err != nil {
		return err
	}
	_, err = p.inheritOld(dir, names)
	return errors.Join(err, p.Close())
}

// migrate moves those files into the log, and only then deletes them. That release promised to keep
// what peers had relayed too, so all of it is kept.
func (p *Pool) migrate() error {
	disk, dir := p.config.FS, p.config.OldDir
	names, err := disk.List(dir)
	if dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, p.inheritMined())
	expired, readErr := p.inheritOld(dir, names)
	slices.SortStableFunc(expired, func(a, b oldExpiry) int { return cmp.Compare(a.Generation, b.Generation) })
	for _, gone := range expired {
		if !gone.Evicted {
			p.expire(gone.ID, gone.ExpiresAtMs)
		}
	}
	if err := errors.Join(err, readErr, p.log.flush()); err != nil {
		return err
	}
	return disk.RemoveAll(dir)
}

func (p *Pool) inheritOld(dir string, names []string) (expired []oldExpiry, err error) {
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	for _, name := range names {
		err = errors.Join(err, p.readOld(p.config.FS.PathJoin(dir, name), func(r *oldRecord) {
			for i := range r.Transfers {
				t := &r.Transfers[i].Transfer
				p.inherit(&keptRow{ID: t.ID(p.config.ChainID), Transfer: *t})
			}
			expired = append(expired, r.Expired...)
		}))
	}
	return expired, err
}

func (p *Pool) inherit(saved *keptRow) {
	if p.kept.byID[p.kept.key(saved.ID)] == 0 {
		p.charge(saved, wire.MustMarshal(saved), 1).restored = true
	}
}

// inheritMined shelves the transfers of all blocks that are not final, one block at a time.
func (p *Pool) inheritMined() error {
	if p.config.OldMined == nil {
		return nil
	}
	for block := range p.config.OldMined {
		for i, id := range block.Body.IDs(p.config.ChainID) {
			p.log.set(p.log.shelfKey(block.Header.Height, uint64(i), id), wire.MustMarshal(&keptRow{ID: id, Transfer: block.Body.Transfers[i]}))
		}
		if err := p.log.sync(everyRow); err != nil {
			return err
		}
	}
	return nil
}

// readOld goes on at the next block of a file after a record that is torn or damaged, as that release did.
func (p *Pool) readOld(path string, visit func(*oldRecord)) error {
	file, err := p.config.FS.Open(path)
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
			if r := new(oldRecord); err == nil && wire.Unmarshal(data, r) == nil && r.ChainID == p.config.ChainID {
				visit(r)
				soundBytes = reader.Offset()
			}
		}
		if wal.IsInvalidRecord(err) {
			p.log.db.Logger().Warn("passed over a torn or damaged record of waiting transfers", "file", path)
			at, err = at+(soundBytes/walBlockBytes+1)*walBlockBytes, nil
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}
