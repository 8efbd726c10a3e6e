//go:build rows

package main

import (
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file is for a tree from before the runs, such as release 70e3f0b2.

func init() {
	designs["archive"] = func(db *disk.DB) design { return &whole{Archive: archive.New(db), db: db} }
}

func newIndexBatch(a *archive.Archive, transfers int) *archive.Batch { return a.NewBatchFor(transfers) }

func asBefore(before map[ledger.Address]ledger.Amount) map[ledger.Address]ledger.Amount {
	return before
}

func settle(a *archive.Archive, tipMs uint64) {
	for a.Catalogue(tipMs) {
	}
}

func findByID(a *archive.Frozen, id wire.Hash, tipMs uint64) (uint64, bool) {
	place, found := a.Find(id, startMs, tipMs)
	return place.Height, found
}
