package httpapi

import (
	"context"
	"net/http"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// fillUp gives the mempool more than the next blocks would take, and has it work out its suggestion.
func (n *node) fillUp() {
	for range 3 {
		batch := make([]any, 700)
		for i := range batch {
			batch[i], _ = n.sign(func(t *ledger.Transfer) { t.Amount = 1 })
		}
		decode[rest.BatchResults](n.do(http.MethodPost, batchPath, batchOf(batch...), nil), 200)
	}
	ctx, cancel := context.WithCancel(n.t.Context())
	cancel()
	n.check(n.Pool.Run(ctx))
}

func (n *node) wantSuggested(when string, want ledger.Amount) {
	n.t.Helper()
	if got := decode[rest.Status](n.get("/v1/status"), 200).SuggestedFee; got != want {
		n.t.Errorf("%s it suggests %d, and not %d", when, got, want)
	}
}

func withLargePool(o *options) { o.poolMax, o.extra = 10_000, 100_000 }

func TestANodeThatMissesTheNetworksBlocksTakesItsMempoolForNoBacklog(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, withLargePool)
		n.fillUp()
		n.wantSuggested("at the head", 2)
		n.nowMs.Add(1600)
		n.wantSuggested("while a block is late", 2)
		n.lapseLease()
		n.wantSuggested("without its consensus process", 1)
		n.nowMs.Add(3000)
		n.choose(engineapi.ForkChoice{Head: n.head()})
		n.wantSuggested("behind a cut", 1)
		n.hear(n.nowMs.Load())
		n.wantSuggested("in a stall", 2)
		n.propose()
		n.wantSuggested("as soon as a block has taken them", 1)
	})
}

func TestALegacyNodeThatIsLeftBehindSuggestsTheMinimum(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := workNode(t, func(o *options) { withLargePool(o); o.legacy = true })
		n.fillUp()
		n.wantSuggested("before the handoff", 2)
		n.Chain.SetSaidHandedOff(true)
		n.wantSuggested("after it", 1)
	})
}
