package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestALookUpHearsOutAnHonestNodeThatIsSlowOrLacksTheFields(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		declined, expired := &v.Valid[1], &v.Valid[2]
		for name, c := range map[string]struct {
			of    *rest.Receipt
			claim any
			delay time.Duration
		}{
			"slow":       {declined, rest.TransferStatus{ID: declined.ID, Status: rest.Rejected, Final: true, Transfer: &declined.Transfer}, 3 * time.Second},
			"no fields":  {expired, rest.TransferStatus{ID: expired.ID, Status: rest.Rejected, Final: true}, 0},
			"never seen": {expired, rest.NewProblem(rest.CodeUnknownTransfer, ""), 0},
		} {
			liar := saying(rest.TransferStatus{ID: c.of.ID, Status: rest.Included, Block: &c.of.Block, Transfer: &c.of.Transfer})
			honest := fake{answer: func(r *http.Request) any {
				if sleep(r.Context(), c.delay); strings.HasSuffix(r.URL.Path, c.of.ID.String()) {
					return c.claim
				}
				return c.of
			}}
			for _, nodes := range [][]fake{{liar, honest}, {honest, liar, {}}} {
				if got, err := v.connect(t, nil, nodes...).Lookup(ctx, c.of.ID); err != nil || got.Status != rest.Rejected || got.Transfer == nil {
					t.Errorf("%s, of %d nodes: %s, %v", name, len(nodes), got.Status, err)
				}
			}
		}
	})
}

func TestATillWhoseFileHasNoValidatorsEndsAtTheHandoff(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var over atomic.Bool
		liar := saying(rest.Feed{}).with(inPhase(rest.PhaseStaked))
		c := v.connect(t, noValidators, liar, liar.with(func(s *rest.Status) {
			if s.Phase = rest.PhaseWork; over.Load() {
				s.Phase = rest.PhaseStaked
			}
		}))
		request, err := c.NewRequest(ctx, Order{Payee: shop, Amount: 5})
		if err != nil {
			t.Fatalf("before the handoff, beside a liar: %v", err)
		}
		time.AfterFunc(10*time.Second, func() { over.Store(true) })
		if _, err := c.AwaitPayment(ctx, request); !errors.Is(err, receipt.ErrNoValidators) || !over.Load() || ctx.Err() != nil {
			t.Errorf("the wait: %v", err)
		}
		if _, err := c.NewRequest(t.Context(), Order{Payee: shop, Amount: 5}); !errors.Is(err, receipt.ErrNoValidators) {
			t.Errorf("a new request: %v", err)
		}
	})
}
