package p2p

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

// This file is the table's address book. As in Bitcoin Core's address manager, each address is filed
// under the subnet that it came from, and room, dials and referrals are shared out by that source.
// So one that tells us of a million hosts has no more say than one that tells us of one.

const (
	contactsMax  = 1024
	referralsMax = 16
	// savedMax bounds the hosts that are remembered across restarts.
	savedMax = 64
)

func sourceOf(e *entry) Subnet { return e.source.Group() }

func (t *table) addBootNode(c contact) {
	if e := t.meet(c, t.forkID); e != nil {
		e.boot = true
	}
}

// recall records a host that was a peer before the last restart.
func (t *table) recall(c contact) {
	if e := t.hear(c, 0, Subnet{}); e != nil {
		e.saved = true
	}
}

// hear records hearsay, which replaces only other hearsay that has turned out wrong.
func (t *table) hear(c contact, forkID uint8, source Subnet) *entry {
	e := t.entries[c.id]
	switch {
	case c.id == t.self, e == nil && len(t.entries) >= contactsMax && !t.makeRoom():
		return nil
	case e == nil:
		e = &entry{contact: c, forkID: forkID, source: source}
		t.entries[c.id] = e
	case !e.vouched && !e.saved && !e.boot && e.failures > 0 && e.standing == stranger:
		e.contact, e.source = c, source
	}
	return e
}

// meet records a host that has spoken for itself, from the subnet that the contact names.
func (t *table) meet(c contact, forkID uint8) *entry {
	e := t.hear(c, forkID, c.subnet)
	if e == nil {
		return nil
	}
	e.forkID, e.vouched, e.failures = forkID, true, 0
	if !e.isPeer() { // A second connection, from elsewhere, must not move a peer out of its subnet's count.
		e.subnet, e.source = c.subnet, c.subnet
	}
	if !e.boot {
		e.location = c.location
	}
	return e
}

// makeRoom forgets a host from the source that has the most.
func (t *table) makeRoom() bool {
	idle := t.matching(func(e *entry) bool { return e.standing == stranger && !e.boot && !e.saved && !e.isLost() })
	if len(idle) == 0 {
		return false
	}
	crowded := fairshare.Crowded(idle, sourceOf)
	delete(t.entries, crowded[rand.N(len(crowded))].id)
	return true
}

func (t *table) forget(id PeerID) {
	if e := t.entries[id]; e != nil && e.boot {
		*e = entry{contact: e.contact, source: e.source, boot: true}
		return
	}
	delete(t.entries, id)
}

// draw returns the matching entries in a random order, in which their sources take turns.
func (t *table) draw(match func(*entry) bool) []*entry {
	found := t.matching(match)
	rand.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	return fairshare.Order(found, maphash.MakeSeed(), sourceOf)
}

// referrals samples hosts that have spoken for themselves and seem to be up, one from a subnet at most.
// A quarter are on the asker's fork if possible, or a small fork would take long to find itself.
func (t *table) referrals(asker PeerID, forkID uint8) []*entry {
	known := t.draw(func(e *entry) bool { return e.vouched && e.failures == 0 && e.id != asker })
	var referred []*entry
	add := func(e *entry) {
		if !slices.ContainsFunc(referred, func(other *entry) bool { return other.subnet == e.subnet }) {
			referred = append(referred, e)
		}
	}
	for _, e := range known {
		if e.forkID == forkID && len(referred) < referralsMax/4 {
			add(e)
		}
	}
	for _, e := range known {
		if len(referred) < referralsMax {
			add(e)
		}
	}
	return referred
}

// worthSaving lists the hosts to remember across a restart: today's peers, and then those of earlier
// runs. Failing to answer does not cost a host its line, since the fault may be in our own link.
func (t *table) worthSaving() []*entry {
	present := func(e *entry) bool { return e.isPeer() || e.isLost() }
	for _, e := range t.matching(present) {
		e.saved = e.saved || e.standing != inboundPeer || e.standIn
	}
	earlier := t.matching(func(e *entry) bool { return e.saved && !present(e) })
	slices.SortFunc(earlier, func(a, b *entry) int { return a.failures - b.failures })
	// No source can push the others out by coming and going under new names.
	earlier = fairshare.Order(earlier, maphash.MakeSeed(), func(e *entry) Subnet { return e.subnet })
	all := append(t.matching(present), earlier...)
	for _, e := range all[min(len(all), savedMax):] {
		e.saved = false
	}
	return all[:min(len(all), savedMax)]
}
