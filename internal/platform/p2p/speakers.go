package p2p

import (
	"context"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// closedPollEvery is how soon a waiting stream notices that its own connection has closed.
const closedPollEvery = time.Second

// speakers lets one connection at a time carry each host's gossip to us.
//
// Gossipsub drops a host's stream as soon as another comes under the same id, and the loser gives up after a few
// tries. A copy of a node's home has that node's id, so merely starting the copy would mute the original for good.
// The later connection therefore waits until the earlier has ended.
type speakers struct {
	mu     sync.Mutex
	byPeer map[PeerID]*speaker
}

type speaker struct {
	conn    network.Conn
	streams int
	done    chan struct{} // Closed when streams falls to zero.
}

// enter waits for a connection's turn, unless it closes or ctx ends first.
func (s *speakers) enter(ctx context.Context, conn network.Conn) (leave func(), entered bool) {
	for ctx.Err() == nil && !conn.IsClosed() {
		current := s.claim(conn)
		if current.conn == conn {
			return func() { s.leave(current) }, true
		}
		await.Signal(ctx, current.done, closedPollEvery)
	}
	return nil, false
}

func (s *speakers) claim(conn network.Conn) *speaker {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byPeer == nil {
		s.byPeer = map[PeerID]*speaker{}
	}
	current := s.byPeer[conn.RemotePeer()]
	if current == nil {
		current = &speaker{conn: conn, done: make(chan struct{})}
		s.byPeer[conn.RemotePeer()] = current
	}
	if current.conn == conn {
		current.streams++
	}
	return current
}

func (s *speakers) leave(current *speaker) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current.streams--; current.streams == 0 {
		delete(s.byPeer, current.conn.RemotePeer())
		close(current.done)
	}
}
