package chain_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAHaltPointsAtTheNetworkFileOnlyUntilTheHandoffHasSettled(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1))
	halt := engineapi.ForkChoice{Halt: readiness.RefusesFinal}
	check(t, node.Choose(t.Context(), halt))
	wantServed(t, node, "before the handoff", "larchmont network install")

	transition := node.Propose(node.Mine(node.GenesisBlock()))
	node.MustFollow(transition, transition)
	check(t, node.Choose(t.Context(), halt))
	wantServed(t, node, "after it", readiness.RefusesFinal+"; "+rest.DisputeRemedy)
}

func TestAFinalBlockThatIsInvalidHaltsTheNodeUnlessItsOperatorHasNamedIt(t *testing.T) {
	for _, isNamed := range []bool{false, true} {
		var name home.BlockName
		node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1), func(c *chain.Config) {
			c.Excused = func(block ledger.Ref) bool { return name.Names(block) }
		})
		transition := node.Propose(node.Mine(node.GenesisBlock()))
		node.MustFollow(transition, transition)
		valid := node.Propose(transition)
		invalid := *valid
		invalid.Header.StateRoot[0] ^= 1
		if name = home.BlockName(valid.Header.Ref().String()); isNamed {
			name = home.BlockName(invalid.Header.Ref().String())
		}
		if err := node.Import(&invalid); !errors.Is(err, blocktree.ErrInvalid) || node.Excuses(err) != isNamed {
			t.Fatalf("named: %t; the import gives %v", isNamed, err)
		}
		_ = node.Follow(&invalid, &invalid)
		halted, wantsSnapshot := node.Status().Halted != "", node.RejoinsAbove() > invalid.Header.Height && node.Wanted().Finalized != nil
		if halted == isNamed || wantsSnapshot != isNamed || node.Status().Finalized.Height != transition.Header.Height {
			t.Errorf("named: %t; halted: %t; wants a snapshot: %t; final: %s", isNamed, halted, wantsSnapshot, node.Status().Finalized.Ref())
		}
	}
}

// In a stall `status` names a refused payload in the same words as a final one. Catching up goes by RejoinsAbove alone.
func TestNamingAnInvalidBlockThatIsNeverFinalCostsANodeThatFallsBehindNoSnapshot(t *testing.T) {
	net := chaintest.NewNetwork(t)
	others, node := net.Node(chaintest.ThresholdAt(1)), net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) {
		c.Excused = func(ledger.Ref) bool { return true }
	})
	terminal := others.Mine(others.GenesisBlock())
	transition := others.Propose(terminal)
	check(t, errors.Join(node.Import(terminal), node.Import(transition)))
	others.MustFollow(transition, transition)
	node.MustFollow(transition, transition)
	valid := others.Propose(transition)
	invalid := *valid
	invalid.Header.StateRoot[0] ^= 1
	if err := node.Import(&invalid); !errors.Is(err, blocktree.ErrInvalid) || !node.Excuses(err) {
		t.Fatalf("the import gives %v", err)
	}
	others.MustFollow(valid, valid)
	next := others.Propose(valid)
	if _ = node.Follow(next, next); node.Wanted().Finalized == nil {
		t.Fatal("the node is not catching up")
	}
	if node.RejoinsAbove() > 0 {
		t.Error("it will give up its history, though it is only two valid blocks behind")
	}
}
