package txgossip

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A pool lets go of a transfer once a block has it. But after the handoff a legacy node's blocks are a shadow chain,
// and it cannot see the real one. So it reads its blocks back, and until their transfers expire it offers them
// to peers that have handed off, as its pool would have. Any one of those passes them on to the rest.
const (
	shadowEvery = time.Second
	// buriedMax transfers take about 45 MB.
	buriedMax = 1 << 17
	// ownOffersMax leaves a quarter of a list for the transfers of legacy neighbours, who may have no other way out.
	ownOffersMax = 3 * idsMax / 4
	// A transfer is offered at once, and then every buriedDelayMs. That does not grow, since in a row of payments that fund
	// each other only one passes with each offer. It is over wantLasts, or the peer would sit on the list.
	buriedDelayMs = 4000
	sourcesMax    = 1 << 16
)

// source is where a legacy node first had a transfer from.
type source uint8

const (
	fromElsewhere source = iota // Or it has forgotten.
	fromClient
	fromRealChain // A peer that has handed off, so the transfer needs no offering unless a client sends it too.
)

// buried is a transfer in one of a legacy node's blocks.
type buried struct {
	id          wire.Hash
	encoded     []byte
	expiresAtMs uint64
	dueMs       uint64 // On the router's clock.
	resent      bool   // See [Gossip.Resent].
}

// shadow is what a legacy node has buried. It is safe for concurrent use.
type shadow struct {
	seed maphash.Seed

	mu          sync.Mutex // Guards all below.
	handedOff   []p2p.PeerID
	sources     *simplelru.LRU[uint64, source]
	byID        map[wire.Hash]*buried
	own, others []*buried // Oldest first.
}

func newShadow() *shadow {
	s := &shadow{seed: maphash.MakeSeed(), byID: map[wire.Hash]*buried{}}
	s.sources, _ = simplelru.NewLRU[uint64, source](sourcesMax, nil) // Fails only on a size below 1.
	return s
}

func (s *shadow) noteOwn(encoded []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources.Add(maphash.Bytes(s.seed, encoded), fromClient)
}

func (s *shadow) noteRelayed(from p2p.PeerID, encoded []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.handedOff, from) {
		s.sources.Add(maphash.Bytes(s.seed, encoded), fromRealChain)
	}
}

func (s *shadow) setHandedOff(peers []p2p.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handedOff = peers
}

// bury makes room by forgetting the oldest, and its own clients' last.
func (s *shadow) bury(b *buried) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, _ := s.sources.Peek(maphash.Bytes(s.seed, b.encoded))
	if from == fromRealChain && !b.resent || s.byID[b.id] != nil {
		return
	}
	if s.byID[b.id] = b; from == fromClient {
		s.own = append(s.own, b)
	} else {
		s.others = append(s.others, b)
	}
	if len(s.byID) > buriedMax {
		list := &s.others
		if len(s.others) == 0 {
			list = &s.own
		}
		delete(s.byID, (*list)[0].id)
		(*list)[0], *list = nil, (*list)[1:]
	}
}

func (s *shadow) get(id wire.Hash) (encoded []byte, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.byID[id]; b != nil {
		return b.encoded, true
	}
	return nil, false
}

func (s *shadow) forgetExpired(clockMs uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	expired := func(b *buried) bool {
		if b.expiresAtMs < clockMs {
			delete(s.byID, b.id)
		}
		return b.expiresAtMs < clockMs
	}
	s.own, s.others = slices.DeleteFunc(s.own, expired), slices.DeleteFunc(s.others, expired)
}

// takeDue returns one list of ids to offer.
func (s *shadow) takeDue(nowMs uint64) (ids []wire.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := newestAndLongestDue(s.own, nowMs, ownOffersMax)
	for _, b := range slices.Concat(own, newestAndLongestDue(s.others, nowMs, idsMax-len(own))) {
		b.dueMs = nowMs + buriedDelayMs
		ids = append(ids, b.id)
	}
	return ids
}

// newestAndLongestDue gives a third to the newest, since the real chain has most of the older ones already. The rest
// go round, so that each has its turn.
func newestAndLongestDue(all []*buried, nowMs uint64, count int) (due []*buried) {
	for _, b := range all {
		if b.dueMs <= nowMs {
			due = append(due, b)
		}
	}
	if len(due) <= count {
		return due
	}
	older, newest := due[:len(due)-count/3], due[len(due)-count/3:]
	slices.SortStableFunc(older, func(a, b *buried) int { return cmp.Compare(a.dueMs, b.dueMs) })
	return slices.Concat(older[:count-len(newest)], newest)
}

// Resent takes a client's transfer that the node already had. A legacy node offers it from now on, wherever it came from,
// since the peer that relayed it may have been cut off too. It does not go with the node's own, which a replay could then push out for free.
func (r *Gossip) Resent(id wire.Hash, t *ledger.Transfer) {
	if r.config.Legacy() && t.ExpiresAtMs >= r.config.Clock.NowMs() {
		r.shadow.bury(&buried{id: id, encoded: wire.MustMarshal(t), expiresAtMs: t.ExpiresAtMs, dueMs: r.nowMs(), resent: true})
	}
}

// offerBuried runs until ctx ends. Before any peer has handed off it reads and offers nothing.
func (r *Gossip) offerBuried(ctx context.Context) {
	read := map[wire.Hash]uint64{} // The blocks that have been read, and when.
	for range await.Ticks(ctx, shadowEvery) {
		var peers []p2p.PeerID
		if r.config.HandedOff != nil && r.config.Legacy() {
			peers = r.config.HandedOff()
		}
		r.shadow.setHandedOff(peers)
		nowMs, clockMs := r.nowMs(), r.config.Clock.NowMs()
		if r.shadow.forgetExpired(clockMs); len(peers) == 0 {
			continue
		}
		maps.DeleteFunc(read, func(_ wire.Hash, atMs uint64) bool { return atMs+ledger.LifetimeMaxMs < nowMs })
		mined := r.config.Mined(buriedMax, func(block ledger.Ref) bool {
			_, known := read[block.Hash]
			read[block.Hash] = nowMs
			return !known
		})
		for i := range mined {
			if t := &mined[i]; t.ExpiresAtMs >= clockMs {
				r.shadow.bury(&buried{id: t.ID(r.config.ChainID), encoded: wire.MustMarshal(t), expiresAtMs: t.ExpiresAtMs, dueMs: nowMs})
			}
		}
		if ids := r.shadow.takeDue(nowMs); len(ids) > 0 {
			r.offers.Send(r.pickOne(peers), encodeIDs(ids))
		}
	}
}

// pickOne takes a peer that this node chose at least half of the time, so that callers cannot draw all offers to themselves.
func (r *Gossip) pickOne(peers []p2p.PeerID) p2p.PeerID {
	chosen := slices.DeleteFunc(slices.Clone(peers), func(id p2p.PeerID) bool { return !r.config.Host.Chose(id) })
	if len(chosen) > 0 && rand.N(2) == 0 {
		peers = chosen
	}
	return peers[rand.N(len(peers))]
}
