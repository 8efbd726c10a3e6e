package route

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// In a small network a node without validators asks every host for its shares
// and counts them itself, and so learns of finality a hop sooner than by gossip.
// In a large one it asks one group aggregator, its informant, for certificates, which saves the same hop.
// While that is late it asks its neighbours too, who otherwise take it to be served.
// Nothing depends on it: a listener that is turned away still hears the gossip.
const (
	// ListenersMax is how many of them a host serves.
	ListenersMax = 64
	// A request is repeated every listenSlots, and lapses after three times that.
	listenSlots = 4
	// An informant is replaced once gossip has been first with so many more certificates than it has.
	informantLagMax = 48
)

type listening struct {
	listeners   map[Peer]beacon.Slot // When each one's request lapses.
	nextRequest beacon.Slot          // When we next repeat our own.

	lot          uint64 // It chooses our informant.
	informantLag int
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
	if r.slot() < r.nextRequest {
		return
	}
	hosts := r.informants()
	if r.listens() {
		hosts = r.allHosts()
	} else if r.needsInformant() && r.informantLag > 0 {
		hosts = distinct(append(hosts, r.neighbours...))
	}
	if hosts = r.reachable(hosts); len(hosts) > 0 {
		r.nextRequest = r.slot() + listenSlots
		r.send(hosts, Message{Purpose: Listen})
	}
}

func (r *Router) needsInformant() bool {
	return r.Policy.Downlinks && r.roster.byPeer[r.Self] == nil && r.twoLevels()
}

// informants returns ours for this term, and shortly before the next for that too.
func (r *Router) informants() (peers []Peer) {
	if !r.needsInformant() {
		return nil
	}
	for _, rank := range r.terms(2 * listenSlots) {
		for i := range uint64(groupCount) { // The next group will do, if none of this one's is online.
			group := head(rank.groups[(r.lot+i)%groupCount], 2*r.Policy.GroupAggregators)
			if group = r.fittest(slices.DeleteFunc(slices.Clone(group), r.looksAbsent), r.Policy.GroupAggregators); len(group) > 0 {
				peers = append(peers, group[r.lot/groupCount%uint64(len(group))])
				break
			}
		}
	}
	return slices.Compact(peers)
}

// judgeInformant is told who was first with each result. It need not know whether ours is dead, full or hostile.
func (r *Router) judgeInformant(first Peer) {
	if !r.needsInformant() {
		return
	}
	if slices.Contains(r.informants(), first) {
		r.informantLag = max(r.informantLag-1, 0)
	} else if r.informantLag++; r.informantLag == informantLagMax {
		r.lot, r.informantLag, r.nextRequest = r.random.Uint64(), 0, 0
	} else if r.informantLag == 1 {
		r.nextRequest = 0
	}
}

func (r *Router) looksAbsent(host Peer) bool {
	return r.slot() >= r.onlineUntilOf(r.roster.byPeer[host])
}

// receiveListen ignores a host, which gets our shares anyway. One that runs an older release asks after a reboot.
func (r *Router) receiveListen(from Peer) {
	if _, known := r.listeners[from]; r.roster.byPeer[from] == nil && (known || len(r.listeners) < ListenersMax) {
		r.listeners[from] = r.slot() + 3*listenSlots
	}
}

// everyone returns who gets our shares while hosts are few.
func (r *Router) everyone() []Peer {
	peers := slices.Concat(r.reachable(r.allHosts()), r.neighbours, []Peer{r.Self})
	return distinct(slices.AppendSeq(peers, maps.Keys(r.listeners)))
}
