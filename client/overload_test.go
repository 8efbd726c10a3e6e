package client

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestBusyNodesShareOneCallForEachRetryAfter(t *testing.T) {
	for _, batched := range []bool{false, true} {
		for _, nodes := range []int{1, 4} {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				var calls atomic.Int64
				busy := fake{retryAfter: "2", answer: func(*http.Request) any { calls.Add(1); return rest.NewProblem(rest.CodeBusy, "") }}
				if c, transfer := v.connect(t, nil, slices.Repeat([]fake{busy}, nodes)...), v.Valid[0].Transfer; batched {
					_ = c.SettleAll(ctx, []ledger.Transfer{transfer}, func(int, Result) {})
				} else {
					_, _ = c.Settle(ctx, transfer)
				}
				if got := int(calls.Load()); got < 20 || got > 30+2*nodes {
					t.Errorf("%d nodes had %d calls in a minute", nodes, got)
				}
			})
		}
	}
}

func TestANodeThatAsksForAnHourKeepsUsFromNoOther(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		liar, began := refusing(rest.CodeBusy), time.Now()
		liar.retryAfter = "3600"
		status, err := v.connect(t, nil, liar, saying(statusOf(&v.Valid[0]))).Settle(ctx, v.Valid[0].Transfer)
		if err != nil || !status.Final || time.Since(began) > 0 {
			t.Errorf("%+v after %s: %v", status, time.Since(began), err)
		}
	})
}

func TestInAnOverloadAPaymentStaysWithTheNodeThatTookItUntilThatLetsItGo(t *testing.T) {
	for name, c := range map[string]struct {
		holds time.Duration
		want  time.Duration
	}{"it releases the call": {3 * time.Second, 3 * time.Second}, "it freezes": {time.Hour / 2, pollWait}} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			proved := &v.Valid[0]
			sick := fake{answer: func(r *http.Request) any {
				if r.URL.Query().Has("wait") {
					sleep(r.Context(), c.holds)
				}
				return rest.TransferStatus{ID: proved.ID, Status: rest.Pending}
			}}
			client, began := v.connect(t, nil, sick, saying(statusOf(proved))), time.Now()
			client.nodes[1].refusals.note(rest.NewProblem(rest.CodeBusy, ""))
			if status, err := client.Settle(ctx, proved.Transfer); err != nil || !status.Final || time.Since(began) != c.want {
				t.Errorf("%s: %+v after %s: %v", name, status, time.Since(began), err)
			}
		})
	}
}
