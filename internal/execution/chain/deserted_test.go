package chain_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// deserted is a node at the head of a mined chain, whose beacon chain has begun and gives no lease.
func deserted(t *testing.T, threshold ledger.Work, options ...func(*chain.Config)) *chaintest.Node {
	node := chaintest.NewNetwork(t).Node(&network.Handoff{}, options...)
	beacon := &network.Beacon{Rules: network.DefaultRules(), DepositBlock: node.Mine(node.GenesisBlock()).Header.Ref()}
	check(t, node.SetSettings(&network.Handoff{Beacon: beacon, Threshold: threshold}))
	node.MustFollow(nil, nil)
	if why := node.Status().Syncing; !why.IsZero() {
		t.Fatalf("with a lease it says %q", why.Text)
	}
	node.Network.NowMs.Add(10 * chaintest.SlotMs)
	return node
}

// The day may have been called off, and the validators gone home. No file can take a beacon genesis back.
func TestFarFromTheHandoffANodeWithNoLeaseNamesNoHeadAndTakesTransfers(t *testing.T) {
	for name, c := range map[string]struct {
		threshold ledger.Work
		takes     bool
	}{
		"no day":            {0, true},
		"a day far off":     {chaintest.ThresholdAt(100_000).Threshold, true},
		"in the final hour": {chaintest.ThresholdAt(100).Threshold, false},
	} {
		node := deserted(t, c.threshold)
		_, err := node.TransferStatus(wire.Hash{1}, node.Network.NowMs.Load()+1000)
		if served := node.Status().Syncing.IsZero(); served || (err == nil) != c.takes {
			t.Errorf("%s: it serves a head: %t, and of a new transfer it says: %v", name, served, err)
		}
	}
}

func TestKnownIssueAMinedChainWhoseValidatorsHaveLeftServesNoHead(t *testing.T) {
	var symptom error
	if why := deserted(t, 0).Status().Syncing; !why.IsZero() {
		symptom = errors.New(why.Text)
	}
	knownissue.Shows(t, symptom)
}

// It may have slept through the handoff, with its peers. What is final then comes oldest first.
func TestToTakeTransfersWithNoLeaseIsNotToHaveCaughtUp(t *testing.T) {
	mark := &query.Watermark{}
	marked := func(c *chain.Config) { c.Watermark = mark }
	node := deserted(t, 0, marked)
	node = node.Restart(node.Settings(), marked)
	if _, err := node.TransferStatus(wire.Hash{1}, node.Network.NowMs.Load()+1000); err != nil {
		t.Fatalf("after a restart it would refuse a transfer: %v", err)
	}
	check(t, node.SetSettings(&network.Handoff{Beacon: node.Settings().Beacon, Threshold: chaintest.ThresholdAt(2).Threshold}))
	payload := node.Propose(node.Mine(node.Block(node.HashAt(1))))
	node.MustFollow(payload, payload)
	if node.Network.NowMs.Add(10 * chaintest.SlotMs); node.Status().ServesFinal {
		t.Error("it serves the first finalized block that it has fetched")
	}
}
