//go:build !rows

package main

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func init() {
	designs["archive"] = func(db *disk.DB) design { return &whole{Archive: archive.Open(db, archive.Options{}), db: db} }
	designs["runs"] = func(db *disk.DB) design { return bare{sure(runs.Open(runs.Config{DB: db, ListKey: []byte("R")}, 0))} }
}

func newIndexBatch(a *archive.Archive, transfers int) *archive.Batch { return a.NewBatchFor(transfers) }

// asBefore lists the balances from a slice, as the state does.
func asBefore(before map[ledger.Address]ledger.Amount) iter.Seq2[ledger.Address, ledger.Amount] {
	changes := make([]state.Change, 0, len(before))
	for address, balance := range before {
		changes = append(changes, state.Change{Address: address, Before: balance})
	}
	return func(yield func(ledger.Address, ledger.Amount) bool) {
		for i := range changes {
			yield(changes[i].Address, changes[i].Before)
		}
	}
}

func settle(a *archive.Archive, _ uint64) { a.Settle() }

func findByID(a *archive.Frozen, id wire.Hash, _ uint64) (uint64, bool) {
	place, found, err := a.Find(id, startMs)
	return place.Height, sure(found, err)
}

// bare is the runs alone.
type bare struct{ *runs.Index }

func (b bare) add(indexed archive.Indexed) {
	accounts := indexed.Block.Accounts()
	b.Add(runs.Block{Height: indexed.Block.Header.Height, NamesMax: len(indexed.IDs) + len(accounts), List: func(names *runs.Adder) {
		for i := range indexed.IDs {
			e := names.Add(runs.IDs, (*[32]byte)(&indexed.IDs[i]))
			e.Value, e.HasValue = uint64(i), true
		}
		for i := range accounts {
			names.Add(runs.Accounts, (*[32]byte)(&accounts[i]))
		}
		for address, balance := range indexed.Before {
			e := names.Added(runs.Accounts, (*[32]byte)(&address))
			e.Value, e.HasValue = uint64(balance), true
		}
	}})
}

func (b bare) rest() {
	b.Settle()
	batch := b.DB.NewBatch()
	sure(0, b.Save(batch))
	sure(0, b.DB.Commit(batch, pebble.NoSync))
	b.Saved()
}

func (b bare) find(id wire.Hash, _ uint64) (uint64, bool) {
	e, found, err := b.Find(runs.IDs, (*[32]byte)(&id), 0)
	return e.Height, sure(found, err)
}

func (b bare) touches(address ledger.Address, first, last uint64) (count int) {
	sure(b.Search(runs.Accounts, (*[32]byte)(&address), runs.Stretch{First: first, Last: last}, func(runs.Entry) bool { count++; return true }))
	return count
}
