package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// attemptsMax is how many of a row's transfers may expire before it is rejected. What has been saved
// depends on it, and on [batchTransfers], so every library and release must use the same.
const attemptsMax = 8

// Pay signs an order, saves the transfer, and answers as [Client.Settle] does. Calls with the same save pay once
// between them, whether they follow a crash or run at the same time. An earlier one may have paid, so every error is
// [ErrUnknown], unless the order could never be signed, or what is saved is for another.
func (c *Client) Pay(ctx context.Context, signer Signer, order Order, save Save) (rest.TransferStatus, error) {
	p := payroll{batcher: &batcher{Client: c}, signer: signer, save: save, rows: map[wire.Hash]int{}}
	batch, err := p.prepare(ctx, []row{{Order: order}}, 0)
	if err != nil {
		return rest.TransferStatus{}, err
	}
	return c.Settle(ctx, batch[0].transfer)
}

// PayAll is [Client.Pay] for any number of orders, and calls done as [Client.SettleAll] does. It signs and saves each
// batch when there is room to send it, and signs a row anew if its transfer is proved to have expired.
//
// After a crash, an error or a row's [ErrUnknown], call it again with the same orders and save: each row is paid once.
// A row that is rejected stays so. An error names the row at which it stopped, and those before it have had their results.
func (c *Client) PayAll(ctx context.Context, signer Signer, orders iter.Seq[Order], save Save, done func(index int, _ Result)) error {
	p := payroll{batcher: c.newBatcher(done), signer: signer, save: save, rows: map[wire.Hash]int{}}
	defer p.batches.Wait()
	rows, count := []row(nil), 0
	for order := range orders {
		if rows, count = append(rows, row{order.clone(), count, p.takePlace()}), count+1; len(rows) == batchTransfers {
			if err := p.begin(ctx, rows); err != nil {
				return err
			}
			rows = nil
		}
	}
	return p.begin(ctx, rows)
}

// clone shares no memory with the order, whose reader may use its buffers again.
func (o Order) clone() Order {
	o.Memo, o.Steps = slices.Clone(o.Memo), slices.Clone(o.Steps)
	for i := range o.Steps {
		o.Steps[i].Sale = slices.Clone(o.Steps[i].Sale)
	}
	return o
}

type row struct {
	Order
	index     int
	freePlace func()
}

type payroll struct {
	*batcher
	mu     sync.Mutex // Guards all below.
	signer Signer
	save   Save
	// rows has the ids of those that bring a reference. What was saved for two of them may lack a salt, and be one transfer.
	rows map[wire.Hash]int
}

func (p *payroll) begin(ctx context.Context, rows []row) error {
	if len(rows) == 0 {
		return nil
	}
	batch, err := p.prepare(ctx, rows, 0)
	if err != nil {
		return fmt.Errorf("this call sent nothing from row %d on: %w", rows[0].index, err)
	}
	p.batches.Go(func() { p.settle(ctx, rows, batch, 0) })
	return nil
}

func errMayBePaid(why error) error {
	return fmt.Errorf("%w: an earlier call may have paid, so call again with the same save: %w", ErrUnknown, why)
}

// canBeSigned reports whether some call could sign the order, given nodes, a fee that suits and a signer that works.
func (o Order) canBeSigned(payer ledger.Address) bool {
	o.Fee, o.FeeMax = 0, 0
	_, err := o.sign(context.Background(), absentSigner(payer), wire.Hash{}, 1, 1, 0)
	return errors.Is(err, errAbsentSigner)
}

var errAbsentSigner = errors.New("no key is at hand")

type absentSigner ledger.Address

func (s absentSigner) Address() ledger.Address { return ledger.Address(s) }

func (absentSigner) Sign(context.Context, wire.Hash) (ledger.Signature, error) {
	return ledger.Signature{}, errAbsentSigner
}

func (p *payroll) signRow(ctx context.Context, r row) (signed ledger.Transfer, err error) {
	if signed, err = p.Sign(ctx, p.signer, r.Order); err != nil || ctx.Err() != nil {
		if err = fmt.Errorf("sign row %d: %w", r.index, errors.Join(err, ctx.Err())); r.canBeSigned(p.signer.Address()) {
			err = errMayBePaid(err)
		}
		return signed, err
	}
	if err := checkCosigned(&signed); err != nil {
		return signed, fmt.Errorf("row %d needs Sign and Cosign: %w", r.index, err)
	}
	return signed, nil
}

// signAndSave returns what is saved for rows. If one has no room for a salt, an earlier release may have saved them all the same.
// A [Save] cannot be read without a write, so it is then offered a blank, and corrected rows go under a second name.
func (p *payroll) signAndSave(ctx context.Context, rows []row, part string) (saved []ledger.Transfer, err error) {
	payer, signed, refusal := p.signer.Address(), make([]ledger.Transfer, len(rows)), error(nil)
	for i, r := range rows {
		if signed[i], refusal = p.signRow(ctx, r); errors.Is(refusal, errNoRoomForSalt) {
			signed = []ledger.Transfer{{Payer: payer, Payee: payer, Amount: 1}}
			break
		} else if refusal != nil {
			return nil, refusal
		}
	}
	saved, err = p.save(part, signed)
	if err == nil && len(saved) == 1 && saved[0].Payee == payer && saved[0].ExpiresAtMs == 0 {
		if refusal != nil {
			return nil, refusal
		}
		saved, err = p.save(part+"-corrected", signed)
	}
	if err != nil {
		return nil, errMayBePaid(fmt.Errorf("save: %w", err))
	}
	return saved, nil
}

// prepare signs rows, and returns what is saved for them, which may be another run's.
func (p *payroll) prepare(ctx context.Context, rows []row, attempt int) (batch []*payment, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	saved, err := p.signAndSave(ctx, rows, fmt.Sprintf("%d-%d", rows[0].index/batchTransfers, attempt))
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(rows, saved, func(r row, t ledger.Transfer) bool { return r.Describes(&t) && t.Payer == p.signer.Address() }) {
		return nil, errors.New("what was saved is for other orders; give the same ones, or save each new payment in its own place")
	}
	for i, r := range rows {
		batch = append(batch, &payment{transfer: saved[i], row: r.index, freePlace: r.freePlace})
		if err := p.identify(ctx, batch[i]); err != nil {
			return nil, fmt.Errorf("what was saved for row %d: %w", r.index, err)
		}
		if twin, found := p.rows[batch[i].id]; found {
			return nil, fmt.Errorf("rows %d and %d %w", twin, r.index, errTwins)
		} else if r.Reference != (ledger.Reference{}) {
			p.rows[batch[i].id] = r.index
		}
	}
	return batch, nil
}

// settle makes the next attempt only once all of this one are final. Every run then finds the same rows expired.
func (p *payroll) settle(ctx context.Context, rows []row, batch []*payment, attempt int) {
	var err error
	expired := map[int]Result{}
	p.deliver(ctx, batch, batchHedgeDelay, p.offerBatch, func(sent *payment, result Result) {
		if result.Err != nil {
			err = result.Err
		}
		if result.Status.Reason == rest.ReasonExpired && attempt+1 < attemptsMax {
			expired[sent.row] = result
		} else {
			p.finish(sent, result)
		}
	})
	if rows = slices.DeleteFunc(rows, func(r row) bool { return !expired[r.index].Status.Final }); len(rows) > 0 && err == nil {
		if batch, err = p.prepare(ctx, rows, attempt+1); err == nil {
			p.settle(ctx, rows, batch, attempt+1)
			return
		}
	}
	for _, r := range rows {
		result := expired[r.index]
		if !errors.Is(err, errNoRoomForSalt) { // Another run may pay it, unless a blank has taken the next attempt's place.
			result = Result{Err: fmt.Errorf("%w: its transfer expired, and its batch could not be signed anew: %w", ErrUnknown, err)}
		}
		p.finish(&payment{row: r.index, freePlace: r.freePlace}, result)
	}
}
