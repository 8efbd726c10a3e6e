package engineclient

import (
	"context"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// readTimeout frees a peer to ask another, when this node's engine hangs.
const readTimeout = 2 * time.Second

// Whole returns a block with all of its payload. If that is blinded it asks the engine, and fails while that is down.
func (c *Client) Whole(ctx context.Context, block *beacon.Block) (*beacon.Block, error) {
	if !block.Payload().IsBlinded() {
		return block, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	read, err := c.config.Engine.ReadPayload(ctx, &engineapi.Excerpt{Payload: block.Header.Payload})
	if err != nil {
		return nil, fmt.Errorf("the payload of block %s: %w", block.Header.Ref(), err)
	}
	return block.WithPayload(&read.Block), nil
}
