package plumtree

// A transfer that waits seconds for a link comes after the block that holds it. It then only keeps the line from that
// block, and makes the next transfer later still. So a link that has a backlog is *clogged*, and is sent no more of
// other nodes' transfers, pushed, announced or pulled, until that has gone. Blocks and offers bring what its peer lacks.

// SetClogged says which peers' links are clogged.
func (r *Router) SetClogged(is func(Peer) bool) {
	r.cloggedPeers = 0
	for _, l := range r.peers {
		if l.clogged = is(l.id); l.clogged {
			r.cloggedPeers++
		}
	}
}

// skipsOwn spares a clogged link one of this node's own transfers too, unless too few peers would then have it. Which
// ones do differs from transfer to transfer, so a node whose own line is full shares that among them.
func (r *Router) skipsOwn(place int, key Key) bool {
	lacking := neverShedMin - (len(r.peers) - r.cloggedPeers)
	if l := r.peers[place]; !l.clogged || lacking <= 0 {
		return l.clogged
	}
	for i := int(key % Key(len(r.peers))); i != place; i = (i + 1) % len(r.peers) {
		if r.peers[i].clogged {
			lacking--
		}
	}
	return lacking <= 0
}
