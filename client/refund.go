package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// refundWindowMs divides the chain's time into windows. Every library must use the same.
const refundWindowMs = 10 * 60 * 1000

var errRefundOver = errors.New("the refund is over")

// Refund returns the whole of a payment to its payer, and answers as [Client.Settle] does. It pays at
// most once, however often and from however many machines it is called, and needs nothing saved.
//
// Within a window of ten minutes every caller signs the same transfer, which expires with the window.
// A caller signs for a window only once it has read every finalized block from the payment up to that
// window, and found no refund there. So an old payment is slow to refund, and needs a node with its
// history. A refund that is declined for lack of funds can be tried again in the next window.
func (c *Client) Refund(ctx context.Context, signer Signer, id wire.Hash) (status rest.TransferStatus, _ error) {
	if c.network == nil {
		return status, errors.New("a refund needs the network file, which fixes its fee")
	}
	paid, err := first(ctx, c, func(ctx context.Context, node Node) (Entry, error) {
		return c.findPayment(ctx, node, id, signer.Address())
	})
	if err != nil {
		return status, fmt.Errorf("find the payment: %w", err)
	}
	reference := wire.Sum("larchmont/refund/v1", id[:])
	// The fee is part of the id, so it stays the genesis's when the minimum falls. Otherwise two callers on
	// either side of the change would sign different refunds, and both would be paid.
	refund := ledger.Transfer{
		Payer: paid.Payee, Payee: *paid.Payer, Amount: paid.Amount, Fee: c.network.Genesis.MinFee,
		Reference: ledger.Reference(reference[:]),
	}

	err = c.FollowBlocks(ctx, paid.Block.Height, func(blocks []ledger.Block) (err error) {
		refunded := false
		for i := 0; i < len(blocks) && !refunded; i++ {
			refund.ExpiresAtMs = (blocks[i].Header.TimeMs + refundWindowMs - 1) / refundWindowMs * refundWindowMs
			_, refunded = c.applied(&blocks[i], refund.ID(c.ChainID()), refund.Payee)
		}
		// The clock only spares us the windows that are past. Signing for one would be safe.
		if !refunded && int64(refund.ExpiresAtMs) <= time.Now().UnixMilli() {
			return nil
		}
		if refund.Signature, err = signer.Sign(ctx, refund.ID(c.ChainID())); err != nil {
			return fmt.Errorf("sign: %w", err)
		}
		if status, err = c.Settle(ctx, refund); err != nil {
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
