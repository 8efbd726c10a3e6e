package catchup

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// restDoublingsMax makes the longest rest 128 slots.
	restDoublingsMax = 7
	// restsMax bounds the subnets whose failures are remembered.
	restsMax = 1024
)

// A claim is what one peer has said of itself. None of it is proved.
type claim struct {
	peer   p2p.PeerID
	origin origin
	status *peers.Status // Nil until it has spoken.
	// read and pursued say that the status's certificates, and its chain, have been dealt with.
	read, pursued bool

	due, asking bool
	askedAt     time.Time
	offsetsMs   []int64 // Of our clock from its; one measurement, or none.
	resting     bool
}

// An origin is what a failure is held against, so that a new identity does not wipe it out. A
// chosen peer does not suffer for the callers in its subnet.
type origin struct {
	subnet p2p.Subnet
	chosen bool
}

// A penalty keeps an origin that has let us down from being asked for blocks.
type penalty struct {
	failures int // In a row.
	until    time.Time
}

// claims has an entry for each connected peer, and for nobody else.
type claims struct {
	slot     time.Duration
	describe func(p2p.PeerID) p2p.Remote

	mu     sync.Mutex // Guards the fields below.
	byPeer map[p2p.PeerID]*claim
	rests  *simplelru.LRU[origin, penalty]
}

func newClaims(slot time.Duration, describe func(p2p.PeerID) p2p.Remote) *claims {
	rests, _ := simplelru.NewLRU[origin, penalty](restsMax, nil) // It fails only for a size below 1.
	return &claims{slot: slot, describe: describe, byPeer: map[p2p.PeerID]*claim{}, rests: rests}
}

// with changes a peer's entry, if it has one.
func (cs *claims) with(peer p2p.PeerID, change func(*claim)) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c := cs.byPeer[peer]; c != nil {
		change(c)
	}
}

// pick returns copies of the entries that choose accepts, which it may change. Chosen peers come
// first, and otherwise the order is random.
func (cs *claims) pick(choose func(*claim) bool) []claim {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	var chosen, callers []claim
	for _, c := range cs.byPeer {
		remote := cs.describe(c.peer) // The host can choose a peer long after it joined.
		c.origin = origin{subnet: remote.Subnet, chosen: remote.Chosen}
		last, _ := cs.rests.Peek(c.origin)
		switch c.resting = time.Now().Before(last.until); {
		case !choose(c):
		case remote.Chosen:
			chosen = append(chosen, *c)
		default:
			callers = append(callers, *c)
		}
	}
	for _, some := range [][]claim{chosen, callers} {
		rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	}
	return append(chosen, callers...)
}

func (cs *claims) chosen() []claim { return cs.pick(func(c *claim) bool { return c.origin.chosen }) }

func (cs *claims) watch(peer p2p.PeerID, joined bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if joined {
		cs.byPeer[peer] = &claim{peer: peer, due: true}
	} else {
		delete(cs.byPeer, peer)
	}
}

func (cs *claims) record(peer p2p.PeerID, status *peers.Status) {
	cs.with(peer, func(c *claim) { c.status, c.read, c.pursued = status, false, false })
}

// answered ends a question. The status is nil if there was no answer.
func (cs *claims) answered(peer p2p.PeerID, status *peers.Status, offsetMs int64) {
	cs.with(peer, func(c *claim) {
		if c.asking = false; status != nil {
			c.status, c.read, c.pursued, c.offsetsMs = status, false, false, []int64{offsetMs}
		}
	})
}

func (cs *claims) makeDue(peer p2p.PeerID) { cs.with(peer, func(c *claim) { c.due = true }) }

// poll makes some peers due to be asked, chosen ones before callers.
func (cs *claims) poll(count int) {
	idle := cs.pick(func(c *claim) bool { return !c.asking })
	for _, c := range idle[:min(len(idle), count)] {
		cs.makeDue(c.peer)
	}
}

// takeDue returns the peers to ask now: each at most twice a slot, whatever it provokes.
func (cs *claims) takeDue() (due []p2p.PeerID) {
	cs.pick(func(c *claim) bool {
		if c.due && !c.asking && time.Since(c.askedAt) > cs.slot/2 {
			c.due, c.asking, c.askedAt, due = false, true, time.Now(), append(due, c.peer)
		}
		return false
	})
	return due
}

func (cs *claims) takeUnread() []claim {
	return cs.pick(func(c *claim) bool {
		unread := c.status != nil && !c.read
		c.read = true
		return unread
	})
}

// list returns the claims that pass a test, of peers that are not being rested.
func (cs *claims) list(passes func(claim) bool) []claim {
	spoken := cs.pick(func(c *claim) bool { return c.status != nil && !c.resting })
	return slices.DeleteFunc(spoken, func(c claim) bool { return !passes(c) })
}

// conclude ends the pursuit of a claim. The peer is asked again, since its chain has grown meanwhile.
func (cs *claims) conclude(peer p2p.PeerID) {
	cs.with(peer, func(c *claim) { c.pursued, c.due = true, true })
}

func (cs *claims) forgive(o origin) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.rests.Remove(o)
}

// penalize rests an origin, and returns its failures in a row.
func (cs *claims) penalize(o origin) (failures int) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	last, _ := cs.rests.Get(o)
	until := time.Now().Add(cs.slot << min(last.failures, restDoublingsMax))
	cs.rests.Add(o, penalty{failures: last.failures + 1, until: until})
	return last.failures + 1
}

// find returns a peer's claim, whose origin is zero if the peer has gone.
func (cs *claims) find(peer p2p.PeerID) claim {
	found := claim{peer: peer}
	cs.with(peer, func(c *claim) { found = *c })
	return found
}

// offsetMs returns how far this node's clock is ahead of those of more than half of its chosen
// peers. If they are evenly split it errs towards zero, so that liars raise no alarm.
func (cs *claims) offsetMs() int64 {
	var offsets []int64
	for _, c := range cs.chosen() {
		offsets = append(offsets, c.offsetsMs...)
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	lower, upper := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	return min(max(0, lower), upper)
}

// reread has every status dealt with again, for a chain that has been restarted.
func (cs *claims) reread() {
	cs.pick(func(c *claim) bool {
		c.read, c.pursued, c.due = false, false, true
		return false
	})
}
