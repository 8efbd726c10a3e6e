package chain_test

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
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

func TestAMinedChainWhoseValidatorsHaveLeftTakesNoTransfersUntilAFileSaysSo(t *testing.T) {
	node, _, _ := newDeserted(t)
	if refusal(node) == nil {
		t.Error("it takes transfers, though the others may have handed off behind a cut")
	}
}

// The stake came back, and handed off under files that this node missed. It hears no validator, and its peers mine on.
func TestANodeThatHearsOfNoFileAfterADesertedOneServesAShadowChain(t *testing.T) {
	node, deserted, terminal := newDeserted(t)
	check(t, node.SetSettings(deserted))
	node.WantHead(chaintest.Last(node.Extend(ledger.KindWork, terminal, 3)))
	if !node.Status().Syncing.IsZero() {
		t.Error("it does not serve the mined chain that its file allows")
	}
}

func replacing(old *network.Handoff, deposit *ledger.Block) *network.Handoff {
	genesis := &network.Beacon{Rules: network.DefaultRules(), DepositBlock: deposit.Header.Ref()}
	return &network.Handoff{Beacon: genesis, Replaces: new(old.Beacon.AsReplaced())}
}

func TestValidatorsWhoHaveLeftForGoodCanBeReplaced(t *testing.T) {
	node, deserted, head := newDeserted(t)
	next := replacing(deserted, head)
	if node.SetSettings(next) == nil {
		t.Fatal("a genesis that is not deserted was replaced")
	}
	check(t, node.SetSettings(deserted))
	check(t, node.AddEra(0, []byte{1}, deserted.Digest()))
	overpaid := &network.Replaced{Beacon: next.Replaces.Beacon, Deposited: 1}
	for _, wrong := range []*network.Handoff{{Beacon: next.Beacon}, {Beacon: next.Beacon, Replaces: overpaid}} {
		if node.SetSettings(wrong) == nil {
			t.Fatalf("it took a genesis that replaces %+v", wrong.Replaces)
		}
	}
	check(t, node.SetSettings(next))
	late := node.AddEra(0, []byte{1}, deserted.Digest())
	if _, err := node.Era(0); err == nil || late == nil || node.Status().Eras != 0 {
		t.Error("it has an era of the old beacon chain")
	}
	if node.SetSettings(deserted) == nil {
		t.Error("it went back to the old genesis")
	}
	check(t, node.AddEra(0, []byte{2}, next.Digest()))
	if proof, err := node.Era(0); err != nil || proof[0] != 2 || node.Status().Eras != 1 {
		t.Errorf("the new chain's first era is %x: %v", proof, err)
	}
}

// A backup, or a node that was stopped, can be older than the genesis that the file names as replaced.
func TestAStoreFromBeforeTwoReplacementsStartsOnTheLast(t *testing.T) {
	node, deserted, head := newDeserted(t)
	second := replacing(deserted, head)
	third := replacing(second, node.Mine(head))
	if node = node.Restart(third); node.Digest() != third.Digest() || node.Status().Head.Height <= head.Header.Height {
		t.Errorf("it started at height %d", node.Status().Head.Height)
	}
}

func TestANodeThatKnowsOfAHandoffRefusesAnotherGenesis(t *testing.T) {
	for name, learn := range map[string]func(*chaintest.Node, *ledger.Block){
		"settled":   func(n *chaintest.Node, transition *ledger.Block) { n.MustFollow(transition, transition) },
		"notarized": func(n *chaintest.Node, transition *ledger.Block) { notarized(t, n, transition) },
	} {
		node, deserted, terminal := newDeserted(t)
		day := &network.Handoff{Beacon: deserted.Beacon, Threshold: terminal.Header.TotalWork}
		check(t, node.SetSettings(day))
		check(t, node.SetKeptPlans([]network.Plan{day.Plan()}))
		learn(node, node.Propose(terminal))
		check(t, node.SetSettings(deserted))
		if err := node.SetSettings(replacing(deserted, terminal)); err == nil || !strings.Contains(err.Error(), "have handed off") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
