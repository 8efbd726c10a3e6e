package client

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// relaunched returns the vectors' network as launched again an hour ago.
func (v vectors) relaunched() vectors {
	v.Network.Predecessors = []network.Predecessor{{ChainID: v.Network.ChainID()}}
	v.Network.Genesis.TimeMs = uint64(time.Now().Add(-time.Hour).UnixMilli())
	return v
}

func TestARelaunchedChainSaysNoOnlyOfItsOwnTime(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		v = v.relaunched()
		c := v.connect(t, trusting, fake{answer: newTill(v).answer})
		for since, want := range map[time.Time]error{
			{}: ErrBeforeRelaunch, time.Now().Add(-2 * time.Hour): ErrBeforeRelaunch, time.Now().Add(-time.Hour): nil,
		} {
			for _, newest := range []bool{false, true} {
				if _, err := c.Search(ctx, Query{Account: shop, Since: since, Newest: newest}); !errors.Is(err, want) || want != nil && !errors.Is(err, ErrNotWhole) {
					t.Errorf("a search since %s: %v", since, err)
				}
			}
			order := Order{Payee: shop, Amount: 7, Reference: ledger.Reference{1}, Issued: since, Expires: time.Now().Add(-time.Minute)}
			if _, err := c.PaymentsOf(ctx, order.Request(c.ChainID())); !errors.Is(err, want) {
				t.Errorf("the payments of a request of %s: %v", since, err)
			}
			if _, err := c.AwaitPayment(ctx, order.Request(c.ChainID())); errors.Is(err, ErrRequestExpired) != (want == nil) || ctx.Err() != nil {
				t.Errorf("the wait for a request of %s: %v", since, err)
			}
		}
	})
}

// Only the till knows that the order is older than the relaunch. If the date went back for every given reference, none could be paid.
func TestKnownIssueARequestThatIsMadeAgainAfterARelaunchIsCalledUnpaid(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		v = v.relaunched()
		v.Network.Genesis.TimeMs -= ledger.LifetimeMaxMs
		c := v.connect(t, trusting, fake{answer: newTill(v).answer})
		request, err := c.NewRequest(ctx, Order{Payee: shop, Amount: 7, Reference: ledger.Reference{1}, Lifetime: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		var symptom error
		if found, err := c.PaymentsOf(ctx, request); err == nil && len(found) == 0 {
			symptom = errors.New("a reference that the old chain may have paid is called unpaid")
		}
		knownissue.Shows(t, symptom)
	})
}

func TestAPredecessorsReceiptsAndTransfersAreNotCalledFalse(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c := v.relaunched().connect(t, nil, down)
		if _, err := c.Verify(ctx, &v.Valid[0]); err == nil || errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("a receipt: %v", err)
		}
		if _, err := c.Settle(ctx, v.Valid[0].Transfer); !errors.Is(err, ErrUnknown) || !errors.Is(err, ErrBeforeRelaunch) {
			t.Errorf("a transfer: %v", err)
		}
	})
}

func TestPayIsUnknownIfItCannotSignASoundOrder(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c, save := v.connect(t, trusting, down), SaveIn(t.TempDir())
		if _, err := c.Pay(ctx, payer, Order{Payee: shop, Amount: 7}, save); !errors.Is(err, ErrUnknown) {
			t.Errorf("a sound order: %v", err)
		}
		if _, err := c.Pay(ctx, payer, Order{Amount: 7}, save); err == nil || errors.Is(err, ErrUnknown) {
			t.Errorf("an order with no payee: %v", err)
		}
	})
}

func TestAnotherChainsNodeDoesNotMakeAListOfGrantsWhole(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		own := fake{answer: func(r *http.Request) any {
			if r.URL.Path == "/v1/ledger" {
				return chain.answer(r)
			}
			return rest.NewProblem(rest.CodeNotFound, "")
		}}
		if _, err := v.connect(t, trusting, own, saying(rest.Grants{}).with(foreign)).Grants(ctx, shop); !errors.Is(err, ErrNotWhole) {
			t.Errorf("%v", err)
		}
	})
}
