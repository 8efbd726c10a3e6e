package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// sentCallsMax is how many ids one node is asked for at once.
	sentCallsMax = 125
	// sentPatience is how long a node has for a batch's ids, if others have answered for them all.
	sentPatience = 3 * hedgeDelay
	// sentTimeout is how long the asking goes on while no more ids are answered for, unless the caller has a deadline.
	sentTimeout = time.Minute
)

// inquiry is what the nodes have said of the ids of new transfers.
type inquiry struct {
	*Client
	ids                   []wire.Hash
	began                 time.Time
	heard, held           []atomic.Bool
	heardCount, heldCount atomic.Int64
	allHeard              chan struct{} // Closed once some node has answered for each id.
	timeout               *time.Timer
	end                   func()
}

// wereSent reports which of these ids a node already holds a transfer of. No liar can pretend to, since it must show the signature.
// It fails unless some node answers for each, with a status or unknown_transfer. No other refusal says that it was not sent.
func (c *Client) wereSent(ctx context.Context, ids []wire.Hash) ([]atomic.Bool, error) {
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := func() {
		if _, bounded := ctx.Deadline(); !bounded {
			cancel()
		}
	}
	q := inquiry{
		Client: c, ids: ids, began: time.Now(), heard: make([]atomic.Bool, len(ids)), held: make([]atomic.Bool, len(ids)),
		allHeard: make(chan struct{}), timeout: time.AfterFunc(sentTimeout, giveUp), end: cancel,
	}
	defer q.timeout.Stop()
	errs := make([]error, len(c.nodes))
	var asking sync.WaitGroup
	for i := range c.nodes {
		asking.Go(func() {
			if err := q.askNode(calls, i); err != nil {
				errs[i] = c.blame(i, err)
			}
		})
	}
	asking.Wait()
	if ctx.Err() != nil || q.heardCount.Load() < int64(len(ids)) {
		return nil, fmt.Errorf("the nodes have not said whether an equal transfer was sent before: %w", errors.Join(append(errs, ctx.Err())...))
	}
	order := c.order()
	if k := slices.IndexFunc(order, func(i int) bool { return errs[i] == nil }); k > 0 && q.heldCount.Load() < int64(len(ids)) {
		c.prefer(order[k]) // Those before it have had their time.
	}
	return q.held, nil
}

// askNode asks one node for every id. It gives up only once others have answered for them all, and this one has
// failed, or been busy or silent for [hedgeDelay], or had [sentPatience].
func (q *inquiry) askNode(ctx context.Context, index int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lastAnswer atomic.Pointer[time.Time]
	if s := q.survey(ctx, index); s.over() {
		lastAnswer.Store(&q.began)
	} else {
		lastAnswer.Store(&s.began)
	}
	go func() {
		defer cancel()
		select {
		case <-q.allHeard:
		case <-ctx.Done():
		}
		for {
			if left := min(hedgeDelay-time.Since(*lastAnswer.Load()), sentPatience-time.Since(q.began)); left <= 0 || !sleep(ctx, left) {
				return
			}
		}
	}()
	insist := func(try func(Node) error) error {
		err := q.insist(ctx, q.nodes[index], try)
		if err == nil {
			lastAnswer.Store(new(time.Now()))
		}
		return err
	}
	if err := insist(func(Node) error { return q.usable(ctx, index) }); err != nil {
		return err
	}
	var taken atomic.Int64
	var failure atomic.Pointer[error]
	var callers sync.WaitGroup
	for range min(len(q.ids), sentCallsMax) {
		callers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < len(q.ids); i = int(taken.Add(1)) - 1 {
				if err := insist(func(node Node) error { return q.ask(ctx, node, i) }); err != nil {
					failure.Store(&err)
					return
				}
			}
		})
	}
	if callers.Wait(); failure.Load() != nil {
		return *failure.Load()
	}
	return nil
}

// insist repeats a call for as long as some id has no answer, or the node is only busy.
func (q *inquiry) insist(ctx context.Context, node Node, try func(Node) error) error {
	var last error
	for {
		err, needless := try(node), q.allHeard
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return cmp.Or(last, err)
		case hasCode(err, rest.CodeBusy):
			needless = nil
		}
		select {
		case <-time.After(max(retryPause, node.refusals.retryAfter())):
			node, last = node.after(err), err
		case <-needless:
			return err
		case <-ctx.Done():
			return err
		}
	}
}

func (q *inquiry) ask(ctx context.Context, node Node, i int) error {
	id, all := q.ids[i], int64(len(q.ids))
	claim, err := node.Transfer(ctx, id, 0)
	if err != nil && !hasCode(err, rest.CodeUnknownTransfer) {
		return err
	}
	if !q.heard[i].Swap(true) {
		if q.timeout.Reset(sentTimeout); q.heardCount.Add(1) == all {
			close(q.allHeard)
		}
	}
	holds := claim.Transfer != nil && claim.Transfer.ID(q.ChainID()) == id && claim.Transfer.Verify(id)
	if holds && !q.held[i].Swap(true) && q.heldCount.Add(1) == all {
		q.end()
	}
	return nil
}
