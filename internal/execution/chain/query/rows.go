package query

import (
	"cmp"
	"errors"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file reads and proves rows of the state. Both are [readiness.ErrSyncing] if the node has not had the finalized
// state in memory since it became final, as after a restart in a stall.

var errStateGone = readiness.Behind.Because("it can prove no balance until a newer block is final").Err()

// provedBlock returns the newest block whose root is in a finalized header, or nil if there is none here. That is the
// finalized block, or its grandparent if roots trail. It never goes back, even where they begin to.
func (l *Ledger) provedBlock() *archive.Record {
	record := l.Final
	for record != nil && record.Header.RootHeight() > l.Final.Header.Height {
		record = l.Record(record.Header.Parent)
	}
	return record
}

// ProvedHeight is that of the block at which rows are proved, or zero if there is none.
func (r *Reader) ProvedHeight() uint64 { return r.now.Load().provedHeight() }

func (p *published) provedHeight() uint64 {
	if p.proved == nil {
		return 0
	}
	return p.proved.Header.Height
}

// ProvedTimeMs is the date of that block.
func (r *Reader) ProvedTimeMs() uint64 {
	if proved := r.now.Load().proved; proved != nil {
		return proved.Header.TimeMs
	}
	return 0
}

// rowReader is a state, in memory or not.
type rowReader interface {
	Held(ledger.Row) (ledger.Amount, error)
	ProveRow(ledger.Row) (siblings, leaf []byte, err error)
}

// finalAccounts returns the state after the finalized block or the proved one, or nil.
func (m *Moment) finalAccounts(record *archive.Record) rowReader {
	depth, view := m.Final.Header.Height-record.Header.Height, m.FinalAccounts
	if depth > 0 {
		view = m.FinalTrail[depth-1]
	} else if view == nil && !record.Header.Version.RootTrails() && m.TipAccounts.Root() == record.Header.StateRoot {
		view = m.TipAccounts
	}
	switch {
	case view != nil:
		return view
	case m.FinalPast[depth] != nil:
		return m.FinalPast[depth]
	}
	return nil
}

// ProveRow ties a row of the state to the block at [Reader.ProvedHeight], and that to the newest finalization.
func (r *Reader) ProveRow(row ledger.Row) (*rest.BalanceProof, error) {
	m := r.Now()
	defer m.Close()
	return m.proveRow(row)
}

func (m *Moment) proveRow(row ledger.Row) (*rest.BalanceProof, error) {
	if err := m.checkFinal(); err != nil || m.proved == nil {
		return nil, cmp.Or(err, errStateGone)
	}
	block, err := m.proveBlock(m.proved.Header.Height)
	if err != nil {
		return nil, err
	}
	accounts := m.finalAccounts(m.proved)
	if accounts == nil {
		return nil, errStateGone
	}
	siblings, leaf, err := accounts.ProveRow(row)
	if err != nil {
		return nil, m.unread(err)
	}
	return &rest.BalanceProof{Block: wire.MustMarshal(block), Siblings: siblings, Leaf: leaf}, nil
}

// ReadRow gives a row's value, and the finalized block that it is of.
func (r *Reader) ReadRow(row ledger.Row) (ledger.Amount, rest.BlockRef, error) {
	m := r.Now()
	defer m.Close()
	return m.readRow(row)
}

func (m *Moment) readRow(row ledger.Row) (ledger.Amount, rest.BlockRef, error) {
	if err := m.checkFinal(); err != nil {
		return 0, rest.BlockRef{}, err
	}
	accounts, final := m.finalAccounts(m.Final), m.Final
	if accounts == nil {
		return 0, rest.BlockRef{}, errStateGone
	}
	held, err := accounts.Held(row)
	if err != nil {
		return 0, rest.BlockRef{}, m.unread(err)
	}
	return held, rest.BlockRef{View: rest.ViewFinalized, Height: final.Header.Height, Hash: final.Hash, TimeMs: final.Header.TimeMs}, nil
}

// unread stops the node, unless a state could not be read only because it has been replaced.
func (m *Moment) unread(err error) error {
	if !errors.Is(err, state.ErrReplaced) {
		m.reader.config.DB.Fatal(err)
	}
	return readiness.Behind.Because("it has just installed a snapshot").Err()
}
