package payroll

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/internal/merchant/relaunch"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// OldChains give a final status for each transfer of a predecessor. A [relaunch.OldNodes] is one.
type OldChains interface {
	Settle(ctx context.Context, old network.Predecessor, transfers []ledger.Transfer) ([]rest.TransferStatus, error)
}

// folderOf returns the folder that has a predecessor's payrolls.
func (p *run) folderOf(old network.Predecessor) string {
	return filepath.Join(filepath.Dir(filepath.Dir(p.Dir)), old.ChainID.String())
}

// heedExport rejects, in memory, the transfers that are known to be missing from the exported balances.
func heedExport(all []*signed, old network.Predecessor) {
	for _, s := range all {
		if s.Status == rest.Finalized && s.Height > old.Block.Height || s.Status == "" && s.leftOutAt >= old.Block.Height {
			s.verdict = verdict{Hash: s.Hash, Status: rest.Rejected, Reason: relaunch.ReasonLeftOut}
		}
	}
}

// inherit finds what this payroll paid before each relaunch. It fails while any transfer of that time has no verdict.
func (p *run) inherit(ctx context.Context) error {
	p.stall.Stop() // The old nodes have their own patience.
	defer p.stall.Reset(rest.FreshWait + p.Patience)
	for _, old := range p.Predecessors {
		dir := filepath.Join(p.folderOf(old), filepath.Base(p.Dir))
		if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		record, err := openRecord(dir, old.ChainID)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoRecord, err)
		}
		if err := errors.Join(p.inheritFrom(ctx, record, old), record.close()); err != nil {
			return err
		}
	}
	return nil
}

func (p *run) inheritFrom(ctx context.Context, record *record, old network.Predecessor) error {
	heedExport(record.all, old)
	var open []ledger.Transfer
	for _, s := range record.all {
		if s.Status == "" {
			open = append(open, s.Transfer)
		}
	}
	if len(open) > 0 {
		statuses, err := p.OldChains.Settle(ctx, old, open)
		if err != nil {
			return fmt.Errorf("%d of this payroll's transfers have no verdict, so nothing was signed: %w", len(open), err)
		}
		for _, status := range statuses {
			if status.Reason == relaunch.ReasonLeftOut {
				record.noteLeftOut(status.ID, old.Block.Height)
			} else {
				record.note(status)
			}
		}
	}
	for _, s := range record.all {
		if s.Status == rest.Finalized {
			p.inherited = append(p.inherited, s)
		}
	}
	return nil
}
