package catchup

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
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
	host *p2p.Host

	mu        sync.Mutex // Guards the fields below.
	strangers []p2p.PeerID
	drawnAt   time.Time
	// helpful is the last of them to have answered. Its connection is kept, since a long answer looks idle.
	helpful   p2p.PeerID
	protected map[p2p.PeerID]func()
}

// widen draws new strangers. The boot nodes and the helpful one are always among them.
func (s *search) widen() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.drawnAt) < drawEvery {
		return
	}
	known := s.host.Strangers(strangersKnownMax)
	rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	s.strangers, s.drawnAt = nil, time.Now()
	for i, id := range known {
		if i < strangersPerDraw || id == s.helpful || s.host.IsBootNode(id) {
			s.strangers = append(s.strangers, id)
		}
	}
}

// narrow ends the search.
func (s *search) narrow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.host.ProtectOnly(s.protected, nil)
	s.strangers, s.drawnAt, s.helpful = nil, time.Time{}, ""
}

func (s *search) noteAnswer(from p2p.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.strangers, from) {
		s.helpful = from
		s.host.ProtectOnly(s.protected, []p2p.PeerID{from})
	}
}

// sources returns those strangers that have not become peers.
func (s *search) sources(all []peers.Peer) (sources []fetch.Source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range s.strangers {
		source := fetch.Source{Remote: s.host.Remote(id), Odds: fetch.Stranger}
		if id == s.helpful {
			source.Odds = fetch.Likely
		}
		if !slices.ContainsFunc(all, func(p peers.Peer) bool { return p.ID == id }) {
			sources = append(sources, source)
		}
	}
	return sources
}
