package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// receipted is [listed], with each entry's receipt. It lists only the last few, as a node that hides the others would.
func receipted(hidden int, entries ...rest.FeedEntry) fake {
	return fake{answer: func(r *http.Request) any {
		for i, entry := range entries {
			if strings.HasSuffix(r.URL.Path, entry.ID.String()+"/receipt") {
				return rest.Receipt{ID: *entry.ID, Block: rest.BlockRef{Height: uint64(i + 1)}}
			}
		}
		return listed(entries[hidden:]...).answer(r)
	}}
}

func TestARequestThatIsPaidAgainGivesItsFirstPaymentAndNamesTheOthers(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		now := time.Now()
		entries := []rest.FeedEntry{paidAt(now.Add(-time.Hour), 503), paidAt(now, 500), paidAt(now, 499), paidAt(now, 501), paidAt(now, 502)}
		request := Order{Payee: shop, Amount: 500, Reference: invoice, Issued: now}.Request(v.Network.ChainID())
		c := v.connect(t, trusting, receipted(4, entries...), fake{}, late(50*time.Millisecond, receipted(0, entries...)))
		paid, err := c.AwaitPayment(ctx, request)
		if err != nil || paid.Receipt.ID != *entries[1].ID || time.Since(now) > time.Second {
			t.Fatalf("after %s: %+v, %v", time.Since(now), paid, err)
		}
		all, err := c.PaymentsOf(ctx, request)
		var amounts []ledger.Amount
		for _, p := range slices.Concat(paid.Others, all) {
			amounts = append(amounts, p.Amount)
		}
		if err != nil || !slices.Equal(amounts, []ledger.Amount{501, 502, 500, 501, 502}) {
			t.Errorf("the others, and then all: %v, %v", amounts, err)
		}
	})
}

func TestARequestIsCalledPaidOnlyOnProof(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		request := Order{Payee: shop, Amount: 500, Reference: invoice}.Request(v.Network.ChainID())
		liar := receipted(0, paidAt(time.Now(), 500))
		if all, err := v.connect(t, nil, liar, listed()).PaymentsOf(ctx, request); !errors.Is(err, ErrUnknown) || len(all) > 0 {
			t.Errorf("beside a liar: %+v, %v", all, err)
		}
		if _, err := v.connect(t, nil, refusing(rest.CodeSyncing)).PaymentsOf(ctx, request); !hasCode(err, rest.CodeSyncing) {
			t.Errorf("with no node that can tell: %v", err)
		}
	})
}

func TestANodeThatListsNothingDoesNotCutShortTheProofThatARequestIsPaid(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		request := Order{Payee: shop, Amount: 500, Reference: invoice}.Request(v.Network.ChainID())
		honest := receipted(0, paidAt(time.Now(), 500))
		slowToProve := fake{answer: func(r *http.Request) any {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				sleep(r.Context(), 2*paymentsGrace)
			}
			if r.Context().Err() != nil {
				return rest.NewProblem(rest.CodeSyncing, "")
			}
			return honest.answer(r)
		}}
		for name, other := range map[string]fake{"another like it": slowToProve, "one that hides it": listed()} {
			if all, err := v.connect(t, trusting, slowToProve, other).PaymentsOf(ctx, request); err != nil || len(all) != 1 {
				t.Errorf("beside %s: %+v, %v", name, all, err)
			}
		}
	})
}

func TestARequestThatATillMadeWithAFastClockAndNoNodeIsSeenToBePaid(t *testing.T) {
	for _, fast := range []time.Duration{0, 3 * time.Hour} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			request, err := v.connect(t, nil, refusing(rest.CodeBusy)).NewRequest(ctx, Order{Payee: shop, Amount: 500})
			if err != nil {
				t.Fatal(err)
			}
			order, _ := ParseRequest(request, v.Network.ChainID())
			entry := paidAt(time.Now().Add(-fast), 500)
			entry.Reference = order.Reference[:]
			c := v.connect(t, trusting, receipted(0, entry))
			if all, err := c.PaymentsOf(ctx, request); len(all) != 1 {
				t.Errorf("with a clock %v fast, a payer finds %d payments: %v", fast, len(all), err)
			}
			if _, err := c.AwaitPayment(ctx, request); err != nil {
				t.Errorf("with a clock %v fast, the till finds none: %v", fast, err)
			}
		})
	}
}

func TestARequestThatIsMadeAgainWithALifetimeFindsItsPayment(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		paid := paidAt(time.Now().Add(-2*time.Hour), 500)
		node := fake{answer: func(r *http.Request) any {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				return rest.Receipt{ID: *paid.ID, Block: paid.Block}
			}
			return listed(paid).answer(r)
		}}
		for name, asked := range map[string]fake{"with a node": node, "with none": refusing(rest.CodeSyncing), "before the handoff": refusing(rest.CodeNoFinalityYet)} {
			request, err := v.connect(t, trusting, asked).NewRequest(ctx, Order{Payee: shop, Amount: 500, Reference: invoice, Lifetime: time.Minute})
			if all, whyNot := v.connect(t, trusting, node).PaymentsOf(ctx, request); len(all) != 1 {
				t.Errorf("made %s, %s has %d payments: %v", name, request, len(all), errors.Join(err, whyNot))
			}
		}
	})
}
