package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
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

// signAfresh signs an order as a new process would, which knows nothing of what others have signed.
func signAfresh(ctx context.Context, t *testing.T, c *Client, expires time.Time) ledger.Transfer {
	defer func() { clear(signedAt.offsetsMs) }()
	transfer, err := c.Sign(ctx, customer, Order{Payee: shop, Amount: 3, Reference: ledger.Reference{3}, Expires: expires})
	if err != nil {
		t.Fatal(err)
	}
	return transfer
}

func TestALaterProcessDoesNotSignATransferThatWasSentBefore(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		expires := time.Now().Add(time.Minute)
		sent := signAfresh(ctx, t, v.connect(t, nil, refusing(rest.CodeUnknownTransfer)), expires)
		time.Sleep(scatterMs * time.Millisecond)
		holder := saying(rest.TransferStatus{Status: rest.Pending, Transfer: &sent})
		if next := signAfresh(ctx, t, v.connect(t, nil, refusing(rest.CodeUnknownTransfer), holder), expires); next.Signature == sent.Signature {
			t.Error("two payments are one transfer")
		}
	})
}

func TestANodeThatFreezesAsAnOrderIsSignedIsNotAskedFirstToPayIt(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		frozen := fake{answer: func(r *http.Request) any {
			<-r.Context().Done()
			return rest.NewProblem(rest.CodeSyncing, "")
		}}
		c := v.connect(t, nil, frozen, refusing(rest.CodeUnknownTransfer))
		signAfresh(ctx, t, c, time.Now().Add(time.Minute))
		if found, err := c.candidates(ctx); err != nil || found[0].index != 1 {
			t.Errorf("the frozen node would have its time twice: %v", err)
		}
	})
}

func TestKnownIssueProcessesThatSignBeforeEitherSendsMayShareAnID(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c, expires := v.connect(t, nil, refusing(rest.CodeUnknownTransfer)), time.Now().Add(time.Minute)
		unsent := signAfresh(ctx, t, c, expires)
		time.Sleep(scatterMs * time.Millisecond)
		var symptom error
		if signAfresh(ctx, t, c, expires).Signature == unsent.Signature {
			symptom = errors.New("two payments are one transfer")
		}
		knownissue.Shows(t, symptom)
	})
}

// A transfer expires up to a second before its request, so that equal orders get different ids, and must then wait for a block.
func TestKnownIssueARequestThatIsPaidInItsLastMomentsExpiresUnpaid(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c := v.connect(t, nil, refusing(rest.CodeUnknownTransfer))
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1900 * time.Millisecond)))
		expires := time.Now().Add(800 * time.Millisecond)
		transfer := signAfresh(ctx, t, c, expires)
		if !time.Now().Before(expires) {
			t.Fatal("the request expired while it was being signed")
		}
		var symptom error
		if int64(transfer.ExpiresAtMs) < time.Now().UnixMilli() {
			symptom = errors.New("the request is open, and its payment has expired as it is signed")
		}
		knownissue.Shows(t, symptom)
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
