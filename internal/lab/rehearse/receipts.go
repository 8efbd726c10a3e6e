package rehearse

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/check/receipts"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// receiptTries, a second apart, outlast a node that is busy, or a moment behind a change of era.
const receiptTries = 5

// verifyReceipts does as a wary merchant would, for transfers from all through the run: it asks the node
// that gave the final answer for a receipt, and checks that trusting only the network file.
func (r *run) verifyReceipts(ctx context.Context) {
	verifier, err := receipts.NewVerifier(r.chainID[:], r.fileText)
	if err != nil {
		r.problem("receipts cannot be checked: %v", err)
		return
	}
	samples := r.merchants.Samples()
	var passed atomic.Int64
	var checks sync.WaitGroup
	for _, t := range samples {
		// All at once, since each may be a long round trip away.
		checks.Go(func() {
			node := r.prover(t)
			err := r.verifyReceipt(ctx, verifier, node, t)
			for try := 1; try < receiptTries && mayPassLater(err) && await.Sleep(ctx, time.Second); try++ {
				err = r.verifyReceipt(ctx, verifier, node, t)
			}
			switch {
			case err == nil:
				passed.Add(1)
			case errors.Is(err, receipts.ErrFalse):
				r.problem("node %d gave a false receipt for %s: %v", node, t.ID, err)
			case r.hasPruned(node, t.Outcome()) && errors.Is(err, observe.ErrUnknownTransfer):
			case r.mayHaveLostHistory(node, err):
				r.noteNoReceipt(node)
			default:
				r.problem("node %d could not prove its final answer about %s: %v", node, t.ID, err)
			}
		})
	}
	checks.Wait()
	if len(samples) > 0 && passed.Load() == 0 {
		r.problem("none of %d receipts could be checked", len(samples))
	}
	r.say("%d of %d receipts were fetched and verified", passed.Load(), len(samples))
}

// noteNoReceipt leaves it to the checker whether a node did lose its history. Only the node's own host knows that.
func (r *run) noteNoReceipt(node int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if host := &r.record.Hosts[0]; !slices.Contains(host.NoReceiptFrom, node) {
		host.NoReceiptFrom = append(host.NoReceiptFrom, node)
	}
}

// prover is the node that gave a transfer's final answer, unless that may have pruned the blocks which the
// receipt rests on. Then it is the archive. A proof of expiry rests on all the hour before the expiry.
func (r *run) prover(t *record.Transfer) int {
	answer, neededFrom := t.Outcome(), time.UnixMilli(t.ArrivalMs)
	if provedAs(answer) == "expired" {
		neededFrom = time.UnixMilli(t.ExpiresAtMs).Add(-time.Hour)
	}
	if r.prunes(answer.Node) && time.Since(neededFrom) > r.plan.Network.History.Duration-time.Minute {
		return r.plan.Upgraded()[0]
	}
	return answer.Node
}

func mayPassLater(err error) bool { return err != nil && !errors.Is(err, receipts.ErrFalse) }

// provedAs is what a receipt must say of a transfer that had this final answer.
func provedAs(a *record.Answer) string {
	switch {
	case a.Status == "finalized":
		return "applied"
	case a.Reason == "expired":
		return "expired"
	default:
		return "declined"
	}
}

func (r *run) verifyReceipt(ctx context.Context, verifier *receipts.Verifier, from int, t *record.Transfer) error {
	answer := t.Outcome()
	node := func(path string, into any) error { return r.client.Get(ctx, from, path, into) }
	path, expired := "/v1/transfers/"+t.ID+"/receipt", provedAs(answer) == "expired"
	if expired { // No block holds it, so the node must be given it.
		text, _ := json.Marshal(receipts.SignedOf(t)) // No field of it can fail to encode.
		path += "?transfer=" + url.QueryEscape(string(text))
	}
	var receipt receipts.Receipt
	if err := node(path, &receipt); err != nil {
		return err
	}
	if hex.EncodeToString(receipt.ID) != t.ID || receipt.Outcome != provedAs(answer) ||
		!expired && hex.EncodeToString(receipt.Block.Hash) != answer.Block.Hash {
		return fmt.Errorf("%w: it differs from the node's final answer", receipts.ErrFalse)
	}
	return verifier.Verify(node, &receipt)
}

// hasPruned reports whether an answer's block has left the node's window of history. An id alone says nothing
// of a transfer's age, so the node then cannot tell it from one that never was.
func (r *run) hasPruned(node int, answer *record.Answer) bool {
	return r.prunes(node) && answer.Block.Hash != "" &&
		time.Since(time.UnixMilli(answer.Block.TimeMs)) > r.plan.Network.History.Duration
}

// mayHaveLostHistory is true of a node that gave no receipt if a fault took its chain data. A node that a
// fault only held back may have caught up by a snapshot, so it is true of that if it says that it lacks the history.
func (r *run) mayHaveLostHistory(node int, err error) bool {
	for i, f := range r.plan.Faults {
		if !r.plan.MayStrike(i, node) || f.Action == scenario.Strangers || f.Action.Pays() {
			continue
		}
		if f.Action == scenario.Wipe || f.Action == scenario.Restore || f.Action == scenario.Corrupt ||
			errors.Is(err, observe.ErrNoHistory) {
			return true
		}
	}
	return false
}
