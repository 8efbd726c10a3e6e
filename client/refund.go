package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// refundWindowMs divides the chain's time into windows. Every library must use the same.
	refundWindowMs = 10 * 60 * 1000
	// raiseAfter is how long a refund waits before its fee is suspected.
	raiseAfter = time.Minute
)

var errRefundOver = errors.New("the refund is over")

// Refund returns the whole of a payment to its payer, and answers as [Client.Settle] does, but ends early
// only if every node refuses it. It pays at most once, however often and from however many machines it is called,
// and needs nothing saved.
//
// Within a window of ten minutes every caller signs the same transfer, which expires with the window.
// A caller signs for a window only once it has read every finalized block from the payment up to that
// window, and found no refund there. So an old payment is slow to refund, and needs a node with its
// history. A refund that is declined for lack of funds can be tried again in the next window.
//
// The fee is part of the id, so callers must agree on it too, and they take it from those blocks. It is the
// genesis's least, or the highest fee of a raise in an earlier window: a payment from the signer to itself, with the
// refund's reference. A caller sends one if its refund waits while a node suggests more, within the usual limit.
func (c *Client) Refund(ctx context.Context, signer Signer, id wire.Hash) (status rest.TransferStatus, _ error) {
	if c.network == nil {
		return status, errors.New("a refund needs the network file, which fixes its first fee")
	}
	paid, err := firstWithBlock(ctx, c, func(ctx context.Context, node Node) (Entry, error) {
		return c.findPayment(ctx, node, id, signer.Address())
	})
	if err != nil {
		return status, fmt.Errorf("find the payment: %w", err)
	}
	refund := refundTerms{raised: c.network.Genesis.MinFee, Transfer: ledger.Transfer{
		Payer: paid.Payee, Payee: *paid.Payer, Amount: paid.Amount, Reference: refundReference(id),
	}}
	err = c.FollowBlocks(ctx, paid.Block.Height, func(blocks []ledger.Block) (err error) {
		refunded := false
		for i := 0; i < len(blocks) && !refunded; i++ {
			refund.read(&blocks[i])
			_, refunded = c.applied(&blocks[i], refund.ID(c.ChainID()), refund.Payee)
		}
		// The clock only spares us the windows that are past. Signing for one would be safe.
		if !refunded && int64(refund.ExpiresAtMs) <= time.Now().UnixMilli() {
			return nil
		}
		if refund.Signature, err = signer.Sign(ctx, refund.ID(c.ChainID())); err != nil {
			return fmt.Errorf("sign: %w", err)
		}
		if status, err = c.settleRefund(ctx, signer, refund); err != nil {
			return err
		}
		if status.Reason == rest.ReasonExpired {
			status = rest.TransferStatus{} // The next window's refund may yet apply.
			return nil
		}
		return errRefundOver
	})
	switch {
	case errors.Is(err, errRefundOver):
		return status, nil
	case ctx.Err() != nil && !errors.Is(err, ErrUnknown):
		return status, fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return status, err
}

// refundTerms is the refund of the window that has been read up to.
type refundTerms struct {
	ledger.Transfer
	raised ledger.Amount // The next window's fee, so far.
}

// read must be given every finalized block in turn, from the payment's on.
func (r *refundTerms) read(block *ledger.Block) {
	if endMs := (block.Header.TimeMs + refundWindowMs - 1) / refundWindowMs * refundWindowMs; endMs != r.ExpiresAtMs {
		r.ExpiresAtMs, r.Fee = endMs, r.raised
	}
	for i := range block.Body.Transfers {
		if t := &block.Body.Transfers[i]; t.Payer == r.Payer && t.Payee == r.Payer && t.Reference == r.Reference {
			r.raised = max(r.raised, t.Fee)
		}
	}
}

// settleRefund settles one window's refund, and while that waits tries to raise the next one's fee.
func (c *Client) settleRefund(ctx context.Context, signer Signer, refund refundTerms) (rest.TransferStatus, error) {
	var raising sync.WaitGroup
	defer raising.Wait()
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	raising.Go(func() {
		for raised := false; !raised && sleep(waiting, raiseAfter); {
			var err error
			if raised, err = c.raise(waiting, signer, refund); err != nil && waiting.Err() == nil {
				c.log.Warn("a refund waits, and its fee could not be raised; trying on", "why", err)
			}
		}
	})
	return c.insist(ctx, refund.Transfer)
}

// insist is [Client.Settle] that no liar can end while the honest nodes are away.
func (c *Client) insist(ctx context.Context, transfer ledger.Transfer) (rest.TransferStatus, error) {
	return c.send(ctx, &payment{transfer: transfer, wait: pollWait, insistent: true})
}

// raise reports whether a block has taken one. It is urgent, or one lying node could hold the refund back for ever.
func (c *Client) raise(ctx context.Context, signer Signer, refund refundTerms) (bool, error) {
	order := Order{Payee: refund.Payer, Amount: 1, Reference: refund.Reference, Urgent: true}
	least, suggested, err := c.fees(ctx, order)
	if err != nil {
		return false, err
	}
	if fee, err := order.fee(least, suggested); err != nil || fee <= refund.raised {
		return false, err
	}
	transfer, err := order.sign(ctx, signer, c.ChainID(), least, suggested)
	if err != nil {
		return false, err
	}
	// A node that refuses it may pass it on all the same, so no other is signed until its outcome is proved.
	status, err := c.insist(ctx, transfer)
	for errors.Is(err, ErrUnknown) && sleep(ctx, raiseAfter) {
		status, err = c.insist(ctx, transfer)
	}
	return status.Final && status.Block != nil, err
}

// findPayment takes from a node only where to look.
func (c *Client) findPayment(ctx context.Context, node Node, id wire.Hash, payee ledger.Address) (Entry, error) {
	if err := c.ready(); err != nil {
		return Entry{}, err
	}
	claim, err := node.Transfer(ctx, id, 0)
	if err != nil {
		return Entry{}, err
	}
	if claim.Block == nil {
		return Entry{}, errors.New("no block holds it")
	}
	blocks, err := c.runFrom(ctx, node, fmt.Sprintf("from=%d&limit=1", claim.Block.Height))
	if err != nil {
		return Entry{}, err
	}
	if len(blocks) > 0 {
		if paid, found := c.applied(&blocks[0], id, payee); found {
			return paid, nil
		}
	}
	return Entry{}, fmt.Errorf("it is not a finalized payment to %s", payee)
}

// applied finds the entry by which a block paid a transfer to a payee.
func (c *Client) applied(block *ledger.Block, id wire.Hash, payee ledger.Address) (Entry, bool) {
	entries := Entries(c.ChainID(), block, Cursor{}, func(a ledger.Address) bool { return a == payee })
	at := slices.IndexFunc(entries, func(e Entry) bool {
		return e.ID != nil && *e.ID == id && e.Payee == payee && e.Outcome == ledger.Applied
	})
	if at < 0 {
		return Entry{}, false
	}
	return entries[at], true
}

func refundReference(payment wire.Hash) ledger.Reference {
	sum := wire.Sum("larchmont/refund/v1", payment[:])
	return ledger.Reference(sum[:])
}
