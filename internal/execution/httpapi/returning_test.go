package httpapi

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAReturningNodeGivesOnlyTheRunsThatCannotChange(t *testing.T) {
	n := startNode(t, nil)
	n.returning = true
	n.Chain.SetPeering(true, readiness.Reason{})
	n.handOff() // Block 4 is final.
	n.choose(engineapi.ForkChoice{Head: n.head(), Stalled: true})
	for _, query := range []string{"from=1&limit=4", "from=4&limit=1", "from=2&limit=1&headers=true"} {
		if run := n.get("/v1/ledger?" + query); run.status != 200 {
			t.Errorf("%s gives %s", query, run.body)
		}
	}
	for _, query := range []string{"limit=1", "from=finalized", "from=4&limit=2", "from=5&limit=1", "from=18446744073709551615&limit=2"} {
		n.get("/v1/ledger?"+query).wantProblem(503, rest.CodeSyncing)
	}
}
