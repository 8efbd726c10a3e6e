package catchup

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// longBundle has as many bytes as fit.
func longBundle(n *chaintest.Network) ledger.Transfer {
	sold := ledger.Transfer{Bundle: &ledger.Bundle{Steps: []ledger.Step{
		{Kind: ledger.StepPay, From: n.Address(1), To: n.Address(0), Amount: 1}, {Kind: ledger.StepRefund, Sale: make([]byte, 3520)},
	}}}
	sale, _ := sold.SaleAt(0)
	return n.Sign(0, ledger.Transfer{
		Fee: 100, ExpiresAtMs: chaintest.GenesisMs + ledger.LifetimeMaxMs, Bundle: &ledger.Bundle{Steps: []ledger.Step{sale.Refund(1, ledger.Reference{})}},
	})
}

// By their counts these blocks once made one answer, which was too long to send. Nobody could then have fetched them.
func TestBlocksOfLongBundlesComeInAnswersThatFit(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.Verified = chain.Unchecked })
	head, counts := node.Mine(node.GenesisBlock()), []int{3600, 900, 3600, 3600}
	for _, count := range counts {
		request := builder.Request{Kind: ledger.KindStaked, Parent: head.Header.Hash(), TimeMs: head.Header.TimeMs + 1000, Version: ledger.NewestVersion}
		for range count {
			request.Candidates = append(request.Candidates, longBundle(network))
		}
		var err error
		if head, err = node.Build(request); err != nil || len(head.Body.Transfers) != count {
			t.Fatalf("no block of %d bundles: %v", count, err)
		}
		node.Take(head)
		node.MustFollow(head, head)
	}
	for wanted := (span{Newest: head.Header.Hash(), Count: uint32(len(counts))}); wanted.Count > 0; {
		list, _ := newServer(node.Chain).blocks(t.Context(), &wanted)
		if size := len(wire.MustMarshal(list)); size > blocksBytesMax {
			t.Fatalf("an answer of %d bytes, where the limit is %d", size, blocksBytesMax)
		}
		if err := checkBlocks(wanted, int(wanted.Count), list.Blocks); err != nil {
			t.Fatalf("its caller refuses an answer: %v", err)
		}
		wanted = span{Newest: chaintest.Last(list.Blocks).Header.Parent, Count: wanted.Count - uint32(len(list.Blocks))}
	}
}
