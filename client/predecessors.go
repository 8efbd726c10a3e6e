package client

import (
	"context"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Predecessors returns the chains from which this one was launched again, oldest first. What they paid is in this chain's
// balances, and in none of its blocks. Without a network file it is a trusted node's word.
func (c *Client) Predecessors(ctx context.Context) ([]network.Predecessor, error) {
	if c.network != nil {
		return c.network.Predecessors, nil
	}
	return first(ctx, c, func(ctx context.Context, node Node) ([]network.Predecessor, error) {
		answer, err := get[struct {
			File struct {
				Predecessors []network.Predecessor `json:"predecessors"`
			} `json:"file"`
		}](ctx, node, "/v1/network")
		return answer.File.Predecessors, err
	})
}
