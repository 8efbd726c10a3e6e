package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// batching answers each transfer of a batch with what answer gives for it: a status or a problem.
func batching(answer func(ledger.Transfer) any) fake {
	return fake{answer: func(r *http.Request) any {
		var batch rest.Batch
		if r.Method != http.MethodPost || json.NewDecoder(r.Body).Decode(&batch) != nil {
			return rest.NewProblem(rest.CodeNoReceipt, "")
		}
		events := make([]rest.BatchEvent, len(batch.Transfers))
		for i, transfer := range batch.Transfers {
			switch events[i].Index = i; given := answer(transfer).(type) {
			case rest.TransferStatus:
				events[i].Status = &given
			case *rest.Problem:
				events[i].Problem = given
			}
		}
		return events
	}}
}

// holding takes a batch, shows signs of life for a while, and then freezes.
func (v vectors) holding(lively time.Duration) fake {
	taking := batching(func(t ledger.Transfer) any {
		return rest.TransferStatus{ID: t.ID(v.Network.ChainID()), Status: rest.Pending}
	})
	return fake{answer: func(r *http.Request) any {
		events, _ := taking.answer(r).([]rest.BatchEvent)
		stream, w := io.Pipe()
		context.AfterFunc(r.Context(), func() { _ = w.Close() })
		go func() {
			for _, event := range events {
				data, _ := json.Marshal(event)
				_, _ = fmt.Fprintf(w, "data: %s\n\n", data)
			}
			for ; lively > 0 && sleep(r.Context(), time.Second/2); lively -= time.Second / 2 {
				_, _ = io.WriteString(w, ":\n\n")
			}
		}()
		return stream
	}}
}

func (v vectors) provingAll() fake {
	return batching(func(t ledger.Transfer) any {
		for _, r := range v.Valid {
			if r.Transfer.Signature == t.Signature {
				return statusOf(&r)
			}
		}
		return rest.NewProblem(rest.CodeUnfunded, "")
	})
}

// equalRows signs one order many times, with one reference and at one instant of the fake clock.
func (v vectors) equalRows(count int, amount ledger.Amount) []ledger.Transfer {
	rows := make([]ledger.Transfer, count)
	for i := range rows {
		rows[i], _ = SignOffline(context.Background(), &v.Network, payer, Order{Payee: shop, Amount: amount, Reference: ledger.Reference{1}})
	}
	return rows
}

// paid is a node's word that a transfer is finalized.
func (v vectors) paid(t ledger.Transfer) any {
	return rest.TransferStatus{ID: t.ID(v.Network.ChainID()), Status: rest.Finalized, Final: true, Block: &v.Valid[0].Block}
}

// paidAtLength is as long as an answer with a receipt.
func (v vectors) paidAtLength(t ledger.Transfer) any {
	status := statusOf(&v.Valid[0])
	status.ID = t.ID(v.Network.ChainID())
	return status
}

func settleAll(ctx context.Context, t *testing.T, c *Client, transfers ...ledger.Transfer) []Result {
	t.Helper()
	results, calls := make([]Result, len(transfers)), 0
	err := c.SettleAll(ctx, transfers, func(i int, result Result) { results[i], calls = result, calls+1 })
	if err != nil || calls != len(transfers) {
		t.Fatalf("%d results for %d transfers: %v", calls, len(transfers), err)
	}
	return results
}

func TestABatchIsFinalOnlyOnProofAndOneHonestNodeIsEnough(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		liars := []fake{saying([]rest.BatchEvent{{Index: 9}}), saying([]rest.BatchEvent{{}}), saying("nonsense")}
		for _, liar := range v.liars() {
			liars = append(liars, batching(func(ledger.Transfer) any { return liar.answer(nil) }))
		}
		for i, liar := range liars {
			brief, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
			r := settleAll(brief, t, v.connect(t, nil, liar), v.Valid[0].Transfer)[0]
			if cancel(); r.Status.Final || !errors.Is(r.Err, ErrUnknown) {
				t.Errorf("liar %d: %+v", i, r)
			}
		}

		for cost, others := range map[time.Duration][]fake{
			0: liars[:2], hedgeDelay: {{}}, time.Second + hedgeDelay: {v.holding(time.Second)},
			batchHedgeDelay: {v.holding(pollWait)},
		} {
			c, began := v.connect(t, nil, append(slices.Clone(others), v.provingAll())...), time.Now()
			results := settleAll(ctx, t, c, v.Valid[0].Transfer, v.Valid[1].Transfer, v.Valid[2].Transfer)
			for i, r := range results {
				if r.Err != nil || r.Status.Receipt == nil || r.Status.Receipt.Outcome != v.Valid[i].Outcome {
					t.Errorf("transfer %d: %+v", i, r)
				}
			}
			if time.Since(began) != cost {
				t.Errorf("it took %s on the fake clock, and should take %s", time.Since(began), cost)
			}
		}
	})
}

func TestOnlyWhatIsOpenIsSentAgainAndOneEmptyWalletHoldsUpNoOther(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		transfers := make([]ledger.Transfer, batchTransfers+2)
		for i := range transfers {
			transfers[i], _ = SignOffline(ctx, &v.Network, payer, Order{Payee: ledger.Address{1}, Amount: ledger.Amount(i + 1)})
		}
		var sent atomic.Int64
		began := time.Now()
		c := v.connect(t, trusting, batching(func(t ledger.Transfer) any {
			if sent.Add(1); t.Amount == 1 {
				return rest.NewProblem(rest.CodeUnfunded, "")
			} else if t.Amount == 2 && time.Since(began) < batchPause {
				return rest.NewProblem(rest.CodeBusy, "")
			}
			return rest.TransferStatus{
				ID: t.ID(v.Network.ChainID()), Status: rest.Finalized, Final: true, Block: &v.Valid[0].Block,
			}
		}))
		for i, r := range settleAll(ctx, t, c, transfers...) {
			if r.Status.Final != (i > 0) || hasCode(r.Err, rest.CodeUnfunded) != (i == 0) {
				t.Errorf("transfer %d: %+v", i, r)
			}
		}
		transfers[1].Amount++
		if err := c.SettleAll(ctx, transfers[:2], nil); !errors.Is(err, ledger.ErrBadSignature) {
			t.Errorf("an altered transfer: %v", err)
		}
		if sent.Load() != int64(len(transfers))+1 {
			t.Errorf("%d were sent, for %d transfers of which one was told busy", sent.Load(), len(transfers))
		}
	})
}

func TestASupportDeskIsShownOnlyWhatIsTrue(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		r := v.Valid[0]
		desk := func(amount ledger.Amount) fake {
			sent := r.Transfer
			sent.Amount = amount
			return fake{answer: func(request *http.Request) any {
				if request.URL.Path == "/v1/transfers/"+r.ID.String() {
					return rest.TransferStatus{ID: r.ID, Status: rest.Finalized, Final: true, Block: &r.Block, Transfer: &sent}
				}
				return r
			}}
		}
		nodes := []fake{desk(r.Transfer.Amount + 1), desk(r.Transfer.Amount)}
		status, err := v.connect(t, nil, nodes...).Lookup(ctx, r.ID)
		if err != nil || status.Receipt == nil || status.Transfer.Amount != r.Transfer.Amount {
			t.Errorf("by id: %+v, %v", status, err)
		}
	})
}

// pondering shows signs of life for a while, as a node does that has no room yet, and then answers as another does.
func pondering(span time.Duration, then fake) fake {
	return fake{answer: func(r *http.Request) any {
		events, _ := then.answer(r).([]rest.BatchEvent)
		stream, w := io.Pipe()
		context.AfterFunc(r.Context(), func() { _ = w.Close() })
		go func() {
			defer w.Close()
			for left := span; left > 0 && sleep(r.Context(), time.Second/2); left -= time.Second / 2 {
				_, _ = io.WriteString(w, ":\n\n")
			}
			for _, event := range events {
				data, _ := json.Marshal(event)
				_, _ = fmt.Fprintf(w, "data: %s\n\n", data)
			}
		}()
		return stream
	}}
}

func TestALiarsRefusalEndsNoBatchBeforeTheOthersHaveBeenHeard(t *testing.T) {
	for name, waits := range map[string]struct{ liar, honest time.Duration }{
		"both are prompt":                 {},
		"the liar takes its time":         {liar: 3 * time.Second},
		"the honest node has no room yet": {honest: 5 * time.Second},
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			unfunded := batching(func(ledger.Transfer) any { return rest.NewProblem(rest.CodeUnfunded, "") })
			c := v.connect(t, nil, pondering(waits.liar, unfunded), pondering(waits.honest, v.provingAll()))
			if r := settleAll(ctx, t, c, v.Valid[0].Transfer)[0]; r.Status.Status != rest.Finalized {
				t.Errorf("%s: %v", name, r.Err)
			}
		})
	}
}

func TestAFrozenNodeHoldsUpARefusedBatchForTwoSeconds(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		unfunded := batching(func(ledger.Transfer) any { return rest.NewProblem(rest.CodeUnfunded, "") })
		for _, nodes := range [][]fake{{{}, unfunded}, {unfunded, {}}} {
			began := time.Now()
			r := settleAll(ctx, t, v.connect(t, nil, nodes...), v.Valid[0].Transfer)[0]
			if !hasCode(r.Err, rest.CodeUnfunded) || time.Since(began) != refusalPatience {
				t.Errorf("after %s: %v", time.Since(began), r.Err)
			}
		}
	})
}

// A liar that takes a transfer from an empty wallet keeps it open until it expires.
func TestATransferThatStaysOpenHoldsUpNoLaterBatch(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var transfers []ledger.Transfer
		for range batchesMax {
			transfers = slices.Concat(transfers, v.equalRows(batchTransfers-1, 2), v.equalRows(1, 1))
		}
		c := v.connect(t, trusting, batching(func(t ledger.Transfer) any {
			if t.Amount == 1 {
				return rest.TransferStatus{ID: t.ID(v.Network.ChainID()), Status: rest.Pending}
			}
			return rest.TransferStatus{ID: t.ID(v.Network.ChainID()), Status: rest.Finalized, Final: true, Block: &v.Valid[0].Block}
		}))
		results := settleAll(ctx, t, c, append(transfers, v.equalRows(1, 2)...)...)
		if first, last := results[0], results[len(results)-1]; !first.Status.Final || !last.Status.Final {
			t.Errorf("the first transfer has %v, and the last %v", first.Err, last.Err)
		}
	})
}

// The liar takes a whole payroll from an empty wallet, which the honest node refuses.
func TestTransfersThatANodeRefusesHoldUpNoOtherHoweverManyTheyAre(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		funded, _ := SignOffline(t.Context(), &v.Network, payer, Order{Payee: shop, Amount: 2})
		liar := batching(func(t ledger.Transfer) any {
			return rest.TransferStatus{ID: t.ID(v.Network.ChainID()), Status: rest.Pending}
		})
		honest := batching(func(t ledger.Transfer) any {
			if t.Amount == 1 {
				return rest.NewProblem(rest.CodeUnfunded, "")
			}
			return rest.TransferStatus{ID: t.ID(v.Network.ChainID()), Status: rest.Finalized, Final: true, Block: &v.Valid[0].Block}
		})
		c := v.connect(t, trusting, liar, honest)
		ctx, cancel := context.WithTimeout(t.Context(), batchHedgeDelay+time.Second)
		defer cancel()
		results := settleAll(ctx, t, c, append(v.equalRows(batchesMax*batchTransfers, 1), funded)...)
		if last := results[len(results)-1]; !last.Status.Final {
			t.Errorf("the last transfer has %v", last.Err)
		}
	})
}

// Before the handoff, and in a stall, a transfer that is in a block stays open.
func TestTransfersThatAreInABlockHoldUpNoOtherThoughNothingIsFinal(t *testing.T) {
	for said, want := range map[rest.Stage]bool{rest.Included: true, rest.Pending: false} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			last, _ := SignOffline(t.Context(), &v.Network, payer, Order{Payee: shop, Amount: 2})
			c := v.connect(t, trusting, batching(func(t ledger.Transfer) any {
				return rest.TransferStatus{ID: t.ID(v.Network.ChainID()), Status: said, Block: &v.Valid[0].Block}
			}))
			ctx, cancel := context.WithTimeout(t.Context(), batchPause/2)
			defer cancel()
			results := settleAll(ctx, t, c, append(v.equalRows(batchesMax*batchTransfers, 1), last)...)
			r := results[len(results)-1]
			if answered := !errors.Is(r.Err, errSilent); answered != want || !errors.Is(r.Err, ErrUnknown) {
				t.Errorf("behind transfers that are %s, the last has %v", said, r.Err)
			}
		})
	}
}
