package route

import "slices"

// The engine of each group aggregator is a hub. Every engine sends its clients' transfers to one hub, and a coming
// proposer gathers from all of them, so a transfer reaches it in two hops. The engines do that on their own network.
// The router only says who should be told of whose.

// HubUsers returns those who should know where this node's engine is.
func (r *Router) HubUsers() []Peer {
	if !r.carriesDown() {
		return nil
	}
	return distinct(append(r.dependants(), r.reachable(r.proposersToDial())...))
}

// MayBeHub reports whether a peer is a group aggregator, or one of the spares.
func (r *Router) MayBeHub(peer Peer) bool {
	sender := r.roster.byPeer[peer]
	return sender != nil && r.twoLevels() && slices.ContainsFunc(r.terms(overlapSlots), func(rank ranking) bool {
		return slices.Contains(head(rank.groups[sender.group], 2*r.Policy.GroupAggregators), peer)
	})
}

// OwnHub returns the aggregator whose engine ours should send to, if any.
func (r *Router) OwnHub() Peer {
	if informants := r.informants(); len(informants) > 0 {
		return informants[0]
	}
	if r.roster.byPeer[r.Self] == nil || !r.twoLevels() || r.ServesGroup() {
		return ""
	}
	group := r.terms(0)[0].group
	if serving := r.serving(group); len(serving) > 0 {
		return serving[slices.Index(group, r.Self)%len(serving)]
	}
	return ""
}
