package txgossip

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A transfer that has waited long may have been lost on the way, but is probably in a peer's pool already. So peers
// are only offered its id, and ask for those that they lack. Sent whole, a backlog would come from every peer at
// once, and fill the lines that blocks need in order to clear it.
const (
	offerStream = "transfer-offers/1"
	wantStream  = "transfer-wants/1"
	idBytes     = len(wire.Hash{})
	// idsMax is the most that a pool has overdue at a time.
	idsMax = 1024
	// transferBytes is the size of a transfer without a memo, or a little less.
	transferBytes = 150
	// welcomeRetryMs is how soon a newcomer is thought of again, if its subnet has had its share of the uplink.
	welcomeRetryMs = 1000
	// A transfer that one peer has been asked for is left to that peer for wantLasts, or up to twice that.
	wantLasts = 3 * time.Second
	wantedMax = 32 * idsMax
	// asideMax offered ids, from all peers together, may wait for that without holding up later offers.
	asideMax = 4 * idsMax
)

func (r *Gossip) idStream(name string, handle func(p2p.PeerID, []wire.Hash)) *p2p.Stream {
	return r.config.Host.Stream(p2p.StreamConfig{
		Name: name, MessageBytesMax: idsMax * idBytes, PerSecond: 4, Burst: 8,
		Handle: func(from p2p.PeerID, message []byte) error {
			if len(message)%idBytes != 0 {
				return fmt.Errorf("%w: a list of ids has %d bytes", p2p.ErrMisbehaved, len(message))
			}
			ids := make([]wire.Hash, len(message)/idBytes)
			for i := range ids {
				ids[i] = wire.Hash(message[i*idBytes:])
			}
			handle(from, ids)
			return nil
		},
	})
}

func encodeIDs(ids []wire.Hash) []byte {
	encoded := make([]byte, 0, len(ids)*idBytes)
	for _, id := range ids {
		encoded = append(encoded, id[:]...)
	}
	return encoded
}

// offerOverdue offers every peer the transfers that have stayed out of blocks. A node that is behind offers
// none, since the real chain has probably taken them.
func (r *Gossip) offerOverdue(behind bool) {
	if ids := r.config.Pool.TakeOverdue(); len(ids) > 0 && !behind {
		offer := encodeIDs(ids)
		for _, id := range r.config.Host.Peers() {
			r.offers.Send(id, offer)
		}
	}
}

// receiveOffer asks for what the pool lacks. What another peer has been asked for is asked for here too only after a
// while, if it has not come. So a backlog arrives about once, and a peer that offers and stays silent delays it little.
func (r *Gossip) receiveOffer(from p2p.PeerID, ids []wire.Hash) {
	if r.behind() {
		return // Its line is kept for blocks, and those will bring most of these.
	}
	want := func(ids []wire.Hash) {
		if len(ids) > 0 && r.config.Host.AllowBurst(from, len(ids)*idBytes) {
			r.wants.Send(from, encodeIDs(ids))
		}
	}
	now, later := r.claim(slices.DeleteFunc(ids, r.config.Pool.Needless))
	if want(now); len(later) == 0 {
		return
	}
	wantLater := func(stop <-chan struct{}) {
		select {
		case <-stop:
		case <-time.After(wantLasts + rand.N(wantLasts)):
			want(slices.DeleteFunc(later, r.config.Pool.Needless))
		}
	}
	count := int64(len(later))
	if !r.asideRoom.TryAcquire(count) {
		wantLater(r.done) // This holds up the peer's next offers, and so slows a backlog.
		return
	}
	select {
	case <-r.done:
	case r.aside <- func(stop <-chan struct{}) { wantLater(stop); r.asideRoom.Release(count) }:
	}
}

// waitAside runs the waits that receiveOffer hands over, so that none outlives the gossip.
func (r *Gossip) waitAside(ctx context.Context) {
	var waits sync.WaitGroup
	defer waits.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case wait := <-r.aside:
			waits.Go(func() { wait(ctx.Done()) })
		}
	}
}

// claim divides transfers by whether they have lately been asked for, and notes that the others now are.
func (r *Gossip) claim(ids []wire.Hash) (now, later []wire.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	nowMs := r.nowMs()
	for _, id := range ids {
		if untilMs, _ := r.wanted.Peek(id); nowMs < untilMs {
			later = append(later, id)
		} else {
			now = append(now, id)
			r.wanted.Add(id, nowMs+uint64(wantLasts.Milliseconds()))
		}
	}
	return now, later
}

// receiveWant charges the answer to the peer's subnet. If that cannot afford it, a later offer must do.
func (r *Gossip) receiveWant(from p2p.PeerID, ids []wire.Hash) {
	// Most of it is charged before it is made, so that a peer who asks in vain costs no more than the message.
	if !r.config.Host.AllowBurst(from, len(ids)*transferBytes) {
		return
	}
	var encoded [][]byte
	for _, id := range ids {
		if transfer, waiting := r.config.Pool.Get(id); waiting {
			encoded = append(encoded, wire.MustMarshal(&transfer))
		} else if buried, found := r.shadow.get(id); found {
			encoded = append(encoded, buried)
		}
	}
	if r.config.Host.AllowBurst(from, max(0, sizeOf(encoded)-len(ids)*transferBytes)) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.router.Welcome(plumtree.Peer(from), encoded)
		r.nudge()
	}
}

func sizeOf(encoded [][]byte) (bytes int) {
	for _, transfer := range encoded {
		bytes += len(transfer)
	}
	return bytes
}

// welcomeNewcomers sends them a legacy node's recent transfers, which its pool may have let go of. Each welcome is
// charged to the newcomer's subnet, since anyone can join under a new name every second. One that cannot be
// afforded waits.
func (r *Gossip) welcomeNewcomers() {
	due := r.takeNewcomersDue()
	if len(due) == 0 {
		return
	}
	var buried [][]byte
	nowMs := r.config.Clock.NowMs()
	for _, t := range r.own {
		if t.expiresAtMs >= nowMs {
			buried = append(buried, t.encoded)
		}
	}
	bytes := sizeOf(buried)
	due = slices.DeleteFunc(due, func(id p2p.PeerID) bool { return !r.config.Host.AllowBurst(id, bytes) })
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range due {
		r.router.Welcome(plumtree.Peer(id), buried)
		delete(r.newcomers, id)
	}
}

func (r *Gossip) takeNewcomersDue() (due []p2p.PeerID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	nowMs := r.nowMs()
	for id, dueMs := range r.newcomers {
		if dueMs <= nowMs {
			due, r.newcomers[id] = append(due, id), nowMs+welcomeRetryMs
		}
	}
	return due
}
