package client

import (
	"context"
	"errors"
	"fmt"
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
