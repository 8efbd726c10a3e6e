package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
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
