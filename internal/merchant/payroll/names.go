package payroll

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file joins payrolls to the record of names that all commands share. A row with a reference is such a name.

// textSearchesMax is how many references are looked for in a part's text, which is far quicker than to decode it.
const textSearchesMax = 16

// Names is that record, and what the nodes add to it.
type Names interface {
	// RequireUnpaid fails if any of the names is paid, or may yet be, other than by a payroll that is excused.
	RequireUnpaid(ctx context.Context, names []ledger.Name, isExcused func(payroll string) bool, progress func(done int)) error
	// Keep calls write while no other command can sign, unless one has signed for a name of the batch's meanwhile.
	Keep(batch []ledger.Transfer, write func() error) error
}

// checkNames covers the rows whose transfers are open too, since those are about to be sent again.
func (p *run) checkNames(ctx context.Context) error {
	var names []ledger.Name
	seen := map[ledger.Name]bool{}
	for _, row := range p.Rows {
		name := ledger.Name{Payer: p.Signer.Address(), Payee: row.Payee, Reference: row.Reference}
		if (row.isDue() || row.signed.Status == "") && name.Reference != (ledger.Reference{}) && !seen[name] {
			names, seen[name] = append(names, name), true
		}
	}
	others, err := p.otherNames()
	if err != nil || len(names) == 0 {
		return err
	}
	defer p.stall.Reset(p.Patience)
	return p.Names.RequireUnpaid(ctx, names, func(payroll string) bool { return p.Again || !slices.Contains(others, payroll) }, func(done int) {
		p.stall.Reset(p.Patience)
		p.Progress("asking what is paid already", done, len(names))
	})
}

// save is a client.Save.
func (p *run) save(part string, batch []ledger.Transfer) (stored []ledger.Transfer, _ error) {
	err := p.Names.Keep(batch, func() (err error) {
		stored, err = p.record.save(part, batch)
		return err
	})
	return stored, err
}

// Signed is a payroll's transfer that has paid, or is not known to be rejected.
type Signed struct {
	ledger.Transfer
	ID      wire.Hash
	Payroll string
	// PaidAt is the height of its block, or zero if it has no verdict.
	PaidAt uint64
}

// ReadSigned visits what all the payrolls in a folder have signed on one chain for some names. It takes no lock.
func ReadSigned[Place any](folder string, chain network.Predecessor, names map[ledger.Name]Place, visit func(Place, Signed)) error {
	if len(names) == 0 {
		return nil
	}
	folder = filepath.Join(folder, chain.ChainID.String())
	parts, _ := fs.Glob(os.DirFS(folder), "*/signed-*.json") // The pattern is well formed.
	records := map[string]*record{}
	for _, part := range parts {
		batch, err := readNamed(filepath.Join(folder, part), names)
		if name := filepath.Dir(part); err != nil {
			return fmt.Errorf("the record of the payroll %s is damaged; restore it, since its transfers may have been paid: %w", name, err)
		} else if len(batch) > 0 {
			if records[name] == nil {
				records[name] = &record{dir: filepath.Join(folder, name), chainID: chain.ChainID, byID: map[wire.Hash]*signed{}, isPartial: true}
			}
			records[name].add(batch)
		}
	}
	for name, r := range records {
		if err := r.loadVerdicts(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the record of the payroll %s: %w", name, err)
		}
		heedExport(r.all, chain)
		for _, s := range r.all {
			if s.Status != rest.Rejected {
				visit(names[nameOf(&s.Transfer)], Signed{s.Transfer, s.Hash, name, s.Height})
			}
		}
	}
	return nil
}

func nameOf(t *ledger.Transfer) ledger.Name {
	return ledger.Name{Payer: t.Payer, Payee: t.Payee, Reference: t.Reference}
}

// readNamed returns those of a part's transfers that have one of the names.
func readNamed[Place any](path string, names map[ledger.Name]Place) (batch []ledger.Transfer, _ error) {
	text, err := os.ReadFile(path)
	mayHave := len(names) > textSearchesMax
	for name := range names {
		if mayHave = mayHave || bytes.Contains(text, fmt.Appendf(nil, "%x", name.Reference[:])); mayHave {
			break
		}
	}
	if err == nil && mayHave {
		err = json.Unmarshal(text, &batch)
	}
	return slices.DeleteFunc(batch, func(t ledger.Transfer) bool {
		_, isWanted := names[nameOf(&t)]
		return !isWanted
	}), err
}

// IsBegun reports whether anything has been signed for the payroll whose record is in a folder.
func IsBegun(dir string) bool {
	parts, _ := (&record{dir: dir}).countParts()
	return parts > 0
}
