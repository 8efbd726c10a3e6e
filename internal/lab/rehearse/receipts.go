package rehearse

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const receiptsChecked = 100

// verifyReceipts does as a wary merchant would, for transfers from all through the
// run: it fetches their receipts, and checks them trusting only the network file.
func (r *run) verifyReceipts(ctx context.Context) {
	var asked int
	verifier, err := receipt.FromNetwork(r.file, func(ctx context.Context, era uint64) ([]byte, error) {
		var answer rest.Era
		err := r.client.Get(ctx, asked, fmt.Sprint("/v1/eras/", era), &answer)
		return answer.Proof, err
	})
	if err != nil {
		r.problem("receipts cannot be checked: %v", err)
		return
	}
	var tried, passed int
	var failure error
	transfers := r.record.Transfers
	for i := 0; i < len(transfers); i += 1 + len(transfers)/receiptsChecked {
		outcome := transfers[i].Outcome()
		if outcome == nil || outcome.Status != "finalized" {
			continue
		}
		tried++
		asked = outcome.Node
		var got rest.Receipt
		// A node that has since lost its disk may no longer have the history.
		if failure = r.client.Get(ctx, asked, "/v1/transfers/"+transfers[i].ID+"/receipt", &got); failure != nil {
			continue
		}
		switch failure = verifier.Verify(ctx, &got); {
		case errors.Is(failure, receipt.ErrInvalid):
			r.problem("node %d gave a false receipt for %s: %v", asked, transfers[i].ID, failure)
		case got.ID.String() != transfers[i].ID || got.Block.Hash.String() != outcome.Block.Hash:
			r.problem("node %d gave a receipt for %s that differs from its final answer", asked, transfers[i].ID)
		case failure == nil:
			passed++
		}
	}
	if tried > 0 && passed == 0 {
		r.problem("none of %d receipts could be checked: %v", tried, failure)
	}
	r.say("%d of %d receipts were fetched and verified", passed, tried)
}
