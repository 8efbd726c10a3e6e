package plumtree

import "slices"

// retireEveryMs lets every origin that has lost an eager peer find another, with time to spare.
//
// A peer that returns has its place back at once, and relays nothing until it has caught up. If many did so together, and each
// sent an upstream peer away, some origins would lose both their eager peers, and come only by pull. So one that has been
// eager stays on beside the newcomers, and they go one at a time.
const retireEveryMs = 10_000

// retire gives up an upstream peer that has lost its place, if the last went long enough ago.
func (r *Router) retire(nowMs uint64) {
	switch first := slices.IndexFunc(r.peers, func(l *link) bool { return l.staysOn }); {
	case first < 0:
		r.retiresMs = 0
	case r.retiresMs == 0:
		r.retiresMs = nowMs + retireEveryMs + r.peers[first].rank%(2*retireEveryMs) // Ranks are random, so nodes do not all act together.
	case nowMs >= r.retiresMs:
		r.peers[first].wasEager, r.retiresMs = false, 0
		r.chooseUpstreams()
	}
}
