package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file joins the core to package startup (rules 12, 13 and 16, "Starting", "Head or syncing" and "Clocks").

func (Surveyed) applyTo(c *Core) error {
	c.lease.SetSurveyed(true)
	return nil
}

func (Disconnected) applyTo(c *Core) error {
	c.lease.SetSurveyed(false)
	return nil
}

func (Paused) applyTo(c *Core) error {
	c.lease.NotePause()
	return nil
}

func (EngineStarted) applyTo(c *Core) error {
	c.lease.NoteEngineStart()
	return nil
}

func (e TimeTold) applyTo(c *Core) error {
	c.gate.NoteTimeTold(e.ReachedMs)
	return nil
}

func (e ProbationEnded) applyTo(c *Core) error {
	c.gate.EndProbation(e.Keys)
	return nil
}

func (e ClockJumped) applyTo(c *Core) error {
	c.gate.NoteJump(e.ByMs, e.SleptMs)

	// What was waiting is now of unknown age, and so gets no grace.
	c.inbox = newInbox()
	c.pacemaker.ForgetVotes()
	c.lease.ExpireGrace()
	for _, n := range c.tree.nodes {
		n.arrivedMs = 0
	}
	return nil
}

// heardMs is when a certificate that has just come shows its signers to have reached its slot.
//
// Where links are slow every certificate is late, and yet the block that it names came on time. So for
// another's block, what counts is when that entered the chain.
func (c *Core) heardMs(statement beacon.Statement) uint64 {
	n := c.tree.nodes[statement.Block]
	timed := n != nil && n.parent != nil && n.arrivedMs != 0
	if timed && !c.hosts(n.header.Proposer) {
		return n.arrivedMs
	}
	return c.nowMs
}

// Cleared returns the clearance of the node's position.
func (c *Core) Cleared() startup.Clearance {
	return c.gate.Cleared(c.startAllows(beacon.Notarize, c.certificates.position))
}

// whyNotFinalizing explains [Core.mayVote] to an operator, who must not stop the next node while this one's stake is
// still missing from finality. No rule reads it, so nodes that all start at once do not wait for each other's answers.
func (c *Core) whyNotFinalizing() string {
	switch {
	case len(c.config.Keys) == 0 || c.nowMs < c.config.Clock.GenesisMs:
		return ""
	case c.verifier.retired:
		return c.whyRetired()
	case c.announced.Halt != "":
		return c.announced.Halt
	}
	return c.gate.WhyNotFinalizing(c.voter.recalled, c.mayVote(beacon.Finalize, c.certificates.position))
}

// announce renews the lease, and tells the engine of any change.
func (c *Core) announce() {
	root := c.tree.root
	choice := ForkChoice{
		Head: c.head.ref(), HeadPayload: c.head.header.Payload, LedgerHead: c.ledgerHead().hash,
		Finalized: root.ref(), FinalizedPayload: root.header.Payload,
		Halt: c.halted(), ClockBehind: c.gate.ClockBehind(), EmptySlot: c.emptySlot(),
	}
	if certified := c.certifiedPayloads(); len(certified) > 0 {
		choice.Certified = certified[0].hash
		choice.Contested = slices.ContainsFunc(certified, func(n *node) bool { return n.extends != certified[0].extends })
	}
	grant := c.lease.Renew(c.headForLease(choice.Halt))
	choice.LeaseUntilMs, choice.Syncing, choice.Stalled = grant.UntilMs, grant.Syncing, grant.Stalled
	choice.StalledSinceMs, choice.InTouchUntilMs = grant.StalledSinceMs, grant.InTouchUntilMs
	if choice != c.announced {
		c.announced = choice
		c.emit(choice)
	}
}

func (c *Core) headForLease(halt string) startup.Head {
	head := startup.Head{Finalized: c.tree.root.header.Position, NotarizedSlot: c.certificates.notarizedSlot}
	head.Reach, _ = c.reach(c.head)
	if named := c.ledgerHead(); named.validated {
		head.Executed = named.header.Position
		if reach, _ := c.reach(named); reach.Era > head.Executed.Era {
			head.Executed = reach // A finalization past a boundary makes only the boundary final.
		}
	}
	awaited := c.head
	if awaited.validated {
		awaited = c.wanted.first(func(n *node) bool { return c.better(n, c.head) })
	}
	if awaited != nil {
		head.Executing, head.ExecutingSinceMs = true, awaited.arrivedMs
	}
	if halt != "" {
		head.Stopped = readiness.Halted.Because(halt)
	} else if c.verifier.retired {
		head.Stopped = readiness.Behind.Because(c.whyRetired())
	}
	return head
}
