package httpapi

import (
	"errors"
	"fmt"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// showsOnlyIfRootsTrail takes the earlier rules as the control.
func showsOnlyIfRootsTrail(t *testing.T, n *node, symptom error) {
	t.Helper()
	if n.version.RootTrails() {
		knownissue.Shows(t, symptom)
	} else if symptom != nil {
		t.Error(symptom)
	}
}

// A proof waits for two more blocks, and a fresh read gives up after 10 s. `balance` and `statement` work with `--max-age 1m`.
// Each block is final as soon as it is made, and a head may stand for longer than they are apart.
func TestKnownIssueAChainWithFourSecondsBetweenBlocksProvesNoFreshBalance(t *testing.T) {
	const apart = 4 * time.Second
	underBothRoots(t, func(t *testing.T, n *node) {
		n.idle()
		wentOn := after(0, func() {
			for range 5 {
				time.Sleep(apart)
				n.nowMs.Add(uint64(apart.Milliseconds()) - blockMs)
				n.payShop(0)
			}
		})
		defer wentOn()
		fresh := n.behind(func(c *merchant.Config) { c.MaxAge = 0 }, honest)
		var err error
		clientEnded := after(0, func() { _, err = fresh.Account(t.Context(), shop, rest.ViewFinalized) })
		proof := n.get(proofPath(shop) + "?fresh=true")
		if clientEnded(); n.version.RootTrails() {
			proof.wantProblem(503, rest.CodeSyncing)
		} else {
			decode[rest.BalanceProof](proof, 200)
		}
		if err != nil && !errors.Is(err, merchant.ErrNotFresh) {
			t.Fatal(err)
		}
		showsOnlyIfRootsTrail(t, n, err)
	})
}

// The hold is older than the proved block, and the client accepts an age.
func TestKnownIssueInAStallNoOpenHoldIsListed(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		n.settle(rest.Applied, ledger.Step{Kind: ledger.StepHold, From: payer, To: hotel, Amount: 1, DeadlineMs: n.nowMs.Load() + 1e6})
		n.idle()
		holds, err := n.behind(proving, honest).Holds(t.Context(), hotel)
		if errors.Is(err, merchant.ErrNotWhole) {
			err = fmt.Errorf("it lists %d holds: %w", len(holds), err)
		} else if err != nil || len(holds) != 1 {
			t.Fatalf("it lists %d holds: %v", len(holds), err)
		}
		showsOnlyIfRootsTrail(t, n, err)
	})
}
