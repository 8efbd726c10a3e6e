//go:build slow

package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestARefundOutbidsAFloodAndIsStillPaidOnce(t *testing.T) {
	// A flood is the multiple of the least fee that gets in, by the time since the payment.
	steady := func(time.Duration) ledger.Amount { return 4 }
	for name, c := range map[string]struct {
		flood       func(since time.Duration) ledger.Amount
		delay, took time.Duration
		fee         ledger.Amount
	}{
		"control":          {func(time.Duration) ledger.Amount { return 1 }, time.Minute, 15 * time.Second, 1},
		"early":            {steady, time.Minute, 10 * time.Minute, 4},
		"a raise too late": {steady, 535 * time.Second, 12 * time.Minute, 4},
		"late":             {steady, 590 * time.Second, 11 * time.Minute, 4},
		"it rises": {func(since time.Duration) ledger.Amount { return 2 + 3*min(ledger.Amount(since/(9*time.Minute)), 1) },
			time.Minute, 20 * time.Minute, 5},
		// The refund at the least fee is paid after the raise, and those who come later must find it.
		"it ends after the raise": {func(since time.Duration) ledger.Amount { return 4 - 3*min(ledger.Amount(since/(5*time.Minute)), 1) },
			time.Minute, 5 * time.Minute, 1},
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, seller, least := newTicking(v), KeyFromSeed([32]byte{9}), v.Network.Genesis.MinFee
			began := time.Now()
			floor := func() ledger.Amount { return least * c.flood(time.Since(began)) }
			honest := fake{answer: chain.answer, status: func(s *rest.Status) { s.SuggestedFee = floor() }}
			nodes := v.connect(t, trusting, fake{answer: chain.answer}, honest) // The first hides the flood.
			transfer, _ := nodes.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
			paid, _ := nodes.Settle(ctx, transfer)
			chain.mu.Lock()
			chain.floor = floor
			chain.crowd = func(at time.Time) ledger.Amount {
				if fee := c.flood(at.Sub(began)); fee > priceMultipleMax { // A cheaper flood need not show in blocks.
					return (fee - 1) * least
				}
				return 0
			}
			chain.mu.Unlock()

			var callers sync.WaitGroup
			for _, later := range []time.Duration{0, 0, 4 * time.Second, 3 * time.Minute, 11 * time.Minute, 2 * time.Hour} {
				callers.Go(func() {
					time.Sleep(time.Until(began.Add(c.delay + later)))
					ctx, cancel := context.WithTimeout(t.Context(), c.took)
					defer cancel()
					if status, err := nodes.Refund(ctx, seller, paid.ID); err != nil || status.Status != rest.Finalized {
						t.Errorf("%s, %s later: %+v, %v", name, later, status, err)
					}
				})
			}
			callers.Wait()
			if fees := chain.feesPaid(seller.Address(), payer.Address()); !slices.Equal(fees, []ledger.Amount{c.fee * least}) {
				t.Errorf("%s: refunds were paid with the fees %v", name, fees)
			}
			if raises := chain.feesPaid(seller.Address(), seller.Address()); name == "control" && len(raises) > 0 {
				t.Errorf("with no flood, there were raises of %v", raises)
			}
		})
	}
}
