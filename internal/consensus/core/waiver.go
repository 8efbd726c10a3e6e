package core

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

// waived stands for a waiver among a round's notarize votes. It is a rival of every block, and so bars a finalize in the
// same way, in the node's record and in a signer's.
var waived = beacon.Ref{}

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

func (c *Core) hasWaivers() bool { return c.verifier.Newest().Version.HasWaivers() }

// maybeWaive takes the place of a plain here, in a slot in which that would be a waiver.
func (c *Core) maybeWaive(statement beacon.Statement) {
	v, w := &c.voter, &c.voter.waivers
	again := slices.Contains(v.notarized, waived)
	overdue := c.slot >= w.sinceSlot+max(waiveAfterSlots, waiveAfterRounds*min(w.lasted[0], w.lasted[1]))
	recorded := v.signers.Without(c.verifier.Newest().Pick(c.config.Unrecorded))
	if recorded.Count() == 0 || !again && !overdue && c.mayVote(beacon.Finalize, statement.Position) {
		return
	}
	if v.hereIn = c.slot; !again {
		v.notarized = append(v.notarized[max(len(v.notarized)+1-notarizedMax, 0):], waived)
	}
	c.saveRecord() // A repeat too, since the first may be known only from a record that outlived the chain data.
	c.sign(Sign{Statement: statement, Waiver: true, Except: c.config.Unrecorded, Certificate: c.certificates.highest})
}

func (c *Core) noteWaiver(vote *beacon.Vote, committee *beacon.Committee) {
	w, s := &c.voter.waivers, vote.Statement
	if s.Waives(committee.Version) && s.Position == c.certificates.position && s.Slot >= c.voter.freshSlot+twinSlots && c.begun(s.Slot) {
		w.heard = w.heard.Union(vote.Signers)
	}
}

func (c *Core) noteFresh(certificate *beacon.Vote) {
	w, s := &c.voter.waivers, certificate.Statement
	if w.fresh == nil && s.Kind == beacon.Notarize && s.Slot >= c.voter.freshSlot && c.begun(s.Slot) && len(c.config.Unrecorded) > 0 {
		w.fresh = new(*certificate) // A pointer into a block would keep its transfers alive.
	}
}

// maybeJoin places keys with no record, by a fresh notarization or by the waivers of over a third of the stake.
//
// Their signers may have slept through the end of their era, while the keys went on to vote in the next. So past a
// boundary they must be over a third of the next set too. Only a head that reaches their round is sure to show that boundary.
func (c *Core) maybeJoin() {
	w, set := &c.voter.waivers, c.verifier.Newest()
	if len(c.config.Unrecorded) == 0 || !c.hasWaivers() {
		w.fresh = nil
		return
	}
	reach, _ := c.reach(c.head)
	if fresh := w.fresh; fresh != nil && fresh.Statement.Position.Less(reach) {
		if w.fresh = nil; fresh.Statement.Position.Era == set.Era && c.blocksNextEra(fresh.Signers, set) {
			c.place(fresh.Statement.Position)
		}
	}
	if reach == c.certificates.position && set.Blocks(w.heard) && c.blocksNextEra(w.heard, set) {
		c.place(reach)
	}
}

// place keeps the first round that it is told of in an era, once the clock is beyond doubt; see [Core.maybeResume].
func (c *Core) place(position beacon.Position) {
	w := &c.voter.waivers
	if w.placed == nil || w.placed.Era < position.Era || w.placed.Less(position) && c.trust.inDoubt() {
		w.placed = &position
	}
}

// mayFinalizeAfterPlacing is the floor of rule 12 ("Starting"), counted from the placing.
func (w *waivers) mayFinalizeAfterPlacing(position beacon.Position) bool {
	return w.placed == nil || w.placed.Era != position.Era || position.Round >= w.placed.Round+ForgottenRounds
}

// notPast returns the keys of the set that have no record, and may have finalized in the node's round.
func (c *Core) notPast() []bls.PublicKey {
	placed, position, set := c.voter.waivers.placed, c.certificates.position, c.verifier.Newest()
	switch {
	case len(c.config.Unrecorded) == 0 || set.AnchorSlot >= max(c.voter.proposeFrom, c.trust.newsSlot):
		return nil
	case position == beacon.Position{} && c.trust.confirmed: // The genesis block has no rival.
		return nil
	case placed != nil && placed.Era == position.Era && placed.Less(position):
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.config.Unrecorded), func(key bls.PublicKey) bool {
		_, member := set.Index(key)
		return !member
	})
}

// awaitingWaivers returns those of them that have not joined the round. They sign nothing at all.
func (c *Core) awaitingWaivers() []bls.PublicKey {
	if placed := c.voter.waivers.placed; placed != nil && *placed == c.certificates.position {
		return nil
	}
	return c.notPast()
}

// waiversFail reports whether no waivers can be expected: the node has long heard a third of the stake at most, or has waited in vain.
func (c *Core) waiversFail() bool {
	v := &c.voter
	return c.slot >= max(c.lease.quietSlot, v.freshSlot+silenceSlots) ||
		c.slot >= max(v.waivers.sinceSlot, v.freshSlot)+waiversDueSlots && len(c.awaitingWaivers()) > 0
}

// whyNotAdopt says why `validator adopt` must refuse. An adopted key joins a stalled round unasked, which can fork the chain.
func (c *Core) whyNotAdopt() string {
	switch {
	case c.nowMs < c.config.Clock.GenesisMs:
		return ""
	case !c.voter.caughtUp:
		return "the node has yet to catch up with the beacon chain, so try again soon"
	case !c.hasWaivers():
		return ""
	case c.clockSilences(): // To a fast clock all votes are old, as if nobody were online.
		return "the node cannot tell who is online until its clock is confirmed, so see `larchmont status`"
	case c.waiversFail():
		return ""
	case c.lease.quietSlot == 0:
		return "the node is still listening for other validators, so try again in half a minute"
	}
	return "over a third of the stake is online, so the keys will join by themselves, within a minute even in a stall"
}
