package consensus

import (
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// attacking is false until the attackers wake. They would otherwise be slashed out of the set
// before most of a run had happened.
func (n *node) attacking() bool { return n.w.attacking && n.conduct.attacks() }

// abstains reports whether a node keeps back the votes that an honest one would cast. After the
// healing every attacker does, since the honest stake is then just a quorum and any vote would help it.
func (n *node) abstains() bool {
	return n.attacking() && (n.conduct == spoiler || n.plots() || n.w.healed())
}

// withhold decides, for one message and one receiver, whether it is sent and how late.
func (n *node) withhold() (heldMs uint64, shown bool) {
	if !n.attacking() || n.conduct != withholder {
		return 0, true
	}
	// Around a slot late is worst: it splits the nodes over which of two openers came first.
	return n.w.between(slotMs/2, 2*slotMs), n.w.chance(0.3)
}

// misPropose makes an attacker's block, and reports whether that replaces the honest one.
func (n *node) misPropose(p core.Propose) (replaced bool) {
	w := n.w
	switch n.conduct {
	case equivocator:
		fork := n.stale
		fork.Duty, fork.Turn, fork.TimeMs, fork.Proposer, n.stale = p.Duty, p.Turn, p.TimeMs, p.Proposer, p
		w.counts["double proposals"]++
		blocks := []*beacon.Block{n.assemble(p, n.engine.build(p), wire.Hash{1}), n.assemble(p, n.engine.build(p), wire.Hash{2})}
		if rival := n.assemble(fork, n.engine.build(fork), wire.Hash{}); rival != nil && w.chance(0.5) {
			blocks[1] = rival
		}
		n.deal(blocks)
		return true
	case forger:
		w.counts["forged payloads"]++
		n.deal([]*beacon.Block{n.assemble(p, n.forge(p), wire.Hash{})})
		return true
	case spoiler:
		// It keeps the block until the next proposer has built a rival, and then beats that to half the nodes.
		if block := n.assemble(p, n.engine.build(p), wire.Hash{}); block != nil {
			w.counts["spoiling blocks"]++
			n.receiveBlock(n, block, core.Fetched)
			n.after(p.TimeMs+slotMs+w.between(100, 700)-min(n.nowMs(), p.TimeMs+slotMs), func() { n.deal([]*beacon.Block{block, nil}) })
		}
		return true
	case ambusher, crowder, scatterer, lingerer, whisperer, usurper, dropper:
		return true
	case honest, forgetful, twin, withholder:
	}
	return false
}

// deal gives each node one of the blocks, at once: attackers have the fastest links.
func (n *node) deal(blocks []*beacon.Block) {
	for _, to := range n.w.nodes {
		if block := blocks[n.w.rand.IntN(len(blocks))]; block != nil {
			to.after(1, func() {
				to.heardMs = n.w.nowMs
				to.receiveBlock(n, block, core.Gossiped)
			})
		}
	}
}

// forge returns a payload that must never be final: corrupt, or a transition from a made-up parent,
// from below the threshold or from the shadow chain. It may also be one on a withheld terminal block.
func (n *node) forge(p core.Propose) *ledger.Block {
	w, l := n.w, &n.w.ledger
	if payload := n.engine.build(p); payload != nil && (!p.ParentPayload.IsZero() || w.chance(0.2)) {
		return l.spoil(payload)
	}
	parent := wire.Hash{1}
	if l.lastBelow(); w.chance(0.8) {
		parent = l.work[w.rand.IntN(len(l.work))].Hash()
	}
	return l.build(parent, p)
}

// misVote has an equivocator sign everything that can be said of a block, for some of the nodes.
func (n *node) misVote(block *beacon.Block) {
	if !n.up() || !n.attacking() || n.conduct != equivocator {
		return
	}
	w, header := n.w, &block.Header
	committee, err := n.core.Verifier().Committee(header.Position.Era)
	if err != nil || committee.Pick(n.keys).Count() == 0 {
		return
	}
	here := beacon.Statement{Kind: beacon.Here, Position: header.Position, Slot: (header.Slot + 1) &^ 1}
	statements := []beacon.Statement{header.Statement(beacon.Notarize), here}
	if !n.abstains() {
		statements = append(statements, header.Statement(beacon.Finalize))
	}
	for _, statement := range statements {
		vote := w.vote(statement, committee.Pick(n.keys))
		for _, to := range w.nodes {
			if w.chance(0.6) {
				w.send(n, to, 1, func() { to.receiveVote(n, vote) })
			}
		}
	}
}
