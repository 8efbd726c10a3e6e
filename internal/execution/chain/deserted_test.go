package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The node is at the head of a mined chain, with no day planned. Its validators go home, so no lease comes.
func TestKnownIssueAMinedChainWhoseValidatorsHaveLeftTakesNoTransfers(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(&network.Handoff{})
	deposit := node.Mine(node.GenesisBlock())
	check(t, node.SetSettings(&network.Handoff{Beacon: &network.Beacon{Rules: network.DefaultRules(), DepositBlock: deposit.Header.Ref()}}))
	refusal := func() error {
		_, err := node.TransferStatus(wire.Hash{1}, node.Network.NowMs.Load()+1000)
		return err
	}
	node.MustFollow(nil, nil)
	check(t, refusal())
	node.Extend(deposit.Header.Kind, deposit, 10)
	knownissue.Shows(t, refusal())
}
