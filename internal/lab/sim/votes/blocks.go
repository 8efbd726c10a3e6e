package votes

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file plays a block's way from node to node, for runs that give it a size.
const (
	meshSize = 8 // Gossipsub's.
	// dialAheadSlots is how long before its block a proposer is known.
	dialAheadSlots = 2
	// A block is passed on once its signatures are checked, and voted for once it is executed and synced.
	blockCheckPrice = 3 * time.Millisecond
	executionLasts  = 30 * time.Millisecond
)

// nextProposer draws an honest host. Where blocks are played, it was drawn some slots ago, and all were told.
func (w *world) nextProposer() *node {
	for len(w.proposers) == 0 || w.BlockBytes > 0 && len(w.proposers) <= dialAheadSlots {
		if drawn := w.nodes[w.random.IntN(w.Hosts)]; drawn.honest() {
			w.proposers = append(w.proposers, drawn)
		}
	}
	if w.BlockBytes > 0 {
		var keys []bls.PublicKey
		for _, proposer := range w.proposers {
			keys = append(keys, w.committee.Members[proposer.index].Key)
		}
		for _, n := range w.nodes {
			n.router.SetProposers(keys)
		}
	}
	next := w.proposers[0]
	w.proposers = w.proposers[1:]
	return next
}

// publish sends a block over all of the proposer's connections, in any order, but those that are only for sums.
func (n *node) publish(round int) {
	var to []route.Peer
	spared := n.router.OnlyForSums()
	for _, i := range n.world.random.Perm(n.world.Nodes) {
		other := n.world.nodes[i]
		linked := slices.Contains(n.dialled, other.peer) || slices.Contains(other.dialled, n.peer)
		if slices.Contains(n.neighbours, other.peer) || linked && !slices.Contains(spared, other.peer) {
			to = append(to, other.peer)
		}
	}
	n.relayBlock(round, to)
}

func (n *node) relayBlock(round int, peers []route.Peer) {
	w := n.world
	w.openers[round].heldBy[n.index] = true
	w.at(n.clock+executionLasts, n, func() { n.receiveBlock(round) })
	if !n.honest() {
		return
	}
	for _, peer := range peers {
		to := w.byPeer[peer]
		heeded := slices.Contains(to.neighbours, n.peer) || slices.Contains(to.dialled, n.peer)
		n.transmit(to, packetBytes+w.BlockBytes, heeded && (to.honest() || to.forges), func(to *node) {
			if !w.openers[round].heldBy[to.index] {
				to.spend(blockCheckPrice)
				to.relayBlock(round, append(to.router.BlockTargets(), to.mesh()...))
			}
		})
	}
}

func (n *node) mesh() (mesh []route.Peer) {
	for _, i := range n.world.random.Perm(len(n.neighbours))[:min(meshSize, len(n.neighbours))] {
		mesh = append(mesh, n.neighbours[i])
	}
	return mesh
}
