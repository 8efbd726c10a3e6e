package mempool

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Merge adds the rows of one closed log to another, and then deletes the first.
func Merge(chainID wire.Hash, from, into string) error {
	p, err := Open(Config{ChainID: chainID, FS: vfs.Default, Dir: into, RestoredDir: from}, nil) // It only loads and saves, so it needs no ledger.
	if err != nil {
		return err
	}
	return p.Close()
}

// mergeRestored adds the rows of a backup's log to this one, and only then deletes it. What has since become final goes at its first review.
func (p *Pool) mergeRestored() error {
	config := p.config
	if config.Dir = config.RestoredDir; config.Dir == "" {
		return nil
	}
	if err := errors.Join(setAsideIfCorrupt(config), p.salvageStore(config.Dir)); err != nil {
		return err
	}
	// A folder that is partly deleted is no sound store, so it is renamed first.
	spent := config.Dir + ".merged"
	if _, err := config.FS.Stat(config.Dir); errors.Is(err, fs.ErrNotExist) {
		return config.FS.RemoveAll(spent)
	}
	restored, err := openLog(config)
	if err != nil {
		return err
	}
	err = errors.Join(
		replay(restored, keptTable, func(_ []byte, saved *keptRow) { p.inherit(saved) }),
		replay(restored, expiryTable, func(_ []byte, gone *expiryRow) { p.expire(gone.ID, gone.ExpiresAtMs) }),
		replay(restored, shelfTable, func(key []byte, saved *keptRow) {
			if p.log.set(key, wire.MustMarshal(saved)); p.log.batch.Count()%recheckRows == 0 {
				_ = p.log.sync(everyRow) // The flush returns its error.
			}
		}),
		restored.db.Close(), p.log.flush())
	if err != nil {
		return err
	}
	if err := errors.Join(config.FS.RemoveAll(spent), renameSynced(config.FS, config.Dir, spent)); err != nil {
		return err
	}
	return config.FS.RemoveAll(spent)
}

func renameSynced(files vfs.FS, from, to string) error {
	if err := files.Rename(from, to); err != nil {
		return err
	}
	return syncDir(files, files.PathDir(to))
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
