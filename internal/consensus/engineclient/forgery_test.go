package engineclient_test

import (
	"context"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// bodyChanger is an engine whose payloads do not match their headers.
type bodyChanger struct{ engineapi.Engine }

func (e bodyChanger) GetPayload(ctx context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	payload, err := e.Engine.GetPayload(ctx, request)
	if err == nil {
		payload.Body.Withdrawals = make([]ledger.Withdrawal, 1)
	}
	return payload, err
}

func TestAPayloadThatDoesNotMatchItsHeaderIsNotProposed(t *testing.T) {
	for name, changes := range map[string]bool{"whole": false, "changed": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if changes {
				r.start(bodyChanger{r.engine})
			} else {
				r.start(r.engine)
			}
			if _, err := r.Build(t.Context(), engineapi.PayloadRequest{Parent: r.Terminal.Hash(), TimeMs: 1}); (err != nil) != changes {
				t.Errorf("got %v", err)
			}
		})
	}
}
