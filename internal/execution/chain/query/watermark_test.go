package query_test

import (
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAQueryThatBeganBelowTheWatermarkIsNotAnsweredWhenTheNodeHasReachedIt(t *testing.T) {
	net, path := chaintest.NewNetwork(t), filepath.Join(t.TempDir(), "finalized")
	maker := net.Node(chaintest.ThresholdAt(1))
	terminal := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 1)[0]
	payloads := maker.Extend(ledger.KindStaked, terminal, 2)
	start := func() *chaintest.Node {
		mark, err := query.OpenWatermark(path, net.ChainID)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = mark.Close() })
		node := net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.Watermark = mark })
		node.Take(terminal, payloads[0], payloads[1])
		return node
	}
	reach := func(node *chaintest.Node, final *ledger.Block) *query.Moment {
		node.MustFollow(final, final)
		choice := engineapi.ForkChoice{Head: final.Header.Hash(), LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs}
		if err := node.Choose(t.Context(), choice); err != nil {
			t.Fatal(err)
		}
		now := node.Now()
		t.Cleanup(now.Close)
		return now
	}
	if err := reach(start(), payloads[1]).CheckFinal(); err != nil {
		t.Fatal(err)
	}

	wiped := start()
	below := reach(wiped, payloads[0])
	if err := reach(wiped, payloads[1]).CheckFinal(); err != nil {
		t.Fatalf("back at its watermark: %v", err)
	}
	if below.CheckFinal() == nil {
		t.Error("it answers from a finalized block below one that it had served")
	}
}
