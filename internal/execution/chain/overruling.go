package chain

import (
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// SetKeptPlans tells the chain the plans of all the signed files that the node keeps. They change nothing
// unless validators have certified a payload which one of them allows.
func (c *Chain) SetKeptPlans(plans []network.Plan) error {
	return c.inTurn(func() error {
		c.keptPlans = plans
		return c.reviewOverruling()
	})
}

// noteCertified is given each fork choice before it is followed. A notarized block can still lose to another that
// was notarized in the same round, and then the installed file governs again.
func (c *Chain) noteCertified(choice engineapi.ForkChoice) error {
	if c.tree.Final != nil {
		return nil
	}
	c.certified = choice.Certified
	c.needed.Store(new(choice.Certified.Parent))
	for _, finality := range []*ledger.Finality{c.tree.Target, choice.Finality} {
		if finality != nil {
			c.certified = handoff.Certified{Parent: finality.Header.Parent, TotalWork: finality.Header.TotalWork}
		}
	}
	return c.reviewOverruling()
}

func (c *Chain) reviewOverruling() error {
	next := c.tree
	if next.Plan = c.tree.Overruled(c.tree.Plan, c.certified, c.keptPlans); next.Plan == c.tree.Plan {
		return nil
	}
	if err := next.CheckPlan(); err != nil {
		c.log.Debug("a certified payload does not fit the chain", "why", err) // It will be refused, with a reason.
		return nil
	}
	if next.Overruling != nil {
		c.log.Warn("validators have certified a handoff that the installed network file may not allow; "+
			"it stands if any signed file does", "total_work", next.Overruling.TotalWork)
	} else {
		c.log.Info("the installed network file governs the handoff again", "rule", next.Rule.String())
	}
	return c.adoptPlan(next.Plan)
}
