package client

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// remembering calls every transfer finalized, too long ago for a receipt to come with that. Each receipt takes a while.
func (v vectors) remembering(away time.Duration, sent func(ledger.Transfer)) fake {
	batches := batching(func(t ledger.Transfer) any { sent(t); return v.paid(t) })
	return fake{answer: func(r *http.Request) any {
		if r.Method == http.MethodPost {
			return batches.answer(r)
		}
		sleep(r.Context(), away)
		for _, receipt := range v.Valid {
			if strings.Contains(r.URL.Path, receipt.ID.String()) {
				return receipt
			}
		}
		return rest.NewProblem(rest.CodeNoReceipt, "")
	}}
}

func TestOldReceiptsAreFetchedTogetherAndNoOtherNodeSpoilsThat(t *testing.T) {
	const away = 3 * time.Second // A node is called silent after two.
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		honest, stalling := v.remembering(away, func(ledger.Transfer) {}), v.remembering(time.Hour, func(ledger.Transfer) {})
		unfunded := batching(func(ledger.Transfer) any { return rest.NewProblem(rest.CodeUnfunded, "") })
		for i, nodes := range [][]fake{{honest}, {unfunded, honest}, {stalling, honest}} {
			began := time.Now()
			for _, r := range settleAll(ctx, t, v.connect(t, nil, nodes...), v.Valid[0].Transfer, v.Valid[1].Transfer, v.Valid[2].Transfer) {
				if r.Status.Receipt == nil || time.Since(began) > hedgeDelay+away {
					t.Errorf("case %d, after %s: %v", i, time.Since(began), r.Err)
				}
			}
		}
	})
}

func TestPaidRowsThatWaitForTheirReceiptsHoldUpNoUnpaidOne(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		var sent atomic.Bool
		c := v.connect(t, nil, v.remembering(time.Hour, func(t ledger.Transfer) { sent.CompareAndSwap(false, t.Amount == 2) }))
		settleAll(within(t, time.Second), t, c, append(v.equalRows(batchesMax*batchTransfers, 1), v.equalRows(1, 2)...)...)
		if !sent.Load() {
			t.Error("the last row was never sent")
		}
	})
}

func TestAVerdictThatIsNeverProvedKeepsNoRefusedRowOpen(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		unfunded := batching(func(ledger.Transfer) any { return rest.NewProblem(rest.CodeUnfunded, "") })
		c := v.connect(t, nil, v.remembering(time.Second, func(ledger.Transfer) {}), unfunded)
		if r := settleAll(ctx, t, c, v.equalRows(1, 1)...)[0]; ctx.Err() != nil {
			t.Errorf("it waited until its time was up: %v", r.Err)
		}
	})
}
