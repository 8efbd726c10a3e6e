//go:build slow

package chain_test

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// mineAll mines the transfers from genesis on, a thousand to a block.
func mineAll(node *chaintest.Node, transfers []ledger.Transfer) (blocks []*ledger.Block) {
	parent := node.GenesisBlock()
	for some := range slices.Chunk(transfers, 1000) {
		parent = node.Mine(parent, some...)
		blocks = append(blocks, parent)
	}
	return blocks
}

func TestDepositsThatMakeNoValidatorCannotShutOutALargerOne(t *testing.T) {
	for name, offer := range map[string]func(place uint32) ledger.Amount{
		"all are the least":   func(uint32) ledger.Amount { return ledger.DepositMin },
		"each pays its price": func(place uint32) ledger.Amount { return ledger.PlacePrice(ledger.KindWork, place) },
	} {
		t.Run(name, func(t *testing.T) {
			net := chaintest.NewNetwork(t)
			maker, node := net.Node(&network.Handoff{}), net.Node(&network.Handoff{})
			var flood []ledger.Transfer
			var tiedUp ledger.Amount
			for place := uint32(0); (place < ledger.QueueMax || offer(place) > ledger.DepositMin) && tiedUp < chaintest.Funds/2; place++ {
				flood, tiedUp = append(flood, net.Pay(0, ledger.StakingAccount, offer(place))), tiedUp+offer(place)
			}
			blocks := mineAll(maker, flood)
			blocks = append(blocks, maker.Extend(ledger.KindWork, chaintest.Last(blocks), 10)...)
			honest := net.Sign(1, ledger.Transfer{
				Payee: ledger.StakingAccount, Amount: tiedUp / 4096, Fee: 1, ExpiresAtMs: chaintest.GenesisMs + minuteMs,
				Memo: bls.DepositMemo(bls.KeyFromSeed([32]byte{1}), net.ChainID, net.Address(1)),
			})
			last := maker.Mine(chaintest.Last(blocks), honest)
			if last.Body.Outcomes[0] != ledger.Applied {
				t.Errorf("deposits of %s in all, none with a key, shut out one of %s", tiedUp, honest.Amount)
			}
			node.Take(append(blocks, last)...)
		})
	}
}

// The fork parts inside the queue's second page, and further back than any state in memory.
func TestAQueueOfSeveralPagesIsUndoneAndThenHandedOver(t *testing.T) {
	const waiting, shared, terminal = 20_000, 10, 90
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(terminal)
	node, rival := net.Node(settings, vouch), net.Node(settings, vouch)
	var flood []ledger.Transfer
	for place := range uint32(waiting) {
		flood = append(flood, net.Pay(0, ledger.StakingAccount, ledger.PlacePrice(ledger.KindWork, place)))
	}
	own := mineAll(node, flood)
	own = append(own, node.Extend(ledger.KindWork, chaintest.Last(own), 60)...)
	rival.Take(own[:shared]...)
	fork := []*ledger.Block{rival.Mine(own[shared-1], net.Pay(1, ledger.StakingAccount, 2*ledger.DepositMin))}
	fork = append(fork, rival.Extend(ledger.KindWork, fork[0], terminal-shared-1)...)
	node.Take(fork...)
	last := chaintest.Last(fork)
	node.WantHead(last)

	for left := 1000*shared + 1; left >= ledger.QueueMax; {
		last, left = rival.Propose(last, deposits(net, 1)...), left-ledger.RequestsMax
		node.Take(last)
		node.MustFollow(last, last)
		if applied := last.Body.Outcomes[0] == ledger.Applied; int(last.Body.Queue.Waiting) != left || applied != (left < ledger.QueueMax) {
			t.Fatalf("%d wait, want %d, and a deposit is %s", last.Body.Queue.Waiting, left, last.Body.Outcomes[0])
		}
	}
	node.WantHead(last)
}
