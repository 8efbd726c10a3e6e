package startup

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file counts the witnesses: those whose recent votes show that the network has not moved on without the node.

type hereVotes struct {
	slot    beacon.Slot
	signers beacon.Bitmap
}

// Hear is told of a slot that over a third of the stake has signed for.
func (g *Gate) Hear(slot beacon.Slot) { g.quietSlot = max(g.quietSlot, slot+SilenceSlots) }

// ConfirmedMs is the start of the newest such slot, or zero while the clock is in doubt.
func (g *Gate) ConfirmedMs() uint64 {
	if !g.trust.confirmed || g.quietSlot == 0 {
		return 0
	}
	return g.clock.StartMs(g.quietSlot - SilenceSlots)
}

// NoteHere finds the newest slot since which more than 1/3 of stake has been at the node's position.
// It reports whether that confirmed the clock.
func (g *Gate) NoteHere(vote *beacon.Vote, committee *beacon.Committee) (confirmed bool) {
	before := g.trust.confirmed
	g.countHere(vote, committee)
	g.noteWaiver(vote, committee)
	return g.trust.confirmed && !before
}

func (g *Gate) countHere(vote *beacon.Vote, committee *beacon.Committee) {
	slot := vote.Statement.Slot
	if vote.Statement.Position != g.chain.Position() || !g.Begun(slot) || slot+SilenceSlots <= g.quietSlot {
		return
	}
	g.here = slices.DeleteFunc(g.here, func(h hereVotes) bool { return h.slot+SilenceSlots <= g.slot })
	i := 0
	for i < len(g.here) && g.here[i].slot > slot {
		i++
	}
	if i == len(g.here) || g.here[i].slot != slot {
		g.here = slices.Insert(g.here, i, hereVotes{slot: slot})
	}
	g.here[i].signers = g.here[i].signers.Union(vote.Signers)

	var since beacon.Bitmap
	timed := false // The newest slot that over a third have reached bears on the clock, whatever the next set is.
	for _, h := range g.here {
		if since = since.Union(h.signers); !committee.Blocks(since) {
			continue
		}
		if !timed {
			timed = true
			g.confirmClock(h.slot)
			g.NoteLag(h.slot, g.nowMs)
		}
		if g.blocksNextEra(since, committee) {
			g.Hear(h.slot)
			return
		}
	}
}

// blocksNextEra reports whether the next era too could finalize nothing without some members of this one.
//
// Once the head is past a boundary, others may hold a closing finalization that has not reached these members, and
// may even be made of their votes. They then show where the network stands only if the next set needs them as well.
func (g *Gate) blocksNextEra(members beacon.Bitmap, committee *beacon.Committee) bool {
	next := g.chain.NextCommittee()
	if next == nil || next.Era <= committee.Era {
		return true
	}
	var keys []bls.PublicKey
	for i := range members.All() {
		keys = append(keys, committee.Members[i].Key)
	}
	return next.Blocks(next.Pick(keys))
}
