package core

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ErrWithheld refuses one of the node's own blocks, which is then neither saved nor sent.
var ErrWithheld = errors.New("the node stopped signing while its block was being built")

// lingerDivisor gives the part of its slot for which a proposer may wait for a better start.
const lingerDivisor = 4

// maybePropose is rule 5.
func (c *Core) maybePropose() {
	v := &c.voter
	if len(c.config.Keys) == 0 || v.proposed.has(c.slot) || !c.mayPropose(c.slot) ||
		c.slot <= c.head.header.Slot || !c.head.validated {
		return
	}
	proposal, ours := c.Proposal(c.slot)
	if !ours {
		return
	}
	if untilMs := proposal.TimeMs + c.config.Clock.SlotMs/lingerDivisor; c.nowMs < untilMs && c.worthLingering() {
		c.out.WakeMs = untilMs
		return
	}
	v.proposed, proposal.TransfersMax = v.proposed.with(c.slot, c.tree.root.header.Slot), c.room()
	c.emit(proposal)
}

// mayPropose reports whether rules 12 and 16, "Starting" and "Clocks", allow a block in a slot.
func (c *Core) mayPropose(slot beacon.Slot) bool {
	return c.maySign() && c.trust.confirmed && slot >= c.voter.proposeFrom && c.begun(slot)
}

// worthLingering reports whether a moment's wait may give the block a better parent, or the
// certificate without which it opens no round and its transfers wait a whole slot more.
func (c *Core) worthLingering() bool {
	_, certificate := c.reach(c.head)
	return c.wanted != c.head || certificate == nil && c.head.opening().Slot+1 == c.slot
}

// Proposal returns what a [Propose] in a slot would be if the head stayed, and whether its proposer
// is one of this node's. It lets a driver prepare; it is no permission to sign.
func (c *Core) Proposal(slot beacon.Slot) (proposal Propose, ours bool) {
	proposal = Propose{
		Slot:          slot,
		Proposer:      c.head.state.Proposer(c.config.Rules, slot),
		Parent:        c.head.hash,
		ParentPayload: c.head.header.Payload,
		TimeMs:        c.config.Clock.StartMs(slot),
		Withdrawals:   c.head.state.Withdrawals(),
		rule:          c.config.Handoff,
	}
	return proposal, slices.Contains(c.config.Keys, proposal.Proposer)
}

// Terminal returns the first of the engine's terminal blocks that a transition payload in this slot
// may extend. If there is none, the block goes without a payload.
func (p Propose) Terminal(candidates []ledger.Header) (hash wire.Hash, found bool) {
	for i := range candidates {
		if p.rule.CheckTransition(&candidates[i], p.TimeMs) == nil {
			return candidates[i].Hash(), true
		}
	}
	return hash, false
}

// Assemble returns the block for a proposal, lacking only its signature. The reveal is the proposer's
// signature over [beacon.RevealRoot], and the payload is nil before the handoff. It takes the best
// certificate held by now, and changes nothing. It fails if the payload does not fit the proposal,
// or finality has left the parent behind.
func (c *Core) Assemble(p Propose, reveal bls.Signature, payload *ledger.Block, signal wire.Hash) (*beacon.Block, error) {
	parent := c.tree.nodes[p.Parent]
	if parent == nil {
		return nil, fmt.Errorf("no block for slot %d: its parent %s was overtaken", p.Slot, p.Parent.Short())
	}
	block := &beacon.Block{
		Header: beacon.Header{Parent: p.Parent, Slot: p.Slot, Proposer: p.Proposer, Signal: signal},
		Body:   beacon.Body{Reveal: reveal, Evidence: c.watch.pick(parent, p.Slot)},
	}
	if _, certificate := c.reach(parent); certificate != nil {
		block.Body.Certificates = []beacon.Vote{*certificate}
	}
	if payload != nil {
		block.Payloads, block.Header.Payload = []ledger.Block{*payload}, payload.Header.Hash()
	}
	block.Header.BodyHash = block.Body.Hash()
	var err error
	if block.Header, _, err = c.derive(parent, block); err != nil {
		return nil, fmt.Errorf("no block for slot %d: %w", p.Slot, err)
	}
	return block, nil
}
