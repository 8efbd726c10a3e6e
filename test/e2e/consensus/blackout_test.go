//go:build e2e

package consensus

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The node that stays off may have seen one more block become final.
func TestAfterABlackoutANodeServesOnlyWhatCannotChangeUntilFinalityIsBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 2, 2, 0)
	back, off := c.nodes[0], c.nodes[1]
	c.startAll()
	c.arm()
	servesFinal := func(n *node) bool { _, err := n.Account(t.Context(), payee, rest.ViewFinalized); return err == nil }
	c.await("the handoff is final", servesFinal, c.nodes...)
	paid := []wire.Hash{c.pay(back)}
	c.requirePaidOnce(paid, c.nodes...)
	for _, part := range home.Parts() {
		c.kill(part, c.nodes...)
	}

	for _, part := range home.Parts() {
		c.start(part, back, c.nodes[2])
	}
	c.await("it gives a final status", func(n *node) bool {
		status, err := n.Transfer(t.Context(), paid[0], 0)
		return err == nil && status.Final
	}, back)
	_, balanceErr := back.Account(t.Context(), payee, rest.ViewFinalized)
	_, unknownErr := back.Transfer(t.Context(), wire.Hash{1}, 0)
	for _, err := range []error{balanceErr, unknownErr} {
		if problem, ok := errors.AsType[*rest.Problem](err); !ok || problem.Code != rest.CodeSyncing {
			t.Errorf("want syncing, got %v", err)
		}
	}
	paid = append(paid, c.pay(back)) // It takes transfers, since pending claims nothing about the chain.

	for _, part := range home.Parts() {
		c.start(part, off)
	}
	c.await("it serves what is final", servesFinal, c.nodes...)
	c.requirePaidOnce(paid, c.nodes...)
}

// To its consensus process this is a cut, behind which the others may have gone on. That takes 8 slots to count as a stall.
func TestAnEngineThatRestartsAloneGivesNoNewestBalanceUntilFinalityIsBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 2, 2, 0)
	alone, off := c.nodes[0], c.nodes[1]
	c.startAll()
	c.arm()
	servesFinal := func(n *node) bool { _, err := n.Account(t.Context(), payee, rest.ViewFinalized); return err == nil }
	c.await("the handoff is final", servesFinal, c.nodes...)
	paid := []wire.Hash{c.pay(alone)}
	c.requirePaidOnce(paid, c.nodes...)
	c.kill(home.ConsensusPart, off)
	cut := c.slot()
	c.await("the last votes are two slots old", func(*node) bool { return c.slot() > cut+2 }, alone)

	for _, when := range []string{"just after the cut", "in the stall"} {
		c.kill(home.EnginePart, alone)
		c.start(home.EnginePart, alone)
		c.await("it gives a final status", func(n *node) bool {
			status, err := n.Transfer(t.Context(), paid[0], 0)
			return err == nil && status.Final
		}, alone)
		if _, err := alone.Account(t.Context(), payee, rest.ViewFinalized); !hasCode(err, rest.CodeSyncing) {
			t.Errorf("%s: want syncing, got %v", when, err)
		}
	}

	c.start(home.ConsensusPart, off)
	c.await("it serves what is final", servesFinal, c.nodes...)
}
