package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// A slice is the part of a large state whose addresses begin with a byte below this. A key keeps that byte, so 8 make a
// 32nd of the tree: 1.9 GB whose buckets, leaves and files are just as they are at 60 GB. Only the top of the tree is
// cheaper, since a block's accounts share more of it.
type slice int

const wholeState slice = 256

// sliceOf returns the slice that takes about stateBytes of a state of wholeBytes.
func sliceOf(stateBytes, wholeBytes uint64) slice {
	if wholeBytes <= stateBytes {
		return wholeState
	}
	return max(1, slice(uint64(wholeState)*stateBytes/wholeBytes))
}

func (s slice) holds(address ledger.Address) bool { return slice(address[0]) < s }

// fillers counts those in the slice, which are the first.
func (s slice) fillers(filler network.Filler) uint64 {
	return uint64(sort.Search(int(filler.Count), func(i int) bool { return !s.holds(filler.Address(uint64(i))) }))
}

// write makes a state file of the opening balances that are in the slice.
func (s slice) write(path string, opening *network.Genesis) (network.State, error) {
	file, err := os.Create(path)
	if err != nil {
		return network.State{}, err
	}
	out := state.NewFileWriter(file)
	for first := slice(0); first < s && err == nil; first++ {
		err = out.Append(rowsBeginning(first, opening))
	}
	named, finishErr := out.Finish()
	return named, errors.Join(err, finishErr, file.Close())
}

func rowsBeginning(first slice, opening *network.Genesis) (encoded []byte) {
	from := first.fillers(opening.Filler)
	rows := make([][state.RowBytes]byte, (first+1).fillers(opening.Filler)-from)
	row := func(address ledger.Address, balance ledger.Amount) (row [state.RowBytes]byte) {
		key := address.Row()
		binary.LittleEndian.PutUint64(row[copy(row[:], key[:]):], uint64(balance))
		return row
	}
	inParallel(len(rows), func(i int) { rows[i] = row(opening.Filler.Address(from+uint64(i)), opening.Filler.Balance) })
	for _, account := range opening.Accounts {
		if slice(account.Address[0]) == first {
			rows = append(rows, row(account.Address, account.Balance))
		}
	}
	slices.SortFunc(rows, func(a, b [state.RowBytes]byte) int { return bytes.Compare(a[:], b[:]) })
	for i := range rows {
		encoded = append(encoded, rows[i][:]...)
	}
	return encoded
}

func (w *workload) statePath() string { return filepath.Join(w.dir, "slice.state") }

// installSlice gives a new chain the state that its genesis names, and deletes the file.
func (w *workload) installSlice(ctx context.Context, c *chain.Chain) error {
	named := w.file.Genesis.State
	if !w.file.Genesis.NamesState() || c.State().Committed().Accounts() > 0 {
		return nil
	}
	file, err := state.OpenFile(vfs.Default, w.statePath(), named)
	if err != nil {
		return err
	}
	accounts, err := c.State().Import(named.Root)
	if err == nil {
		err = accounts.AddFile(ctx, file, func() {})
	}
	if err := errors.Join(err, file.Close(), os.Remove(w.statePath())); err != nil {
		return err
	}
	return c.InstallGenesis(accounts)
}
