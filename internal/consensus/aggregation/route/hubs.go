package route

import "slices"

// The engine of each group aggregator is a hub. Every engine sends its clients' transfers to the hubs of one group. A coming
// proposer gathers from all hubs, and each passes them down to its users, so a transfer reaches both in two hops. The engines do that on their own network.
// The router only says who should be told of whose.

// HubUsers returns those who should know where this node's engine is.
func (r *Router) HubUsers() []Peer {
	if !r.carriesDown() {
		return nil
	}
	return distinct(append(r.dependants(), r.reachable(r.proposersToDial())...))
}

// IsHub reports whether this node's engine is one.
func (r *Router) IsHub() bool { return r.carriesDown() }

// Informs reports whether a node without validators has asked this one for certificates.
func (r *Router) Informs(peer Peer) bool {
	_, listens := r.listeners[peer]
	return listens
}

// GroupHubs returns the aggregators of this node's group, if it is in one.
func (r *Router) GroupHubs() []Peer {
	if r.roster.byPeer[r.Self] == nil || !r.twoLevels() {
		return nil
	}
	return r.serving(r.terms(0)[0].group)
}

// MayBeHub reports whether a peer is a group aggregator, or one of the spares.
func (r *Router) MayBeHub(peer Peer) bool {
	_, may := r.HubPlace(peer)
	return may
}

// HubPlace returns where a peer stands among its group's aggregators and their spares, if it is one of those. Those that
// rest are not counted before one that serves, since the place chooses its part of a block's parity.
func (r *Router) HubPlace(peer Peer) (place int, mayBeHub bool) {
	if sender := r.roster.byPeer[peer]; sender != nil && r.twoLevels() {
		for _, rank := range r.terms(overlapSlots) {
			candidates := head(rank.groups[sender.group], 2*r.Policy.GroupAggregators)
			for _, hubs := range [][]Peer{r.fittest(candidates, r.Policy.GroupAggregators), candidates} {
				if place = slices.Index(hubs, peer); place >= 0 {
					return place, true
				}
			}
		}
	}
	return 0, false
}

// OwnHub returns the aggregator whose engine ours should send to, if any.
func (r *Router) OwnHub() Peer {
	if informants := r.informants(); len(informants) > 0 {
		return informants[0]
	}
	if serving := r.GroupHubs(); len(serving) > 0 && !r.ServesGroup() {
		return serving[slices.Index(r.terms(0)[0].group, r.Self)%len(serving)]
	}
	return ""
}
