package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

var errSaved = errors.New("it was saved")

// savedAfresh returns what a new process's payroll of such orders would save.
func savedAfresh(ctx context.Context, c *Client, order Order, count int) (signed []ledger.Transfer, err error) {
	defer func() { clear(signedAt.offsetsMs) }()
	orders := make([]Order, count)
	for i := range orders {
		order.Payee, order.Amount, order.Reference = shop, 1, ledger.Reference{6, byte(i), byte(i >> 8)}
		orders[i] = order
	}
	err = c.PayAll(ctx, payer, slices.Values(orders), func(_ string, batch []ledger.Transfer) ([]ledger.Transfer, error) {
		signed = batch
		return nil, errSaved
	}, nil)
	return signed, err
}

// repeatPayroll signs a payroll, and then an equal one, with the nodes that it is given around one that holds the first.
func repeatPayroll(ctx context.Context, t *testing.T, v vectors, nodes func(holder fake) []fake) error {
	const count = sentCallsMax + 5
	order, sent := Order{Start: time.Now()}, map[string]*ledger.Transfer{}
	pathOf := func(transfer ledger.Transfer) string {
		return "/v1/transfers/" + transfer.ID(v.Network.ChainID()).String()
	}
	earlier, _ := savedAfresh(ctx, v.connect(t, nil, refusing(rest.CodeUnknownTransfer)), order, count)
	sent[pathOf(earlier[count-1])] = &earlier[count-1]
	time.Sleep(scatterMs * time.Millisecond)
	later, err := savedAfresh(ctx, v.connect(t, nil, nodes(fake{answer: func(r *http.Request) any {
		if sent[r.URL.Path] == nil {
			return rest.NewProblem(rest.CodeUnknownTransfer, "")
		}
		return rest.TransferStatus{Status: rest.Pending, Transfer: sent[r.URL.Path]}
	}})...), order, count)
	if !errors.Is(err, errSaved) {
		t.Fatal(err)
	} else if sent[pathOf(later[count-1])] != nil {
		return errors.New("the last row is the earlier payroll's transfer")
	}
	return nil
}

func TestNoRefusalOrSilenceIsTakenForATransferNotHavingBeenSent(t *testing.T) {
	atFirst := func(fault fake) func(fake) []fake {
		return func(holder fake) []fake {
			until := time.Now().Add(8 * time.Second)
			return []fake{{answer: func(r *http.Request) any {
				if time.Now().Before(until) {
					return fault.answer(r)
				}
				return holder.answer(r)
			}}}
		}
	}
	for name, nodes := range map[string]func(fake) []fake{
		"busy":    atFirst(refusing(rest.CodeBusy)),
		"syncing": atFirst(refusing(rest.CodeSyncing)),
		"paused":  atFirst(late(time.Minute, refusing(rest.CodeBusy))),
		"far":     func(holder fake) []fake { return []fake{refusing(rest.CodeSyncing), late(3*time.Second, holder)} },
		"legacy":  func(holder fake) []fake { return []fake{holder.with(legacy)} },
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			if err := repeatPayroll(ctx, t, v, nodes); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestOnlyRowsThatMayHaveBeenSentNeedANodesAnswer(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c, now := v.connect(t, nil, refusing(rest.CodeSyncing)), time.Now()
		for _, order := range []Order{{}, {Expires: now.Add(6 * time.Minute)}} {
			if _, err := savedAfresh(ctx, c, order, 2); !errors.Is(err, errSaved) {
				t.Errorf("expiring at %v: %v", order.Expires, err)
			}
		}
		for _, order := range []Order{{Start: now}, {Start: now.Add(-2 * time.Hour)}, {Expires: now.Add(-time.Minute)}} {
			if signed, err := savedAfresh(t.Context(), c, order, 2); signed != nil || !hasCode(err, rest.CodeSyncing) {
				t.Errorf("starting at %v, expiring at %v: %d were saved unchecked: %v", order.Start, order.Expires, len(signed), err)
			}
		}
	})
}

func TestTheNodesAreAskedWhetherATransferWasSentUntilTheCallersDeadline(t *testing.T) {
	for _, limit := range []time.Duration{sentTimeout / 2, 2 * sentTimeout} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			c, began := v.connect(t, nil, refusing(rest.CodeSyncing)), time.Now()
			if signed, err := savedAfresh(within(t, limit), c, Order{Start: began}, 2); signed != nil || time.Since(began) != limit {
				t.Errorf("%d were saved, after %s of %s: %v", len(signed), time.Since(began), limit, err)
			}
		})
	}
}

func TestKnownIssueAPayrollMayShareATransferThatOnlyASlowNodeHolds(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		knownissue.Shows(t, repeatPayroll(ctx, t, v, func(holder fake) []fake {
			return []fake{refusing(rest.CodeUnknownTransfer), late(2*hedgeDelay, holder)}
		}))
	})
}

func TestNowWaitsForAFarNodeIfTheNearOneIsSyncing(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var asked atomic.Bool
		near := refusing(rest.CodeSyncing).with(func(s *rest.Status) { s.Syncing = true })
		far := fake{
			status: func(s *rest.Status) {
				time.Sleep(2 * surveyGrace)
				s.Finalized = &rest.BlockRef{TimeMs: uint64(time.Now().Add(2 * time.Hour).UnixMilli())}
			},
			answer: func(*http.Request) any { asked.Store(true); return rest.NewProblem(rest.CodeBusy, "") },
		}
		if v.connect(t, trusting, near, far).Now(ctx); !asked.Load() {
			t.Error("the far node was not asked to prove its later time")
		}
	})
}
