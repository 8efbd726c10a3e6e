package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// feeProofTimeout allows for two calls: the eras, and the newest finalization.
	feeProofTimeout = 2 * hedgeDelay
	// A node that does not prove its lower fee is left alone for this many times as long as it took. So a liar
	// wastes a twentieth of a payer's time at most, and an honest node that spoke a moment early is soon asked again.
	feeProofRest = 20
)

// Fees returns the network's least fee, and the fee that [Client.Sign] would give a plain transfer.
func (c *Client) Fees(ctx context.Context) (least, suggested ledger.Amount, err error) {
	if err = c.renew(ctx); err != nil {
		return 0, 0, err
	}
	if least, suggested, err = c.fees(ctx, Order{}); err == nil {
		suggested, err = Order{}.fee(least, suggested, 1)
	}
	return least, suggested, err
}

// fees returns the network's least fee, and the suggestion that the order goes by.
func (c *Client) fees(ctx context.Context, order Order) (least, suggested ledger.Amount, _ error) {
	found, err := c.candidates(ctx)
	// The quickest node may be a liar, so the others get longer to answer if that could change the fee.
	cheapest := func(node candidate) bool { return node.answered && node.status.SuggestedFee <= c.feeFloor() }
	if order.Fee == 0 && c.verifier != nil && (order.Urgent || !slices.ContainsFunc(found, cheapest)) {
		found, err = c.allCandidates(ctx)
	}
	if found = slices.DeleteFunc(found, func(node candidate) bool { return !node.answered }); len(found) == 0 {
		return 0, 0, err
	}
	least, suggested = found[0].status.MinFee, found[0].status.SuggestedFee
	for _, node := range found {
		if least = min(least, node.status.MinFee); order.Urgent {
			suggested = max(suggested, node.status.SuggestedFee)
		} else {
			suggested = min(suggested, node.status.SuggestedFee)
		}
	}
	switch {
	case c.verifier != nil:
		if order.Fee < c.verifier.MinFee() && c.feeMayFall() {
			if c.proveLowerFee(ctx, order.Fee != 0); c.feeMayFall() {
				c.prefer(found[0].index) // The silent nodes have had their time.
			}
		}
		least = c.verifier.MinFee()
	case c.network != nil:
		least = max(c.feeFloor(), min(least, c.network.Genesis.MinFee))
	}
	return least, suggested, nil
}

// feeFloor is the lowest that the network's least fee can have become. Only validators lower it.
func (c *Client) feeFloor() ledger.Amount {
	if c.network.Beacon() == nil && !c.trusting {
		return c.network.Genesis.MinFee
	}
	return ledger.NewestVersion.MinFee(c.network.Genesis.MinFee)
}

// feeMayFall reports whether the least fee could be lower than the verifier has proof of.
func (c *Client) feeMayFall() bool { return c.verifier.MinFee() > c.feeFloor() }

// proveLowerFee takes no node's word, that the minimum has fallen or that it has not. It asks each node that says so,
// as its status comes, until one proves it. If the proof is needed, since the payer's own fee would be refused without
// it, every such node gets all the time it takes.
func (c *Client) proveLowerFee(ctx context.Context, needed bool) {
	within := func(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
		if needed {
			return context.WithCancel(ctx)
		}
		return context.WithTimeout(ctx, limit)
	}
	calls, cancel := within(ctx, hedgeDelay+feeProofTimeout)
	defer cancel()
	var due []time.Time
	select {
	case due = <-c.feeProofsDue:
		defer func() { c.feeProofsDue <- due }()
	case <-calls.Done():
		return
	}
	var asking sync.WaitGroup
	for i, node := range c.nodes {
		if !needed && time.Now().Before(due[i]) {
			continue
		}
		asking.Go(func() {
			if status, ok := c.timelyStatus(calls, i); !ok || status.MinFee >= c.verifier.MinFee() {
				return
			}
			call, end := within(calls, feeProofTimeout)
			defer end()
			began := time.Now()
			if _ = c.verifier.CatchUp(call, node); !c.feeMayFall() {
				cancel()
			} else if ctx.Err() == nil {
				due[i] = began.Add(feeProofRest * time.Since(began))
			}
		})
	}
	asking.Wait()
}
