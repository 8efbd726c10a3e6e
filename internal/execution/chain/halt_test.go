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
