package p2p

import (
	"sync"

	"github.com/libp2p/go-libp2p/core/network"
)

// An audience is the hosts to which gossipsub has a stream open. It has at most one to each.
type audience struct{ streams sync.Map }

func (a *audience) add(stream network.Stream) network.Stream {
	added := &audienceStream{Stream: stream, audience: a}
	a.streams.Store(stream.Conn().RemotePeer(), added)
	return added
}

func (a *audience) has(id PeerID) bool {
	_, found := a.streams.Load(id)
	return found
}

type audienceStream struct {
	network.Stream

	audience *audience
}

// Read is how gossipsub waits for the end of a stream that it writes. So a host leaves the audience before
// gossipsub forgets it, and no request of its can be taken in between.
func (s *audienceStream) Read(p []byte) (int, error) {
	defer s.audience.streams.CompareAndDelete(s.Conn().RemotePeer(), s)
	return s.Stream.Read(p)
}
