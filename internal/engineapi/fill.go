package engineapi

import (
	"context"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const pathTransfers = "/engine/v1/transfers"

// A Filler looks up transfers for short blocks.
type Filler interface {
	// Transfers returns those of the transfers that the pool holds, in the order asked.
	Transfers(ctx context.Context, ids []wire.Hash) (Found, error)
}

// Found pairs transfers with their places in the question.
type Found struct {
	Places    []uint32          `ssz-max:"16384"`
	Transfers []ledger.Transfer `ssz-max:"16384"`
}

type idList struct {
	IDs []wire.Hash `ssz-max:"16384"`
}

// Transfers implements [Filler].
func (c *Client) Transfers(ctx context.Context, ids []wire.Hash) (Found, error) {
	return call[Found](ctx, c, pathTransfers, &idList{IDs: ids})
}
