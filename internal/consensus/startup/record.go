package startup

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file is the part of rule 12, "Starting", for keys whose past the node's signing record does not cover.

// pastUnknown returns the keys of the set that have no record, and may have finalized in the node's round. A notarize there
// is the one vote that a fresh certificate cannot make safe, and a block would begin a record that the next start would
// take for whole. The genesis block has no rival, so its round is safe.
//
// The node's other keys sign without these. A new key restarts the node, which stalls a chain that needs them.
//
// Version 4 has a better way, in waiver.go, and needs none of the exceptions below.
func (g *Gate) pastUnknown() []bls.PublicKey {
	if g.hasWaivers() {
		return g.awaitingWaivers()
	}
	if g.chain.Position() == (beacon.Position{}) {
		return nil
	}
	return g.mayHaveSigned()
}

// mayHaveSigned returns the keys of the set that have no record, and may have signed at the node's position or beyond.
func (g *Gate) mayHaveSigned() []bls.PublicKey {
	position, set := g.chain.Position(), g.chain.Committee()
	if len(g.past.Unrecorded) == 0 || g.eraIsFresh() {
		return nil
	}
	var open beacon.Position
	keys := slices.Clone(g.past.Unrecorded)
	if g.resumed != nil {
		if open = (beacon.Position{Era: g.resumed.era, Round: g.resumed.notarizeFrom}); open.Less(position) {
			return nil
		}
		if cleared := g.past.Cleared; cleared.Position == position {
			keys = bls.Without(keys, cleared.Keys)
		}
	}
	// A third of the stake, with those who have slept since its export, would make a quorum that knows nothing of a later importer.
	small := set.Stake(set.Pick(keys)) <= (set.Total()-1)/3
	return slices.DeleteFunc(keys, func(key bls.PublicKey) bool {
		_, member := set.Index(key)
		barred := g.resumed != nil && g.chain.ImportBarsFinalize(key, open)
		return !member || small && barred
	})
}

// unplaced returns the keys with no record that may have been far beyond the node's position. Their here votes would then
// make stake that slept pass for the network. That ends when over a third of the stake has been heard without them.
// The genesis block is no exception, since a slow clock can run through the genesis again.
func (g *Gate) unplaced() []bls.PublicKey {
	if g.hasWaivers() {
		return g.awaitingWaivers()
	}
	if g.trust.confirmed {
		return nil
	}
	return g.mayHaveSigned()
}

// Abstaining reports whether keys sit out a stalled round until their operator adopts them.
func (g *Gate) Abstaining() bool {
	_, resumed := g.RoundsSinceResuming()
	return !g.hasWaivers() && resumed && len(g.pastUnknown()) > 0
}

// LongUnplaced reports whether keys cast not even here votes, and have waited so long that they need their operator.
func (g *Gate) LongUnplaced() bool {
	inVain := g.slot >= g.freshSlot+SilenceSlots && (!g.hasWaivers() || g.waiversFail())
	return len(g.unplaced()) > 0 && g.MaySign() && inVain
}

// SittingOut returns the keys of the set that must be left out of a vote.
func (g *Gate) SittingOut(kind beacon.Kind) []bls.PublicKey {
	if kind == beacon.Here {
		return g.unplaced()
	}
	keys := g.pastUnknown()
	return append(keys, bls.Without(g.onProbation(), keys)...)
}

// A Clearance names keys with no record that only their probation kept from notarizing at a position. That vote would have
// given them a record. Without one, a restart would keep them out of a round that has stalled for want of them.
//
// It says nothing of any other round, since a twin may have gone on with the keys.
type Clearance struct {
	Position beacon.Position `json:"position"`
	Keys     []bls.PublicKey `json:"keys"`
}

// Cleared returns the clearance of the node's position, given whether the core would notarize there with a key that it may use.
func (g *Gate) Cleared(mayNotarize bool) Clearance {
	cleared := Clearance{Position: g.chain.Position()}
	if len(g.past.OnProbation) > 0 && !g.hasWaivers() && mayNotarize {
		unknown := g.pastUnknown()
		cleared.Keys = bls.Without(g.onProbation(), unknown)
	}
	return cleared
}

// Unrecorded returns the keys whose past the signing record does not cover yet.
func (g *Gate) Unrecorded() []bls.PublicKey { return g.past.Unrecorded }

// Cover is told that a vote or a block is being recorded. The record then covers each key that is past all that it may have signed.
func (g *Gate) Cover() {
	uncovered := g.SittingOut(beacon.Notarize)
	if g.hasWaivers() {
		uncovered = append(uncovered, g.notPast()...)
	}
	g.past.Unrecorded = bls.Among(g.past.Unrecorded, uncovered)
}

// CountUnknown is how many keys sit out for want of a record.
func (g *Gate) CountUnknown() int { return max(len(g.pastUnknown()), len(g.unplaced())) }
