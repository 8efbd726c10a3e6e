package mempool

import (
	"errors"
	"io/fs"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// migrate moves the first release's journal into the log, and only then deletes it. That release promised to keep
// what peers had relayed too, so all of it is kept.
func (p *Pool) migrate() error {
	old := compat.Journal{FS: p.config.FS, Dir: p.config.OldDir, ChainID: p.config.ChainID, Logger: p.log.db.Logger()}
	if _, err := old.FS.Stat(old.Dir); old.Dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := p.inheritMined()
	expired, readErr := old.Read(func(t *ledger.Transfer) { p.inherit(&keptRow{ID: t.ID(old.ChainID), Transfer: *t}) })
	for _, gone := range expired {
		p.expire(gone.ID, gone.ExpiresAtMs)
	}
	if err := errors.Join(err, readErr, p.log.flush()); err != nil {
		return err
	}
	return old.FS.RemoveAll(old.Dir)
}

func (p *Pool) inherit(saved *keptRow) {
	if p.kept.byID.at(p.kept.key(saved.ID)) == 0 {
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
