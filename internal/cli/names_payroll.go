package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// markReadsMax is how many of a payroll's marks are read at once.
const markReadsMax = 32

// payrollNames is the record of names, and the nodes, as a payroll uses them.
type payrollNames struct{ *payment }

// RequireUnpaid implements payroll.Names.
func (p payrollNames) RequireUnpaid(ctx context.Context, names []ledger.Name, isExcused func(payroll string) bool, progress func(done int)) error {
	excused := map[wire.Hash]bool{}
	err := p.requireUnused(ctx, intentsOf(p.nodes.ChainID(), names), func(s savedTransfer) bool {
		excused[s.id] = excused[s.id] || s.payroll != "" && isExcused(s.payroll)
		return excused[s.id]
	})
	if err != nil {
		return err
	}
	paid, err := p.nodes.PaymentsUnder(ctx, names, func(id wire.Hash) bool { return excused[id] })
	if err != nil {
		return unsettled(fmt.Errorf("this run sent nothing, since no node says whether these references are paid already: %w", err))
	} else if len(paid) > 0 {
		return errPaidAlready(paid[0].ID, &paid[0].Transfer)
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(markReadsMax)
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		reads.Go(func() error {
			use, err := p.readMarks(ctx, names[i], names[i].Payer, excused, 0)
			if use.paid != nil {
				return errPaidAlready(use.paid.id, &use.paid.Transfer)
			}
			return unsettled(err)
		})
		progress(i + 1)
	}
	if stopped := ctx.Err(); reads.Wait() == nil {
		return unsettled(stopped)
	}
	return reads.Wait()
}

// Keep implements payroll.Names. It need not read other payrolls, since an account pays one at a time.
func (p payrollNames) Keep(batch []ledger.Transfer, write func() error) error {
	return p.payments.locked(func() error {
		for _, t := range batch {
			for _, in := range intentsOf(p.nodes.ChainID(), t.Names()) {
				all, err := readSeries(filepath.Join(string(p.payments), in.series()), in.chainID)
				if err != nil {
					return err
				} else if len(p.payments.standing(all, "")) > 0 {
					return fmt.Errorf("%w: %s and %x", errNameTaken, in.Payee, in.Reference[:])
				}
			}
		}
		return write()
	})
}
