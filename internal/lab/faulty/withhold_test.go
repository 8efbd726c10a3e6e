package faulty

import (
	"context"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// minedNode is the part of a miner's view that mining ahead uses.
type minedNode struct {
	miner.Chain
	node *chaintest.Node
}

func (n minedNode) Tip() miner.Tip { return miner.Tip{Header: n.node.Status().Head} }

func (n minedNode) Template(_ context.Context, parent wire.Hash, _ func(wire.Hash) bool) (*ledger.Block, error) {
	return n.node.Build(builder.Request{Kind: ledger.KindWork, Parent: parent, FeeAccount: ledger.BurnAccount})
}

func (n minedNode) Gaps(cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps {
	return n.node.Gaps(cursor, timeMs, last)
}

func TestBlocksMinedAheadAreUnseenUntilReleasedAndThenValid(t *testing.T) {
	network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(20)
	node := network.Node(settings)
	parent := chaintest.Last(node.Extend(ledger.KindWork, node.GenesisBlock(), 4))
	// This expires among the hidden blocks, which are a millisecond apart, so one of them must commit to it.
	payment := ledger.Transfer{Payee: network.Address(1), Amount: 1, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + chaintest.BlockTimeMs + 3}
	public := node.Mine(parent, network.Sign(0, payment))
	m := &crookedMiner{Chain: minedNode{node: node}, blockTimeMs: network.Genesis.BlockTimeMs}
	m.parentOf = func(_ context.Context, hash wire.Hash) (wire.Hash, error) { return node.Block(hash).Header.Parent, nil }

	hidden, err := m.mineAhead(t.Context(), Order{Threshold: settings.Threshold})
	if err != nil {
		t.Fatal(err)
	}
	node.WantHead(public)
	terminal := chaintest.Last(hidden)
	if len(hidden) < 2 || !crosses(&terminal.Header, settings.Threshold) {
		t.Fatalf("%d blocks end at a total work of %d", len(hidden), terminal.Header.TotalWork)
	}
	node.Take(hidden...)
	node.WantHead(terminal)
}
