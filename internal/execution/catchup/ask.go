package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/hedged"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// A peer that has stalled is asked last, for a while. So is one that took over failsWithin to fail,
	// or it could waste as much time by giving up just before each review.
	benchLasts  = 2 * time.Minute
	failsWithin = time.Second
	busyRetry   = 200 * time.Millisecond
	// busyFor is a time and not a count, since a peer can be slow to say that it is busy. It outlasts the answers that
	// the peer is busy with.
	busyFor    = 30 * time.Second
	sourcesMax = 1024
	// chosenCreditDoublings makes the offer of a peer that this node chose worth those of eight subnets of callers.
	chosenCreditDoublings = 3
)

var (
	// errLacking is one peer's honest failure to supply something.
	errLacking = errors.New("the peer does not hold it")
	// errUnavailable means that every peer has been asked in vain.
	errUnavailable = planner.ErrUnavailable
)

// A hint says whom to ask first.
type hint struct {
	peer   p2p.PeerID
	likely func(*peers.Peer) bool
	// only leaves out the peers that are not likely, who would otherwise be asked last.
	only bool
}

func (h hint) first(peer p2p.PeerID) hint {
	h.peer = peer
	return h
}

// sources spreads requests over peers. It keeps its accounts by subnet, so a new identity gains nothing.
type sources struct {
	host  *p2p.Host
	peers *peers.Set

	mu      sync.Mutex
	asked   map[planner.Source]int // Requests in flight.
	benched *simplelru.LRU[planner.Source, time.Time]
	broken  *simplelru.LRU[planner.Source, int] // Offers of snapshots that nobody then served.
	search  search
}

func newSources(host *p2p.Host, set *peers.Set) *sources {
	benched, _ := simplelru.NewLRU[planner.Source, time.Time](sourcesMax, nil) // Fails only on a size below 1.
	broken, _ := simplelru.NewLRU[planner.Source, int](sourcesMax, nil)
	return &sources{
		host: host, peers: set, asked: map[planner.Source]int{}, benched: benched, broken: broken,
		search: search{protected: map[p2p.PeerID]func(){}},
	}
}

// credit is the weight of a source's offer of a snapshot. It halves with each that was not kept, so
// however many subnets lie, the offer of those that tell the truth is soon the one that is tried.
func (s *sources) credit(from planner.Source) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	broken, _ := s.broken.Peek(from)
	if from.Chosen {
		broken -= chosenCreditDoublings
	}
	return math.Ldexp(1, -min(broken, 1000)) // It never rounds to zero.
}

func (s *sources) brokeOffer(offerers []peers.Peer, halvings int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range offerers {
		broken, _ := s.broken.Peek(sourceOf(&p))
		s.broken.Add(sourceOf(&p), broken+halvings)
	}
}

// take picks the best peer that has not been tried, and adds it to those. Pass it to release afterwards.
//
// After one has failed it prefers the peers that this node chose, so callers cannot fill every attempt.
func (s *sources) take(h hint, tried map[p2p.PeerID]bool) (peers.Peer, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, isStranger := s.takeable()
	unlikely := func(p *peers.Peer) bool {
		return isStranger[p.ID] || p.ID != h.peer && h.likely != nil && !h.likely(p)
	}
	all = slices.DeleteFunc(all, func(p peers.Peer) bool { return tried[p.ID] || h.only && unlikely(&p) })
	if len(all) == 0 {
		return peers.Peer{}, false
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	tier := func(p *peers.Peer) int {
		until, _ := s.benched.Peek(sourceOf(p))
		switch {
		case isStranger[p.ID] && p.ID == s.search.helpful && !time.Now().Before(until):
			return 4
		case isStranger[p.ID]:
			return 6
		case unlikely(p):
			return 5
		case time.Now().Before(until):
			return 3
		case p.ID == h.peer:
			return 0
		case len(tried) > 0 && !p.Chosen:
			return 2
		}
		return 1
	}
	best := slices.MinFunc(all, func(a, b peers.Peer) int {
		return cmp.Or(cmp.Compare(tier(&a), tier(&b)), cmp.Compare(s.asked[sourceOf(&a)], s.asked[sourceOf(&b)]))
	})
	s.asked[sourceOf(&best)]++
	tried[best.ID] = true
	return best, true
}

func (s *sources) release(from planner.Source, stalled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asked[from]--; s.asked[from] == 0 {
		delete(s.asked, from)
	}
	if stalled {
		s.benched.Add(from, time.Now().Add(benchLasts))
	}
}

// hedging allows for a round trip of over a second before the first byte, and then wants 64 KB a second.
// A request that has less is raced, and not dropped: a crowded server may be the only one. The host ends it
// after 30 s, and a second more for each 32 KB of blocks or accounts that has come.
var hedging = hedged.Policy{
	Review: 3 * time.Second, FlowingBytes: 192 << 10,
	Unraced: 15 * time.Second, Timeout: math.MaxInt64, RequestsMax: 3, ProbesMax: 3,
}

// retries lets the peers that were busy, or lacked the thing, be asked again while another draws its answer out.
// That one could otherwise hold the fetch for minutes. It is not itself asked again, so the fetch still ends.
type retries struct {
	mu               sync.Mutex
	askedAt, endedAt map[p2p.PeerID]time.Time
}

func newRetries() *retries {
	return &retries{askedAt: map[p2p.PeerID]time.Time{}, endedAt: map[p2p.PeerID]time.Time{}}
}

// watch notes a request. Call done when it ends.
func (r *retries) watch(peer p2p.PeerID) (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.askedAt[peer] = time.Now()
	delete(r.endedAt, peer)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if time.Since(r.askedAt[peer]) < hedging.Unraced {
			r.endedAt[peer] = time.Now()
		}
		delete(r.askedAt, peer)
	}
}

// reopen takes those peers out of tried, and reports whether there were any.
func (r *retries) reopen(tried map[p2p.PeerID]bool) (reopened bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	drawnOut := false
	for _, at := range r.askedAt {
		drawnOut = drawnOut || time.Since(at) >= hedging.Unraced
	}
	for peer, at := range r.endedAt {
		if drawnOut && time.Since(at) >= hedging.Review {
			delete(tried, peer)
			delete(r.endedAt, peer)
			reopened = true
		}
	}
	return reopened
}

// A roll lets each subnet into a fetch once, with the peers that it has then. Strangers could otherwise call
// under one new name after another, and the fetch would neither end nor come back to a peer that was busy.
type roll struct {
	subnets map[p2p.Subnet]bool
	peers   map[p2p.PeerID]bool
}

// call counts as tried the peers that have come too late.
func (r roll) call(all []peers.Peer, tried map[p2p.PeerID]bool) {
	for _, p := range all {
		if !r.peers[p.ID] && r.subnets[p.Subnet] {
			tried[p.ID] = true
		}
	}
	for _, p := range all {
		r.subnets[p.Subnet], r.peers[p.ID] = true, true
	}
}

// ask returns the first response that passes check, from whichever peer gives it.
// A peer is banned if check's error wraps [p2p.ErrMisbehaved]. Checks may overlap.
func ask[Response any](
	ctx context.Context, s *sources, service *p2p.Service, h hint, request any, check func(*Response) error,
) (*Response, error) {
	encoded, tried := wire.MustMarshal(request), map[p2p.PeerID]bool{}
	retries, roll := newRetries(), roll{subnets: map[p2p.Subnet]bool{}, peers: map[p2p.PeerID]bool{}}
	next := func() (peers.Peer, bool) {
		roll.call(s.peers.All(), tried)
		if p, found := s.take(h, tried); found || !retries.reopen(tried) {
			return p, found
		}
		return s.take(h, tried)
	}
	for began := time.Now(); ; {
		var busy sync.Map
		last := time.Since(began) > busyFor // Judged now, or others could use up a busy peer's time in one round.
		one := func(ctx context.Context, p peers.Peer, r *hedged.Request) (*Response, error) {
			defer retries.watch(p.ID)()
			var response *Response
			askedAt := time.Now()
			answer, err := service.RequestCounting(ctx, p.ID, encoded, &r.Arrived)
			slow := time.Since(askedAt) > failsWithin && ctx.Err() == nil
			if err == nil {
				response, err = decode[Response](answer)
			}
			if err == nil {
				err = check(response)
			}
			if err == nil {
				s.noteAnswer(p.ID)
			}
			if s.release(sourceOf(&p), r.Stalled() || slow && err != nil); errors.Is(err, p2p.ErrBusy) {
				busy.Store(p.ID, true)
			}
			if errors.Is(err, p2p.ErrMisbehaved) {
				s.host.Ban(p.ID, err)
			}
			return response, err
		}
		response, _, err := hedged.Fetch(ctx, hedging, next, one)
		again := false
		for id := range busy.Range {
			again = true
			delete(tried, id.(p2p.PeerID))
		}
		switch {
		case err == nil || ctx.Err() != nil:
			return response, err
		case !again || last:
			return nil, fmt.Errorf("%w (%s)", errUnavailable, err.Error())
		}
		await.Sleep(ctx, busyRetry)
	}
}
