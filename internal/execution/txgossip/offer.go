package txgossip

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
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
	idsMax      = 1024 // In one message.
	offerEvery  = time.Second
	// listsPerSecond from one peer allow for its prompt questions about holders (holders.go).
	listsPerSecond = 64
	// A list goes to as many peers as make idsMax ids in all, and at least to offeredPeersMin. One that lacks a transfer
	// passes it on to all the rest.
	offeredPeersMin = 2
	// transferBytes is the size of a transfer without a memo, or a little less.
	transferBytes = 150
	// A transfer that one peer has been asked for is left to that peer for wantLastsMs. That happens only once in
	// wantedForOffers, so a peer that offers and stays silent cannot keep it out.
	wantLastsMs     = 3000
	wantedForOffers = 60
	wantedMax       = 32 * idsMax
)

type want struct {
	from    p2p.PeerID
	untilMs uint64
}

func (r *Gossip) idStream(name string, handle func(p2p.PeerID, []wire.Hash)) *p2p.Stream {
	return r.config.Host.Stream(p2p.StreamConfig{
		Name: name, MessageBytesMax: idsMax * idBytes, PerSecond: listsPerSecond, Burst: listsPerSecond,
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

func (r *Gossip) shadowed() (_ bool, handedOff []p2p.PeerID) {
	if r.config.Shadowed == nil {
		return false, nil
	}
	return r.config.Shadowed()
}

// offerAgain runs until ctx ends. A node that is behind offers nothing, since the blocks that it lacks have probably taken it all.
func (r *Gossip) offerAgain(ctx context.Context) {
	round := 0
	for range await.Ticks(ctx, offerEvery) {
		r.mu.Lock()
		passing := r.passing
		if r.passing, round = nil, round+1; round%wantedForOffers == 0 {
			r.wanted = map[wire.Hash]want{}
		}
		r.mu.Unlock()
		peers := r.config.Host.Peers()
		shadowed, handedOff := r.shadowed()
		if r.behind() && !shadowed {
			continue
		}
		own, relayed := r.config.Pool.Offers(shadowed)
		r.offer(own, handedOff)
		r.offer(passing, handedOff)
		r.offer(relayed, peers)
		// The others are offered them too, since those who say that they have handed off may lie.
		r.offer(own, slices.DeleteFunc(peers, func(id p2p.PeerID) bool { return slices.Contains(handedOff, id) }))
	}
}

// draw shuffles peers. The first is then of this node's own choosing, so that callers cannot draw all offers to themselves.
func (r *Gossip) draw(peers []p2p.PeerID) {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if i := slices.IndexFunc(peers, r.config.Host.Chose); i > 0 {
		peers[0], peers[i] = peers[i], peers[0]
	}
}

// offer sends the ids to some of the peers.
func (r *Gossip) offer(ids []wire.Hash, peers []p2p.PeerID) {
	if len(ids) == 0 {
		return
	}
	r.draw(peers)
	if r.slow() { // Transfers then wait long without being lost.
		peers = peers[:min(len(peers), offeredPeersMin)]
	}
	for some := range slices.Chunk(ids, idsMax) {
		message := encodeIDs(some)
		for _, id := range peers[:min(len(peers), max(idsMax/len(ids), offeredPeersMin))] {
			r.offers.Send(id, message)
		}
	}
}

// receiveOffer asks for what the pool lacks. On a shadow chain it also passes a neighbour's offer on to the real
// one: the neighbour may have no peer there, and that this node has a transfer says nothing of whether they do.
func (r *Gossip) receiveOffer(from p2p.PeerID, ids []wire.Hash) {
	if shadowed, handedOff := r.shadowed(); shadowed && !slices.Contains(handedOff, from) {
		r.mu.Lock()
		r.passing = append(r.passing, ids[:min(len(ids), idsMax-len(r.passing))]...)
		r.mu.Unlock()
	}
	if r.behind() {
		return // Its line is kept for blocks, and those will bring most of these.
	}
	if ids = r.answerTo(from, ids); len(ids) > 0 && r.config.Host.AllowBurst(from, len(ids)*idBytes) {
		r.wants.Send(from, encodeIDs(ids))
	}
}

// claim leaves out the transfers that another peer has just been asked for.
func (r *Gossip) claim(from p2p.PeerID, ids []wire.Hash) []wire.Hash {
	r.mu.Lock()
	defer r.mu.Unlock()
	nowMs := r.nowMs()
	return slices.DeleteFunc(ids, func(id wire.Hash) bool {
		earlier, asked := r.wanted[id]
		if !asked && len(r.wanted) < wantedMax {
			r.wanted[id] = want{from, nowMs + wantLastsMs}
		}
		return nowMs < earlier.untilMs && earlier.from != from
	})
}

// receiveWant charges the answer to the peer's subnet. If that cannot afford it, a later offer must do.
func (r *Gossip) receiveWant(from p2p.PeerID, ids []wire.Hash) {
	// Most of it is charged before it is made, so that a peer who asks in vain costs no more than the message.
	if ids = r.takeAnswer(from, ids); len(ids) == 0 || !r.config.Host.AllowBurst(from, len(ids)*transferBytes) {
		return
	}
	var encoded [][]byte
	shadowed, _ := r.shadowed()
	for _, id := range ids {
		if transfer, held := r.config.Pool.Wanted(id); held {
			encoded = append(encoded, wire.MustMarshal(&transfer))
		} else if shadowed {
			if mined := r.config.Mined(id); mined != nil {
				encoded = append(encoded, wire.MustMarshal(mined))
			}
		}
	}
	if r.config.Host.AllowBurst(from, max(0, sizeOf(encoded)-len(ids)*transferBytes)) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.router.Supply(plumtree.Peer(from), encoded)
		r.nudge()
	}
}

func sizeOf(encoded [][]byte) (bytes int) {
	for _, transfer := range encoded {
		bytes += len(transfer)
	}
	return bytes
}
