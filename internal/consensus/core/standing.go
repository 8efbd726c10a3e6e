package core

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file is the part of rule 14, "Handoff", that covers a network file which races with the handoff. The installed
// file governs what a node proposes and votes for. But a vote locks nothing, and once a quorum has notarized a
// transition block, that block stands if any signed file that the node keeps allows it.

// followedBlocks is a run of payloads that a minority of the online stake cannot keep ahead of the rest.
const followedBlocks = 64

// emptySlot tells the engine how long validators have gone on without a handoff, from which it can see that its network
// file ends mining sooner than theirs. It is the slot of the last block on the head's chain that has no payload.
//
// The payloads above that block prove nothing at first. Any validator with our file makes one in its turn, and that is
// our head until the others have passed it. Nor would the finalized block do, since in a stall it stays where it was.
func (c *Core) emptySlot() beacon.Slot {
	empty := c.head.last(func(n *node) bool { return n.header.Payload.IsZero() })
	switch {
	case empty == nil:
		return 0
	case c.head.header.Height > empty.header.Height+followedBlocks:
		return c.tree.root.header.Slot
	}
	return empty.header.Slot
}

// certifiedPayloads returns the blocks whose payloads show that a quorum has handed off. That is the finalized block,
// if it has a payload, and otherwise the transition blocks under the highest certificates. A round can notarize several
// blocks, so there may be rivals, and a later round may leave them all behind.
//
// Rivals must all stand. Hostile voters choose who hears of which first, and if that decided, each part of the network
// would hold the other's chain invalid for good. The one with the least work comes first, because its total is a
// threshold that every rival under the same plan has crossed too.
func (c *Core) certifiedPayloads() (transitions []*node) {
	hasPayload := func(n *node) bool { return !n.header.Payload.IsZero() }
	if hasPayload(c.tree.root) {
		return []*node{c.tree.root}
	}
	for _, certificate := range slices.Backward(c.certificates.finalizations) {
		if n := c.tree.nodes[certificate.Statement.Block]; n != nil && hasPayload(n) {
			return []*node{n.first(hasPayload)}
		}
	}
	var highest *node
	for _, certificate := range slices.Backward(c.certificates.notarizations) {
		n := c.tree.nodes[certificate.Statement.Block]
		if n == nil {
			continue
		}
		if highest != nil && n.header.Position.Less(highest.header.Position) {
			break
		}
		if highest = n; hasPayload(n) {
			transitions = append(transitions, n.first(hasPayload))
		}
	}
	// A closing finalization makes only the boundary final, and is then held apart from the others. Until the next era
	// notarizes a block, that era rests on it alone: its opener carries no notarization, and nor do peers repeat one.
	if closed := c.certificates.closed; closed != nil && (highest == nil || highest.header.Position.Era <= closed.header.Position.Era) {
		if !hasPayload(closed) {
			return nil
		}
		return []*node{closed.first(hasPayload)}
	}
	slices.SortFunc(transitions, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.totalWork, b.totalWork), slices.Compare(a.hash[:], b.hash[:]))
	})
	return transitions
}

// checkTransition judges the terminal block of a transition block.
func (c *Core) checkTransition(n *node, terminal *ledger.Header) error {
	installed, timeMs := c.config.Handoff, c.config.Clock.TurnStartMs(n.header.Turn())
	err := installed.CheckTransition(terminal, timeMs)
	if err != nil && slices.Contains(c.certifiedPayloads(), n) {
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
	certified := c.certifiedPayloads()
	for _, n := range certified {
		if n.judgement == rejected && !n.extends.IsZero() && !slices.Contains(c.lastCertified, n) {
			n.judge(unasked)
		}
	}
	c.lastCertified = certified
}

// If the stake is split between two files, one side holds the other's transition blocks invalid, and the best rank's
// block may have no quorum. A block with no payload is valid under every file. So once a round has stalled for
// [plansSplitTurns], such a block is fetched whatever its rank, and the round's transition blocks give way to it.
const plansSplitTurns = 2 * pacemaker.OverdueTurns

func (c *Core) handoffIsStalled() bool {
	return c.tree.root.header.Payload.IsZero() && c.pacemaker.HasLasted(plansSplitTurns)
}

// givesWayToEmpty reports whether a transition block does so now.
func (c *Core) givesWayToEmpty(n *node) bool {
	if n.extends.IsZero() || n.header.Position != c.certificates.position || !c.handoffIsStalled() {
		return false
	}
	return slices.ContainsFunc(c.tree.tips, func(rival *node) bool {
		empty := rival.header.Position == n.header.Position && rival.header.Payload.IsZero()
		return empty && !rival.seat.doubled() && c.turn >= c.dueTurn(rival)
	})
}
