package p2p

import (
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/network"
)

// A caller is who asks, as far as that is costly to fake.
type caller struct {
	origin string // Its subnet, since identities are free; on a test network, its identity.
	isPeer bool
}

func (h *Host) callerOn(conn network.Conn) caller {
	remote := h.remoteOn(conn)
	return caller{origin: remote.Subnet.String(), isPeer: remote.IsPeer}
}

// Origin names where a connected host calls from, for limits that a new identity must not reset.
func (h *Host) Origin(id PeerID) (origin string, isPeer bool) {
	conns := h.libp2p.Network().ConnsToPeer(id)
	if len(conns) == 0 {
		return "", false
	}
	c := h.callerOn(conns[0])
	return c.origin, c.isPeer
}

// A place is the right to be answered now.
type place struct {
	caller
	yield func()        // Makes the holder stop.
	left  chan struct{} // Closed once it has.
}

// places shares a service between its callers. Anyone may use all that are free, but then yields to
// those who have fewer, and a guest to any peer. So sitting in them shuts nobody out.
type places struct {
	countMax int

	mu   sync.Mutex
	held []*place // Oldest first.
}

// take returns nil if the caller has its share. If it displaces another, it waits for that one to leave.
func (ps *places) take(c caller, yield func()) *place {
	taken := &place{caller: c, yield: yield, left: make(chan struct{})}
	displaced, seated := ps.seat(taken)
	if !seated {
		return nil
	}
	if displaced != nil {
		displaced.yield()
		<-displaced.left
	}
	return taken
}

func (ps *places) seat(newcomer *place) (displaced *place, seated bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.held) == ps.countMax {
		if displaced = ps.weakerThan(newcomer.caller); displaced == nil {
			return nil, false
		}
		ps.remove(displaced)
	}
	ps.held = append(ps.held, newcomer)
	return displaced, true
}

// weakerThan returns the place with the weakest claim, if it is weaker than the newcomer's would be.
func (ps *places) weakerThan(newcomer caller) (weakest *place) {
	counts := map[caller]int{newcomer: 1}
	for _, p := range ps.held {
		counts[p.caller]++
	}
	than := newcomer
	for _, p := range slices.Backward(ps.held) { // The youngest has had the least work done for it.
		if p.isPeer == than.isPeer && counts[p.caller] > counts[than] || than.isPeer && !p.isPeer {
			weakest, than = p, p.caller
		}
	}
	return weakest
}

func (ps *places) leave(p *place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.remove(p)
	close(p.left)
}

func (ps *places) remove(p *place) {
	ps.held = slices.DeleteFunc(ps.held, func(other *place) bool { return other == p })
}
