package p2p

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

const (
	// One subnet may hold one of the places that we choose, and its group two. Of the places for callers
	// a subnet may hold three, and a group any number until another needs one.
	chosenPerGroupMax   = 2
	callersPerSubnetMax = 3
	// A lost peer is dialled every second at first, then at a slower pace for as
	// long as it is remembered.
	redialEvery       = time.Second
	redialSlowlyAfter = 15 * time.Minute
	redialSlowlyEvery = 10 * time.Second
	// fullRetryAfter spares a host that has no room, a boot node above all.
	fullRetryAfter = 30 * time.Second
	// surplusGrace lets a returning peer rejoin gossip before its stand-in goes. Each host waits up to surplusSpread longer,
	// or the return of a fifth of the network would end a fifth of all links at one moment.
	surplusGrace, surplusSpread = 15 * time.Second, 30 * time.Second
	// standInAfter is long enough for a round of dials, and then for those to the hosts that they refer us to.
	standInAfter = 5 * time.Second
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
	forkID   uint8
	standing standing
	// source is the subnet from which we learned of it.
	source Subnet
	boot   bool
	// saved means that it is in the file of remembered peers, and is never given up for failing to answer.
	saved bool
	// standIn marks a caller that counts as chosen, because there is nobody else to choose.
	standIn bool
	// vouched means that the address came from the host itself, not hearsay.
	vouched bool
	// chosenAt is when the dial began that first made it an outbound peer. It survives a loss, so that a returning peer
	// outranks its stand-in. The dial's end would not do: hosts that fail quickly, one after another, could all be first.
	chosenAt  time.Time
	dialledAt time.Time
	joinedAt  time.Time
	// lostAt is set while an outbound peer, or a boot node, is out of reach.
	lostAt   time.Time
	retryAt  time.Time
	failures int
}

func (e *entry) isPeer() bool   { return e.standing == outboundPeer || e.standing == inboundPeer }
func (e *entry) isChosen() bool { return e.standing == outboundPeer || e.standIn }
func (e *entry) isLost() bool   { return !e.lostAt.IsZero() }

// A table decides whom to dial, accept and drop. It does no I/O and reads no
// clock. Hosts that dial us never take the places of those that we dial, so an
// attacker cannot surround a node by calling it.
type table struct {
	self        PeerID
	forkID      uint8
	outboundMin int
	inboundMax  int
	entries     map[PeerID]*entry
	// unwanted have lost their places, and are yet to be hung up on.
	unwanted []PeerID
	// shortSince is when the hosts that we dialled last filled the chosen places, or when we began to dial.
	shortSince time.Time
	// grace is this host's own; see surplusGrace.
	grace time.Duration
}

func newTable(self PeerID, target int) *table {
	outbound := (target + 1) / 2
	return &table{
		self: self, outboundMin: outbound, inboundMax: 2*target - outbound, entries: map[PeerID]*entry{},
		grace: surplusGrace + rand.N(surplusSpread),
	}
}

func (t *table) noteForkID(id PeerID, forkID uint8) {
	if e := t.entries[id]; e != nil {
		e.forkID = forkID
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

// tally counts the matching entries, and those of them on our own fork.
func (t *table) tally(match func(*entry) bool) (all, sameFork int) {
	for _, e := range t.matching(match) {
		all++
		if e.forkID == t.forkID {
			sameFork++
		}
	}
	return all, sameFork
}

// sameForkMin is how many outbound peers must be on our own fork, if any are known.
func (t *table) sameForkMin() int { return (t.outboundMin + 1) / 2 }

// isApart reports whether a host can be chosen beside some others, without giving one subnet or group
// too large a say. The operator's boot nodes always can.
func (e *entry) isApart(others []*entry) bool {
	inGroup := 0
	for _, other := range others {
		if other == e || other.subnet.Group() != e.subnet.Group() {
			continue
		}
		if inGroup++; !e.boot && (other.subnet == e.subnet || inGroup == chosenPerGroupMax) {
			return false
		}
	}
	return true
}

// nextDials returns the hosts to dial now, and marks them as being dialled.
func (t *table) nextDials(now time.Time) (dials []contact) {
	isDue := func(e *entry) bool { return e.standing == stranger && !now.Before(e.retryAt) }
	isTaken := func(e *entry) bool { return e.standing == outboundPeer || e.standing == dialling && !e.isLost() }
	// During a partition a host replaces the peers that it lost with hosts on its own side, and so is back
	// at its target. If it then stopped dialling, the two sides would never rejoin. So lost peers are
	// dialled again however many others there are.
	for _, e := range t.matching(func(e *entry) bool { return isDue(e) && e.isLost() }) {
		e.standing, e.dialledAt, dials = dialling, now, append(dials, e.contact)
	}
	taken := t.matching(isTaken)
	_, sameFork := t.tally(isTaken)
	if len(taken) >= t.outboundMin && sameFork >= t.sameForkMin() {
		return dials
	}
	for _, e := range t.draw(isDue) {
		isKin := e.forkID == t.forkID
		if (len(taken) < t.outboundMin || isKin && sameFork < t.sameForkMin()) && e.isApart(taken) {
			if isKin {
				sameFork++
			}
			e.standing, e.dialledAt, dials, taken = dialling, now, append(dials, e.contact), append(taken, e)
		}
	}
	return dials
}

// appointStandIns fills the chosen places that dialling cannot with the longest-standing callers. In a
// small network everybody may have called us first, and we would otherwise choose nobody, or only
// attackers. A stand-in is as far apart as a dialled peer must be, and gives way to one.
//
// Dials that are under way are waited for, but only for standInAfter: anyone can supply addresses at
// which a dial hangs, and so keep the honest callers from ever counting.
func (t *table) appointStandIns(now time.Time) {
	chosen := t.matching(func(e *entry) bool { return e.standing == outboundPeer })
	hopeful, _ := t.tally(func(e *entry) bool { return e.standing == dialling && e.failures == 0 && !e.isLost() })
	if len(chosen) >= t.outboundMin || t.shortSince.IsZero() {
		t.shortSince = now
	}
	due := hopeful == 0 || now.Sub(t.shortSince) >= standInAfter
	callers := t.matching(func(e *entry) bool { return e.standing == inboundPeer && (e.standIn || due) })
	slices.SortFunc(callers, func(a, b *entry) int { return a.joinedAt.Compare(b.joinedAt) })
	for _, e := range callers {
		if e.standIn = len(chosen) < t.outboundMin && e.isApart(chosen); e.standIn {
			chosen = append(chosen, e)
		}
	}
}

// starved reports whether the table is short of peers with nobody left to try.
func (t *table) starved(now time.Time) bool {
	hopeful := map[Subnet]bool{}
	for _, e := range t.entries {
		if e.standing == outboundPeer || !e.isLost() && !e.isPeer() && e.failures == 0 && !now.Before(e.retryAt) {
			hopeful[e.subnet] = true
		}
	}
	return len(hopeful) < t.outboundMin
}

// joined records that a host we dialled has taken us as a peer.
func (t *table) joined(id PeerID, now time.Time) {
	e := t.entries[id]
	if e == nil {
		return
	}
	// It was dialled on what others said of its address, and has now shown where it is.
	if !e.isApart(t.matching(func(other *entry) bool { return other.standing == outboundPeer })) {
		if !e.isPeer() {
			t.evict(e, now)
		}
		return
	}
	// A subnet that comes and goes under new names must not push the others off the list of the lost.
	for _, other := range t.matching(func(other *entry) bool { return other.subnet == e.subnet && !other.boot }) {
		other.lostAt = time.Time{}
	}
	if e.standIn = false; e.chosenAt.IsZero() {
		e.chosenAt = cmp.Or(e.dialledAt, now)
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
	e.standIn = false
}

func (t *table) evict(e *entry, now time.Time) {
	t.release(e, now.Add(fullRetryAfter))
	t.unwanted = append(t.unwanted, e.id)
}

// dismiss gives up a chosen peer, unless there is nobody to take its place.
func (t *table) dismiss(id PeerID, now time.Time) {
	chosen, _ := t.tally((*entry).isChosen)
	if e := t.entries[id]; e != nil && e.isChosen() && chosen >= t.outboundMin {
		t.evict(e, now)
	}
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
	// So may a peer of the last run, if we restarted during the cut. It outranks whoever now takes its place.
	if e.saved && e.joinedAt.IsZero() && e.failures == 1 && !e.isLost() {
		if lost, _ := t.tally(func(other *entry) bool { return other.isLost() && !other.boot }); lost < t.outboundMin {
			e.lostAt, e.chosenAt = now, e.dialledAt
		}
	}
	switch {
	case e.isLost() && now.Sub(e.lostAt) > redialSlowlyAfter:
		e.retryAt = now.Add(redialSlowlyEvery)
	case e.isLost() && e.chosenAt.IsZero():
		// Thousands may be waiting for one boot node, so they spread out.
		e.retryAt = now.Add(redialEvery/2 + rand.N(min(time.Duration(e.failures), 5)*redialEvery))
	case e.isLost():
		e.retryAt = now.Add(redialEvery)
	case e.saved:
		e.retryAt = now.Add(min(redialEvery<<min(e.failures, failuresMax), redialSlowlyEvery))
	case e.failures >= failuresMax:
		delete(t.entries, id)
	default:
		e.retryAt = now.Add(redialEvery << e.failures)
	}
}

// admit decides on a host that asks to be our peer.
func (t *table) admit(c contact, forkID uint8, now time.Time) bool {
	e := t.meet(c, forkID)
	switch {
	case e == nil:
		return false
	case e.isPeer():
		return true
	case e.isLost() && !e.chosenAt.IsZero():
		t.joined(c.id, now) // It was our choice, whoever dialled this time.
		return e.isPeer()
	case !e.isLost() && !t.makePlace(e, now):
		return false
	}
	e.standing, e.joinedAt, e.lostAt = inboundPeer, now, time.Time{}
	return true
}

// makePlace finds a caller a place. Other forks get half of them at most. When there is none, the
// newest caller of the most crowded group goes, if that leaves the groups more even.
func (t *table) makePlace(e *entry, now time.Time) bool {
	callers := t.matching(func(other *entry) bool { return other.standing == inboundPeer })
	count := func(match func(*entry) bool) int {
		return len(slices.DeleteFunc(slices.Clone(callers), func(other *entry) bool { return !match(other) }))
	}
	isForeign := func(other *entry) bool { return other.forkID != t.forkID }
	switch {
	case count(func(other *entry) bool { return other.subnet == e.subnet }) >= callersPerSubnetMax:
		return false
	case isForeign(e) && count(isForeign) >= (t.inboundMax+1)/2:
		callers = slices.DeleteFunc(callers, func(other *entry) bool { return !isForeign(other) })
	case len(callers) < t.inboundMax:
		return true
	}
	crowded := fairshare.Crowded(callers, func(other *entry) Subnet { return other.subnet.Group() })
	if len(crowded) <= 1+count(func(other *entry) bool { return other.subnet.Group() == e.subnet.Group() }) {
		return false
	}
	t.evict(slices.MaxFunc(crowded, func(a, b *entry) int { return a.joinedAt.Compare(b.joinedAt) }), now)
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
	settled := func(e *entry) bool { return e.standing == outboundPeer && now.Sub(e.joinedAt) >= t.grace }
	all, sameFork := t.tally(settled)
	if all <= t.outboundMin {
		return "", false
	}
	surplus := t.matching(func(e *entry) bool {
		return settled(e) && !spare(e.id) && (e.forkID != t.forkID || sameFork > t.sameForkMin())
	})
	if len(surplus) == 0 {
		return "", false
	}
	junior := slices.MaxFunc(surplus, func(a, b *entry) int { return a.chosenAt.Compare(b.chosenAt) })
	t.release(junior, now.Add(fullRetryAfter))
	return junior.id, true
}
