package startup

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file is how a key with no signing record rejoins under version 4 (rules 11 and 12, "Here" and "Starting").
//
// Such a key may have finalized in the round that has stalled, and a notarize for a rival could then fork the chain. So the
// others *waive* the round: each promises never to finalize it. Once over a third of the stake has, no finalization of that
// round can exist, and the key may notarize anything there:
//
//	round r       it joins on the waivers, but waives nothing itself and gets no record
//	round r+1     it gets its record, and may have notarized here before
//	round r+2     it finalizes
//
// journal/waivers.md has the designs that failed.
const (
	// A round is waived once it has lasted waiveAfterSlots, and waiveAfterRounds times the shorter of the last two.
	// The second lets a network whose rounds are all slow go on finalizing.
	waiveAfterSlots, waiveAfterRounds = 8, 4
	// twinSlots is how long a twin has to answer the node's host record, before a stalled round is joined.
	twinSlots = 5
	// waiversDueSlots is how long a key waits for waivers among validators that it hears, before it asks for its operator.
	waiversDueSlots = 48
)

// waivers is what the node knows of stalled rounds.
type waivers struct {
	// sinceSlot is when the node came to its position, and lasted is how long it stayed at the two before.
	sinceSlot beacon.Slot
	lasted    [2]beacon.Slot
	// heard have waived that position since the start.
	heard beacon.Bitmap
	// fresh is a fresh notarization that is yet to be weighed.
	fresh *beacon.Vote
	// placed is a round that was waived or freshly notarized, so that no later one had a notarization at the start.
	// It is kept only for keys with no record.
	placed *beacon.Position
}

func (w *waivers) nextRound(slot beacon.Slot) {
	w.lasted, w.sinceSlot, w.heard = [2]beacon.Slot{w.lasted[1], slot - min(w.sinceSlot, slot)}, slot, nil
}

// restart forgets all that was counted from an earlier start.
func (w *waivers) restart(slot beacon.Slot) { *w = waivers{sinceSlot: slot} }

func (g *Gate) hasWaivers() bool { return g.chain.Committee().Version.HasWaivers() }

// WaiverIsDue reports whether the node's round has lasted long enough to be waived.
func (g *Gate) WaiverIsDue() bool {
	w := &g.waivers
	return g.slot >= w.sinceSlot+max(waiveAfterSlots, waiveAfterRounds*min(w.lasted[0], w.lasted[1]))
}

func (g *Gate) noteWaiver(vote *beacon.Vote, committee *beacon.Committee) {
	w, s := &g.waivers, vote.Statement
	fresh := s.Slot >= g.freshSlot+twinSlots && g.Begun(s.Slot)
	if s.Waives(committee.Version) && s.Position == g.chain.Position() && fresh {
		w.heard = w.heard.Union(vote.Signers)
	}
}

func (g *Gate) noteFresh(certificate *beacon.Vote) {
	w, s := &g.waivers, certificate.Statement
	wanted := w.fresh == nil && len(g.past.Unrecorded) > 0
	if wanted && s.Kind == beacon.Notarize && g.isFreshAndBegun(s.Slot) {
		w.fresh = new(*certificate) // A pointer into a block would keep its transfers alive.
	}
}

// MaybeJoin places keys with no record, by a fresh notarization or by the waivers of over a third of the stake.
//
// Their signers may have slept through the end of their era, while the keys went on to vote in the next. So past a
// boundary they must be over a third of the next set too. Only a head that reaches their round is sure to show that boundary.
func (g *Gate) MaybeJoin(reach beacon.Position) {
	w, set := &g.waivers, g.chain.Committee()
	if len(g.past.Unrecorded) == 0 || !g.hasWaivers() {
		w.fresh = nil
		return
	}
	if fresh := w.fresh; fresh != nil && fresh.Statement.Position.Less(reach) {
		if w.fresh = nil; fresh.Statement.Position.Era == set.Era && g.blocksNextEra(fresh.Signers, set) {
			g.place(fresh.Statement.Position)
		}
	}
	if reach == g.chain.Position() && set.Blocks(w.heard) && g.blocksNextEra(w.heard, set) {
		g.place(reach)
	}
}

// place keeps the first round that it is told of in an era, once the clock is beyond doubt; see [Gate.maybeResume].
func (g *Gate) place(position beacon.Position) {
	w := &g.waivers
	firstInEra := w.placed == nil || w.placed.Era < position.Era
	if firstInEra || w.placed.Less(position) && g.InDoubt() {
		w.placed = &position
	}
}

// mayFinalizeAfterPlacing is the floor of rule 12 ("Starting"), counted from the placing.
func (w *waivers) mayFinalizeAfterPlacing(position beacon.Position) bool {
	return w.placed == nil || w.placed.Era != position.Era || position.Round >= w.placed.Round+ForgottenRounds
}

// notPast returns the keys of the set that have no record, and may have finalized in the node's round.
func (g *Gate) notPast() []bls.PublicKey {
	placed, position, set := g.waivers.placed, g.chain.Position(), g.chain.Committee()
	switch {
	case len(g.past.Unrecorded) == 0 || g.eraIsFresh():
		return nil
	case position == beacon.Position{} && g.trust.confirmed: // The genesis block has no rival.
		return nil
	case placed != nil && placed.Era == position.Era && placed.Less(position):
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.past.Unrecorded), func(key bls.PublicKey) bool {
		_, member := set.Index(key)
		return !member
	})
}

// awaitingWaivers returns those of them that have not joined the round. They sign nothing at all.
func (g *Gate) awaitingWaivers() []bls.PublicKey {
	if placed := g.waivers.placed; placed != nil && *placed == g.chain.Position() {
		return nil
	}
	return g.notPast()
}

// waiversFail reports whether no waivers can be expected: the node has long heard a third of the stake at most, or has waited in vain.
func (g *Gate) waiversFail() bool {
	return g.slot >= max(g.quietSlot, g.freshSlot+SilenceSlots) ||
		g.slot >= max(g.waivers.sinceSlot, g.freshSlot)+waiversDueSlots && len(g.awaitingWaivers()) > 0
}

// WhyNotAdopt says why `validator adopt` must refuse. An adopted key joins a stalled round unasked, which can fork the chain.
func (g *Gate) WhyNotAdopt() string {
	switch {
	case g.nowMs < g.clock.GenesisMs:
		return ""
	case !g.caughtUp:
		return "the node has yet to catch up with the beacon chain, so try again soon"
	case !g.hasWaivers():
		return ""
	case g.clockSilences(): // To a fast clock all votes are old, as if nobody were online.
		return "the node cannot tell who is online until its clock is confirmed, so see `larchmont status`"
	case g.waiversFail():
		return ""
	case g.quietSlot == 0:
		return "the node is still listening for other validators, so try again in half a minute"
	}
	return "over a third of the stake is online, so the keys will join by themselves, within a minute even in a stall"
}
