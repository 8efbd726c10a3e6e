package route

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Where there are group aggregators, the links that carry votes up carry blocks and certificates down:
//
//	proposer ─▶ every group aggregator ─▶ its part of its group
//
// That is two hops, where gossip takes four among thousands. A proposer sends its block to every connection, and a node
// heeds those that it has dialled. So an aggregator need only dial the coming proposers, and pass on what it accepts.
// All who get a block this way gossip it too, so an aggregator that fails costs its part of the group a hop.

// downlinks is the router's state as a group aggregator that sends to its group.
type downlinks struct {
	voters    map[Peer]beacon.Slot // Hosts that send us their shares, and when each will be taken to have stopped.
	proposers []bls.PublicKey
}

// SetProposers names those who are expected to propose in the next few seconds.
func (r *Router) SetProposers(proposers []bls.PublicKey) { r.proposers = proposers }

// ServesGroup reports whether this node is one of its group's aggregators. Being sent shares does not make it one.
func (r *Router) ServesGroup() bool {
	return r.twoLevels() && slices.ContainsFunc(r.terms(0), func(rank ranking) bool {
		return slices.Contains(r.serving(rank.group), r.Self)
	})
}

func (r *Router) carriesDown() bool { return r.Policy.Downlinks && r.ServesGroup() }

// serving returns a group's aggregators, passing over those that we cannot reach, and those that rest.
func (r *Router) serving(group []Peer) []Peer {
	return r.fittest(r.reachable(head(group, 2*r.Policy.GroupAggregators)), r.Policy.GroupAggregators)
}

// BlockTargets returns the hosts to push new blocks to. A group's aggregators divide it between them, to spare their uplinks.
func (r *Router) BlockTargets() (targets []Peer) {
	if !r.carriesDown() {
		return nil
	}
	for _, rank := range r.terms(0) {
		serving := r.serving(rank.group)
		for i, peer := range rank.group {
			if _, votes := r.voters[peer]; votes && len(serving) > 0 && serving[i%len(serving)] == r.Self {
				targets = append(targets, peer)
			}
		}
	}
	return distinct(targets)
}

// GroupVoters returns the hosts of this aggregator's group that send it their shares.
func (r *Router) GroupVoters() []Peer {
	if !r.carriesDown() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.terms(0)[0].group), func(peer Peer) bool {
		_, votes := r.voters[peer]
		return !votes || peer == r.Self
	})
}

// proposersToDial returns the hosts of the coming proposers, if we would pass their blocks on.
func (r *Router) proposersToDial() (peers []Peer) {
	if !r.carriesDown() {
		return nil
	}
	for _, key := range r.proposers {
		if index, member := r.committee().Index(key); member && r.roster.byMember[index] != nil {
			peers = append(peers, r.roster.byMember[index].peer)
		}
	}
	return peers
}

// dependants returns all who expect certificates from us, whether or not they have voted for them yet. Voters come first.
func (r *Router) dependants() []Peer {
	if !r.carriesDown() {
		return nil
	}
	return slices.Concat(slices.Sorted(maps.Keys(r.voters)), slices.Sorted(maps.Keys(r.listeners)))
}

// cameDown reports whether a certificate came from an aggregator of ours. Our neighbours should then be getting it from theirs.
func (r *Router) cameDown(from Peer, s beacon.Statement) bool {
	return r.Policy.Downlinks && r.twoLevels() && r.width == 0 && s.Kind != beacon.Here &&
		r.connected[from] && !slices.Contains(r.neighbours, from)
}

// gossipThinly tells the neighbours that have asked, and a few others. One to whom that is news tells all of its own.
func (r *Router) gossipThinly(message Message) {
	r.gossipSparing(message, func(peer Peer) bool {
		_, asked := r.listeners[peer]
		return !asked
	})
}

func (r *Router) pruneVoters() {
	maps.DeleteFunc(r.voters, func(_ Peer, lapses beacon.Slot) bool { return lapses <= r.slot() })
}
