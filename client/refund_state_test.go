package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func trustingOnTime(c *Config) { c.TrustNodes, c.Now = true, time.Now }

// trailing proves, for a second, the state as it is now, and lists the entries that come later.
func (c *till) trailing() fake {
	proof, until := c.answer(httptest.NewRequest(http.MethodGet, "/v1/rows/", nil)), time.Now().Add(time.Second)
	return fake{answer: func(r *http.Request) any {
		if strings.HasPrefix(r.URL.Path, "/v1/rows/") && time.Now().Before(until) {
			if r.URL.Query().Has("min_height") {
				time.Sleep(time.Until(until))
				return c.answer(r)
			}
			return proof
		}
		return c.answer(r)
	}}
}

func TestARefundWaitsForAFreshBlockOnlyIfItsSaleHasHadAnotherMeanwhile(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain, began := newTill(v), time.Now()
		c, id := v.connect(t, trustingOnTime, chain.trailing()), chain.sale.ID(chain.chainID)
		chain.addPlain(chain.seller, payer.Address(), 1, ledger.Applied)
		c.written.Store(2) // That was its own payment.
		if _, err := c.RefundPart(ctx, chain.seller, id, 300, ledger.Reference{1}); err != nil || time.Since(began) > 0 {
			t.Errorf("a part took %s: %v", time.Since(began), err)
		}
		if _, err := c.Refund(ctx, chain.seller, id); err != nil || chain.refunded != 1000 || len(chain.feed) != 3 {
			t.Errorf("%d went back, and %d bundles paid a fee: %v", chain.refunded, len(chain.feed)-1, err)
		}
	})
}

func TestAPaymentThatEndsDuringItsReadDoesNotMakeARefundWait(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain, began := newTill(v), time.Now()
		var c *Client
		c = v.connect(t, trustingOnTime, fake{answer: func(r *http.Request) any {
			if strings.HasPrefix(r.URL.Path, "/v1/accounts/") {
				c.written.Store(2)
			}
			return chain.answer(r)
		}})
		if _, err := c.Refund(ctx, chain.seller, chain.sale.ID(chain.chainID)); err != nil || time.Since(began) > 0 {
			t.Errorf("it took %s: %v", time.Since(began), err)
		}
	})
}

func TestMoneyThatTheProvedBlockLacksCoversARefund(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, began := newTill(v), time.Now()
			chain.balance = 0
			node := chain.trailing()
			if chain.balance = 5000; isListed {
				chain.addPlain(payer, chain.seller.Address(), 5000, ledger.Applied)
			}
			_, err := v.connect(t, trustingOnTime, node).Refund(ctx, chain.seller, chain.sale.ID(chain.chainID))
			if waited := time.Since(began) > 0; err != nil || chain.refunded != 1000 || waited == isListed {
				t.Errorf("listed %t: %d went back in %s: %v", isListed, chain.refunded, time.Since(began), err)
			}
		})
	}
}

func TestALiarThatHidesAPartCostsAWholeRefundOneFee(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		id, old := chain.sale.ID(chain.chainID), chain.trailing()
		liar := fake{answer: func(r *http.Request) any {
			answer := old.answer(r)
			if feed, isFeed := answer.(rest.Feed); isFeed {
				return rest.Feed{Block: feed.Block}
			}
			return answer
		}}
		_, unpaid := v.connect(t, trustingOnTime, fake{answer: chain.answer}).RefundPart(ctx, chain.seller, id, 300, ledger.Reference{1})
		_, err := v.connect(t, trustingOnTime, liar).Refund(ctx, chain.seller, id)
		if unpaid != nil || err != nil || chain.refunded != 1000 || len(chain.feed) != 3 {
			t.Errorf("%d went back in %d bundles: %v, %v", chain.refunded, len(chain.feed), unpaid, err)
		}
	})
}

func TestARepeatFindsItsRefundAtANodeThatHasForgottenTheSaleOrSaysThatItCannot(t *testing.T) {
	for _, hasRefund := range []bool{true, false} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newTill(v)
			id := chain.sale.ID(chain.chainID)
			paid, _ := v.connect(t, trustingOnTime, fake{answer: chain.answer}).Refund(ctx, chain.seller, id)
			pruned := fake{answer: func(r *http.Request) any {
				answer := chain.answer(r)
				if feed, isFeed := answer.(rest.Feed); isFeed {
					if feed.HistoryMissing = (&rest.HistoryGap{BelowHeight: 2}); !hasRefund {
						feed.Transfers = nil
					}
					return feed
				}
				return answer
			}}
			repeat, err := v.connect(t, trustingOnTime, pruned).Refund(ctx, chain.seller, id)
			if hasRefund && repeat.ID != paid.ID || !hasRefund && !errors.Is(err, ErrUnknown) || ctx.Err() != nil || len(chain.feed) != 1 {
				t.Errorf("with the refund (%t): %+v, %v", hasRefund, repeat, err)
			}
		})
	}
}
