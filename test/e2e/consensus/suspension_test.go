//go:build e2e

package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Two hosts have 1% each, so they rarely propose and no certificate needs them. One is switched off.
func TestAnAbsentValidatorIsSuspendedAndReinstatedByItsOwnNodeWhileASmallOneStays(t *testing.T) {
	t.Parallel()
	rules := network.DefaultRules()
	rules.SlotMs, rules.EpochSlots, rules.SuspensionSlots = 400, 4, 64
	rules.FirstVersion = 0 // Only a genesis from before versions were named has suspension.
	c := newCluster(t, rules, 49, 49, 1, 1)
	watcher, small, absent := c.nodes[0], c.nodes[2], c.nodes[3]
	c.startAll()
	c.arm()
	sent := []wire.Hash{c.pay(absent)}
	c.requirePaidOnce(sent, c.nodes...)

	awaitSuspended := func(what string, stake ledger.Amount) {
		took := c.await(what, func(n *node) bool {
			detail, err := n.Handoff(t.Context())
			if err != nil || detail.Consensus == nil || detail.Consensus.TotalStake == 0 {
				return false
			}
			if n == small && detail.Consensus.ActiveKeys != 1 {
				t.Fatal("the small validator that is running has been suspended")
			}
			return detail.Consensus.SuspendedStake == stake && detail.Consensus.TotalStake == 100*rules.MinStake-stake
		}, small, watcher)
		t.Logf("%s after %v", what, took)
	}
	for _, part := range home.Parts() {
		c.kill(part, absent)
	}
	awaitSuspended("it is suspended", rules.MinStake)
	sent = append(sent, c.pay(watcher))

	for _, part := range home.Parts() {
		c.start(part, absent)
	}
	awaitSuspended("it is reinstated", 0)
	sent = append(sent, c.pay(absent))
	c.requirePaidOnce(sent, c.nodes...)
	c.requireReceipts(sent, absent)
}

// requireReceipts has a verifier follow every era from the network file, and prove each transfer.
func (c *cluster) requireReceipts(sent []wire.Hash, n *node) {
	verifier, err := receipt.NewVerifier(receipt.Config{Network: c.file})
	c.must(err)
	for _, id := range sent {
		proof, err := n.Receipt(c.Context(), id, nil)
		c.must(err)
		_, err = verifier.Verify(c.Context(), n.Node, &proof)
		c.must(err)
	}
}
