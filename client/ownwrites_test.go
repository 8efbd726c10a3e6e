package client

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAClientSeesItsOwnPaymentAtANodeThatIsBehind(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		paid, refusals := v.Valid[0], 0
		before, after := rest.Account{Balance: 1}, rest.Account{Balance: 2, Block: paid.Block}
		// node gives a balance to calls with min_height, and another to those without.
		node := func(with, without any) fake {
			return fake{answer: func(r *http.Request) any {
				if r.Method == http.MethodPost {
					return statusOf(&paid)
				} else if r.URL.Query().Get("min_height") == "" {
					return without
				} else if _, refused := with.(*rest.Problem); refused {
					refusals++
				}
				return with
			}}
		}
		unknown := rest.NewProblem(rest.CodeMalformed, "this call has no parameter")
		for name, nodes := range map[string][]fake{
			"it waits":                 {node(after, before)},
			"it is older":              {node(unknown, after)},
			"it is older, and is late": {node(unknown, before), node(after, before)},
		} {
			c := v.connect(t, nil, nodes...)
			_, unpaid := c.Settle(ctx, paid.Transfer)
			refusals = 0
			c.prefer(0)
			for range 3 {
				if got, err := c.Account(ctx, shop, rest.ViewHead); unpaid != nil || err != nil || got.Balance != 2 || refusals > 1 {
					t.Errorf("%s: %+v after %d refusals: %v, %v", name, got, refusals, unpaid, err)
				}
			}
		}
	})
}

// A busy till's payments would otherwise stay ahead of every answer.
func TestAPaymentThatEndsDuringAReadDoesNotSpoilIt(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var c *Client
		pay := func() { c.noteWrite(rest.TransferStatus{Block: &rest.BlockRef{Height: c.written.Load() + 1}}) }
		busy := fake{answer: func(*http.Request) any {
			defer pay()
			return rest.Account{Balance: 2, Block: rest.BlockRef{Height: c.written.Load()}}
		}}
		c = v.connect(t, nil, busy)
		pay()
		if got, err := c.Account(ctx, shop, rest.ViewHead); err != nil || got.Balance != 2 {
			t.Errorf("%+v, %v", got, err)
		}
	})
}

func TestACutOffNodeAnswersOnlyAClientThatAcceptsAnAge(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		final := rest.BlockRef{Height: 100, TimeMs: uint64(time.Now().UnixMilli())}
		cutOff := fake{status: func(s *rest.Status) { s.Syncing = true }, answer: func(r *http.Request) any {
			if aged := r.URL.Query().Get("max_age") == "60s"; aged && r.URL.Path == "/v1/ledger" {
				return newGrowing(100, time.Second, 0).run(r)
			} else if aged {
				return rest.Account{Block: final, Age: rest.Age{AgeMs: 9, Stale: true}}
			}
			return rest.NewProblem(rest.CodeSyncing, "")
		}}
		c := v.connect(t, func(c *Config) { c.TrustNodes, c.Now, c.MaxAge = true, time.Now, time.Minute }, cutOff)
		account, err := c.Account(ctx, shop, rest.ViewFinalized)
		if height, unread := c.FinalHeight(ctx); err != nil || !account.Stale || account.AgeMs != 9 || height != 100 {
			t.Errorf("with an age: %+v at %d: %v, %v", account, height, err, unread)
		}
		if _, err := v.connect(t, timely, cutOff).Account(ctx, shop, rest.ViewFinalized); !errors.Is(err, ErrNotFresh) {
			t.Errorf("with none: %v", err)
		}
	})
}

func TestPendingPastItsExpiryIsNoVerdictAndIsNamed(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		sent := v.Valid[0]
		c := v.connect(t, nil, saying(rest.TransferStatus{ID: sent.ID, Status: rest.Pending, PastExpiry: true}))
		if status, err := c.Settle(ctx, sent.Transfer); status.Final || !status.PastExpiry || !errors.Is(err, ErrUnknown) || !hasCode(err, rest.CodePastExpiry) {
			t.Errorf("%+v, %v", status, err)
		}
	})
}
