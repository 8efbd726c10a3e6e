package httpapi

import (
	"context"
	"errors"
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAPaidRequestIsNeverCalledExpiredThoughItsTillsClockWasFastAndTheNodeHidesThePayment(t *testing.T) {
	for _, fast := range []time.Duration{0, 2 * time.Minute, 3 * time.Hour} {
		t.Run(fast.String(), func(t *testing.T) { overHours(t, func(t *testing.T) { sellByAFastClock(t, fast) }) })
	}
}

func sellByAFastClock(t *testing.T, fast time.Duration) {
	n := stakedNode(t, nil)
	n.payShop(1)
	c := n.behind(proving, keeping(0, "", listing(nil)))
	c.Now(t.Context())
	time.Sleep(fast) // The node's clock stands still meanwhile.
	order := merchant.Order{Payee: shop, Amount: 10, Reference: ledger.Reference{9}, Lifetime: time.Minute}
	request, err := c.NewRequest(t.Context(), order)
	n.check(err)
	transfer, id := n.sign(func(t *ledger.Transfer) { t.Reference = order.Reference })
	n.post(transfer, "").wantStatus(202, "pending")
	n.payShop(0)
	time.Sleep(5 * time.Minute)
	n.nowMs.Add(uint64((fast + 5*time.Minute).Milliseconds()))
	n.payShop(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	defer n.keepFinalizing()()
	if paid, err := c.AwaitPayment(ctx, request); err != nil || paid.Receipt.ID != id {
		t.Errorf("with a clock that was %v fast: %+v, %v", fast, paid, err)
	}
	time.Sleep(10 * time.Second)
}

// keepFinalizing runs the node's clock, and finalizes a block each second, so that calls have their fresh blocks.
func (n *node) keepFinalizing() (stop func()) {
	var stopped atomic.Bool
	wait := after(0, func() {
		for time.Sleep(time.Second); !stopped.Load(); time.Sleep(time.Second) {
			n.nowMs.Add(1000)
			n.payShop(0)
		}
	})
	return func() { stopped.Store(true); wait() }
}

func TestOneNodesWordNeverMakesARequestUnpaid(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.payShop(1)
		wait := func() (height int) {
			n.nowMs.Add(2 * 60_000)
			n.payShop(0)
			return int(decode[rest.Status](n.get("/v1/status"), 200).Finalized.Height)
		}
		beforeRequest := wait()
		wait()
		order := merchant.Order{Payee: shop, Amount: 10, Reference: ledger.Reference{9}, Issued: time.UnixMilli(int64(n.nowMs.Load()))}
		transfer, _ := n.sign(func(t *ledger.Transfer) { t.Reference = order.Reference })
		n.post(transfer, "").wantStatus(202, "pending")
		n.payShop(0)
		afterPayment := wait()
		paid, open, undated := order, order, order
		open.Reference, undated.Reference, undated.Issued = ledger.Reference{8}, ledger.Reference{8}, time.Time{}

		hiding := keeping(0, "", listing(nil))
		slow := func(*http.Request) any { time.Sleep(3 * time.Second); return nil }
		pruned := func(height int) front {
			return keeping(height, rest.CodeHistoryUnavailable, func() rest.Feed {
				return rest.Feed{HistoryMissing: &rest.HistoryGap{BelowHeight: uint64(height)}, Block: rest.BlockRef{Height: math.MaxInt32}}
			})
		}
		onlyLists := keeping(math.MaxInt, rest.CodeBusy, listing(nil))
		early := func(r *http.Request) any {
			if r.URL.Path == "/v1/status" {
				return rest.Status{ChainID: n.file.ChainID(), Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
			}
			return rest.NewProblem(rest.CodeNoFinalityYet, "")
		}
		for name, test := range map[string]struct {
			merchant.Order
			trust func(*merchant.Config)
			nodes []front
			found int
			err   error
		}{
			"the only node hides it":            {paid, proving, []front{hiding}, 1, nil},
			"the honest node is slow":           {paid, proving, []front{hiding, slow}, 1, nil},
			"the honest node is frozen":         {paid, proving, []front{hiding, hiding, frozen}, 1, nil},
			"the quickest has pruned it":        {paid, proving, []front{pruned(afterPayment), slow}, 1, nil},
			"a trusted node has pruned it":      {paid, trusting, []front{pruned(afterPayment)}, 0, merchant.ErrHistoryMissing},
			"all have pruned it":                {paid, proving, []front{pruned(afterPayment), pruned(afterPayment)}, 0, merchant.ErrHistoryMissing},
			"the hider gives no blocks":         {paid, proving, []front{onlyLists, frozen}, 0, merchant.ErrUnknown},
			"open, beside a frozen node":        {open, proving, []front{honest, frozen}, 0, nil},
			"every node hides it":               {paid, proving, []front{hiding, hiding}, 1, nil},
			"all hide it, and give no blocks":   {paid, proving, []front{onlyLists, onlyLists}, 0, merchant.ErrUnknown},
			"open, and every node says so":      {open, proving, []front{hiding, hiding}, 0, nil},
			"open, and pruned only before that": {open, proving, []front{pruned(beforeRequest), onlyLists}, 0, nil},
			"undated, and pruned":               {undated, proving, []front{pruned(beforeRequest), pruned(beforeRequest)}, 0, merchant.ErrHistoryMissing},
			"before the handoff":                {open, proving, []front{early, frozen}, 0, merchant.ErrNoFinality},
		} {
			stop := n.keepFinalizing()
			found, err := n.behind(test.trust, test.nodes...).PaymentsOf(t.Context(), test.Request(n.file.ChainID()))
			if stop(); len(found) != test.found || !errors.Is(err, test.err) {
				t.Errorf("%s: %d payments: %v", name, len(found), err)
			}
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestARequestWithNoLifetimeIsDatedOnlyByAProvedBlock(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.payShop(1)
		for dated, node := range map[bool]front{true: honest, false: frozen} {
			request, err := n.behind(proving, node).NewRequest(t.Context(), merchant.Order{Payee: shop, Amount: 10})
			n.check(err)
			if order, err := merchant.ParseRequest(request, n.file.ChainID()); err != nil || order.Issued.IsZero() == dated {
				t.Errorf("%s: %v", request, err)
			}
		}
		time.Sleep(2 * time.Minute)
	})
}
