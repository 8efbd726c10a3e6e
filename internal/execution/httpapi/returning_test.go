package httpapi

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (n *node) returnInAStall() {
	n.returning = true
	n.Chain.SetPeering(true, readiness.Reason{})
	n.handOff() // Block 4 is final.
	n.choose(engineapi.ForkChoice{Head: n.head(), Stalled: true})
}

func TestAReturningNodeGivesOnlyTheRunsThatCannotChange(t *testing.T) {
	n := startNode(t, nil)
	n.returnInAStall()
	for _, query := range []string{"from=1&limit=4", "from=4&limit=1", "from=2&limit=1&headers=true"} {
		if run := n.get("/v1/ledger?" + query); run.status != 200 {
			t.Errorf("%s gives %s", query, run.body)
		}
	}
	for _, query := range []string{"limit=1", "from=finalized", "from=4&limit=2", "from=5&limit=1", "from=18446744073709551615&limit=2"} {
		n.get("/v1/ledger?"+query).wantProblem(503, rest.CodeSyncing)
	}
}

func TestAReturningNodeSaysSyncingAndNotBusy(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, func(o *options) { o.limits.RequestsPerSecond = 1 })
		n.returnInAStall()
		for range 200 {
			n.get(accountPath(shop)).wantProblem(503, rest.CodeSyncing)
		}
	})
}

func TestANodeThatStartsInAStallTakesTransfersButDeniesNothing(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, nil)
		n.returnInAStall()
		transfer, id := n.sign(nil)
		n.post(transfer, "").wantStatus(202, "pending")
		n.get(byID(id)).wantStatus(200, "pending")

		penniless := transfer
		penniless.Sign(n.Chain.ChainID(), strangerKey)
		n.post(penniless, "").wantProblem(503, rest.CodeSyncing)
		n.get(byID(wire.Hash{1})).wantProblem(503, rest.CodeSyncing)
		n.get(accountPath(shop)+"?at=finalized").wantProblem(503, rest.CodeSyncing)
	})
}
