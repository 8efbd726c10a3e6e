//go:build e2e

package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Two hosts have 1% each, so they rarely propose and no certificate needs them. One is switched off.
func TestAnAbsentValidatorKeepsItsSeatThroughManyErasAndVotesOnItsReturn(t *testing.T) {
	t.Parallel()
	rules := network.DefaultRules()
	rules.SlotMs, rules.EpochSlots, rules.EraSlots = 400, 4, 8
	c := newCluster(t, rules, 49, 49, 1, 1)
	watcher, small, absent := c.nodes[0], c.nodes[2], c.nodes[3]
	c.startAll()
	c.arm()
	sent := []wire.Hash{c.pay(absent)}
	c.requirePaidOnce(sent, c.nodes...)

	requireWholeSet := func(slots uint64) {
		until := uint64(c.slot()) + slots
		c.await("eras have passed", func(n *node) bool {
			detail, err := n.Handoff(t.Context())
			if err != nil || detail.Consensus == nil || detail.Consensus.TotalStake == 0 {
				return false
			}
			if now := detail.Consensus; now.TotalStake != 100*rules.MinStake || n == small && now.ActiveKeys != 1 {
				t.Fatalf("a validator has lost its seat: %+v", now)
			}
			return detail.Consensus.FinalizedSlot > until
		}, small, watcher)
	}
	for _, part := range home.Parts() {
		c.kill(part, absent)
	}
	requireWholeSet(8 * rules.EraSlots)
	sent = append(sent, c.pay(watcher))

	for _, part := range home.Parts() {
		c.start(part, absent)
	}
	votes := c.signatures(absent, "finalize")
	c.await("it votes again", func(n *node) bool { return c.signatures(n, "finalize") > votes }, absent)
	requireWholeSet(rules.EraSlots)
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
