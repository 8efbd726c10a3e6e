package rehearse

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const receiptsChecked = 100

// verifyReceipts does as a wary merchant would, for transfers from all through the
// run: it fetches their receipts, and checks them trusting only the network file.
func (r *run) verifyReceipts(ctx context.Context) {
	verifier, err := receipt.NewVerifier(receipt.Config{Network: r.file})
	if err != nil {
		r.problem("receipts cannot be checked: %v", err)
		return
	}
	samples := r.fetchReceipts(ctx)
	tried, passed := len(samples), 0
	var failure error
	for _, s := range samples {
		// A node that has since lost its disk may no longer have the history.
		asked := s.outcome.Node
		if failure = s.err; failure != nil {
			continue
		}
		switch _, failure = verifier.Verify(ctx, proofSource{run: r, node: asked}, &s.receipt); {
		case errors.Is(failure, receipt.ErrInvalid):
			r.problem("node %d gave a false receipt for %s: %v", asked, s.id, failure)
		case s.receipt.ID.String() != s.id || s.receipt.Block.Hash.String() != s.outcome.Block.Hash:
			r.problem("node %d gave a receipt for %s that differs from its final answer", asked, s.id)
		case failure == nil:
			passed++
		}
	}
	if tried > 0 && passed == 0 {
		r.problem("none of %d receipts could be checked: %v", tried, failure)
	}
	r.say("%d of %d receipts were fetched and verified", passed, tried)
}

// proofSource is a node, as a verifier that has been given a receipt calls on it.
type proofSource struct {
	receipt.Source // Is nil: the other calls are never made.
	run            *run
	node           int
}

func (s proofSource) Eras(ctx context.Context, from uint64) (answer rest.Eras, err error) {
	err = s.run.client.Get(ctx, s.node, fmt.Sprint("/v1/eras?from=", from), &answer)
	return answer, err
}

func (s proofSource) Finality(ctx context.Context, height *uint64) (answer rest.Finality, err error) {
	err = s.run.client.Get(ctx, s.node, fmt.Sprint("/v1/finality?height=", *height), &answer)
	return answer, err
}

type sampledReceipt struct {
	id      string
	outcome *record.Answer
	receipt rest.Receipt
	err     error
}

// fetchReceipts asks for all at once, since each may be a long round trip away.
func (r *run) fetchReceipts(ctx context.Context) (samples []*sampledReceipt) {
	var fetches sync.WaitGroup
	transfers := r.record.Transfers
	for i := 0; i < len(transfers); i += 1 + len(transfers)/receiptsChecked {
		s := &sampledReceipt{id: transfers[i].ID, outcome: transfers[i].Outcome()}
		if s.outcome != nil && s.outcome.Status == "finalized" {
			samples = append(samples, s)
			fetches.Go(func() { s.err = r.client.Get(ctx, s.outcome.Node, "/v1/transfers/"+s.id+"/receipt", &s.receipt) })
		}
	}
	fetches.Wait()
	return samples
}
