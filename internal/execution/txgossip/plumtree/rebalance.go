package plumtree

import (
	"cmp"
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
)

// rebalancing lets one transfer of each origin, in each period, choose that origin's eager peers.
type rebalancing struct {
	given  map[Origin]struct{}
	endsMs uint64
}

func (l *rebalancing) due(nowMs uint64, origin Origin) bool {
	if nowMs >= l.endsMs {
		clear(l.given)
		l.endsMs = nowMs + rebalanceEveryMs
	}
	if _, given := l.given[origin]; given || len(l.given) == prunedMax {
		return false
	}
	l.given[origin] = struct{}{}
	return true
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
		if pruned := place >= r.policy.EagerPeers; pruned == o.routed {
			o.by.route(nowMs, Route{t.origin, pruned})
		}
	}
	t.rebalanced = len(offers) >= r.policy.EagerPeers
}
