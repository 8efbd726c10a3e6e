package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// ErrBeforeRelaunch means that a question reaches back to an earlier chain, of which this one's blocks say nothing.
// It is also [ErrHistoryMissing].
var ErrBeforeRelaunch error = relaunchError{}

type relaunchError struct{}

func (relaunchError) Error() string {
	return "the network was launched again, and only a node of the old chain knows what was paid before"
}

func (relaunchError) Unwrap() error { return ErrHistoryMissing }

// Predecessors returns the chains from which this one was launched again, oldest first. What they paid is in this chain's
// balances, and in none of its blocks. Without a network file it is a trusted node's word.
func (c *Client) Predecessors(ctx context.Context) ([]network.Predecessor, error) {
	if c.network != nil {
		return c.network.Predecessors, nil
	} else if told := c.toldPredecessors.Load(); told != nil {
		return *told, nil
	}
	return first(ctx, c, func(ctx context.Context, node Node) ([]network.Predecessor, error) {
		answer, err := get[struct {
			File struct {
				Predecessors []network.Predecessor `json:"predecessors"`
			} `json:"file"`
		}](ctx, node, "/v1/network")
		if err == nil {
			c.toldPredecessors.Store(&answer.File.Predecessors)
		}
		return answer.File.Predecessors, err
	})
}

// CheckCovers fails with [ErrBeforeRelaunch] if this chain has a predecessor, and began after a time. The zero time is before all.
func (c *Client) CheckCovers(ctx context.Context, since time.Time) error {
	predecessors, err := c.Predecessors(ctx)
	if len(predecessors) == 0 {
		return err
	}
	var oldest ledger.Header
	if c.network != nil {
		oldest.TimeMs = c.network.Genesis.TimeMs
	} else if oldest, err = c.FinalHeader(ctx, 1); errors.Is(err, ErrHistoryMissing) {
		return nil // The nodes say where their history ends, which is later.
	} else if err != nil {
		return err
	}
	if since.UnixMilli() >= int64(oldest.TimeMs) {
		return nil
	}
	began := time.UnixMilli(int64(oldest.TimeMs)).UTC().Format(time.RFC3339Nano)
	return fmt.Errorf("%w; this chain goes back to %s", ErrBeforeRelaunch, began)
}

// checkNotOld fails with [ErrUnknown] if a transfer was signed for a predecessor, which may have paid it.
func (c *Client) checkNotOld(ctx context.Context, t *ledger.Transfer) error {
	predecessors, err := c.Predecessors(ctx)
	for _, old := range predecessors {
		if CheckSigned(old.ChainID, t) == nil {
			return fmt.Errorf("%w: %w; ask one about transfer %s of %s before you pay again (on this chain: %w)",
				ErrUnknown, ErrBeforeRelaunch, t.ID(old.ChainID), old, ledger.ErrBadSignature)
		}
	}
	return err
}
