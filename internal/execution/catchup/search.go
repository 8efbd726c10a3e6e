package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// A node that may take no snapshot needs a host that holds its gap. Archives are few, and the well-known ones have no room
// for another peer. But any host answers strangers. So once the peers have failed such a node, it asks some of those too.
const (
	strangersPerDraw, strangersKnownMax = 4, 1024
	// drawEvery bounds the dials, since a replay that fails is tried again at once.
	drawEvery = 2 * time.Second
)

// A search is the strangers that may be asked. They have said nothing of where they stand, so no hint calls them likely.
type search struct {
	strangers []p2p.PeerID
	drawnAt   time.Time
	// helpful is the last of them to have answered. Its connection is kept, since a long answer looks idle.
	helpful   p2p.PeerID
	protected map[p2p.PeerID]func()
}

// widen draws new strangers. The boot nodes and the helpful one are always among them.
func (s *sources) widen() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.search.drawnAt) < drawEvery {
		return
	}
	known := s.host.Strangers(strangersKnownMax)
	rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	s.search.strangers, s.search.drawnAt = nil, time.Now()
	for i, id := range known {
		if i < strangersPerDraw || id == s.search.helpful || s.host.IsBootNode(id) {
			s.search.strangers = append(s.search.strangers, id)
		}
	}
}

// narrow ends the search.
func (s *sources) narrow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.host.ProtectOnly(s.search.protected, nil)
	s.search = search{protected: s.search.protected}
}

func (s *sources) noteAnswer(from p2p.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.search.strangers, from) {
		s.search.helpful = from
		s.host.ProtectOnly(s.search.protected, []p2p.PeerID{from})
	}
}

// takeable returns the peers, and those strangers of the search that have not become peers. The caller holds mu.
func (s *sources) takeable() (all []peers.Peer, isStranger map[p2p.PeerID]bool) {
	all, isStranger = s.peers.All(), map[p2p.PeerID]bool{}
	for _, id := range s.search.strangers {
		if !slices.ContainsFunc(all, func(p peers.Peer) bool { return p.ID == id }) {
			all, isStranger[id] = append(all, peers.Peer{Remote: s.host.Remote(id)}), true
		}
	}
	return all, isStranger
}
