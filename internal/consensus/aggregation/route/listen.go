package route

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// In a small network a node without validators asks every host for its shares
// and counts them itself, and so learns of finality a hop sooner than by gossip.
// Nothing depends on it: a listener that is turned away still hears the gossip.
const (
	// ListenersMax is how many of them a host serves.
	ListenersMax = 64
	// A request is repeated every listenSlots, and lapses after three times that.
	listenSlots = 4
)

type listening struct {
	listeners   map[Peer]beacon.Slot // When each one's request lapses.
	nextRequest beacon.Slot          // When we next repeat our own.
}

// listens guesses the network's size from the share of our neighbours that are hosts.
func (r *Router) listens() bool {
	if r.roster.byPeer[r.Self] != nil || !r.everyoneAggregates() {
		return false
	}
	hosts := 0
	for _, peer := range r.neighbours {
		if r.roster.byPeer[peer] != nil {
			hosts++
		}
	}
	return hosts > 0 && 3*hosts >= len(r.neighbours)
}

func (r *Router) keepListening() {
	maps.DeleteFunc(r.listeners, func(_ Peer, lapses beacon.Slot) bool { return lapses <= r.slot() })
	if r.slot() >= r.nextRequest && r.listens() {
		r.nextRequest = r.slot() + listenSlots
		r.send(r.reachable(r.allHosts()), Message{Purpose: Listen})
	}
}

func (r *Router) receiveListen(from Peer) {
	if _, known := r.listeners[from]; known || len(r.listeners) < ListenersMax {
		r.listeners[from] = r.slot() + 3*listenSlots
	}
}

// everyone returns who gets our shares while hosts are few.
func (r *Router) everyone() []Peer {
	peers := slices.Concat(r.reachable(r.allHosts()), r.neighbours, []Peer{r.Self})
	return distinct(slices.AppendSeq(peers, maps.Keys(r.listeners)))
}
