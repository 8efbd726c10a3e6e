package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// The vectors' minimum has fallen from 25 to 3.
func fallen(s *rest.Status)   { s.MinFee, s.SuggestedFee = 3, 3 }
func unfallen(s *rest.Status) { s.MinFee, s.SuggestedFee = 25, 25 }

func (v vectors) proving() fake {
	return fake{status: fallen, answer: func(r *http.Request) any {
		time.Sleep(10 * time.Millisecond)
		return v.Node[r.URL.RequestURI()]
	}}
}

var stalling = fake{status: fallen, answer: func(r *http.Request) any { <-r.Context().Done(); return nil }}

func checkFee(ctx context.Context, t *testing.T, c *Client, asked, want ledger.Amount) {
	t.Helper()
	if transfer, err := c.Sign(ctx, payer, Order{Payee: shop, Amount: 1, Fee: asked}); err != nil || transfer.Fee != want {
		t.Errorf("a fee of %s, want %s: %v", transfer.Fee, want, err)
	}
}

func TestANewClientPaysAMinimumThatHasFallen(t *testing.T) {
	honest := readVectors(t).proving()
	far := honest.with(func(s *rest.Status) { time.Sleep(400 * time.Millisecond); fallen(s) })
	for name, c := range map[string]struct {
		nodes  []fake
		change func(*Config)
		asked  ledger.Amount
	}{
		"on proof":                    {nodes: []fake{honest}},
		"on trust":                    {nodes: []fake{stalling}, change: trusting},
		"past a node that stalls":     {nodes: []fake{stalling, honest}},
		"past a quick one that hides": {nodes: []fake{saying(nil).with(unfallen), far}},
		"if it is asked for":          {nodes: []fake{saying(nil).with(unfallen), honest}, asked: 3},

		"far, past one with no proof":   {nodes: []fake{saying(nil).with(fallen), far}},
		"far, past one that stalls":     {nodes: []fake{stalling, far}},
		"far, past one that hides half": {nodes: []fake{saying(nil).with(func(s *rest.Status) { s.MinFee, s.SuggestedFee = 25, 3 }), far}},
		"far, if it is asked for":       {nodes: []fake{saying(nil).with(unfallen), far}, asked: 3},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				client, began := v.connect(t, c.change, c.nodes...), time.Now()
				var payers sync.WaitGroup
				for range 5 {
					payers.Go(func() { checkFee(ctx, t, client, c.asked, 3) })
				}
				if payers.Wait(); time.Since(began) > hedgeDelay {
					t.Errorf("it took %s", time.Since(began))
				}
			})
		})
	}
}

func TestAFallThatIsNotProvedLowersNoFeeAndWastesLittleTime(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var final atomic.Bool
		early := fake{status: fallen, answer: func(r *http.Request) any {
			if answer := v.proving().answer(r); final.Load() {
				return answer
			}
			return rest.NewProblem(rest.CodeNoFinalityYet, "")
		}}
		client, began := v.connect(t, nil, stalling, early), time.Now()
		for range 100 {
			checkFee(ctx, t, client, 0, 25)
		}
		if took := time.Since(began); took > feeProofTimeout+100*time.Millisecond {
			t.Errorf("100 signatures took %s", took)
		}
		final.Store(true)
		time.Sleep(time.Second)
		checkFee(ctx, t, client, 0, 3)
	})
}

func TestTheFarthestNodeHasItsWholeTimeToProveAFall(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		const away = hedgeDelay - 100*time.Millisecond
		client := v.connect(t, nil, stalling, fake{
			status: func(s *rest.Status) { time.Sleep(away); fallen(s) },
			answer: func(r *http.Request) any { time.Sleep(away); return v.proving().answer(r) },
		})
		var payers sync.WaitGroup
		for range 5 {
			payers.Go(func() { checkFee(ctx, t, client, 0, 3) })
		}
		payers.Wait()
	})
}

func TestASilentNodeIsNotWaitedForAgainForAProof(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		silent := stalling.with(func(*rest.Status) { time.Sleep(2 * feeProofTimeout) })
		defer time.Sleep(2 * feeProofTimeout)
		for _, c := range []struct {
			honest fake
			fee    ledger.Amount
			wait   time.Duration
		}{{v.proving(), 3, surveyGrace}, {saying(nil).with(unfallen), 25, hedgeDelay}} {
			began := time.Now()
			checkFee(ctx, t, v.connect(t, nil, c.honest, silent), 0, c.fee)
			if took := time.Since(began); took > c.wait+100*time.Millisecond {
				t.Errorf("a fee of %s took %s", c.fee, took)
			}
		}
	})
}
