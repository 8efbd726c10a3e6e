package chain_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// largeRival gives a node a head at height 1, and a large rival to it, which the maker also has.
func largeRival(t *testing.T, settings *network.Handoff) (node, maker *chaintest.Node, rival *ledger.Block) {
	net := chaintest.NewNetwork(t)
	node, maker = net.Node(settings), net.Node(settings)
	transfers := make([]ledger.Transfer, 65)
	for i := range transfers {
		transfers[i] = net.Pay(0, net.Address(1), 1)
	}
	node.Mine(node.GenesisBlock())
	rival = maker.Mine(maker.GenesisBlock(), transfers...)
	node.Take(rival)
	if hash := rival.Header.Hash(); node.Block(hash) != nil || node.Stored(hash) == nil {
		t.Fatal("a large rival should be stored and not executed")
	}
	return node, maker, rival
}

func TestALargeRivalIsExecutedOnlyWhenItWins(t *testing.T) {
	node, maker, rival := largeRival(t, nil)
	winner := maker.Mine(rival)
	node.Take(winner)
	node.WantHead(winner)
}

func TestAnInvalidChildOfAStoredRivalNeverMovesTheTip(t *testing.T) {
	node, maker, rival := largeRival(t, nil)
	inflated := chaintest.Altered(maker.Mine(rival), func(b *ledger.Block) { b.Header.StateRoot[0]++ })
	if err := node.Import(inflated); !errors.Is(err, blocktree.ErrInvalid) || len(node.Dropped) > 0 {
		t.Errorf("import: %v, and %d blocks were undone", err, len(node.Dropped))
	}
}

func TestARivalTerminalBlockIsExecutedThoughItsParentWasOnlyStored(t *testing.T) {
	node, maker, rival := largeRival(t, chaintest.ThresholdAt(2))
	first := node.Mine(node.Block(node.HashAt(1)))
	node.Take(maker.Mine(rival))
	if node.WantHead(first); len(node.Terminals()) != 2 || len(node.Dropped) > 0 {
		t.Errorf("%d terminal blocks, and %d blocks were undone", len(node.Terminals()), len(node.Dropped))
	}
}
