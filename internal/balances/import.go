package balances

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// parsersMax outrun the one goroutine that reads the file.
const parsersMax = 16

// Options say how to import.
type Options struct {
	// ScratchDir needs room for 48 bytes a row. Nothing is left there, even by a kill.
	ScratchDir string
	// Currency, which may be nil, lets balances be written as "12.50 LAR".
	Currency *network.Currency
	// Unchecked says that the result will not be compared with a known root or supply. A file is then refused if only
	// that could show that it was read rightly.
	Unchecked bool
	// Origin, which may be nil, hears at the start which chains an export names, and whether the file has an export's keys.
	// An error ends the import.
	Origin func(predecessors []network.Predecessor, hasKeys bool) error
	// Sorted, which may be nil, hears how many rows are in order. That begins once all have been read.
	Sorted func(done, total uint64)

	partEntriesMax int // Tests lower it.
}

// Import reads accounts and their balances from a CSV, and writes them to out as a state file.
func Import(ctx context.Context, csv io.Reader, out io.Writer, options Options) (network.State, error) {
	var found sheet.Faults
	all := newParts(options.ScratchDir, 0, firstPartBits)
	defer all.close()
	if err := read(ctx, csv, options, all, &found); err != nil || found.Full() {
		return network.State{}, cmp.Or(err, found.Err())
	}
	file := state.NewFileWriter(out)
	s := sorter{entriesMax: cmp.Or(options.partEntriesMax, partEntriesMax), faults: &found}
	done, total := uint64(0), all.count()
	err := s.sort(ctx, all, func(rows []byte, entries int) error {
		if done += uint64(entries); options.Sorted != nil {
			options.Sorted(done, total)
		}
		return file.Append(rows)
	})
	if err := cmp.Or(err, found.Err()); err != nil {
		return network.State{}, err
	}
	named, err := file.Finish()
	if err == nil && named.Accounts == 0 {
		err = errors.New("no account has a balance")
	}
	return named, err
}

// read parses blocks of the file side by side, and adds each row to its part.
func read(ctx context.Context, csv io.Reader, options Options, into *parts, found *sheet.Faults) error {
	text := newBlockReader(csv)
	next, err := text.next()
	if err != nil {
		return err
	}
	predecessors, err := takeTitle(next)
	if err != nil {
		return err
	}
	columns, err := findLayout(next.text, options)
	if err != nil {
		return err
	} else if options.Unchecked && columns.doubt != nil {
		return columns.doubt
	} else if options.Origin != nil {
		if err := options.Origin(predecessors, columns.hasKeys); err != nil {
			return err
		}
	}
	parsers, parsing := errgroup.WithContext(ctx)
	parsers.SetLimit(min(runtime.GOMAXPROCS(0)+1, parsersMax))
	for ; len(next.text) > 0 && err == nil && parsing.Err() == nil && !found.Full(); next, err = text.next() {
		b := next
		parsers.Go(func() error {
			defer text.reuse(b)
			columns.parse(b, found)
			return into.add(b.entries)
		})
	}
	if fault, is := errors.AsType[*sheet.LineError](err); is {
		found.Add(fault.Line, fault.Cause)
		err = nil
	}
	return cmp.Or(parsers.Wait(), ctx.Err(), err)
}
