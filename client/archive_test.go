package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAnArchiveAmongTheNodesGivesAnOldReceiptAndRenewsOneThatWasKept(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		old, recent := &v.Valid[0], &v.Valid[len(v.Valid)-1]
		pruned := fake{answer: func(r *http.Request) any {
			switch {
			case r.URL.Path == "/v1/eras":
				return v.Node[r.URL.RequestURI()]
			case strings.HasSuffix(r.URL.Path, "/receipt"):
				return rest.NewProblem(rest.CodeUnknownTransfer, "")
			}
			return rest.NewProblem(rest.CodeHistoryUnavailable, "")
		}}
		archive := fake{answer: func(r *http.Request) any {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				return old
			}
			return v.Node[r.URL.RequestURI()]
		}}
		// Checking the recent receipt takes a client into an era in which the old one's signers are retired.
		later := func(nodes ...fake) *Client {
			c := v.connect(t, nil, nodes...)
			if _, err := c.Verify(ctx, recent); err != nil {
				t.Fatal(err)
			}
			return c
		}
		c := later(pruned, pruned, archive)
		if proved, err := c.Receipt(ctx, old.ID, c.Verifier()); err != nil || proved.Era != recent.Era {
			t.Errorf("fetching the old receipt: %v", err)
		}
		if proved, err := later(pruned, fake{}, archive).Verify(ctx, old); err != nil || proved.Era != recent.Era {
			t.Errorf("renewing it: %v", err)
		}
		if _, err := later(pruned).Verify(ctx, old); err == nil || errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("with no node that can renew it, it is neither true nor false: %v", err)
		}
		if _, err := c.Verify(ctx, v.Retired); !errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("a forgery by retired keys: %v", err)
		}
	})
}
