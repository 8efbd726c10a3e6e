package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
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
// has its own refund, and the status is that of the last. If only some are paid, the error is [ErrUnknown], and says how much.
// A sale from before version 3 is slower, since every block after it is searched for a plain refund by an earlier release.
// That takes a clock which is not fast.
// If no node proves the sale, or the signer cannot cover the refund, nothing is sent and the error is [ErrUnknown].
func (c *Client) Refund(ctx context.Context, signer Signer, id wire.Hash) (rest.TransferStatus, error) {
	return c.RefundWith(ctx, signer, RefundOrder{Sale: id})
}

// RefundPart is [Client.Refund] for some of a sale. The ledger pays each reference once for a sale. The error is
// [ErrNotRefundable] if less is left, or if the reference has paid another amount.
// Of a bundle with several steps to the signer it returns the first ones first. It refuses if those have several payers.
func (c *Client) RefundPart(
	ctx context.Context, signer Signer, id wire.Hash, amount ledger.Amount, reference ledger.Reference,
) (rest.TransferStatus, error) {
	if amount == 0 || reference == (ledger.Reference{}) {
		return rest.TransferStatus{}, errPartialRefund
	}
	return c.RefundWith(ctx, signer, RefundOrder{Sale: id, Amount: amount, Reference: reference})
}

var errPartialRefund = errors.New("a partial refund needs an amount of at least 1, and a reference that is not zero")

// RefundOrder is a refund with all its choices.
type RefundOrder struct {
	// Sale is the payment's id. Receipt stands in for it, and serves after the nodes have forgotten the payment.
	Sale    wire.Hash
	Receipt *rest.Receipt
	// Amount and Reference are those of [Client.RefundPart]. With neither, all that is left is returned.
	Amount    ledger.Amount
	Reference ledger.Reference
	// Sponsor is optional. It pays the fee and the deposits, so a seller who holds only the sale can return it.
	Sponsor Signer
	// Grant is for a till, which refunds a sale of Owner's under a grant that needs only the till's key. The error is
	// [ErrOutsideGrant] if the grant is not open, or has too little left. Another till may then still be making the same refund.
	Grant *ledger.Grant
	Owner ledger.Address
}

// RefundWith is [Client.Refund] and [Client.RefundPart], with more choices.
func (c *Client) RefundWith(ctx context.Context, signer Signer, order RefundOrder) (rest.TransferStatus, error) {
	by := refunder{Signer: signer, payer: signer, payee: signer.Address(), grant: order.Grant}
	if order.Sponsor != nil {
		by.payer = order.Sponsor
	}
	if order.Receipt != nil {
		order.Sale = order.Receipt.ID
	}
	switch grant := order.Grant; {
	case c.network == nil:
		return rest.TransferStatus{}, errors.New("a refund needs the network file, which bounds its fee")
	case (order.Amount == 0) != (order.Reference == ledger.Reference{}):
		return rest.TransferStatus{}, errPartialRefund
	case grant == nil:
	case grant.Check() != nil || grant.Threshold > 1 || !slices.Contains(grant.Keys, signer.Address()):
		return rest.TransferStatus{}, fmt.Errorf("%s cannot sign alone under that grant", signer.Address())
	default:
		by.payee = order.Owner
	}
	return c.refund(ctx, by, order)
}

// refunder signs a refund. It is the sale's payee, unless it has a grant.
type refunder struct {
	Signer
	payer Signer // Of the fee.
	payee ledger.Address
	grant *ledger.Grant
}

func (c *Client) refund(ctx context.Context, signer refunder, order RefundOrder) (status rest.TransferStatus, err error) {
	id, amount := order.Sale, order.Amount
	paid, err := c.findSales(ctx, order, signer.payee)
	switch {
	case err != nil:
		return status, fmt.Errorf("find the payment: %w", err)
	case amount != 0 && slices.ContainsFunc(paid.sales, func(s ledger.Sale) bool { return s.Payer != paid.sales[0].Payer }):
		return status, fmt.Errorf("several accounts paid %s in it, so whose part is meant? Refund it whole, or by a step of your own bundle", signer.payee)
	case paid.old:
		status, err = c.plainRefundOf(ctx, paid.sales[0], paid.height, refundReference(id))
	}
	if status.Final && amount != 0 {
		return rest.TransferStatus{}, fmt.Errorf("%w: transfer %s has returned the whole sale", ErrNotRefundable, status.ID)
	} else if !status.Final && err == nil {
		status, err = c.refundEach(ctx, signer, refundAsked{refundable: paid, amount: amount, reference: cmp.Or(order.Reference, refundReference(id))})
	}
	if err != nil && ctx.Err() != nil && !errors.Is(err, ErrUnknown) {
		err = fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return status, err
}

// plainRefundOf returns the status of the transfer by which an earlier release returned an old sale, or none if that is proved
// never to have happened. The ledger does not count such a refund, and would pay a step beside it.
func (c *Client) plainRefundOf(ctx context.Context, sale ledger.Sale, height uint64, reference ledger.Reference) (none rest.TransferStatus, _ error) {
	q := Query{
		Account: sale.Payee, Reference: &reference, Cursor: Cursor{Height: height}.String(),
		Limit: searchLimitMax, Patience: plainRefundPatience,
	}
	end, err := c.freshEnd(ctx, newQuestion())
	for err == nil {
		var entries []rest.FeedEntry
		entries, err = c.searchFresh(ctx, q, end)
		for _, e := range entries {
			if q.Cursor = e.Cursor; e.Outcome == ledger.Applied && *e.Payer == sale.Payee && e.Payee == sale.Payer && e.Amount == sale.Amount {
				return c.provedRefund(ctx, *e.ID)
			}
		}
		if err == nil && len(entries) < q.Limit {
			return none, nil
		}
	}
	return none, fmt.Errorf("%w: an earlier release may have refunded the sale: %w", ErrUnknown, err)
}

// provedRefund returns the final status of a refund that a search has found.
func (c *Client) provedRefund(ctx context.Context, id wire.Hash) (rest.TransferStatus, error) {
	status, err := c.Lookup(ctx, id)
	if status.Transfer = nil; err != nil || !status.Final {
		return rest.TransferStatus{}, errors.Join(fmt.Errorf("%w: no node proves refund %s", ErrUnknown, id), err)
	}
	return status, nil
}

// refundEach sends one bundle for a part, and for the whole one for each step. It fails with [ErrNotRefundable] or [ErrOutsideGrant]
// only while no step has been returned, since a caller may then refund in some other way.
func (c *Client) refundEach(ctx context.Context, signer refunder, asked refundAsked) (last rest.TransferStatus, refusal error) {
	if asked.amount != 0 {
		return c.refundByStep(ctx, signer, asked)
	}
	sales, sold, returned := asked.sales, asked.sold(), ledger.Amount(0)
	for i := range sales {
		asked.sales, asked.later = sales[i:i+1], sales[i+1:]
		switch status, err := c.refundByStep(ctx, signer, asked); {
		case err == nil:
			last, refusal = status, nil
		case errors.Is(err, errNothingLeft):
			if !last.Final {
				refusal = err
			}
		case !last.Final:
			return status, err
		default:
			if errors.Is(err, ErrNotRefundable) || errors.Is(err, ErrOutsideGrant) {
				err = errors.New(err.Error())
			}
			return status, fmt.Errorf("%w: %s of the sale's %s has gone back, the last of it in %s. As for the rest: %w", ErrUnknown, returned, sold, last.ID, err)
		}
		returned += sales[i].Amount
	}
	return last, refusal
}

// refundByStep may sign as often as it likes, since the ledger pays a reference once and never lets refunds pass their
// sale. But a bundle that is declined costs its fee, so it first reads whether this one would be.
//
// To try by an old block can only cost a fee. So the first try waits for no fresh block, and a fast clock may be put back
// to the nodes'. But a grant may have been opened since, or its limit renewed, so only a fresh block refuses.
func (c *Client) refundByStep(ctx context.Context, signer refunder, asked refundAsked) (status rest.TransferStatus, _ error) {
	var urgent, wasUsed bool
	var ahead time.Duration
	var rejections, heightMin uint64
	for why, tries := error(nil), 0; tries == 0 || sleep(ctx, retryPause); tries++ {
		if errors.Is(why, ErrNotFresh) || ahead > 0 {
			ahead = c.fastBy(ctx)
		}
		if why != nil {
			c.log.Warn("a refund waits; trying on", "why", why)
		}
		state, isRead := refundState{}, false
		if tries == 0 {
			state, isRead = c.readRecentRefundState(ctx, signer, asked)
		}
		if !isRead {
			state, why = c.readRefundState(ctx, signer, asked, ahead)
		}
		if why != nil || state.at.Height < heightMin {
			continue
		} else if left := state.leftInAll(); state.used && asked.amount == 0 && left > 0 {
			if wasUsed { // The first read's sum may have been from just before a whole refund.
				return status, fmt.Errorf("%w: some key has used the whole refund's reference for a part; return the other %s with one of your own", ErrNotRefundable, left)
			}
			wasUsed, heightMin = true, state.usedAt
			continue
		} else if state.used {
			if status, why = c.earlierRefund(ctx, asked, ahead); why == nil || errors.Is(why, ErrNotRefundable) {
				return status, why
			} else if errors.Is(why, ErrHistoryMissing) {
				return status, fmt.Errorf("%w: its reference has been paid, but only an archive can say when and how much: %w", ErrUnknown, why)
			}
			continue
		}
		order := Order{Reference: asked.reference, Urgent: urgent}
		if order.Steps, why = state.steps(signer, asked); why != nil {
			return status, cmp.Or(state.verdict, errNoVerdict(why, ahead))
		}
		var least, suggested ledger.Amount
		if least, suggested, why = c.provedFees(ctx, order); why != nil {
			continue
		}
		// Callers who come at the same time sign the same bundle, and so pay one fee between them.
		expiresAtMs := (max(state.at.TimeMs, uint64(time.Now().Add(-ahead).UnixMilli()))/refundWindowMs+2)*refundWindowMs + rejections
		bundle, err := c.signRefund(ctx, signer, order, least, suggested, expiresAtMs, state)
		if isRead && hasCode(err, rest.CodeUnfunded) {
			continue // Money may have come since.
		} else if err != nil {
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
	ctx context.Context, signer refunder, order Order, least, suggested ledger.Amount, expiresAtMs uint64, state refundState,
) (bundle ledger.Transfer, err error) {
	bundle = order.unsigned(signer.payer)
	bundle.ExpiresAtMs = expiresAtMs
	if bundle.Fee, err = order.fee(least, suggested, bundle.Weight()); err != nil {
		return bundle, err
	}
	for account, balance := range state.balances {
		if _, cost := bundle.Moved(account, ledger.Applied); balance < cost {
			return bundle, fmt.Errorf("%s: %w", account, errUncovered(rest.NewProblem(rest.CodeUnfunded, uncovered, balance, cost)))
		}
	}
	if bundle, err = Cosign(ctx, c.ChainID(), signer, bundle); err != nil || signer.payer.Address() == signer.Address() {
		return bundle, err
	}
	return Cosign(ctx, c.ChainID(), signer.payer, bundle)
}

const uncovered = "the account holds %s, and needs %s with the fee"

func errUncovered(why error) error {
	return fmt.Errorf("%w: fund the account, and ask for the refund again: %w", ErrUnknown, why)
}

// earlierRefund finds the bundle that has used a refund's reference. One of ours carries that reference itself, which an
// index finds at once. Another program's may carry any, so failing that all of the account's entries are read.
// Nodes that have forgotten the sale may still have the refund, and are then asked for the newest first.
func (c *Client) earlierRefund(ctx context.Context, asked refundAsked, ahead time.Duration) (none rest.TransferStatus, err error) {
	sameMark := func(step ledger.Step) bool { return asked.isOfSale(step) && step.Reference == asked.reference }
	for _, query := range []Query{{Reference: &asked.reference}, {Limit: searchLimitMax}, {Reference: &asked.reference, Newest: true}} {
		if query.Account, query.Patience = asked.sales[0].Payee, earlierRefundPatience; !query.Newest {
			query.Cursor = Cursor{Height: asked.height}.String()
		} else if !errors.Is(err, ErrHistoryMissing) {
			break
		}
		for more := true; more; {
			var entries []rest.FeedEntry
			var end ledger.Header
			if end, err = readWithin(ctx, c, time.Now().Add(-ahead), 0, c.readEnd); err == nil { // It says only what it finds.
				entries, err = c.searchTo(ctx, query, end)
			}
			for _, entry := range entries {
				if query.Cursor = entry.Cursor; !slices.ContainsFunc(entry.Steps, sameMark) || entry.Outcome != ledger.Applied {
					continue
				} else if amount := sumOf(entry.Steps, sameMark); amount != cmp.Or(asked.amount, amount) {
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
	sales  []ledger.Sale // Its steps to one payee.
	height uint64
	old    bool // Its rules had no refund steps.
}

// refundAsked is one bundle's refund. With no amount it is for all that is left.
type refundAsked struct {
	refundable
	amount    ledger.Amount
	reference ledger.Reference
	later     []ledger.Sale // The steps that the same whole refund will return next, in bundles of their own.
}

func (r refundAsked) sold() (sum ledger.Amount) {
	for _, sale := range r.sales {
		sum += sale.Amount
	}
	return sum
}

// rows returns [ledger.Step.RefundRows] for each of the sale's steps.
func (r refundAsked) rows() (totals, marks []ledger.Row) {
	for _, sale := range r.sales {
		step := sale.Refund(0, r.reference)
		total, mark := step.RefundRows()
		totals, marks = append(totals, total), append(marks, mark)
	}
	return totals, marks
}

// isOfSale reports whether a step refunds the same sale, under any reference.
func (r refundAsked) isOfSale(step ledger.Step) bool {
	return step.Kind == ledger.StepRefund && slices.ContainsFunc(r.sales, func(s ledger.Sale) bool {
		return s.Step == step.SaleStep && slices.Equal(s.Transfer.Terms(), step.Sale)
	})
}

// findSales fails with [ErrUnknown] unless the transfer is proved, since an earlier call may have refunded it.
func (c *Client) findSales(ctx context.Context, order RefundOrder, payee ledger.Address) (found refundable, _ error) {
	if err := c.ready(); err != nil {
		return found, err
	}
	block, err := c.proveSale(ctx, order)
	if err != nil {
		return found, err
	}
	found = refundable{c.salesIn(block, order.Sale, payee), block.Header.Height, !block.Header.Version.HasBundles()}
	if len(found.sales) == 0 {
		return found, fmt.Errorf("it is not a finalized payment to %s", payee)
	}
	return found, nil
}

// proveSale returns the sale's block. From a receipt, that has no other transfer. A client that trusts its nodes can check
// no receipt, and takes only the id from it.
func (c *Client) proveSale(ctx context.Context, order RefundOrder) (*ledger.Block, error) {
	if order.Receipt == nil || c.verifier == nil {
		block, err := firstWithBlock(ctx, c, func(ctx context.Context, node Node) (*ledger.Block, error) {
			return c.blockHolding(ctx, node, order.Sale)
		})
		if err != nil {
			return nil, fmt.Errorf("%w: no node proves a transfer with that id; an old one takes an archive, or its receipt and a client that does not trust its nodes: %w", ErrUnknown, err)
		}
		return block, nil
	}
	proved, err := c.Verify(ctx, order.Receipt)
	if err != nil {
		return nil, fmt.Errorf("%w: the receipt does not prove the sale: %w", ErrUnknown, err)
	}
	var proof receipt.Proof
	err = wire.Unmarshal(proved.Proof, &proof)
	block := &ledger.Block{Header: proof.BlockProof.Block}
	if proved.Outcome == rest.Applied {
		block.Body.Transfers, block.Body.Outcomes = []ledger.Transfer{proved.Transfer}, []ledger.Outcome{ledger.Applied}
	}
	return block, err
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
