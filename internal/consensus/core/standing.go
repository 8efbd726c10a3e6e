package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file is the part of rule 14, "Handoff", that covers a network file which races with the handoff. The installed
// file governs what a node proposes and votes for. But a vote locks nothing, and once a quorum has notarized a
// transition block, that block stands if any signed file that the node keeps allows it.

// certifiedPayload returns the block whose payload shows that a quorum has handed off, or nil. That is the finalized
// block, if it has a payload, and otherwise the transition block under the highest certificates. A round can
// notarize several blocks, so a later round may leave that block behind.
func (c *Core) certifiedPayload() *node {
	hasPayload := func(n *node) bool { return !n.header.Payload.IsZero() }
	if hasPayload(c.tree.root) {
		return c.tree.root
	}
	var highest *node
	for _, certificate := range slices.Backward(c.certificates.finalizations) {
		if n := c.tree.nodes[certificate.Statement.Block]; n != nil && hasPayload(n) {
			return n.first(hasPayload)
		}
	}
	for _, certificate := range slices.Backward(c.certificates.notarizations) {
		switch n := c.tree.nodes[certificate.Statement.Block]; {
		case n == nil:
		case highest != nil && n.header.Position.Less(highest.header.Position):
			return nil
		case hasPayload(n):
			return n.first(hasPayload)
		default:
			highest = n
		}
	}
	return nil
}

// checkTransition judges the terminal block of a transition block.
func (c *Core) checkTransition(n *node, terminal *ledger.Header) error {
	installed, timeMs := c.config.Handoff, c.config.Clock.TurnStartMs(n.header.Turn())
	err := installed.CheckTransition(terminal, timeMs)
	if err != nil && n == c.certifiedPayload() {
		return c.config.Overruling.CheckTransition(installed, terminal, timeMs)
	}
	return err
}

// reconsiderCertified has a transition block judged again if it was rejected only for want of a certificate. That
// happens when an overruling was in force already, since a new one has everything judged again in any case.
func (c *Core) reconsiderCertified() {
	if c.config.Overruling == nil {
		return
	}
	n := c.certifiedPayload()
	if n != c.lastCertified && n != nil && n.judgement == rejected && !n.extends.IsZero() {
		n.judge(unasked)
	}
	c.lastCertified = n
}
