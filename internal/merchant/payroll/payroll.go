package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ErrNoRecord means that a run could not learn what earlier ones have paid.
var ErrNoRecord = errors.New("the payroll's record cannot be used")

var errShort = errors.New("so none of them was sent")

// Chain proves outcomes. A [client.Client] is one.
type Chain interface {
	ChainID() wire.Hash
	Account(ctx context.Context, address ledger.Address, at rest.View) (rest.Account, error)
	Sign(ctx context.Context, signer client.Signer, order client.Order) (ledger.Transfer, error)
	SettleAll(ctx context.Context, transfers []ledger.Transfer, done func(int, client.Result)) error
	PayAll(ctx context.Context, signer client.Signer, orders iter.Seq[client.Order], save client.Save, done func(int, client.Result)) error
}

// Payroll is what is to be paid, and how.
type Payroll struct {
	Rows   []Row
	Chain  Chain
	Signer client.Signer
	Names  Names
	// Dir keeps this payroll's record, and no other's. It bears the payroll's name, and the other payrolls' are beside it.
	// The folder above bears the chain's id, and the predecessors' are beside that.
	Dir string
	// Predecessors are the network file's. OldChains is asked of what was left open on them.
	Predecessors []network.Predecessor
	OldChains    OldChains
	// Again pays even the rows that another payroll has paid.
	Again bool
	// Currency may be nil.
	Currency *network.Currency
	// Patience is how long to go on while no transfer becomes final.
	Patience time.Duration
	// Progress hears how many of a stage's transfers have.
	Progress func(stage string, done, total int)
}

type run struct {
	*Payroll
	record *record
	// inherited are this payroll's transfers that a predecessor paid.
	inherited []*signed
	stall     *time.Timer
	why       error // Why some transfer has no verdict.
	// repeated names the other payrolls that may have paid some of the rows that are due.
	repeated []string
}

// Check is [Payroll.Pay] up to the point at which that would send anything that could be paid.
func (p *Payroll) Check(ctx context.Context) (*Report, error) {
	return p.run(ctx, func(*run, context.Context) error { return nil })
}

// Pay pays each row that has not been paid. There is a report unless it failed before it could pay anything. The error is
// [client.ErrUnknown] if the nodes left some outcome open, which another run may settle.
func (p *Payroll) Pay(ctx context.Context) (*Report, error) { return p.run(ctx, (*run).pay) }

func (p *Payroll) run(ctx context.Context, send func(*run, context.Context) error) (_ *Report, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{Payroll: p, stall: time.AfterFunc(rest.FreshWait+p.Patience, cancel)}
	defer r.stall.Stop()
	// The locks come first, so that the balance is read after any other run has ended.
	if r.record, err = openRecord(p.Dir, p.Chain.ChainID()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoRecord, err)
	}
	defer func() { err = errors.Join(err, r.record.close()) }()
	// Two runs under different names would otherwise each find that the other had signed nothing yet.
	payerLock, err := takeLock(filepath.Join(filepath.Dir(p.Dir), fmt.Sprintf(".%s.lock", p.Signer.Address())), "from this account")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoRecord, err)
	}
	defer func() { err = errors.Join(err, payerLock.Unlock()) }()
	if err := r.inherit(ctx); err != nil {
		return nil, err
	} else if err := r.check(ctx); errors.Is(err, errShort) && len(r.all()) > 0 {
		return r.report(len(r.all())), err
	} else if err != nil {
		return nil, err
	}
	earlier := len(r.all())
	if err = send(r, ctx); err != nil && ctx.Err() != nil {
		err = cmp.Or(r.why, fmt.Errorf("%w: %w", client.ErrUnknown, ctx.Err()))
	}
	report := r.report(earlier)
	if report.Unknown > 0 {
		err = cmp.Or(err, r.why)
	}
	return report, err
}

// all returns every transfer that may stand for a row, oldest first.
func (p *run) all() []*signed { return slices.Concat(p.inherited, p.record.all) }

func (p *run) check(ctx context.Context) error {
	if all := p.all(); len(all) > 0 && all[0].Payer != p.Signer.Address() {
		return fmt.Errorf("this payroll was begun with the key of %s; give that key, or another name for another payroll", all[0].Payer)
	}
	payer, err := p.Chain.Account(ctx, p.Signer.Address(), rest.ViewFinalized)
	if err != nil {
		return fmt.Errorf("%w: this run sent nothing, since no node proves the payer's balance: %w", client.ErrUnknown, err)
	}
	// To send these again can pay nothing, so it is safe even if their rows are gone.
	hasEnded := func(s *signed) bool { return s.ExpiresAtMs < payer.Block.TimeMs }
	if err := p.settle(ctx, hasEnded); err != nil {
		return err
	} else if p.why != nil {
		return fmt.Errorf("an earlier run's transfers have no verdict, so nothing more was signed; if it was days ago, name an archive: %w", p.why)
	}
	if strays := match(p.Rows, p.all()); len(strays) > 0 {
		return p.strayError(strays)
	} else if err := p.checkMemos(); err != nil {
		return err
	} else if err := p.checkRepeats(payer.Block.TimeMs); err != nil {
		return err
	} else if err := p.checkNames(ctx); err != nil {
		return err
	}
	return p.checkFunds(ctx, payer.Balance)
}

// checkMemos looks only at the rows that are due, since an earlier release may have paid the others with no salt.
func (p *run) checkMemos() error {
	var found sheet.Faults
	for _, row := range p.Rows {
		if row.isDue() && row.Reference != (ledger.Reference{}) && len(row.Memo) > ledger.SaltedMemoBytesMax {
			found.Add(row.Line, fmt.Errorf("the memo has %d bytes, and beside a reference at most %d fit; shorten it, and run this again under the same name",
				len(row.Memo), ledger.SaltedMemoBytesMax))
		}
	}
	return found.Err()
}

// checkFunds leaves out the transfers that are under way, since the balance may have paid for them already.
func (p *run) checkFunds(ctx context.Context, balance ledger.Amount) error {
	due := p.due()
	if len(due) == 0 {
		return nil
	}
	sample, err := p.Chain.Sign(ctx, p.Signer, due[0]) // It shows the fee, and goes nowhere.
	if err != nil {
		return err
	}
	var sum ledger.Amount
	for _, order := range due {
		sum += order.Amount
	}
	if fees := sample.Fee * ledger.Amount(len(due)); balance < sum || balance-sum < fees {
		return fmt.Errorf("the %d rows that are due need %s and %s in fees, and %s holds %s, %w",
			len(due), p.Currency.Format(sum), p.Currency.Format(fees), p.Signer.Address(), p.Currency.Format(balance), errShort)
	}
	return nil
}

// isDue reports whether no transfer has paid the row, or can pay it.
func (r Row) isDue() bool { return r.signed == nil || r.signed.Status == rest.Rejected }

func (p *run) due() (orders []client.Order) {
	for _, row := range p.Rows {
		if row.isDue() {
			orders = append(orders, row.Order)
		}
	}
	return orders
}

func (p *run) pay(ctx context.Context) error {
	if err := p.allowRepeats(); err != nil {
		return err
	}
	every := func(*signed) bool { return true }
	if err := p.settle(ctx, every); err != nil || p.why != nil {
		return err
	}
	match(p.Rows, p.all())
	if err := p.checkMemos(); err != nil { // What was open may have been rejected since.
		return err
	}
	due := p.due()
	if err := p.Chain.PayAll(ctx, p.Signer, slices.Values(due), p.save, p.listen("paying", len(due))); err != nil || p.why != nil {
		return err
	}
	// PayAll keeps quiet about the transfers that expired and were signed anew. Nodes can prove that only for some days.
	return p.settle(ctx, every)
}

// settle sends again those of the record's transfers that are chosen, and have no verdict.
func (p *run) settle(ctx context.Context, chosen func(*signed) bool) error {
	var open []ledger.Transfer
	for _, s := range p.record.all {
		if s.Status == "" && chosen(s) {
			open = append(open, s.Transfer)
		}
	}
	return p.Chain.SettleAll(ctx, open, p.listen("settling what was signed before", len(open)))
}

func (p *run) listen(stage string, total int) func(int, client.Result) {
	done := 0
	return func(_ int, result client.Result) {
		if !result.Status.Final {
			p.why = cmp.Or(p.why, result.Err, client.ErrUnknown)
			return
		}
		p.record.note(result.Status)
		p.stall.Reset(p.Patience)
		done++
		p.Progress(stage, done, total)
	}
}
