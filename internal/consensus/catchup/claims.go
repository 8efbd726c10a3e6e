package catchup

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// restDoublingsMax makes the longest rest 128 slots.
const restDoublingsMax = 7

// A claim is what one peer has said of itself, and how that has turned out.
type claim struct {
	peer   p2p.PeerID
	status *peers.Status // Nil until it has spoken.
	// read and pursued say that the status's certificates, and its chain, have been dealt with.
	read, pursued bool

	due, asking bool
	askedAt     time.Time
	offsetsMs   []int64 // Of our clock from its; one measurement, or none.

	failures  int // In a row.
	restUntil time.Time
}

// claims has an entry for each connected peer, and for nobody else.
type claims struct {
	slot time.Duration

	mu               sync.Mutex // Guards the fields below.
	byPeer           map[p2p.PeerID]*claim
	isolationChanged bool
}

func newClaims(slot time.Duration) *claims {
	return &claims{slot: slot, byPeer: map[p2p.PeerID]*claim{}}
}

// with changes a peer's entry, if it has one.
func (cs *claims) with(peer p2p.PeerID, change func(*claim)) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c := cs.byPeer[peer]; c != nil {
		change(c)
	}
}

// pick returns copies of the entries that choose accepts, in random order. It may change them.
func (cs *claims) pick(choose func(*claim) bool) (picked []claim) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.byPeer {
		if choose(c) {
			picked = append(picked, *c)
		}
	}
	rand.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
	return picked
}

func (cs *claims) watch(peer p2p.PeerID, joined bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	isolated := len(cs.byPeer) == 0
	if joined {
		cs.byPeer[peer] = &claim{peer: peer, due: true}
	} else {
		delete(cs.byPeer, peer)
	}
	cs.isolationChanged = cs.isolationChanged || isolated != (len(cs.byPeer) == 0)
}

func (cs *claims) takeIsolationChanged() (changed bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	changed, cs.isolationChanged = cs.isolationChanged, false
	return changed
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

// poll makes some peers due to be asked.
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
	spoken := cs.pick(func(c *claim) bool { return c.status != nil && time.Now().After(c.restUntil) })
	return slices.DeleteFunc(spoken, func(c claim) bool { return !passes(c) })
}

// conclude records how the pursuit of a claim ended. Either way the peer is asked again, since its
// chain has grown meanwhile.
func (cs *claims) conclude(peer p2p.PeerID, delivered bool) {
	cs.with(peer, func(c *claim) {
		c.pursued, c.due = true, true
		if delivered {
			c.failures = 0
			return
		}
		c.restUntil = time.Now().Add(cs.slot << min(c.failures, restDoublingsMax))
		c.failures++
	})
}

// count returns how many peers have a status that has been read, and how many there are.
func (cs *claims) count() (answers, connected int) {
	all := cs.pick(func(*claim) bool { return true })
	for _, c := range all {
		if c.status != nil && c.read {
			answers++
		}
	}
	return answers, len(all)
}

func (cs *claims) medianOffsetMs() int64 {
	var offsets []int64
	for _, c := range cs.pick(func(*claim) bool { return true }) {
		offsets = append(offsets, c.offsetsMs...)
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}

// reread has every status dealt with again, for a chain that has been restarted.
func (cs *claims) reread() {
	cs.pick(func(c *claim) bool {
		c.read, c.pursued, c.due = false, false, true
		return false
	})
}
