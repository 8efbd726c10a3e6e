package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// pasts are the ways in which a node's minute-old blocks have passed for fresh.
var pasts = map[string]struct {
	config func(*Config)
	status func(*rest.Status)
}{
	"an age for display": {
		func(c *Config) { c.TrustNodes, c.Now, c.MaxAge = true, time.Now, time.Hour },
		func(s *rest.Status) { s.TimeMs = uint64(time.Now().UnixMilli()) },
	},
	"a node's old time": {trustingOnTime, func(s *rest.Status) { s.TimeMs = uint64(time.Now().Add(-2 * time.Minute).UnixMilli()) }},
}

// tillsGrant lets the seller's key refund 700 a day.
func (c *till) tillsGrant() *ledger.Grant {
	return &ledger.Grant{
		Keys: []ledger.Address{c.seller.Address()}, Threshold: 1, Kinds: ledger.KindsOf(ledger.StepRefund), Limit: 700,
		StartMs: uint64(time.Now().Add(-time.Hour).UnixMilli()), PeriodMs: 24 * 60 * 60 * 1000, Periods: 9,
	}
}

func TestOnlyAFreshBlockSaysNotRefundedOrNotAllowed(t *testing.T) {
	for name, past := range pasts {
		for _, old := range []bool{false, true} {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				chain := newTill(v)
				chain.old, chain.age = old, 2*time.Minute-3*time.Second
				order := RefundOrder{Sale: chain.sale.ID(chain.chainID)}
				if !old {
					order.Grant, order.Owner = chain.tillsGrant(), chain.seller.Address()
				}
				_, err := v.connect(t, past.config, fake{answer: chain.answer, status: past.status}).RefundWith(ctx, chain.seller, order)
				if !errors.Is(err, ErrUnknown) || errors.Is(err, ErrOutsideGrant) || chain.refunded > 0 {
					t.Errorf("by %s, old sale %t: %d went back: %v", name, old, chain.refunded, err)
				}
			})
		}
	}
}

func TestOnlyAFreshBlockSaysUnpaid(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		chain.age = time.Minute
		asks := 0
		node := fake{answer: func(r *http.Request) any {
			if r.URL.Query().Get("cursor") == CursorNow { // A node that is cut off cannot say where now is.
				asks++
				return rest.NewProblem(rest.CodeSyncing, "")
			}
			return chain.answer(r)
		}}
		request := Order{Payee: shop, Amount: 7, Reference: ledger.Reference{1}}.Request(chain.chainID)
		if found, err := v.connect(t, pasts["an age for display"].config, node).PaymentsOf(ctx, request); !errors.Is(err, ErrUnknown) || asks == 0 {
			t.Errorf("%v, %v", found, err)
		}
	})
}

func TestATillReturnsNoStepOfASaleWhoseWholeIsOverItsLimit(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		order := RefundOrder{Sale: chain.sellInTwoSteps(), Grant: chain.tillsGrant(), Owner: chain.seller.Address()}
		row, _ := order.Grant.Row(order.Owner)
		chain.marks[row] = true
		_, err := v.connect(t, trusting, fake{answer: chain.answer}).RefundWith(ctx, chain.seller, order)
		if !errors.Is(err, ErrOutsideGrant) || chain.refunded > 0 {
			t.Errorf("%d went back: %v", chain.refunded, err)
		}
	})
}

func TestAWholeRefundThatStopsHalfWaySaysWhatWentBack(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		c, id := v.connect(t, trusting, fake{answer: chain.answer}), chain.sellInTwoSteps()
		second, _ := chain.sale.SaleAt(1)
		token, _ := c.Sign(ctx, chain.seller, Order{Steps: []ledger.Step{second.Refund(1, refundReference(id))}})
		chain.take(token)
		_, err := c.Refund(ctx, chain.seller, id)
		if !errors.Is(err, ErrUnknown) || errors.Is(err, ErrNotRefundable) || !strings.Contains(err.Error(), "600 of the sale's 1000 has gone back") {
			t.Errorf("%d went back: %v", chain.refunded, err)
		}
	})
}

// A till of release 70e3f0b2 looks only for the plain transfer that it would sign itself, and no rule ties that to the sale.
func TestKnownIssueATillOfAnEarlierReleaseCannotSeeAnOldSalesRefund(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain, id := newOldTill(v)
		if _, err := v.connect(t, trusting, fake{answer: chain.answer}).Refund(ctx, chain.seller, id); err != nil {
			t.Fatal(err)
		}
		var symptom error
		if !slices.ContainsFunc(chain.feed, func(e rest.FeedEntry) bool { return e.Payee == chain.sale.Payer && e.Amount == chain.sale.Amount }) {
			symptom = errors.New("the sale is refunded, and the chain has no plain transfer that says so")
		}
		knownissue.Shows(t, symptom)
	})
}

func TestAClockThatIsSomeSecondsFastOnlyDelaysTheAnswerThatARequestIsUnpaid(t *testing.T) {
	for fast, want := range map[time.Duration]error{15 * time.Second: nil, time.Hour: ErrNotFresh} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newTill(v)
			chain.age = fast
			node := fake{answer: func(r *http.Request) any {
				if r.URL.Query().Get("cursor") == CursorNow { // A trusted node's list would need no block.
					return rest.NewProblem(rest.CodeSyncing, "")
				}
				return chain.answer(r)
			}, status: func(s *rest.Status) { s.TimeMs = uint64(time.Now().Add(-fast).UnixMilli()) }}
			request := Order{Payee: shop, Amount: 7, Reference: ledger.Reference{1}}.Request(chain.chainID)
			if _, err := v.connect(t, trustingOnTime, node).PaymentsOf(ctx, request); !errors.Is(err, want) || ctx.Err() != nil {
				t.Errorf("%v fast: %v", fast, err)
			}
		})
	}
}
