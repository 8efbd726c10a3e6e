package txgossip

import (
	"cmp"
	"context"
	"hash/maphash"
	"iter"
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
	// buriedMax transfers take about 45 MB. The rest are left on disk (reread.go).
	buriedMax = 1 << 17
	// ownOffersMax leaves a quarter of a list for the transfers of legacy neighbours, who may have no other way out.
	ownOffersMax = 3 * idsMax / 4
	// relayedShareInverse keeps a quarter of the rest for what departed peers had relayed. They get more only if it is free.
	relayedShareInverse = 4
	// A transfer is offered at once, and then every buriedDelayMs. That does not grow, since in a row of payments that fund
	// each other only one passes with each offer. It is over wantLasts, or the peer would sit on the list.
	buriedDelayMs = 4000
	sourcesMax    = 1 << 16
	// departuresEveryMs bounds how often peers that come and go can have the newest blocks read again.
	departuresEveryMs = 5000
)

// source is where a legacy node first had a transfer from. It is zero for a legacy neighbour, or if the node has forgotten.
type source struct {
	client bool
	// relayer is a peer that had handed off. The transfer needs no offering while that stays, unless a client sends it too.
	// But one that goes may have been cut off, and have told nobody else.
	relayer p2p.PeerID
}

// buried is a transfer in one of a legacy node's blocks.
type buried struct {
	id          wire.Hash
	encoded     []byte
	expiresAtMs uint64
	dueMs       uint64 // On the router's clock.
	resent      bool   // See [Gossip.Resent].
	relayed     bool   // It is in that list.
}

// shadow is what a legacy node has buried. It is safe for concurrent use.
type shadow struct {
	seed maphash.Seed

	mu        sync.Mutex // Guards all below.
	handedOff []p2p.PeerID
	sources   *simplelru.LRU[uint64, source]
	byID      map[wire.Hash]*buried
	// Each list is oldest first. The real chain has nearly all that departed peers had relayed, so those are kept apart.
	own, others, relayed []*buried
	// overflowed and departed say that a transfer has been forgotten, and that a peer has left handedOff, since each was last taken.
	overflowed, departed bool
	reread               [rereadListsKept]map[wire.Hash][]byte // The last lists of [Gossip.reread], newest first.
}

func newShadow() *shadow {
	s := &shadow{seed: maphash.MakeSeed(), byID: map[wire.Hash]*buried{}}
	s.sources, _ = simplelru.NewLRU[uint64, source](sourcesMax, nil) // Fails only on a size below 1.
	return s
}

func (s *shadow) noteOwn(encoded []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources.Add(maphash.Bytes(s.seed, encoded), source{client: true})
}

func (s *shadow) noteRelayed(from p2p.PeerID, encoded []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.handedOff, from) {
		s.sources.Add(maphash.Bytes(s.seed, encoded), source{relayer: from})
	}
}

func (s *shadow) setHandedOff(peers []p2p.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.departed = s.departed || slices.ContainsFunc(s.handedOff, func(id p2p.PeerID) bool { return !slices.Contains(peers, id) })
	s.handedOff = peers
}

// take clears one of the flags, and returns what it was.
func (s *shadow) take(flag *bool) (was bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, *flag = *flag, false
	return was
}

// sourceOf requires mu.
func (s *shadow) sourceOf(b *buried) (from source, needless bool) {
	from, _ = s.sources.Peek(maphash.Bytes(s.seed, b.encoded))
	return from, slices.Contains(s.handedOff, from.relayer) && !b.resent || s.byID[b.id] != nil
}

// lacks reports whether a transfer should be offered, and is not in memory.
func (s *shadow) lacks(b *buried) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, needless := s.sourceOf(b)
	return !needless
}

func (s *shadow) wasRelayed(b *buried) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, _ := s.sourceOf(b)
	return from.relayer != ""
}

func (s *shadow) keepReread(list map[wire.Hash][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.reread[1:], s.reread[:])
	s.reread[0] = list
}

// bury makes room by forgetting the oldest, those of departed peers first, and its own clients' last.
func (s *shadow) bury(b *buried) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held := s.byID[b.id]; held != nil && held.relayed && b.resent {
		delete(s.byID, b.id)
		at := slices.Index(s.relayed, held)
		s.relayed = slices.Delete(s.relayed, at, at+1)
	}
	from, needless := s.sourceOf(b)
	if needless {
		return
	}
	s.byID[b.id], b.relayed = b, from.relayer != "" && !b.resent
	switch {
	case from.client:
		s.own = append(s.own, b)
	case b.relayed:
		s.relayed = append(s.relayed, b)
	default:
		s.others = append(s.others, b)
	}
	if len(s.byID) > buriedMax {
		s.overflowed = true
		lists := []*[]*buried{&s.relayed, &s.others, &s.own}
		list := lists[slices.IndexFunc(lists, func(l *[]*buried) bool { return len(*l) > 0 })]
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
	for _, list := range s.reread {
		if encoded, found = list[id]; found {
			break
		}
	}
	return encoded, found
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
	s.own, s.others, s.relayed = slices.DeleteFunc(s.own, expired), slices.DeleteFunc(s.others, expired), slices.DeleteFunc(s.relayed, expired)
}

// takeDue returns one list of ids to offer.
func (s *shadow) takeDue(nowMs uint64) (ids []wire.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := newestAndLongestDue(s.own, nowMs, ownOffersMax)
	left := idsMax - len(due)
	kept := len(newestAndLongestDue(s.relayed, nowMs, left/relayedShareInverse))
	due = append(due, newestAndLongestDue(s.others, nowMs, left-kept)...)
	due = append(due, newestAndLongestDue(s.relayed, nowMs, idsMax-len(due))...)
	for _, b := range due {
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
	if due[0].relayed { // What a departed peer has failed to deliver is the last that it relayed.
		slices.Reverse(older)
	}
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
	var older rereading
	var departuresDueMs uint64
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
		var tip uint64
		mined := r.config.Mined(buriedMax, func(block ledger.Ref) bool {
			_, known := read[block.Hash]
			read[block.Hash], tip = nowMs, max(tip, block.Height)
			return !known
		})
		for b := range r.live(mined, nowMs, clockMs) {
			r.shadow.bury(b)
		}
		if nowMs >= departuresDueMs && r.shadow.take(&r.shadow.departed) {
			departuresDueMs = nowMs + departuresEveryMs
			r.buryRelayed(nowMs, clockMs)
		}
		if r.shadow.take(&r.shadow.overflowed) || len(mined) >= buriedMax {
			older.top, older.again = tip, true
		}
		list := r.reread(&older, nowMs, clockMs)
		r.shadow.keepReread(list)
		for _, ids := range [][]wire.Hash{r.shadow.takeDue(nowMs), slices.Collect(maps.Keys(list))} {
			if len(ids) > 0 {
				r.offers.Send(r.pickOne(peers), encodeIDs(ids))
			}
		}
	}
}

// buryRelayed reads the newest blocks again, for what was left to peers that have since gone.
func (r *Gossip) buryRelayed(nowMs, clockMs uint64) {
	for b := range r.live(r.config.Mined(sourcesMax, func(ledger.Ref) bool { return true }), nowMs, clockMs) {
		if r.shadow.wasRelayed(b) {
			r.shadow.bury(b)
		}
	}
}

// live yields those that have not expired, each due at once.
func (r *Gossip) live(transfers []ledger.Transfer, nowMs, clockMs uint64) iter.Seq[*buried] {
	return func(yield func(*buried) bool) {
		for i := range transfers {
			t := &transfers[i]
			if t.ExpiresAtMs >= clockMs && !yield(&buried{id: t.ID(r.config.ChainID), encoded: wire.MustMarshal(t), expiresAtMs: t.ExpiresAtMs, dueMs: nowMs}) {
				return
			}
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
