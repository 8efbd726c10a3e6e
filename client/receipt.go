package client

import (
	"context"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Receipt fetches the proof of a transfer's finalized outcome, unchecked.
func (n Node) Receipt(ctx context.Context, id wire.Hash) (rest.Receipt, error) {
	return get[rest.Receipt](ctx, n, fmt.Sprintf("/v1/transfers/%s/receipt", id))
}

// Receipt returns the first receipt for id that the verifier accepts, so no node need be trusted.
// Look at its Outcome: a receipt can also prove that a transfer was declined.
//
//	verifier, err := receipt.FromNetwork(networkFile, c.Era)
func (c *Client) Receipt(ctx context.Context, id wire.Hash, verifier *receipt.Verifier) (proof rest.Receipt, err error) {
	err = c.AnyNode(ctx, func(node Node) (err error) {
		if proof, err = node.Receipt(ctx, id); err != nil {
			return err
		}
		if proof.ID != id {
			return fmt.Errorf("%w: it is for transfer %s", receipt.ErrInvalid, proof.ID)
		}
		return verifier.Verify(ctx, &proof)
	})
	if err != nil {
		return rest.Receipt{}, err
	}
	return proof, nil
}

// Era fetches the proof that closes an era. It is a [receipt.EraSource].
func (c *Client) Era(ctx context.Context, era uint64) (proof []byte, err error) {
	err = c.AnyNode(ctx, func(node Node) error {
		answer, err := get[rest.Era](ctx, node, fmt.Sprint("/v1/eras/", era))
		proof = answer.Proof
		return err
	})
	return proof, err
}
