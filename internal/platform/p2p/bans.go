package p2p

import (
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/network"
	ma "github.com/multiformats/go-multiaddr"
)

// ErrMisbehaved marks an error as proof that the sender is faulty. A handler
// that returns an error wrapping it has the sender banned.
var ErrMisbehaved = errors.New("peer misbehaved")

const (
	banLasts = 10 * time.Minute
	bansMax  = connectionsMax
)

// Ban drops a host and refuses it for a while. Use it only on proof: data that
// no honest node, on any rules, would have sent.
func (h *Host) Ban(id PeerID, reason error) {
	if id == h.ID() || h.bans.has(id) {
		return
	}
	h.bans.add(id)
	h.metrics.bans.Inc()
	h.log.Warn("banned a peer", "peer", id, "for", banLasts, "reason", reason)
	h.mu.Lock()
	h.table.forget(id)
	h.mu.Unlock()
	go h.hangUp(id) // The caller may be running inside that connection.
	h.nudge()
}

// Banned reports whether id is refused at present.
func (h *Host) Banned(id PeerID) bool { return h.bans.has(id) }

func (h *Host) banIfMisbehaved(id PeerID, err error) {
	if errors.Is(err, ErrMisbehaved) {
		h.Ban(id, err)
	}
}

// bans is libp2p's connection gater.
type bans struct {
	// onDial is a seam for tests, called in the middle of each dial.
	onDial func()

	mu    sync.Mutex
	until *simplelru.LRU[PeerID, time.Time]
}

func newBans() *bans {
	until, _ := simplelru.NewLRU[PeerID, time.Time](bansMax, nil) // It fails only for a size below 1.
	return &bans{until: until}
}

func (b *bans) add(id PeerID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.until.Add(id, time.Now().Add(banLasts))
}

func (b *bans) has(id PeerID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	until, ok := b.until.Peek(id)
	return ok && time.Now().Before(until)
}

func (b *bans) InterceptPeerDial(id PeerID) bool            { return !b.has(id) }
func (b *bans) InterceptAccept(network.ConnMultiaddrs) bool { return true }

func (b *bans) InterceptAddrDial(PeerID, ma.Multiaddr) bool {
	if b.onDial != nil {
		b.onDial()
	}
	return true
}

func (b *bans) InterceptSecured(_ network.Direction, id PeerID, _ network.ConnMultiaddrs) bool {
	return !b.has(id)
}

func (b *bans) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }
