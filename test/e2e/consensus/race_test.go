//go:build e2e

package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// planAndCallOff returns a file that ends mining a few blocks from now, and the next, which calls that off.
func (c *cluster) planAndCallOff() (day, off *network.File) {
	day = c.file.Next()
	c.await("the miner has a head", func(n *node) bool {
		head, err := n.Block(c.Context(), "head")
		day.Handoff.Threshold = head.TotalWork + 8*c.file.Genesis.Difficulty
		return err == nil
	}, c.nodes[0])
	off = day.Next()
	off.Handoff.Threshold = 0
	return networktest.SignedBy(day, 0), networktest.SignedBy(off, 0)
}

func (c *cluster) awaitReport(what string, holds func(rest.Handoff) bool, nodes ...*node) {
	c.Helper()
	c.await(what, func(n *node) bool {
		report, err := n.Handoff(c.Context())
		return err == nil && holds(report)
	}, nodes...)
}

func TestHalfTheStakeVotesForAHandoffThatTheOtherHalfHasCalledOffAndNothingHalts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 2, 2)
	voted, calledOff := c.nodes[0], c.nodes[1]
	voted.settings.ManualPlans = true // Or it would follow the other before it had voted.
	c.must(voted.home.WriteSettings(voted.settings))
	c.startAll()
	c.awaitFinality(c.nodes...)
	day, off := c.planAndCallOff()
	c.install(off, calledOff)
	c.install(day, voted)
	var first rest.Terminal
	c.awaitReport("its validators have put a payload at its head", func(h rest.Handoff) bool {
		if h.Terminal != nil {
			first = *h.Terminal
		}
		return h.Terminal != nil && h.Sync.Height > first.Height
	}, voted)

	c.install(off, voted)
	c.awaitReport("mining has resumed", func(h rest.Handoff) bool {
		return h.Phase == rest.PhaseWork && !h.Sync.Syncing && h.Sync.Height > first.Height+2
	}, c.nodes...)
	c.awaitFinality(c.nodes...)
	c.file = off.Next()
	c.arm()
	c.requirePaidOnce([]wire.Hash{c.pay(calledOff)}, c.nodes...)
}

// Four validators of five hand off under a file that the fifth has replaced already. The newest file also has new
// signers, so the newcomer cannot verify the earlier ones, and has only what that file lists.
func TestAHandoffThatWasCalledOffTooLateStandsForValidatorsNewcomersAndVerifiers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 2, 2, 1, 0)
	all := c.nodes
	slow, quick, newcomer := all[:2], all[2], all[3]
	c.nodes = all[:3]
	c.startAll()
	c.awaitFinality(c.nodes...)
	day, off := c.planAndCallOff()
	off.Signers = networktest.Signers(1, 1)
	c.install(networktest.SignedBy(off, 0, 1), quick)
	c.install(day, slow...)
	sent := []wire.Hash{c.pay(slow[0])}
	c.requirePaidOnce(sent, c.nodes...)

	// With one of the other four keys gone, nothing is finalized without the votes of the node that called it off.
	c.install(off, slow...)
	for _, part := range home.Parts() {
		c.kill(part, quick)
		c.start(part, quick)
	}
	c.kill(home.ConsensusPart, slow[1])
	c.giveKeys(slow[1], slow[1].keys[:1])
	c.start(home.ConsensusPart, slow[1])
	sent = append(sent, c.pay(quick))
	c.requirePaidOnce(sent, c.nodes...)

	c.nodes = all
	c.must(home.WriteNetwork(newcomer.home.NetworkFile(), off))
	for _, part := range home.Parts() {
		c.start(part, newcomer)
	}
	c.requirePaidOnce(sent, newcomer)

	verifier, err := receipt.NewVerifier(receipt.Config{Network: off})
	c.must(err)
	proof := c.receipt(newcomer, sent[0])
	if _, err := verifier.Verify(t.Context(), quick.Node, &proof); err != nil {
		t.Error(err)
	}
}
