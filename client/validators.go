package client

import (
	"context"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Validators lists everyone between a final deposit and its payout. It is the node's word.
func (n Node) Validators(ctx context.Context) (rest.Validators, error) {
	return get[rest.Validators](ctx, n.long(), "/v1/validators")
}
