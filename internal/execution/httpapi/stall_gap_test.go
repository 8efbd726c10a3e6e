package httpapi

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAsAStallBeginsANodeThatIsInTouchTakesTransfersAndNamesNoHead(t *testing.T) {
	for name, c := range map[string]struct {
		leaseSlots, inTouchSlots, laterMs uint64
		takes                             bool
	}{
		"the next lease is on its way": {1, 2, blockMs + 5, true},
		"it never comes":               {1, 2, 2 * blockMs, false},
		"the node is cut off":          {1, 0, blockMs + 5, false},
		"the lease is void":            {0, 2, 5, false},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				n.payShop(1)
				after := func(slots uint64) uint64 { return min(slots, 1) * (n.nowMs.Load() + slots*blockMs) }
				n.check(n.Chain.Choose(t.Context(), engineapi.ForkChoice{Head: n.head(), LeaseUntilMs: after(c.leaseSlots), InTouchUntilMs: after(c.inTouchSlots)}))
				n.nowMs.Add(c.laterMs)
				transfer, _ := n.sign(nil)
				if answer := n.post(transfer, ""); c.takes {
					decode[rest.TransferStatus](answer, 202)
				} else {
					answer.wantProblem(503, rest.CodeSyncing)
				}
				if n.Chain.Status().Syncing.IsZero() {
					t.Error("it still names a head")
				}
			})
		})
	}
}
