package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// runFrom returns consecutive finalized blocks, or none if the node has no more. It checks one
// finalization for them all.
func (c *Client) runFrom(ctx context.Context, node Node, query string) ([]ledger.Block, error) {
	blocks, err := c.chainFrom(ctx, node, query)
	for i := range blocks {
		if blocks[i].CheckBody() != nil {
			return nil, notFinalized(&blocks[i])
		}
	}
	return blocks, err
}

// headersFrom is [Client.runFrom] for a caller who reads no body. The first release cannot leave those out.
func (c *Client) headersFrom(ctx context.Context, node Node, query string) ([]ledger.Block, error) {
	blocks, err := c.chainFrom(ctx, node, query+"&headers=true")
	if hasCode(err, rest.CodeMalformed) {
		return c.chainFrom(ctx, node, query)
	}
	return blocks, err
}

// chainFrom checks the headers of a run.
func (c *Client) chainFrom(ctx context.Context, node Node, query string) ([]ledger.Block, error) {
	data, err := node.fetchFlowing(ctx, "/v1/ledger?"+query)
	if err != nil {
		return nil, err
	}
	var run rest.Run
	if err := wire.Unmarshal(data, &run); err != nil || len(run.Blocks) == 0 {
		return nil, err
	}
	last := run.Blocks[len(run.Blocks)-1].Header
	if !c.trusting {
		if last, err = c.finalHeader(ctx, node, run.Proof); err != nil {
			return nil, err
		}
	}
	want := last.Hash()
	for i := range slices.Backward(run.Blocks) {
		if run.Blocks[i].Header.Hash() != want {
			return nil, notFinalized(&run.Blocks[i])
		}
		want = run.Blocks[i].Header.Parent
	}
	return run.Blocks, nil
}

func notFinalized(block *ledger.Block) error {
	return fmt.Errorf("its block %d is not the finalized one", block.Header.Height)
}

// finalHeader reads an encoded [receipt.BlockProof], and checks it unless the nodes are trusted.
func (c *Client) finalHeader(ctx context.Context, node Node, encoded []byte) (ledger.Header, error) {
	if c.trusting {
		var proof receipt.BlockProof
		err := wire.Unmarshal(encoded, &proof)
		return proof.Block, err
	} else if err := c.verifier.Ready(); err != nil {
		return ledger.Header{}, err
	}
	return c.verifier.VerifyBlock(ctx, node, encoded)
}
