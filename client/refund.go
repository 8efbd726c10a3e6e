package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// earlierRefundPatience is how long blocks are read for a refund that is known to exist. The nodes' indexes then find it.
	earlierRefundPatience = 5 * time.Second
	// plainRefundPatience is how long blocks are read to prove that an old sale has no plain refund.
	plainRefundPatience = time.Hour
	// refundWindowMs rounds a refund's expiry, so that callers who come together sign one bundle. Every library uses the same.
	refundWindowMs = 10 * 60 * 1000
	// raiseAfter is how long a refund waits before its fee is suspected.
	raiseAfter = time.Minute
)

// ErrNotRefundable means that the ledger will never take a refund as it was asked for.
var ErrNotRefundable = errors.New("that refund cannot be made")

// Refund returns to its payer all that is left of a sale, and answers as [Client.Settle] does. It pays at most once,
// however often and from however many machines it is called, and needs nothing saved. A repeat returns the first one's status.
//
// The sale is a plain transfer to the signer, or a bundle with steps that pay the signer or capture for it. Each of those
// has its own refund, and the status is that of the last.
// A sale from before version 3 is slower, since every block after it is searched for a plain refund by an earlier release.
// If no node proves the sale, or the signer cannot cover the refund, nothing is sent and the error is [ErrUnknown].
func (c *Client) Refund(ctx context.Context, signer Signer, id wire.Hash) (rest.TransferStatus, error) {
	return c.refund(ctx, refunder{Signer: signer, payee: signer.Address()}, id, 0, refundReference(id))
}

// RefundPart is [Client.Refund] for some of a sale. The ledger pays each reference once for a sale. The error is
// [ErrNotRefundable] if less is left, or if the reference has paid another amount.
// It refuses a bundle with several steps to the signer, since the ledger would pay the reference once for each.
func (c *Client) RefundPart(
	ctx context.Context, signer Signer, id wire.Hash, amount ledger.Amount, reference ledger.Reference,
) (rest.TransferStatus, error) {
	if amount == 0 || reference == (ledger.Reference{}) {
		return rest.TransferStatus{}, errPartialRefund
	}
	return c.refund(ctx, refunder{Signer: signer, payee: signer.Address()}, id, amount, reference)
}

var errPartialRefund = errors.New("a partial refund needs an amount of at least 1, and a reference that is not zero")

// RefundUnder is [Client.RefundPart] for a till: the signer pays the fee, and refunds a sale of the owner's under a grant that needs
// only its key. With no amount and no reference it is [Client.Refund]. The error is [ErrOutsideGrant] if the grant is not open, or
// has too little left in this period. Another till may then still be making the same refund.
func (c *Client) RefundUnder(
	ctx context.Context, signer Signer, owner ledger.Address, grant *ledger.Grant, id wire.Hash, amount ledger.Amount, reference ledger.Reference,
) (rest.TransferStatus, error) {
	switch {
	case (amount == 0) != (reference == ledger.Reference{}):
		return rest.TransferStatus{}, errPartialRefund
	case grant.Check() != nil || grant.Threshold > 1 || !slices.Contains(grant.Keys, signer.Address()):
		return rest.TransferStatus{}, fmt.Errorf("%s cannot sign alone under that grant", signer.Address())
	}
	return c.refund(ctx, refunder{signer, owner, grant}, id, amount, cmp.Or(reference, refundReference(id)))
}

// refunder signs a refund and pays its fee. It is the sale's payee, unless it has a grant.
type refunder struct {
	Signer
	payee ledger.Address
	grant *ledger.Grant
}

// refund takes an amount of zero for all that is left.
func (c *Client) refund(
	ctx context.Context, signer refunder, id wire.Hash, amount ledger.Amount, reference ledger.Reference,
) (status rest.TransferStatus, err error) {
	if c.network == nil {
		return status, errors.New("a refund needs the network file, which bounds its fee")
	}
	paid, err := c.findSales(ctx, id, signer.payee)
	switch {
	case err != nil:
		return status, fmt.Errorf("find the payment: %w", err)
	case amount != 0 && len(paid) > 1:
		return status, fmt.Errorf("%d of its steps pay %s; refund it whole, or by a step of your own bundle", len(paid), signer.payee)
	case paid[0].old:
		status, err = c.plainRefundOf(ctx, paid[0], refundReference(id))
	}
	if status.Final && amount != 0 {
		return rest.TransferStatus{}, fmt.Errorf("%w: transfer %s has returned the whole sale", ErrNotRefundable, status.ID)
	} else if !status.Final && err == nil {
		status, err = c.refundEach(ctx, signer, paid, amount, reference)
	}
	if err != nil && ctx.Err() != nil && !errors.Is(err, ErrUnknown) {
		err = fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return status, err
}

// plainRefundOf returns the status of the transfer by which an earlier release returned an old sale, or none if that is proved
// never to have happened. The ledger does not count such a refund, and would pay a step beside it.
func (c *Client) plainRefundOf(ctx context.Context, paid refundable, reference ledger.Reference) (none rest.TransferStatus, _ error) {
	q := Query{
		Account: paid.sale.Payee, Reference: &reference, Cursor: Cursor{Height: paid.height}.String(),
		Limit: searchLimitMax, Patience: plainRefundPatience,
	}
	for asked := time.Now().Add(-c.fastBy(ctx)); ; {
		entries, err := c.search(ctx, q, asked)
		for _, e := range entries {
			if q.Cursor = e.Cursor; e.Outcome == ledger.Applied && *e.Payer == paid.sale.Payee && e.Payee == paid.sale.Payer && e.Amount == paid.sale.Amount {
				return c.provedRefund(ctx, *e.ID)
			}
		}
		if err != nil {
			return none, fmt.Errorf("%w: an earlier release may have refunded the sale: %w", ErrUnknown, err)
		} else if len(entries) < q.Limit {
			return none, nil
		}
	}
}

// provedRefund returns the final status of a refund that a search has found.
func (c *Client) provedRefund(ctx context.Context, id wire.Hash) (rest.TransferStatus, error) {
	status, err := c.Lookup(ctx, id)
	if status.Transfer = nil; err != nil || !status.Final {
		return rest.TransferStatus{}, errors.Join(fmt.Errorf("%w: no node proves refund %s", ErrUnknown, id), err)
	}
	return status, nil
}

// refundEach fails with [ErrNotRefundable] only if each sale does.
func (c *Client) refundEach(
	ctx context.Context, signer refunder, sales []refundable, amount ledger.Amount, reference ledger.Reference,
) (last rest.TransferStatus, refusal error) {
	for _, paid := range sales {
		switch status, err := c.refundByStep(ctx, signer, paid, paid.sale.Refund(amount, reference)); {
		case err == nil:
			last, refusal = status, nil
		case !errors.Is(err, ErrNotRefundable):
			return status, err
		case !last.Final:
			refusal = err
		}
	}
	return last, refusal
}

// refundByStep may sign as often as it likes, since the ledger pays a reference once and never lets refunds pass their
// sale. But a bundle that is declined costs its fee, so it first reads whether this one would be.
//
// What has been refunded only grows, so an old block can cost a fee but gives no wrong verdict. A fast clock may
// therefore be put back to the nodes'.
func (c *Client) refundByStep(ctx context.Context, signer refunder, paid refundable, asked ledger.Step) (status rest.TransferStatus, _ error) {
	var urgent, wasUsed bool
	var ahead time.Duration
	var rejections, heightMin uint64
	for why := error(nil); sleep(ctx, retryPause); {
		if errors.Is(why, ErrNotFresh) || ahead > 0 {
			ahead = c.fastBy(ctx)
		}
		if why != nil {
			c.log.Warn("a refund waits; trying on", "why", why)
		}
		var state refundState
		if state, why = c.readRefundState(ctx, signer, &asked, ahead); why != nil || state.at.Height < heightMin {
			continue
		} else if left := paid.sale.Amount - state.refunded; state.used && asked.Amount == 0 && left > 0 {
			if wasUsed { // The first read's sum may have been from just before a whole refund.
				return status, fmt.Errorf("%w: some key has used the whole refund's reference for a part; return the other %s with one of your own", ErrNotRefundable, left)
			}
			wasUsed, heightMin = true, state.usedAt
			continue
		} else if state.used {
			if status, why = c.earlierRefund(ctx, paid, &asked, ahead); why == nil || errors.Is(why, ErrNotRefundable) {
				return status, why
			}
			continue
		}
		step, left := asked, paid.sale.Amount-state.refunded
		if step.Amount = cmp.Or(step.Amount, left); left == 0 || step.Amount > left {
			return status, fmt.Errorf("%w: %s is left of the sale's %s", ErrNotRefundable, left, paid.sale.Amount)
		}
		order := Order{Steps: []ledger.Step{step}, Reference: step.Reference, Urgent: urgent}
		if signer.grant != nil {
			if order.Steps, why = state.underGrant(step); why != nil {
				return status, why
			}
		}
		var least, suggested ledger.Amount
		if least, suggested, why = c.provedFees(ctx, order); why != nil {
			continue
		}
		// Callers who come at the same time sign the same bundle, and so pay one fee between them.
		expiresAtMs := (max(state.at.TimeMs, uint64(time.Now().Add(-ahead).UnixMilli()))/refundWindowMs+2)*refundWindowMs + rejections
		bundle, err := c.signRefund(ctx, signer, order, least, suggested, expiresAtMs, state)
		if err != nil {
			return status, err
		}
		// A liar can hold the fee down, so one that has waited is signed again at the highest suggestion that blocks bear out.
		waiting, stop := context.WithTimeout(ctx, raiseAfter)
		sent, err := c.insist(waiting, bundle)
		waited := waiting.Err() != nil
		switch stop(); {
		case sent.Status == rest.Rejected:
			if rejections++; sent.Block != nil {
				heightMin = sent.Block.Height
			}
		case err == nil || !waited || ctx.Err() != nil:
			return sent, err
		default:
			urgent, why = true, err
		}
	}
	return rest.TransferStatus{}, ctx.Err()
}

// signRefund refuses a bundle that the balance does not cover.
func (c *Client) signRefund(
	ctx context.Context, signer Signer, order Order, least, suggested ledger.Amount, expiresAtMs uint64, state refundState,
) (bundle ledger.Transfer, err error) {
	bundle = order.unsigned(signer)
	bundle.ExpiresAtMs = expiresAtMs
	if bundle.Fee, err = order.fee(least, suggested, bundle.Weight()); err != nil {
		return bundle, err
	}
	for account, balance := range state.balances {
		if _, cost := bundle.Moved(account, ledger.Applied); balance < cost {
			return bundle, fmt.Errorf("%s: %w", account, errUncovered(rest.NewProblem(rest.CodeUnfunded, uncovered, balance, cost)))
		}
	}
	return Cosign(ctx, c.ChainID(), signer, bundle)
}

const uncovered = "the account holds %s, and needs %s with the fee"

func errUncovered(why error) error {
	return fmt.Errorf("%w: fund the account, and ask for the refund again: %w", ErrUnknown, why)
}

// refundState is what decides whether the ledger would take a refund step.
type refundState struct {
	balances map[ledger.Address]ledger.Amount // Of the sale's payee, and of whoever pays the fee.
	grant    rest.GrantStatus                 // If the refund is under one.
	refunded ledger.Amount
	used     bool          // Its reference has been paid.
	usedAt   uint64        // The height at which that was read.
	at       rest.BlockRef // The oldest that was read.
}

// underGrant puts a refund in the period of the block that was read, if the grant allows it there.
func (s *refundState) underGrant(step ledger.Step) ([]ledger.Step, error) {
	if s.grant.State != rest.GrantOpen {
		return nil, fmt.Errorf("%w: it is %s", ErrOutsideGrant, s.grant.State)
	} else if p := s.grant.Period; p != nil && p.Left < step.Amount {
		return nil, fmt.Errorf("%w: %s of its limit is left until %s", ErrOutsideGrant, p.Left, time.UnixMilli(int64(p.EndsAtMs)).UTC().Format(time.RFC3339))
	}
	return Under(&s.grant.Grant, time.UnixMilli(int64(s.grant.Block.TimeMs)), step)
}

// readRefundState reads the reference last, since another caller's refund may be what has moved the rest.
func (c *Client) readRefundState(ctx context.Context, signer refunder, step *ledger.Step, ahead time.Duration) (refundState, error) {
	total, mark := step.RefundRows()
	return fresh(ctx, c, time.Now().Add(-ahead), func(ctx context.Context, node Node) (s refundState, _ uint64, err error) {
		read, marked := c.rowsAt(ctx, node, 0), ledger.Amount(0)
		s.balances = map[ledger.Address]ledger.Amount{}
		s.balances[signer.payee], s.at, err = read(signer.payee.Row())
		if err == nil && signer.grant != nil {
			if s.balances[signer.Address()], _, err = read(signer.Address().Row()); err == nil {
				s.grant, err = rest.ReadGrantStatus(signer.payee, signer.grant, read)
			}
		}
		if err == nil {
			s.refunded, _, err = read(total)
		}
		var last rest.BlockRef
		if err == nil {
			marked, last, err = read(mark)
		}
		s.used, s.usedAt = marked > 0, last.Height
		return s, s.at.TimeMs, err
	})
}

// earlierRefund finds the bundle that has used a refund's reference. One of ours carries that reference itself, which an
// index finds at once. Another program's may carry any, so failing that all of the account's entries are read.
func (c *Client) earlierRefund(ctx context.Context, paid refundable, asked *ledger.Step, ahead time.Duration) (none rest.TransferStatus, err error) {
	_, mark := asked.RefundRows()
	sameMark := func(step ledger.Step) bool {
		_, its := step.RefundRows()
		return step.Kind == ledger.StepRefund && its == mark
	}
	for _, query := range []Query{{Reference: &asked.Reference}, {Limit: searchLimitMax}} {
		query.Account, query.Cursor, query.Patience = asked.From, Cursor{Height: paid.height}.String(), earlierRefundPatience
		for more := true; more; {
			var entries []rest.FeedEntry
			entries, err = c.search(ctx, query, time.Now().Add(-ahead))
			for _, entry := range entries {
				i := slices.IndexFunc(entry.Steps, sameMark)
				if query.Cursor = entry.Cursor; i < 0 || entry.Outcome != ledger.Applied {
					continue
				} else if amount := entry.Steps[i].Amount; amount != cmp.Or(asked.Amount, amount) {
					return none, fmt.Errorf("%w: its reference has already returned %s, in %s", ErrNotRefundable, amount, entry.ID)
				}
				return c.provedRefund(ctx, *entry.ID)
			}
			more = len(entries) >= searchLimitDefault // A long list may have been cut short by its patience.
		}
	}
	return none, cmp.Or(err, ErrNotFresh) // The list ends before the refund.
}

// insist is [Client.Settle] that no liar can end while the honest nodes are away.
func (c *Client) insist(ctx context.Context, transfer ledger.Transfer) (rest.TransferStatus, error) {
	return c.send(ctx, &payment{transfer: transfer, wait: pollWait, insistent: true})
}

// refundable is a finalized sale.
type refundable struct {
	sale   ledger.Sale
	height uint64
	old    bool // Its rules had no refund steps.
}

// findSales fails with [ErrUnknown] unless the transfer is proved, since an earlier call may have refunded it.
func (c *Client) findSales(ctx context.Context, id wire.Hash, payee ledger.Address) (found []refundable, _ error) {
	if err := c.ready(); err != nil {
		return nil, err
	}
	block, err := firstWithBlock(ctx, c, func(ctx context.Context, node Node) (*ledger.Block, error) {
		return c.blockHolding(ctx, node, id)
	})
	if err != nil {
		return nil, fmt.Errorf("%w: no node proves a transfer with that id: %w", ErrUnknown, err)
	}
	for _, sale := range c.salesIn(block, id, payee) {
		found = append(found, refundable{sale, block.Header.Height, !block.Header.Version.HasBundles()})
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("it is not a finalized payment to %s", payee)
	}
	return found, nil
}

// blockHolding takes from a node only where to look.
func (c *Client) blockHolding(ctx context.Context, node Node, id wire.Hash) (*ledger.Block, error) {
	claim, err := node.Transfer(ctx, id, 0)
	if err != nil {
		return nil, err
	} else if claim.Block == nil {
		return nil, errors.New("no block holds it")
	}
	blocks, err := c.runFrom(ctx, node, fmt.Sprintf("from=%d&limit=1", claim.Block.Height))
	if err != nil {
		return nil, err
	} else if len(blocks) == 0 || !slices.Contains(blocks[0].Body.IDs(c.ChainID()), id) {
		return nil, errors.New("it names no finalized block that holds it")
	}
	return &blocks[0], nil
}

// salesIn lists what the transfer with that id paid to a payee, if the block applied it.
func (c *Client) salesIn(block *ledger.Block, id wire.Hash, payee ledger.Address) (sales []ledger.Sale) {
	for i := range block.Body.Transfers {
		t := &block.Body.Transfers[i]
		if t.Payee != payee && t.Bundle == nil || block.Body.Outcomes[i] != ledger.Applied || t.ID(c.ChainID()) != id {
			continue
		}
		for step := range max(1, len(t.Steps())) {
			if sale, err := t.SaleAt(step); err == nil && sale.Payee == payee {
				sales = append(sales, sale)
			}
		}
	}
	return sales
}

func refundReference(payment wire.Hash) ledger.Reference {
	sum := wire.Sum("larchmont/refund/v1", payment[:])
	return ledger.Reference(sum[:])
}
