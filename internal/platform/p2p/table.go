package p2p

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	contactsMax  = 1024
	referralsMax = 16
	// A lost peer is dialled every second at first, then at a slower pace for as
	// long as it is remembered.
	redialEvery       = time.Second
	redialSlowlyAfter = 15 * time.Minute
	redialSlowlyEvery = 10 * time.Second
	// fullRetryAfter spares a host that has no room, a boot node above all.
	fullRetryAfter = 30 * time.Second
	// surplusGrace lets a returning peer rejoin gossip before its stand-in goes.
	surplusGrace = 15 * time.Second
	// failuresMax failed dials make the table forget a host that it never had.
	failuresMax = 6
)

type standing uint8

const (
	stranger standing = iota
	dialling
	outboundPeer
	inboundPeer
)

type entry struct {
	contact
	camp     uint8
	standing standing
	boot     bool
	// vouched means that the address came from the host itself, not hearsay.
	vouched bool
	// chosenAt is when it first became an outbound peer. It survives a loss, so
	// that a returning peer outranks its stand-in.
	chosenAt time.Time
	joinedAt time.Time
	// lostAt is set while an outbound peer, or a boot node, is out of reach.
	lostAt   time.Time
	retryAt  time.Time
	failures int
}

func (e *entry) isPeer() bool { return e.standing == outboundPeer || e.standing == inboundPeer }
func (e *entry) isLost() bool { return !e.lostAt.IsZero() }

// A table decides whom to dial, accept and drop. It does no I/O and reads no
// clock. Hosts that dial us never take the places of those that we dial, so an
// attacker cannot surround a node by calling it.
type table struct {
	self        PeerID
	camp        uint8
	outboundMin int
	inboundMax  int
	entries     map[PeerID]*entry
}

func newTable(self PeerID, target int) *table {
	outbound := (target + 1) / 2
	return &table{self: self, outboundMin: outbound, inboundMax: 2*target - outbound, entries: map[PeerID]*entry{}}
}

func (t *table) addBootNode(c contact) {
	if e := t.learn(c, t.camp, true); e != nil {
		e.boot = true
	}
}

// learn records a host. Hearsay never overwrites what is known.
func (t *table) learn(c contact, camp uint8, vouched bool) *entry {
	if c.id == t.self {
		return nil
	}
	e := t.entries[c.id]
	if e == nil {
		if len(t.entries) >= contactsMax && !t.makeRoom() {
			return nil
		}
		e = &entry{contact: c, camp: camp}
		t.entries[c.id] = e
	}
	if vouched {
		e.camp, e.vouched, e.failures = camp, true, 0
		if !e.boot {
			e.contact = c
		}
	}
	return e
}

func (t *table) makeRoom() bool {
	for id, e := range t.entries { // Map order makes the choice arbitrary.
		if e.standing == stranger && !e.boot && !e.isLost() {
			delete(t.entries, id)
			return true
		}
	}
	return false
}

func (t *table) forget(id PeerID) {
	if e := t.entries[id]; e != nil && e.boot {
		*e = entry{contact: e.contact, boot: true}
		return
	}
	delete(t.entries, id)
}

func (t *table) noteCamp(id PeerID, camp uint8) {
	if e := t.entries[id]; e != nil {
		e.camp = camp
	}
}

func (t *table) matching(match func(*entry) bool) []*entry {
	var found []*entry
	for e := range maps.Values(t.entries) {
		if match(e) {
			found = append(found, e)
		}
	}
	return found
}

func (t *table) peerIDs() []PeerID {
	var ids []PeerID
	for _, e := range t.matching((*entry).isPeer) {
		ids = append(ids, e.id)
	}
	return ids
}

// tally counts the matching entries, and those of them in our own camp.
func (t *table) tally(match func(*entry) bool) (all, kin int) {
	for _, e := range t.matching(match) {
		all++
		if e.camp == t.camp {
			kin++
		}
	}
	return all, kin
}

// kinMin is how many outbound peers must be of our own camp, if any are known.
func (t *table) kinMin() int { return (t.outboundMin + 1) / 2 }

// nextDials returns the hosts to dial now, and marks them as being dialled.
func (t *table) nextDials(now time.Time) []contact {
	all, kin := t.tally(func(e *entry) bool {
		return e.standing == outboundPeer || (e.standing == dialling && !e.isLost())
	})
	due := t.matching(func(e *entry) bool { return e.standing == stranger && !now.Before(e.retryAt) })
	rand.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	var dials []contact
	for _, e := range due {
		switch {
		case e.isLost(): // Beside the target: the place may have been filled on our side of a cut.
		case all < t.outboundMin, e.camp == t.camp && kin < t.kinMin():
			all++
			if e.camp == t.camp {
				kin++
			}
		default:
			continue
		}
		e.standing = dialling
		dials = append(dials, e.contact)
	}
	return dials
}

// starved reports whether the table is short of peers with nobody left to try.
func (t *table) starved(now time.Time) bool {
	hopeful, _ := t.tally(func(e *entry) bool {
		return e.standing == outboundPeer || (!e.isLost() && !e.isPeer() && !now.Before(e.retryAt))
	})
	return hopeful < t.outboundMin
}

// joined records that a host we dialled has taken us as a peer.
func (t *table) joined(id PeerID, now time.Time) {
	e := t.entries[id]
	if e == nil {
		return
	}
	if e.chosenAt.IsZero() {
		e.chosenAt = now
	}
	e.standing, e.joinedAt, e.lostAt, e.failures = outboundPeer, now, time.Time{}, 0
}

// turnedAway records that a host we dialled has no room.
func (t *table) turnedAway(id PeerID, now time.Time) {
	if e := t.entries[id]; e != nil && e.standing == dialling {
		t.release(e, now.Add(fullRetryAfter))
	}
}

func (t *table) release(e *entry, retryAt time.Time) {
	e.standing, e.retryAt, e.chosenAt, e.lostAt = stranger, retryAt, time.Time{}, time.Time{}
}

// unreachable records a failed dial.
func (t *table) unreachable(id PeerID, now time.Time) {
	e := t.entries[id]
	if e == nil || e.standing != dialling {
		return
	}
	e.standing = stranger
	e.failures++
	if e.boot && !e.isLost() {
		e.lostAt = now // It may be our only link to the far side of a cut.
	}
	switch {
	case e.isLost() && now.Sub(e.lostAt) > redialSlowlyAfter:
		e.retryAt = now.Add(redialSlowlyEvery)
	case e.isLost() && e.chosenAt.IsZero():
		// Thousands may be waiting for one boot node, so they spread out.
		e.retryAt = now.Add(redialEvery/2 + rand.N(min(time.Duration(e.failures), 5)*redialEvery))
	case e.isLost():
		e.retryAt = now.Add(redialEvery)
	case e.failures >= failuresMax:
		delete(t.entries, id)
	default:
		e.retryAt = now.Add(redialEvery << e.failures)
	}
}

// admit decides on a host that asks to be our peer. Other camps get half of the
// places at most.
func (t *table) admit(c contact, camp uint8, now time.Time) bool {
	e := t.learn(c, camp, true)
	if e == nil {
		return false
	}
	if e.isPeer() {
		return true
	}
	all, kin := t.tally(func(e *entry) bool { return e.standing == inboundPeer })
	if !e.isLost() && (all >= t.inboundMax || (camp != t.camp && all-kin >= (t.inboundMax+1)/2)) {
		return false
	}
	if e.isLost() && !e.chosenAt.IsZero() {
		t.joined(c.id, now) // It was our choice, whoever dialled this time.
		return true
	}
	e.standing, e.joinedAt, e.lostAt = inboundPeer, now, time.Time{}
	return true
}

// disconnected records that the last connection to a host has closed.
func (t *table) disconnected(id PeerID, now time.Time) {
	e := t.entries[id]
	if e == nil || !e.isPeer() {
		return
	}
	if e.standing == inboundPeer {
		t.release(e, now.Add(redialEvery)) // Coming back is up to it.
		return
	}
	// A peer that hangs up as soon as it joins is not dialled in a tight loop.
	e.standing, e.lostAt, e.retryAt = stranger, now, e.joinedAt.Add(redialEvery)
	lost := t.matching(func(e *entry) bool { return e.isLost() && !e.boot })
	if len(lost) > 2*t.outboundMin {
		slices.MinFunc(lost, func(a, b *entry) int { return a.lostAt.Compare(b.lostAt) }).lostAt = time.Time{}
	}
}

// nextDrop gives up the most junior outbound peer, if there are too many.
func (t *table) nextDrop(now time.Time, spare func(PeerID) bool) (PeerID, bool) {
	settled := func(e *entry) bool { return e.standing == outboundPeer && now.Sub(e.joinedAt) >= surplusGrace }
	all, kin := t.tally(settled)
	if all <= t.outboundMin {
		return "", false
	}
	surplus := t.matching(func(e *entry) bool {
		return settled(e) && !spare(e.id) && (e.camp != t.camp || kin > t.kinMin())
	})
	if len(surplus) == 0 {
		return "", false
	}
	junior := slices.MaxFunc(surplus, func(a, b *entry) int { return a.chosenAt.Compare(b.chosenAt) })
	t.release(junior, now.Add(fullRetryAfter))
	return junior.id, true
}

// referrals samples hosts that have spoken for themselves and seem to be up.
// A quarter are of the asker's camp if possible, or a small camp would take
// long to find itself.
func (t *table) referrals(asker PeerID, camp uint8) []*entry {
	known := t.matching(func(e *entry) bool { return e.vouched && e.failures == 0 && e.id != asker })
	rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	kin := 0
	for i := 0; i < len(known) && kin < referralsMax/4; i++ {
		if known[i].camp == camp {
			known[kin], known[i] = known[i], known[kin]
			kin++
		}
	}
	return known[:min(len(known), referralsMax)]
}
