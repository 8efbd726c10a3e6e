package p2p

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
)

// An audience is the hosts to which gossipsub has a stream open. It has at most one to each.
type audience struct {
	streams   sync.Map
	dedicated atomic.Pointer[[]PeerID] // Sorted.
}

// Dedicate names the transient hosts whose connections serve one purpose of the caller's, who bounds their number.
// They get no copies of this host's gossip, and are not closed for being idle.
func (h *Host) Dedicate(ids []PeerID) {
	h.audience.dedicated.Store(new(slices.Sorted(slices.Values(ids))))
}

func (a *audience) dedicates(id PeerID) (found bool) {
	if dedicated := a.dedicated.Load(); dedicated != nil {
		_, found = slices.BinarySearch(*dedicated, id)
	}
	return found
}

func (a *audience) add(stream network.Stream) network.Stream {
	added := &audienceStream{Stream: stream, audience: a, writing: make(chan struct{}, 1)}
	a.streams.Store(stream.Conn().RemotePeer(), added)
	return added
}

func (a *audience) has(id PeerID) bool { return a.of(id) != nil }

func (a *audience) of(id PeerID) *audienceStream {
	found, _ := a.streams.Load(id)
	stream, _ := found.(*audienceStream)
	return stream
}

type audienceStream struct {
	network.Stream

	audience *audience
	writing  chan struct{} // A lock that a virtual clock can see being waited for.
	greeted  atomic.Bool   // Gossipsub's first packet has gone, which none may precede.
	pushes   atomic.Int32
}

// Write keeps the packets of gossipsub and of [Topic.Push] whole.
func (s *audienceStream) Write(packet []byte) (int, error) {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	s.greeted.Store(true)
	return s.Stream.Write(packet)
}

// Read is how gossipsub waits for the end of a stream that it writes. So a host leaves the audience before
// gossipsub forgets it, and no request of its can be taken in between.
func (s *audienceStream) Read(p []byte) (int, error) {
	defer s.audience.streams.CompareAndDelete(s.Conn().RemotePeer(), s)
	return s.Stream.Read(p)
}
