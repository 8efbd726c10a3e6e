package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAPayrollOfLargeBundlesIsSentInCallsThatANodeTakes(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var sent atomic.Int64
		node := fake{answer: func(r *http.Request) any {
			if body, _ := io.ReadAll(r.Body); len(body) <= 1_200_000 {
				sent.Add(int64(bytes.Count(body, []byte(`"steps"`))))
			}
			return rest.NewProblem(rest.CodeUnfunded, "")
		}}
		step := ledger.Step{Kind: ledger.StepPay, From: payer.Address(), To: shop, Amount: 1}
		orders := slices.Repeat([]Order{{Steps: slices.Repeat([]ledger.Step{step}, 16)}}, batchTransfers)
		err := v.connect(t, trusting, node).PayAll(ctx, payer, slices.Values(orders), SaveIn(t.TempDir()), func(int, Result) {})
		if err != nil || sent.Load() < batchTransfers {
			t.Errorf("%d reached the node: %v", sent.Load(), err)
		}
	})
}

func TestABundleThatLacksACosignerIsNotSaved(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		_, c := newBank(t, v)
		order := Order{Steps: []ledger.Step{{Kind: ledger.StepPay, From: KeyFromSeed([32]byte{9}).Address(), To: shop, Amount: 1}}}
		_, err := c.Pay(ctx, payer, order, func(_ string, signed []ledger.Transfer) ([]ledger.Transfer, error) {
			t.Error("it was saved, and would stand for the payment for good")
			return signed, nil
		})
		if !errors.Is(err, ledger.ErrBadSignature) {
			t.Error(err)
		}
	})
}
