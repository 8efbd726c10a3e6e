package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func childOf(parent *ledger.Block) builder.Request {
	return builder.Request{
		Kind: ledger.KindWork, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + chaintest.BlockTimeMs,
		FeeAccount: ledger.BurnAccount,
	}
}

func TestAStopgapOnUnexecutedBlocksIsTheEmptyBlockThatExecutingThemWouldGive(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker, node := net.Node(nil), net.Node(nil)
	blocks := []*ledger.Block{maker.GenesisBlock()}
	// Each block leaves a deposit in the queue, and a transfer that expires before each of the next three.
	for range 6 {
		parent := chaintest.Last(blocks)
		transfers := []ledger.Transfer{net.Pay(0, ledger.StakingAccount, ledger.DepositMin)}
		for ahead := range uint64(3) {
			transfers = append(transfers, expiring(net, parent.Header.TimeMs+(ahead+1)*chaintest.BlockTimeMs))
		}
		blocks = append(blocks, maker.Mine(parent, transfers...))
	}
	node.Take(blocks[1:3]...)
	node.Take(maker.Mine(blocks[2], expiring(net, blocks[4].Header.TimeMs))) // The head is a rival of the next.
	node.Take(blocks[3])
	for _, parent := range blocks {
		got, err := builder.Stopgap(node.Reader, childOf(parent), blocks[4:], nil)
		check(t, err)
		want, err := maker.Build(childOf(parent))
		check(t, err)
		if got.Header != want.Header || got.Body.Queue.Waiting != uint32(parent.Header.Height) {
			t.Errorf("on height %d:\n got %+v\nwant %+v", parent.Header.Height, got, want)
		}
	}
	deep := maker.Extend(ledger.KindWork, chaintest.Last(blocks), 8)
	if _, err := builder.Stopgap(node.Reader, childOf(deep[7]), append(deep, blocks...), nil); err == nil {
		t.Error("it goes on mining for an engine that is stuck")
	}
}

func TestAStopgapKeepsATemplatesTransfersOnlyWhereTheyAreStillValid(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker := net.Node(nil)
	base := maker.Mine(maker.GenesisBlock())
	payment, dying := net.Pay(0, net.Address(1), 5), expiring(net, base.Header.TimeMs+chaintest.BlockTimeMs)
	empty, full := maker.Mine(base), maker.Mine(base, payment)
	further, afterFull := maker.Mine(empty), maker.Mine(full)
	uncle := maker.Make(ledger.KindWork, maker.GenesisBlock(), 1)
	waiting := []*ledger.Block{empty, further, full, afterFull, uncle}
	for name, c := range map[string]struct {
		parent *ledger.Block
		also   []ledger.Transfer
		want   int
	}{
		"after empty blocks":      {further, nil, 1},
		"after one that has them": {afterFull, nil, 0},
		"on another fork":         {uncle, nil, 0},
		"one has expired":         {further, []ledger.Transfer{dying}, 0},
		"one is a deposit":        {further, []ledger.Transfer{net.Pay(0, ledger.StakingAccount, ledger.DepositMin)}, 0},
	} {
		node, request := net.Node(nil), childOf(base)
		node.Take(base)
		request.Candidates = append(c.also, payment)
		template, err := node.Build(request)
		check(t, err)
		block, err := builder.Stopgap(node.Reader, childOf(c.parent), waiting, template)
		check(t, err)
		if node.Take(waiting...); len(block.Body.Transfers) != c.want {
			t.Errorf("%s: it has %d transfers", name, len(block.Body.Transfers))
		}
		node.Take(chaintest.Seal(block))
	}
}

func TestTheHardestSiblingThatAMinerCanMakeOftenLosesAndAChildNever(t *testing.T) {
	net := chaintest.NewNetwork(t)
	net.Genesis.Difficulty = 2048
	node, lost := net.Node(nil), 0
	parent := node.Mine(node.GenesisBlock())
	const races = 100
	for range races {
		honest, hardest := node.Mine(parent), node.Make(ledger.KindWork, parent, 1)
		loser := honest
		if node.Head() == honest.Header {
			loser, lost = hardest, lost+1
		}
		parent = node.Mine(loser)
		node.WantHead(parent)
	}
	if lost < races/20 {
		t.Errorf("it lost %d of %d races", lost, races)
	}
}
