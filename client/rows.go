package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Each of these reads is of a fresh finalized block, which it returns too, and is proved unless the nodes are trusted.

// Hold says whether a hold is open.
func (c *Client) Hold(ctx context.Context, hold ledger.Hold) (rest.HoldStatus, error) {
	read, err := c.readRow(ctx, hold.Row())
	return rest.HoldStatus{Hold: hold, Open: read.leaf.Held(hold.Row()) > 0, Block: read.at}, err
}

// Refunded returns how much of a sale has been given back.
func (c *Client) Refunded(ctx context.Context, sale ledger.Sale) (ledger.Amount, rest.BlockRef, error) {
	step := sale.Refund(0, ledger.Reference{})
	total, _ := step.RefundRows()
	read, err := c.readRow(ctx, total)
	return read.leaf.Held(total), read.at, err
}

// FeedCount returns how many entries an account's feed has had, from the bundle with its [ledger.StepCount] on, or zero if
// there was none. So between two blocks it has as many as their counts differ by, and a list of that many is whole.
func (c *Client) FeedCount(ctx context.Context, account ledger.Address) (uint64, rest.BlockRef, error) {
	read, err := c.readRow(ctx, account.Row())
	return read.leaf.Count(account).Entries(), read.at, err
}

type rowRead struct {
	leaf receipt.Leaf
	at   rest.BlockRef
}

func (c *Client) readRow(ctx context.Context, row ledger.Row) (rowRead, error) {
	return readToShow(ctx, c, func(ctx context.Context, node Node) (rowRead, uint64, error) {
		read, err := c.readRowAt(ctx, node, row, "")
		return read, read.at.TimeMs, err
	})
}

// readRowAt may give an old block, but none from before this client's last payment.
func (c *Client) readRowAt(ctx context.Context, node Node, row ledger.Row, query string) (read rowRead, _ error) {
	written := c.written.Load()
	proof, err := getAged[rest.BalanceProof](ctx, c, node, fmt.Sprintf("/v1/rows/%s/proof", wire.Hash(row)), query)
	if err == nil && c.trusting {
		read.leaf, read.at, err = receipt.OpenRow(row, &proof)
	} else if err == nil {
		read.leaf, read.at, err = c.verifier.VerifyRow(ctx, node, row, &proof)
	}
	if node.own == nil {
		return read, err // The caller makes up for what the block lacks.
	}
	return read, cmp.Or(err, checkWritten(read.at, written))
}

// checkWritten refuses an answer that a node should have held back. Its status does not show that, since a proof may trail it.
// written is from before the read was sent, or a busy till's payments would stay ahead of every answer.
func checkWritten(at rest.BlockRef, written uint64) error {
	if at.Height < written {
		return errBehind
	}
	return nil
}
