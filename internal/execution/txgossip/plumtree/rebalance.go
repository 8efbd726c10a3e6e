package plumtree

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// rebalanceEveryMs gives one rebalancing's routes time to take effect before the next.
	rebalanceEveryMs = 3000
	// headStartMs is how much sooner an eager peer's offer counts. Peers send only once a beat, so a lazy one is
	// often first by chance, and would otherwise keep displacing one that is just as fast.
	headStartMs = 75
	// debtMs is how much later an announcement counts, for each pull that its sender has not answered.
	debtMs = 200
	// originKeptMs is how long an origin that sends nothing is remembered.
	originKeptMs = 60_000
)

// rebalancing lets one transfer of each origin, in each period, choose that origin's eager peers.
type rebalancing struct {
	// given has the origins that this node has seen, and the end of the last period in which each had its turn.
	given  map[Origin]uint64
	endsMs uint64
}

func (l *rebalancing) due(nowMs uint64, origin Origin) bool {
	if nowMs >= l.endsMs {
		// Periods pass only while transfers come, so a node that was away still knows the origins when it returns.
		maps.DeleteFunc(l.given, func(_ Origin, endedMs uint64) bool { return endedMs+originKeptMs < l.endsMs || len(l.given) > listMax })
		l.endsMs = nowMs + rebalanceEveryMs
	}
	if l.given[origin] == l.endsMs || len(l.given) == prunedMax {
		return false
	}
	l.given[origin] = l.endsMs
	return true
}

// startLazy prunes every known origin on a link that has just become an upstream peer, if enough others are there to push.
// Otherwise it would push everything until it was pruned, which takes some seconds. A node that returns has all its links
// new at once, and eight copies fill a narrow line, on which the prunes then wait too.
func (r *Router) startLazy(nowMs uint64, l *link) {
	pushing := 0
	for _, other := range r.peers {
		if other.isUpstream && other.told && nowMs >= other.lazyUntilMs {
			pushing++
		}
	}
	if l.lazyUntilMs = 0; pushing >= r.policy.EagerPeers {
		l.lazyUntilMs = nowMs + 2*rebalanceEveryMs
		for _, origin := range slices.Sorted(maps.Keys(r.rebalancing.given)) {
			l.route(nowMs, Route{origin, true})
		}
	}
}

// rebalance has the upstream peers that were first to offer t push its origin's transfers, and prunes the rest.
// It goes by what they did, and keeps no record of what they were told, so a lost route is soon made good.
func (r *Router) rebalance(nowMs uint64, t *Transfer) {
	offers := slices.DeleteFunc(t.offers, func(o offer) bool { return !o.by.isUpstream && !o.routed })
	lateness := func(o offer) int32 {
		if o.routed {
			return int32(o.atMs-uint32(t.arrivedMs)) - headStartMs
		}
		return int32(o.atMs-uint32(t.arrivedMs)) + int32(min(o.by.owes, wantsMax))*debtMs
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(lateness(a), lateness(b)) })
	// A hostile peer can announce early and never send the transfer. If such peers held every eager place, all
	// would have to be pulled. So the first place goes to a peer that did deliver this one.
	if first := slices.IndexFunc(offers, func(o offer) bool { return o.delivered }); first > 0 {
		proven := offers[first]
		copy(offers[1:], offers[:first])
		offers[0] = proven
	}
	for place, o := range offers {
		pruned := place >= r.policy.EagerPeers
		if pruned == o.routed {
			o.by.route(nowMs, Route{t.origin, pruned})
		}
		o.by.wasEager = o.by.wasEager || !pruned && o.by.isUpstream
	}
	t.rebalanced = len(offers) >= r.policy.EagerPeers
}
