package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// refundWindowMs divides the chain's time into windows. Every library must use the same.
	refundWindowMs = 10 * 60 * 1000
	// raiseAfter is how long a refund waits before its fee is suspected.
	raiseAfter = time.Minute
)

var (
	errRefundOver = errors.New("the refund is over")
	errDeclined   = errors.New("this window's refund was declined")
)

// refundPlainly returns a sale from before version 3 by a plain transfer. No rule of the ledger keeps that from being
// paid twice, so all callers must agree on one, as those of earlier releases do.
//
// Within a window of ten minutes every caller signs the same transfer, which expires with the window.
// A caller signs for a window only once it has read every finalized block from the payment up to that
// window, and found no refund there. So an old payment is slow to refund, and needs a node with its
// history. A decline would use up the window, so the refund is not sent while every node says that the signer cannot
// cover it. A call that finds it declined all the same waits for the next window.
//
// The fee is part of the id, so callers must agree on it too, and they take it from those blocks. It is the
// genesis's least, or the highest fee of a raise in an earlier window: a payment from the signer to itself, with the
// refund's reference. A caller sends one if its refund waits while a node suggests more, as far as blocks bear that out.
func (c *Client) refundPlainly(
	ctx context.Context, signer Signer, paid refundable, reference ledger.Reference,
) (status rest.TransferStatus, err error) {
	refund := refundTerms{raised: c.network.Genesis.MinFee, Transfer: ledger.Transfer{
		Payer: paid.sale.Payee, Payee: paid.sale.Payer, Amount: paid.sale.Amount, Reference: reference,
	}}
	var aheadMs int64 // Of this machine's clock.
	if node, _ := c.Status(ctx); node.TimeMs != 0 {
		aheadMs = max(0, time.Now().UnixMilli()-int64(node.TimeMs))
	}
	err = c.FollowBlocks(ctx, paid.height, func(blocks []ledger.Block) (err error) {
		refunded := false
		for i := 0; i < len(blocks) && !refunded; i++ {
			refund.read(&blocks[i])
			refunded = len(c.salesIn(&blocks[i], refund.ID(c.ChainID()), refund.Payee)) > 0
		}
		// The clock only spares us the windows that are past. Signing for one would be safe, so any node may put it back.
		if !refunded && int64(refund.ExpiresAtMs) <= time.Now().UnixMilli()-aheadMs {
			return nil
		}
		if !refunded {
			if err := c.checkRefund(ctx, refund.Transfer); errors.Is(err, errDeclined) {
				return nil
			} else if err != nil {
				return err
			}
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
	if errors.Is(err, errRefundOver) {
		return status, nil
	}
	return status, err
}

// checkRefund fails if every node gives the same reason not to send a refund. Nothing is proved, so this can only hold it back.
func (c *Client) checkRefund(ctx context.Context, refund ledger.Transfer) error {
	_, err := first(ctx, c, func(ctx context.Context, node Node) (none struct{}, _ error) {
		// The balance comes first, since another caller's refund may be what has emptied it.
		account, unread := node.Account(ctx, refund.Payer, rest.ViewHead)
		known, err := node.Transfer(ctx, refund.ID(c.ChainID()), 0)
		declined := known.Status == rest.Rejected
		if unread == nil && account.Balance < refund.Amount+refund.Fee && (declined || hasCode(err, rest.CodeUnknownTransfer)) {
			return none, rest.NewProblem(rest.CodeUnfunded, uncovered, account.Balance, refund.Amount+refund.Fee)
		} else if declined {
			return none, errDeclined
		}
		return none, nil
	})
	if allSay(func(err error) bool { return hasCode(err, rest.CodeUnfunded) }, err) {
		return errUncovered(err)
	} else if allSay(func(err error) bool { return errors.Is(err, errDeclined) }, err) {
		return errDeclined
	}
	return nil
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

// raise reports whether a block has taken one. It is urgent, or one lying node could hold the refund back for ever.
func (c *Client) raise(ctx context.Context, signer Signer, refund refundTerms) (bool, error) {
	order := Order{Payee: refund.Payer, Amount: 1, Reference: refund.Reference, Urgent: true}
	least, suggested, err := c.provedFees(ctx, order)
	if err != nil {
		return false, err
	}
	if fee, err := order.fee(least, suggested, 1); err != nil || fee <= refund.raised {
		return false, err
	}
	transfer, err := order.sign(ctx, signer, c.ChainID(), least, suggested, c.clock.lead())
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
