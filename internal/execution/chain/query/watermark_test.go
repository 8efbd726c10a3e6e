package query_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAQueryThatBeganBelowTheWatermarkIsNotAnsweredWhenTheNodeHasReachedIt(t *testing.T) {
	t.Run("the file is kept", func(t *testing.T) { queryAcrossAReturn(t, false) })
	t.Run("the file is lost too", func(t *testing.T) { queryAcrossAReturn(t, true) })
}

func queryAcrossAReturn(t *testing.T, fileLost bool) {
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
	reach := func(node *chaintest.Node, final *ledger.Block, stalled bool) *query.Moment {
		hash := final.Header.Hash()
		proof := wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: hash}})
		choice := engineapi.ForkChoice{
			Head: hash, Finality: &ledger.Finality{Header: final.Header, Proof: proof},
			LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, Stalled: stalled,
		}
		if err := node.Choose(t.Context(), choice); err != nil {
			t.Fatal(err)
		}
		now := node.Now()
		t.Cleanup(now.Close)
		return now
	}
	if err := reach(start(), payloads[1], false).CheckFinal(); err != nil {
		t.Fatal(err)
	}

	if fileLost {
		path += ".new"
	}
	wiped := start()
	unsettled := engineapi.ForkChoice{Head: payloads[0].Header.Hash(), LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, Stalled: true}
	if err := wiped.Choose(t.Context(), unsettled); err != nil {
		t.Fatal(err)
	}
	nothingFinal := wiped.Now()
	defer nothingFinal.Close()
	below := reach(wiped, payloads[0], true)
	if err := reach(wiped, payloads[1], false).CheckFinal(); err != nil {
		t.Fatalf("back at its watermark: %v", err)
	}
	if below.CheckFinal() == nil {
		t.Error("it answers from a finalized block below one that it had served")
	}
	if err := nothingFinal.CheckFinal(); errors.Is(err, blocktree.ErrNoFinality) {
		t.Error("it says that nothing is final")
	}
}
