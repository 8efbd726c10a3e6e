package signer

import (
	"cmp"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file decides which node is served. Safety does not rest on it.
//
// Any report may be a lie, so two rules hold whatever the other node says. A standby that is in touch with the network and does
// not hear the keys is served. A node that is served and answers stays so for unheardSlots.
const (
	// unheardSlots is how long the keys' votes may go unheard by a standby. While all is well it hears them in every slot.
	unheardSlots = 3
	// unheardSlotsMax bounds how far that grows while no move helps, as in an outage of the whole network. Each move costs the
	// time for a new host record to spread, and signers that kept moving could keep a quorum from forming.
	unheardSlotsMax = 24
	// startingSlots lets a node that has yet to notarize cast the here votes that rule 12 ("Starting") needs in a stall.
	startingSlots = 4
	// quickerBy is how much shorter a standby's round trip must stay, for quickerFor, to be a reason to move. If the chain needs
	// the keys, it slows to their pace. The served node then never falls behind, and its late votes are still heard.
	quickerBy, quickerFor = 500 * time.Millisecond, 2 * time.Second
	// quickerAgainAfter keeps a node that is near but serves badly from taking every other turn.
	quickerAgainAfter = 10 * time.Minute
)

// A candidate is what the signer knows of one node. It is zero while there is no link.
type candidate struct {
	report

	answeredAt time.Time
	// aheadSince is when it got ahead of the served node, or zero if it is not.
	aheadSince time.Time
	// roundTrip is that of its last answer. quickerSince is like aheadSince, and triedAt is when it was last served for that reason,
	// or zero if it then served well for longer than unheardSlots.
	roundTrip             time.Duration
	quickerSince, triedAt time.Time
}

// since returns when a condition began to hold, or zero if it does not. began is the last such answer.
func since(began, now time.Time, holds bool) time.Time {
	if !holds {
		return time.Time{}
	}
	return cmp.Or(began, now)
}

type chooser struct {
	slot  time.Duration
	nodes []candidate
	// served is a place in nodes, or -1 at first.
	served  int
	movedAt time.Time
	// keptUntil is when another node's word can next end the served one's turn.
	keptUntil time.Time
	// fruitless counts the moves since a node last heard the keys' votes.
	fruitless int
	// verified holds the signer's own position, as it was at notedAt and a slot before.
	verified [2]beacon.Position
	notedAt  time.Time
}

// noteVerified takes the highest position that a certificate has shown.
func (c *chooser) noteVerified(now time.Time, position beacon.Position) {
	if now.Sub(c.notedAt) >= c.slot {
		c.verified, c.notedAt = [2]beacon.Position{position, c.verified[0]}, now
	}
}

// choose may move to another node, and then says why.
func (c *chooser) choose(now time.Time) (why string) {
	best := -1
	for i := range c.nodes {
		n := &c.nodes[i]
		if i == c.served || now.Sub(n.answeredAt) > c.slot/2 {
			n.aheadSince, n.quickerSince = time.Time{}, time.Time{}
			continue
		}
		n.aheadSince = since(n.aheadSince, now, c.served >= 0 && c.ahead(n, &c.nodes[c.served]))
		n.quickerSince = since(n.quickerSince, now, c.served >= 0 && c.nodes[c.served].roundTrip-n.roundTrip > quickerBy)
		if n.Voting && n.Unheard < now.Sub(c.movedAt)-c.slot {
			c.fruitless = 0
		}
		// It takes a standby's word that a trial went well, since a node hears its own votes.
		if c.served >= 0 && n.Voting && n.quickerSince.IsZero() && max(n.Unheard, 0) < now.Sub(c.keptUntil) {
			c.nodes[c.served].triedAt = time.Time{}
		}
		if best < 0 || c.ahead(n, &c.nodes[best]) {
			best = i
		}
	}
	if best >= 0 {
		why = c.whyMove(now, &c.nodes[best])
	}
	if why != "" {
		if c.served >= 0 { // The first to answer may be the worst.
			c.keptUntil = now.Add(unheardSlots * c.slot)
		}
		c.served, c.movedAt = best, now
	}
	return why
}

// ahead reports whether a node would serve better than another. One with no engine is last, since it can help no block to
// finality, and in the stall that follows both would seem level. Hearing the network comes next, since a node that hears
// nobody keeps up with a stalled round by voting for its own block, while one that has just started cannot notarize in it yet.
func (c *chooser) ahead(n, of *candidate) bool {
	if n.NoEngine != of.NoEngine && !c.isCutOff(n, of) && !c.isCutOff(of, n) {
		return of.NoEngine
	}
	return c.hearsMore(n, of) || !c.hearsMore(of, n) && of.Notarizing.Less(n.Notarizing)
}

// isCutOff reports whether a node has missed rounds, and hears less than another. Its engine then has nothing to lag behind.
func (c *chooser) isCutOff(n, beside *candidate) bool {
	return n.Position.Less(beside.Position) && c.hearsMore(beside, n)
}

func (c *chooser) hearsMore(n, than *candidate) bool {
	return than.Quiet-n.Quiet > c.slot/2 && !n.Position.Less(than.Position)
}

// inTouch reports whether a node hears the network and keeps up with it, by a measure that no other node can raise.
func (c *chooser) inTouch(n *candidate) bool {
	return n.Quiet < c.slot && !n.Position.Less(c.verified[1])
}

func (c *chooser) whyMove(now time.Time, to *candidate) string {
	if c.served < 0 {
		return "it is the first to answer"
	}
	served, tenure := &c.nodes[c.served], now.Sub(c.movedAt)
	starting := served.Notarizing == (beacon.Position{}) && tenure < startingSlots*c.slot
	patience := time.Duration(min(unheardSlots<<c.fruitless, unheardSlotsMax)) * c.slot
	level := !to.Position.Less(served.Position) && !c.hearsMore(served, to)
	// If the served node could not end the back-off, a liar's complaints would lengthen the liar's own next turn.
	fruitful := c.inTouch(served) && served.Voting && served.Unheard < min(tenure, 2*c.slot)
	if fruitful {
		c.fruitless = 0
	}
	switch {
	case now.Sub(served.answeredAt) > c.slot:
		return "the other does not answer"
	case now.Before(c.keptUntil), to.NoEngine && !served.NoEngine && !c.isCutOff(served, to):
	case !to.aheadSince.IsZero() && now.Sub(to.aheadSince) >= c.slot && !starting:
		if served.NoEngine {
			return "the other's engine is out of reach, or far behind"
		}
		return "the other has fallen behind"
	case min(to.Unheard, tenure) > patience && (level || c.inTouch(to)):
		if !fruitful && unheardSlots<<c.fruitless < unheardSlotsMax {
			c.fruitless++
		}
		return "the other's votes are not being heard"
	case to.quickerSince.IsZero() || now.Sub(to.quickerSince) < quickerFor || now.Sub(to.triedAt) < quickerAgainAfter:
	case level && !c.ahead(served, to):
		to.triedAt = now
		return "the link to the other is slow"
	}
	return ""
}
