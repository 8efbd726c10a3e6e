package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The attackers in this file act as one, and ignore what their cores would propose or vote for. They make
// whatever blocks the rules allow, dated as early as the rules allow, and notarize only those. So they look
// online, and sign nothing slashable.

const (
	// plottedRanks is how far down a round's ranking they look for their own validators.
	plottedRanks = 12
	// openerGap is the turns from a block to its child at the slowest pace.
	openerGap = 3
)

// ambush is a block that only the attackers have seen.
type ambush struct {
	maker *node
	block *beacon.Block
}

func (n *node) plots() bool { return n.attacking() && n.conduct >= ambusher }

func (n *node) crowds() bool { return n.conduct == crowder || n.conduct == dropper }

// plot makes this attacker's children of a block that has just entered its tree.
func (n *node) plot(parent *beacon.Block) {
	if n.conduct == whisperer {
		n.whisper(parent)
		return
	}
	status, header := n.core.Status(), &parent.Header
	if n.conduct == lingerer || n.conduct == usurper || header.Payload.IsZero() || header.Position.NextRound().Less(status.Position) {
		return
	}
	for rank := beacon.FirstRank; rank <= plottedRanks; rank++ {
		turn := header.Turn() + 1
		duty := beacon.Duty{Slot: turn.Slot(), Position: header.Position.NextRound(), Rank: rank}
		if n.plotChild(parent, duty, turn) && !n.crowds() {
			break
		}
	}
}

// plotChild does a duty if it is this node's, and reports whether it is any attacker's.
func (n *node) plotChild(parent *beacon.Block, duty beacon.Duty, turn beacon.Turn) (theirs bool) {
	if n.conduct == scatterer {
		n.scatter(parent, duty, turn)
	} else if block := n.child(parent, duty, turn); block != nil {
		n.hide(block)
	}
	proposer := n.core.Status().HeadState.Proposer(n.w.rules, duty)
	return slices.ContainsFunc(n.w.nodes, func(m *node) bool { return m.plots() && slices.Contains(m.keys, proposer) })
}

// child returns a block, or nil if the duty is another's or this node has used the turn.
func (n *node) child(parent *beacon.Block, duty beacon.Duty, turn beacon.Turn) *beacon.Block {
	w, key := n.w, proposalKey{host: n.host, turn: turn}
	duty.Slot = turn.Slot()
	proposer := n.core.Status().HeadState.Proposer(w.rules, duty)
	if !slices.Contains(n.keys, proposer) && !w.run.takes(duty) || w.plotted[key] {
		return nil
	}
	p := core.Propose{
		Duty: duty, Turn: turn, Proposer: proposer, TimeMs: w.clock().TurnStartMs(turn),
		Parent: parent.Header.Hash(), ParentPayload: parent.Header.Payload, Version: n.core.Verifier().Newest().Version,
	}
	block := n.assemble(p, n.engine.build(p), wire.Hash{})
	if block != nil {
		w.plotted[key] = true
		w.counts["plotted blocks"]++
	}
	return block
}

// scatter does one duty in three turns. Nodes take two such blocks, so it gives the best to a single node,
// once the others have had their two.
func (n *node) scatter(parent *beacon.Block, duty beacon.Duty, turn beacon.Turn) {
	blocks := []*beacon.Block{n.child(parent, duty, turn), n.child(parent, duty, turn+1), n.child(parent, duty, turn+2)}
	if slices.Contains(blocks, nil) {
		return
	}
	honestNodes := slices.DeleteFunc(slices.Clone(n.w.nodes), func(m *node) bool { return m.conduct.attacks() })
	victim := honestNodes[n.w.rand.IntN(len(honestNodes))]
	for _, to := range n.w.nodes {
		shown := blocks[1:]
		if to == victim {
			shown = blocks[:2]
		}
		for _, block := range shown {
			to.after(1, func() { to.receiveBlock(n, block, core.Gossiped) })
		}
	}
}

// hide shows a block to the other attackers. A crowder shows it to everyone.
func (n *node) hide(block *beacon.Block) {
	w := n.w
	for _, to := range w.nodes {
		if to.plots() {
			to.after(1, func() { to.receiveBlock(n, block, core.Fetched) })
		}
	}
	if n.crowds() || !w.sprung.Less(block.Header.Position) {
		n.show(block)
	} else {
		w.ambushes = append(w.ambushes, ambush{maker: n, block: block})
	}
}

// spring shows the blocks hidden for a position as the first honest vote is cast there. That voter
// can then finalize none of them, and the others may be won over before they vote.
func (w *world) spring(voter *node, statement beacon.Statement) {
	if voter.conduct.attacks() || statement.Kind != beacon.Notarize || !w.sprung.Less(statement.Position) {
		return
	}
	w.sprung = statement.Position
	w.ambushes = slices.DeleteFunc(w.ambushes, func(a ambush) bool {
		due := !w.sprung.Less(a.block.Header.Position)
		if due {
			a.maker.show(a.block)
		}
		return due
	})
}

// show gives every node a block at once, with all the attackers' votes for it.
func (n *node) show(block *beacon.Block) {
	w, era := n.w, block.Header.Position.Era
	n.deal([]*beacon.Block{block})
	if int(era) >= len(w.audit.sets) {
		return
	}
	var signers beacon.Bitmap
	for _, m := range w.nodes {
		if m.plots() {
			signers = signers.Union(w.audit.sets[era].Pick(m.keys))
		}
	}
	if signers.Count() == 0 {
		return
	}
	vote := w.vote(block.Header.Statement(beacon.Notarize), signers)
	for _, to := range w.nodes {
		to.after(1, func() { to.receiveVote(n, vote) })
	}
}
