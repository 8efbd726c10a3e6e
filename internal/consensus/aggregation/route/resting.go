package route

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// A host that comes back can be reached long before it can carry anything: it has blocks to fetch, and its engine takes no
// transfers meanwhile. So whoever stood in for it carries on until it has been voting for a while. Every node reads that from
// the same signed votes, so they agree to within a slot, and take nobody's word for it.
const (
	// awaySlots without a counted vote put a host to rest.
	awaySlots = 5
	// restSlots let its engine settle. Each group waits a slot longer than the one before, so that they do not all change hands at once.
	restSlots = 4
	// watchedMin slots' samples must have come before a host that is in none of them is taken to be away.
	watchedMin = 2
)

type resting struct {
	restsUntil map[Peer]beacon.Slot
	watched    int
}

// noteAway is called with each slot's first participation sample. A stall that has none thus puts nobody to rest.
func (r *Router) noteAway(sampled beacon.Slot) {
	maps.DeleteFunc(r.restsUntil, func(_ Peer, until beacon.Slot) bool { return until <= r.slot() })
	if r.watched++; r.watched <= watchedMin || !r.twoLevels() {
		return
	}
	for _, h := range r.roster.hosts {
		if r.onlineUntilOf(h)+awaySlots <= sampled+onlineSlots {
			r.restsUntil[h.peer] = sampled + 1 + restSlots + beacon.Slot(h.group)
		}
	}
}

func (r *Router) onlineUntilOf(h *host) (until beacon.Slot) {
	for i := range h.members.All() {
		until = max(until, r.onlineUntil[i])
	}
	return until
}

// fittest returns the first so many of some hosts, in their order. One that rests is taken only for want of others.
func (r *Router) fittest(hosts []Peer, count int) []Peer {
	for i := len(hosts) - 1; i >= 0 && len(hosts) > count; i-- {
		if r.slot() < r.restsUntil[hosts[i]] {
			hosts = slices.Concat(hosts[:i], hosts[i+1:])
		}
	}
	return head(hosts, count)
}
