package startup

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// ForgottenRounds is how far past a fresh certificate a forgotten notarize can lie, plus one.
const ForgottenRounds = 2

// Chain is all that a [Gate] reads of the core.
type Chain interface {
	// Position is the round that the node is in, and Committee is the set of its era.
	Position() beacon.Position
	Committee() *beacon.Committee
	// NextCommittee is nil unless the head is past a boundary.
	NextCommittee() *beacon.Committee
	// Keys are the validators that the node hosts, and Signers are those of them in Committee.
	Keys() []bls.PublicKey
	Signers() beacon.Bitmap
	// SparesAccidents reports whether the finalized rules slash only for a fork.
	SparesAccidents() bool
	// ImportBarsFinalize reports whether the record that came with a key forbids it a finalize at a position.
	ImportBarsFinalize(key bls.PublicKey, position beacon.Position) bool
}

// Past is what a node knows of the time before its start.
type Past struct {
	// Unrecorded are the keys whose past the signing record does not cover.
	Unrecorded []bls.PublicKey
	// OnProbation are the keys that another node may well be running. They cast only here votes until [Gate.EndProbation].
	OnProbation []bls.PublicKey
	// Cleared is the last that [Gate.Cleared] told an earlier run with the same record.
	Cleared Clearance
	// Agreed is what an earlier run knew of the clock.
	Agreed AgreedClock
}

// Gate decides when a node that has started may sign, and with which keys. It is not safe for concurrent use.
type Gate struct {
	chain Chain
	clock beacon.Clock
	past  Past

	nowMs uint64
	slot  beacon.Slot
	turn  beacon.Turn

	trust clockTrust
	// freshSlot is the first slot that no earlier run can have signed for.
	freshSlot   beacon.Slot
	proposeFrom beacon.Slot // Follows the slot that confirmed the clock, so it is fresh even if the clock was slow at the start.
	caughtUp    bool
	resumed     *resumption
	listener    listener
	waivers     waivers

	// quietSlot is when the node will have heard nothing recent enough. It never falls: what showed
	// that the network had not moved on by some slot is still true after our position rises.
	quietSlot beacon.Slot
	// here holds recent here votes for the node's position, newest first.
	here []hereVotes
}

// NewGate returns a gate that is shut.
func NewGate(chain Chain, clock beacon.Clock, past Past, nowMs uint64) *Gate {
	g := &Gate{chain: chain, clock: clock, past: past, nowMs: nowMs, slot: clock.SlotAt(nowMs)}
	g.recallClock()
	g.doubtClock()
	return g
}

// SetTime is owed before each event.
func (g *Gate) SetTime(nowMs uint64) {
	g.nowMs, g.slot, g.turn = nowMs, g.clock.SlotAt(nowMs), g.clock.TurnAt(nowMs)
	if g.ClockBehind() { // A step too small to be a jump can bring that about.
		g.doubtClock()
	}
}

// NoteCertificate is told of each certificate that the node keeps.
func (g *Gate) NoteCertificate(certificate *beacon.Vote) {
	g.maybeResume(certificate.Statement)
	g.noteFresh(certificate)
}

// NextRound is told when the node's position rises.
func (g *Gate) NextRound() {
	g.waivers.nextRound(g.slot)
	g.here = nil
}

// resumption is the proof that no quorum had passed a round when the node started.
type resumption struct {
	era                        beacon.Era
	notarizeFrom, finalizeFrom beacon.Round
}

// maybeResume looks at a certificate for rule 12 ("Starting").
//
// To a slow clock the last rounds before a stall are all fresh, though the node may have voted in them. So the first
// fresh certificate stands only once the clock is beyond doubt. Until then each later one takes its place.
func (g *Gate) maybeResume(statement beacon.Statement) {
	position := statement.Position
	if !g.Begun(statement.Slot) {
		return // Either our clock is slow, and we cannot tell which slots are fresh, or its signers' were fast.
	}
	if statement.Kind == beacon.Finalize || statement.Slot < g.freshSlot {
		return
	}
	if held := g.resumed; held != nil && held.era >= position.Era {
		if !g.InDoubt() || held.era > position.Era || held.notarizeFrom >= position.Round {
			return
		}
	}
	g.resumed = &resumption{era: position.Era, notarizeFrom: position.Round, finalizeFrom: position.Round + ForgottenRounds}
}

// IsFresh reports whether no earlier run can have signed for a slot.
func (g *Gate) IsFresh(slot beacon.Slot) bool { return slot >= g.freshSlot }

// eraIsFresh reports whether the whole of the node's era is fresh, so that its keys can have signed nothing there.
func (g *Gate) eraIsFresh() bool {
	return g.chain.Committee().AnchorSlot >= max(g.proposeFrom, g.trust.newsSlot)
}

// MaySign is the condition that all signatures share, here votes included.
func (g *Gate) MaySign() bool {
	return g.caughtUp && g.nowMs >= g.clock.GenesisMs && !g.clockSilences()
}

// mayBind reports whether the node may sign anything that it could contradict: a block, a notarize or a finalize.
func (g *Gate) mayBind() bool { return g.MaySign() && g.trust.confirmed && !g.Listening() }

// MayPropose reports whether a key may sign a block in a slot.
func (g *Gate) MayPropose(proposer bls.PublicKey, slot beacon.Slot) bool {
	fresh := slot >= g.proposeFrom && g.Begun(slot) && !g.trust.mayRestOnOldWord()
	return g.mayBind() && fresh && !slices.Contains(g.SittingOut(beacon.Notarize), proposer)
}

// MayVote reports whether the node may cast a vote at a position of its own era, with the keys that are not [Gate.SittingOut].
func (g *Gate) MayVote(kind beacon.Kind, position beacon.Position) bool {
	switch {
	case kind == beacon.Here:
		return g.MaySign()
	case !g.mayBind():
		return false
	case g.eraIsFresh():
		return true
	case g.resumed == nil || g.resumed.era != position.Era:
		return false
	case kind == beacon.Notarize:
		return position.Round >= g.resumed.notarizeFrom
	}
	return position.Round >= g.resumed.finalizeFrom && g.waivers.mayFinalizeAfterPlacing(position)
}

// RoundsSinceResuming counts the node's own round too. It fails unless the node resumed in this era.
func (g *Gate) RoundsSinceResuming() (rounds int64, resumed bool) {
	position := g.chain.Position()
	if g.resumed == nil || g.resumed.era != position.Era {
		return 0, false
	}
	return int64(position.Round) - int64(g.resumed.notarizeFrom) + 1, true
}

// WhyNotFinalizing explains the gate to an operator. It is given whether the core has taken up its signing record, and
// whether it finds that the node may finalize.
func (g *Gate) WhyNotFinalizing(recalled, mayFinalize bool) string {
	switch {
	case !g.clockFault().IsZero():
		return g.clockFault().Text
	case !g.caughtUp || !recalled: // Until then it does not know whether its keys are in the set.
		return "it has yet to catch up with the beacon chain"
	case len(g.onProbation()) > 0:
		return "a key that is new here waits for some seconds, in case another node is running it"
	case g.chain.Signers().Count() == 0 || mayFinalize:
		return ""
	case g.MayBeFast():
		return "it has rebooted or its clock has jumped, and it waits for the time servers or other validators to confirm the time"
	case g.Listening():
		return "it listens for a few seconds, in case another node is running its keys"
	case g.hasWaivers() && len(g.awaitingWaivers()) > 0:
		return "its keys have no signing record, and wait for the others to end this round or to waive it"
	case !g.trust.confirmed || g.resumed == nil:
		return "it has yet to hear two thirds of the stake since it started; if other validators are off, start them now"
	}
	return "it may have voted in this round before it started, and waits for the next two to pass"
}
