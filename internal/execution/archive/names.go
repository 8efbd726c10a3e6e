package archive

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file says what the sorted runs hold: each transfer's id with its place, and each account that a block names, with
// its balance before if that changed. A balance can end where it began, so the changed accounts would be too few for a feed.
//
// Those balances are all that a body lacks. So each block also has them in the store, in the order in which it first names
// the accounts: a byte that says whether the balance changed, and then a varint if it did.

// Options are those of [Open].
type Options struct {
	// KeepsFormat leaves a store of [compat.RowsEngineFormat] in it for as long as only blocks of the retired rules come.
	// Otherwise the first block to be indexed migrates it, in the same commit.
	KeepsFormat bool
	runs.Sizes
}

// Open is [New] for the chain, which also searches by id and by account, and writes.
func Open(db *disk.DB, options Options) *Archive {
	a, chain := New(db), compat.Extent{First: 1} // Genesis has no names.
	if meta, found := a.Meta(); found {
		if tip := a.Record(meta.Tip); tip != nil { // The chain reports a missing tip.
			chain = compat.Extent{First: max(meta.From, 1), Last: tip.Header.Height, UntilMs: tip.Header.TimeMs}
		}
	}
	old, err := compat.LoadRowIndex(db, db, chain)
	a.setRows(old, err)
	held := runs.Stretch{First: chain.First, Last: chain.Last}
	stretches := []runs.Stretch{held}
	if old.Exists() {
		stretches = []runs.Stretch{held.Below(old.First), held.From(old.Last + 1)}
	}
	a.keepsFormat = options.KeepsFormat
	a.index, err = runs.Open(runs.Config{DB: db, ListKey: []byte{tableRuns}, Read: a.readNames, Sizes: options.Sizes}, chain.UntilMs, stretches...)
	a.must(err)
	return a
}

// view is for the writer, unless the archive is frozen.
func (a *Archive) view() runs.View {
	if a.index != nil {
		return a.index.View
	}
	return a.frozenRuns
}

// Tend moves the runs' work in the background along. It is for the writer, and reports whether frozen copies are now outdated.
func (a *Archive) Tend() bool { return a.changeRuns(a.index.Tend) }

// Settle is Tend, until all of that work is done.
func (a *Archive) Settle() { a.changeRuns(func() bool { a.index.Settle(); return true }) }

// Mend indexes at once a block whose body has just been replaced, if the runs were waiting for it. It reports as Tend does.
func (a *Archive) Mend(height uint64) bool {
	return a.changeRuns(func() bool { return a.index.Fill(height) })
}

// Close spares the next start some work. The archive can still be read. It does nothing after a batch that has failed.
func (a *Archive) Close() {
	if !a.runsAhead {
		a.changeRuns(a.index.Flush)
	}
}

// changingRuns is called before a batch changes the runs, which are then ahead of the store until its commit.
func (b *Batch) changingRuns() { b.changesRuns, b.archive.runsAhead = true, true }

func (a *Archive) changeRuns(change func() bool) bool {
	changed := change()
	if changed {
		batch := a.NewBatch()
		batch.changingRuns()
		batch.Commit()
	}
	return changed
}

// setRows takes effect at once, as changes to the runs do: no copy is frozen between a change and its commit.
func (a *Archive) setRows(next compat.RowIndex, err error) {
	a.must(err)
	a.rows.Store(&next)
}

// keepNames forgets the names of the blocks outside a stretch.
func (b *Batch) keepNames(kept runs.Stretch) {
	b.changingRuns()
	if b.archive.index.DropBelow(kept.First); kept.Last < math.MaxUint64 {
		b.archive.index.DropFrom(kept.Last + 1)
	}
	b.archive.setRows(b.archive.rows.Load().Narrowed(b.writes, kept.First, kept.Last))
}

// namesOf describes a block to the runs. setBalances is given the entries of its accounts, in order.
func namesOf(block *ledger.Block, ids []wire.Hash, setBalances func(*runs.Adder, []runs.Entry)) runs.Block {
	accounts := block.Accounts()
	list := func(names *runs.Adder) {
		for i := range ids {
			e := names.Add(runs.IDs, (*[32]byte)(&ids[i]))
			e.Value, e.HasValue = Place{Index: uint32(i), Outcome: block.Body.Outcomes[i]}.inBlock(), true
		}
		first := len(names.Entries())
		for i := range accounts {
			names.Add(runs.Accounts, (*[32]byte)(&accounts[i]))
		}
		setBalances(names, names.Entries()[first:])
	}
	return runs.Block{Height: block.Header.Height, TimeMs: block.Header.TimeMs, NamesMax: len(ids) + len(accounts), List: list}
}

func (b *Batch) indexNames(indexed Indexed) {
	a := b.archive
	if indexed.Before == nil {
		indexed.Before = func(func(ledger.Address, ledger.Amount) bool) {}
	}
	if old := a.rows.Load(); old.IsOpen && a.keepsFormat && indexed.Block.Header.Version.Retired() {
		a.setRows(old.With(b.writes, indexed.Block, indexed.IDs, maps.Collect(indexed.Before)))
		return
	} else if old.IsOpen {
		a.setRows(old.Closed(b.writes))
	}
	a.index.Add(namesOf(indexed.Block, indexed.IDs, func(names *runs.Adder, accounts []runs.Entry) {
		for address, balance := range indexed.Before {
			if e := names.Added(runs.Accounts, (*[32]byte)(&address)); e != nil {
				e.Value, e.HasValue = uint64(balance), true
			}
		}
		b.putParts(blockKey(tableBefore, indexed.Block.Header.Ref()), encodeBalances(accounts))
	}))
}

func encodeBalances(accounts []runs.Entry) []byte {
	encoded := make([]byte, 0, 6*len(accounts))
	for i := range accounts {
		if accounts[i].HasValue {
			encoded = binary.AppendUvarint(append(encoded, 1), accounts[i].Value)
		} else {
			encoded = append(encoded, 0)
		}
	}
	return encoded
}

// decodeBalances reports whether there is exactly one for each account.
func decodeBalances(encoded []byte, accounts []runs.Entry) (whole bool) {
	for i := range accounts {
		if len(encoded) == 0 {
			return false
		}
		e, size := &accounts[i], 0
		if e.HasValue = encoded[0] == 1; e.HasValue {
			if e.Value, size = binary.Uvarint(encoded[1:]); size <= 0 {
				return false
			}
		}
		encoded = encoded[1+size:]
	}
	return len(encoded) == 0
}

// readNames is [runs.Config].Read.
func (a *Archive) readNames(height uint64) (_ runs.Block, readable bool, _ error) {
	record := a.RecordAt(height)
	if record == nil {
		return runs.Block{}, false, a.db.Corrupt(fmt.Errorf("the header at height %d is missing", height))
	}
	block := a.UncachedBlock(record)
	if block == nil {
		return runs.Block{}, false, nil
	}
	balances, err := a.readParts(blockKey(tableBefore, record.Ref()))
	if err != nil {
		return runs.Block{}, false, err
	}
	lacking := fmt.Errorf("the balances before block %s are missing", record.Ref())
	meta, _ := a.Meta()
	names := namesOf(block, block.Body.IDs(meta.ChainID), func(_ *runs.Adder, accounts []runs.Entry) {
		if !decodeBalances(balances, accounts) {
			a.corrupt(lacking)
		}
	})
	if names.NamesMax > 0 && len(balances) == 0 { // As when the block has just been pruned.
		return runs.Block{}, false, a.db.Corrupt(lacking)
	}
	return names, true, nil
}
