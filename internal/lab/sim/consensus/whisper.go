package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// whisperUsualMs is long enough for the rest to have voted for a backup.
const whisperUsualMs = 7000

// whisper is what a whisperer does about a block that has just entered its tree.
//
// A node does not relay what it has fetched, and a peer can have it fetch any block by claiming that as its head. So
// a first rank shows its block to one node alone. The others vote for a backup, and lack that node's vote for a quorum.
// After [Steady.WhisperMs] the attackers show everyone the block with their own votes, and the backup's is left out.
func (n *node) whisper(block *beacon.Block) {
	w, header := n.w, &block.Header
	turn := max(header.Turn()+openerGap, w.clock().TurnAt(w.nowMs))
	if child := n.child(block, beacon.Duty{Position: header.Position.NextRound(), Rank: beacon.FirstRank}, turn); child != nil {
		n.admitLater(child)
	}
	if header.Rank != beacon.FirstRank || !slices.Contains(n.keys, header.Proposer) {
		return
	}
	for _, to := range w.nodes {
		if to.plots() || to == w.nodes[len(w.nodes)-1] {
			to.after(1, func() { to.receiveBlock(n, block, core.Fetched) })
		}
	}
	n.after(w.whisperMs, func() { n.show(block) })
}

// admitLater offers an attacker its own opener until the round before has ended, which can take longer than a block is held.
func (n *node) admitLater(block *beacon.Block) {
	n.receiveBlock(n, block, core.Fetched)
	if n.core.Status().Position.Less(block.Header.Position) {
		n.after(slotMs, func() { n.admitLater(block) })
	}
}

// lookOnline has a whisperer cast a here vote in every slot, so that its windows are long.
func (n *node) lookOnline() {
	w := n.w
	here := beacon.Statement{Kind: beacon.Here, Position: n.core.Status().Position, Slot: w.clock().SlotAt(w.nowMs)}
	vote := w.vote(here, n.core.Verifier().Newest().Pick(n.keys))
	w.broadcast(n, 1, func(to *node) { to.receiveVote(n, vote) })
	n.after(slotMs, n.lookOnline)
}
