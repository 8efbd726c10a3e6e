package httpapi

import (
	"errors"
	"net/http"
	"reflect"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// readWhileBlocksAreApart asks the library and the API for a fresh proof. Each block is final as soon as it is made.
func readWhileBlocksAreApart(t *testing.T, n *node, apart time.Duration, blocks int) (status int, err error) {
	n.idle()
	wentOn := after(0, func() {
		for range blocks {
			time.Sleep(apart)
			n.nowMs.Add(uint64(apart.Milliseconds()) - blockMs)
			n.payShop(0)
		}
	})
	defer wentOn()
	fresh := n.behind(func(c *merchant.Config) { c.MaxAge = 0 }, honest)
	clientEnded := after(0, func() { _, err = fresh.Account(t.Context(), shop, rest.ViewFinalized) })
	status = n.get(proofPath(shop) + "?fresh=true").status
	clientEnded()
	return status, err
}

func TestAFreshBalanceIsProvedThoughBlocksAreSecondsApart(t *testing.T) {
	for _, apart := range []time.Duration{4 * time.Second, 9 * time.Second} {
		underBothRoots(t, func(t *testing.T, n *node) {
			if status, err := readWhileBlocksAreApart(t, n, apart, 5); status != 200 || err != nil {
				t.Errorf("%v apart: the API says %d, and the library %v", apart, status, err)
			}
		})
	}
}

func TestAFreshProofIsGivenUpIfTheChainStallsBeforeItsRoot(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		began := time.Now()
		status, err := readWhileBlocksAreApart(t, n, 4*time.Second, 1)
		if trails := n.version.RootTrails(); (status == 503) != trails || errors.Is(err, merchant.ErrNotFresh) != trails || time.Since(began) > 15*time.Second {
			t.Errorf("after %v the API says %d, and the library %v", time.Since(began), status, err)
		}
	})
}

// The client accepts an age. Its lists must not change when two more blocks let their rows be proved outright.
func TestInAStallOpenHoldsAndGrantsAreListed(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		hold := ledger.Step{Kind: ledger.StepHold, From: payer, To: hotel, Amount: 7, DeadlineMs: n.nowMs.Load() + 1e6}
		opened := n.settle(rest.Applied, hold, hold)
		older, newer, ended := n.allowance(), n.allowance(), n.allowance()
		newer.Limit, ended.Limit = 101, 102
		settle := func(steps ...ledger.Step) {
			if n.version.RootTrails() { // The earlier rules have no grants.
				n.settle(rest.Applied, steps...)
			}
		}
		bill := under(older, 0, ledger.Step{Kind: ledger.StepPay, From: payer, To: hotel, Amount: 30})
		settle(older.Open(payer), ended.Open(payer), bill)
		n.idle()
		stale := map[string]any{
			"/v1/accounts/" + hotel.String() + "/holds": decode[rest.Holds](n.get("/v1/accounts/"+hotel.String()+"/holds"), 200),
			grantsPath(payer): decode[rest.Grants](n.get(grantsPath(payer)), 200),
		}
		n.settle(rest.Applied, opened.HoldAt(0).Release(), hold)
		settle(newer.Open(payer), ended.Revoke(payer), bill)
		list := func() (all []any) {
			c := n.behind(proving, honest, func(r *http.Request) any { return stale[r.URL.Path] })
			holds, err := c.Holds(t.Context(), hotel)
			grants, why := c.Grants(t.Context(), payer)
			if err = errors.Join(err, why); err != nil || len(holds) != 2 || (len(grants) == 2) != n.version.RootTrails() {
				t.Errorf("it lists %d holds and %d grants: %v", len(holds), len(grants), err)
			}
			for _, status := range holds {
				all = append(all, status.Hold)
			}
			for _, status := range grants {
				all = append(all, status.Grant, *status.Period)
			}
			return all
		}
		stalled := list()
		n.idle()
		if proved := list(); !reflect.DeepEqual(stalled, proved) {
			t.Errorf("in the stall: %+v\nafter it: %+v", stalled, proved)
		}
	})
}
