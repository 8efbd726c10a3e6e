package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// proofPatience is how long a node that is answering has to prove an outcome, once another has said that there is none.
const proofPatience = 3 * answerTimeout

// Lookup returns a transfer's status and its fields. The fields are checked against the id, and the
// status is final only on proof. No node keeps the fields of a transfer that expired.
func (c *Client) Lookup(ctx context.Context, id wire.Hash) (rest.TransferStatus, error) {
	if err := c.renew(ctx); err != nil {
		return rest.TransferStatus{}, err
	}
	l := lookup{Client: c, id: id}
	status, err := l.askAll(ctx, nil)
	open := l.open.Load()
	if err != nil && open != nil && (l.ended.Load() || l.unknown.Load() && int64(open.Transfer.ExpiresAtMs) < time.Now().UnixMilli()) {
		status, err = l.askAll(ctx, open.Transfer) // With the fields, a node that lacks them can prove an expiry.
	}
	if !status.Final && open != nil {
		status, err = *l.open.Load(), nil
	}
	return status, err
}

// lookup is what the nodes have said of one id, short of a proof.
type lookup struct {
	*Client
	id   wire.Hash
	open atomic.Pointer[rest.TransferStatus]
	// Some node has called the transfer final and given no fields, or has not heard of it.
	ended, unknown atomic.Bool
}

// askAll returns the first final status. Any other has no proof, so it ends the calls only when the nodes that are answering
// have finished, and the silent ones have had their time.
func (l *lookup) askAll(ctx context.Context, fields *ledger.Transfer) (rest.TransferStatus, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answering atomic.Int64
	go func() {
		const step = retryPause / 5
		for waited := time.Duration(0); sleep(ctx, step); {
			if l.open.Load() != nil {
				waited += step
			}
			if waited >= proofPatience || waited >= refusalPatience && answering.Load() == 0 {
				cancel()
			}
		}
	}()
	return first(ctx, l.Client, func(ctx context.Context, node Node) (rest.TransferStatus, error) {
		answering.Add(1)
		defer answering.Add(-1)
		return l.ask(ctx, node, fields)
	})
}

func (l *lookup) ask(ctx context.Context, node Node, fields *ledger.Transfer) (none rest.TransferStatus, _ error) {
	claim, err := node.Transfer(ctx, l.id, 0)
	if hasCode(err, rest.CodeUnknownTransfer) && !l.trusting {
		if l.unknown.Store(true); fields != nil { // It is asked to prove this.
			claim, err = rest.TransferStatus{ID: l.id, Status: rest.Rejected, Final: true}, nil
		}
	}
	if err == nil && claim.Final && claim.Transfer == nil {
		l.ended.Store(true)
		claim.Transfer = fields
	}
	switch {
	case err != nil:
		return none, err
	case claim.Transfer == nil:
		return none, fmt.Errorf("it calls the transfer %.20q, and does not hold it", claim.Status)
	case claim.Transfer.ID(l.ChainID()) != l.id || !claim.Transfer.Verify(l.id):
		return none, errors.New("the fields that it gave are not those of that transfer")
	}
	status, err := l.judge(ctx, node, &payment{transfer: *claim.Transfer, id: l.id}, claim)
	if status.Transfer = claim.Transfer; err != nil || status.Final {
		return status, err
	}
	if !l.open.CompareAndSwap(nil, &status) && status.WouldDecline { // To hide that is the lie that gets goods shipped.
		l.open.Store(&status)
	}
	return none, errors.New("it is not final there")
}

const (
	// sentCallsMax is how many ids one node is asked for at once.
	sentCallsMax = 32
	// sentPatience is how long the nodes have for a batch's ids, if one of them needs no longer.
	sentPatience = 3 * hedgeDelay
)

// wereSent reports which of these ids a node already holds a transfer of. No liar can pretend to, since it must show the signature.
func (c *Client) wereSent(ctx context.Context, ids []wire.Hash) []atomic.Bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, held := time.Now(), make([]atomic.Bool, len(ids))
	surveying, stop := context.WithTimeout(ctx, hedgeDelay)
	found, _ := c.candidates(surveying)
	stop()
	var heldCount atomic.Int64
	hold := func(i int) {
		if !held[i].Swap(true) && heldCount.Add(1) == int64(len(ids)) {
			cancel()
		}
	}
	finished := make(chan int, len(found)) // Each node's index, or -1 if it fell silent.
	for _, node := range found {
		go func() {
			if node.answered && c.askForIDs(ctx, c.nodes[node.index], ids, began, hold) {
				finished <- node.index
			} else {
				finished <- -1
			}
		}()
	}
	var prompt []int
	for range found {
		if index := <-finished; index >= 0 {
			prompt = append(prompt, index)
			limit := time.AfterFunc(sentPatience-time.Since(began), cancel)
			defer limit.Stop()
		}
	}
	if len(prompt) > 0 && !slices.Contains(prompt, found[0].index) && heldCount.Load() < int64(len(ids)) {
		c.prefer(prompt[0]) // The silent node has had its time.
	}
	return held
}

// askForIDs calls hold for each that a node shows, and reports whether no answer took it over [hedgeDelay].
func (c *Client) askForIDs(ctx context.Context, node Node, ids []wire.Hash, began time.Time, hold func(int)) bool {
	var taken, answered atomic.Int64
	ask := func(i int, since time.Time) bool {
		ctx, cancel := context.WithDeadline(ctx, since.Add(hedgeDelay))
		defer cancel()
		claim, err := node.Transfer(ctx, ids[i], 0)
		// A large payroll meets the node's limit on calls.
		for len(ids) > 1 && hasCode(err, rest.CodeBusy) && sleep(ctx, max(retryPause, node.refusals.retryAfter())) {
			claim, err = node.Transfer(ctx, ids[i], 0)
		}
		if claim.Transfer != nil && claim.Transfer.ID(c.ChainID()) == ids[i] && claim.Transfer.Verify(ids[i]) {
			hold(i)
		}
		return ctx.Err() == nil
	}
	var callers sync.WaitGroup
	for range min(len(ids), sentCallsMax) {
		callers.Go(func() {
			for since := began; ; since = time.Now() {
				if i := int(taken.Add(1)) - 1; i >= len(ids) || !ask(i, since) {
					return
				}
				answered.Add(1)
			}
		})
	}
	callers.Wait()
	return answered.Load() == int64(len(ids))
}
