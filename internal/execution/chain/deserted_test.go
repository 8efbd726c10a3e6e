package chain_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// newDeserted returns a node at the head of a mined chain, with no day planned. Its validators go home, so no lease comes.
func newDeserted(t *testing.T) (node *chaintest.Node, deserted *network.Handoff, head *ledger.Block) {
	node = chaintest.NewNetwork(t).Node(&network.Handoff{})
	deposit := node.Mine(node.GenesisBlock())
	genesis := &network.Beacon{Rules: network.DefaultRules(), DepositBlock: deposit.Header.Ref()}
	check(t, node.SetSettings(&network.Handoff{Beacon: genesis}))
	node.MustFollow(nil, nil)
	check(t, refusal(node))
	head = chaintest.Last(node.Extend(ledger.KindWork, deposit, 10))
	if refusal(node) == nil {
		t.Fatal("it answers with no lease, though it may have missed a file")
	}
	return node, &network.Handoff{Beacon: genesis, Deserted: true}, head
}

func refusal(node *chaintest.Node) error {
	_, err := node.TransferStatus(wire.Hash{1}, node.Network.NowMs.Load()+1000)
	return err
}

func TestAMinedChainWhoseValidatorsHaveLeftServesOnceItsSignersSaySo(t *testing.T) {
	node, deserted, _ := newDeserted(t)
	check(t, node.SetSettings(deserted))
	check(t, refusal(node))
	check(t, node.Status().Syncing.Err())
	check(t, node.SetSettings(&network.Handoff{Beacon: deserted.Beacon}))
	if refusal(node) == nil {
		t.Error("it needs no lease under a later file")
	}
}

func TestUnderADesertedFileANodeThatMayHaveSleptThroughAHandoffDoesNotAnswer(t *testing.T) {
	for name, sign := range map[string]func(*chaintest.Node){
		"its peers have handed off":    func(n *chaintest.Node) { n.SetSaidHandedOff(true) },
		"its peers are as stale as it": func(n *chaintest.Node) { n.SetPeering(true, readiness.Mining.Because("no blocks")) },
	} {
		node, deserted, _ := newDeserted(t)
		check(t, node.SetSettings(deserted))
		if sign(node); refusal(node) == nil {
			t.Errorf("%s, and it answers", name)
		}
	}
}

// The signers were wrong: the validators were only cut off from them.
func TestADesertedFileUndoesNoHandoff(t *testing.T) {
	for name, settledFirst := range map[string]bool{"that has settled": true, "that it hears of later": false} {
		t.Run(name, func(t *testing.T) {
			node, deserted, terminal := newDeserted(t)
			day := &network.Handoff{Beacon: deserted.Beacon, Threshold: terminal.Header.TotalWork}
			check(t, node.SetSettings(day))
			check(t, node.SetKeptPlans([]network.Plan{day.Plan()}))
			transition := node.Propose(terminal)
			if settledFirst {
				node.MustFollow(transition, transition)
			}
			if check(t, node.SetSettings(deserted)); !settledFirst {
				node.Extend(ledger.KindWork, terminal, 3)
				notarized(t, node, transition)
				node.Take(transition)
			}
			node.MustFollow(transition, transition)
			node.WantHead(transition)
			if node.Network.NowMs.Add(10 * chaintest.SlotMs); node.Status().Syncing.IsZero() || node.Status().Finalized == nil {
				t.Errorf("with no lease, it stands at %+v", node.Status())
			}
		})
	}
}

func TestKnownIssueAMinedChainWhoseValidatorsHaveLeftTakesNoTransfersUntilAFileSaysSo(t *testing.T) {
	node, _, _ := newDeserted(t)
	knownissue.Shows(t, refusal(node))
}

// The stake came back, and handed off under files that this node missed. It hears no validator, and its peers mine on.
func TestKnownIssueANodeThatKeepsADesertedFileServesAShadowChain(t *testing.T) {
	node, deserted, terminal := newDeserted(t)
	check(t, node.SetSettings(deserted))
	node.WantHead(chaintest.Last(node.Extend(ledger.KindWork, terminal, 3)))
	var symptom error
	if node.Status().Syncing.IsZero() {
		symptom = errors.New("it serves blocks that were mined on the terminal block")
	}
	knownissue.Shows(t, symptom)
}

// Only a handoff pays deposits back, and only the validators of the beacon genesis can make one.
func TestKnownIssueValidatorsWhoHaveLeftForGoodCannotBeReplaced(t *testing.T) {
	node, deserted, head := newDeserted(t)
	check(t, node.SetSettings(deserted))
	another := &network.Beacon{Rules: network.DefaultRules(), DepositBlock: head.Header.Ref()}
	knownissue.Shows(t, node.SetSettings(&network.Handoff{Beacon: another}))
}
