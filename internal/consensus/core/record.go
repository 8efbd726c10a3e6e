package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file is the part of rule 12, "Starting", that keeps to what the node's keys signed before its chain data began:
// in this home, in another, or nobody knows where.

// recall takes up the record that outlived the chain data, once the chain has reached its era. The node is then as one
// that kept its disk. The certificate matters as much as the votes: a node that only abstained from the round in which
// it finalized would jam that round, if it alone had seen the notarization.
func (c *Core) recall() {
	switch record, era := &c.config.Record, c.verifier.Newest().Era; {
	case c.voter.recalled:
	case record.Position.Era <= era:
		c.restore(*record)
		c.voter.recalled = true
	case len(record.Highest) > 0:
		// The finalization that closed our era may be nowhere else, and then nothing but it leads to the record's.
		closing := &record.Highest[0]
		if at := closing.Statement.Position; at.Era == era && !at.Less(c.certificates.finalizedNext) {
			c.keepCertificate(closing, quietly)
		}
	}
}

// pastUnknown returns the keys of the set that have no record, and may have finalized in the node's round. A notarize there
// is the one vote that a fresh certificate cannot make safe, and a block would begin a record that the next start would
// take for whole. The genesis block has no rival, so its round is safe.
//
// The node's other keys sign without these. A new key restarts the node, which stalls a chain that needs them.
//
// Version 4 has a better way, in waiver.go, and needs none of the exceptions below.
func (c *Core) pastUnknown() []bls.PublicKey {
	if c.hasWaivers() {
		return c.awaitingWaivers()
	}
	if c.certificates.position == (beacon.Position{}) {
		return nil
	}
	return c.mayHaveSigned()
}

// mayHaveSigned returns the keys of the set that have no record, and may have signed at the node's position or beyond.
func (c *Core) mayHaveSigned() []bls.PublicKey {
	v, position, set := &c.voter, c.certificates.position, c.verifier.Newest()
	if len(c.config.Unrecorded) == 0 || set.AnchorSlot >= max(v.proposeFrom, c.trust.newsSlot) {
		return nil
	}
	var open beacon.Position
	keys := slices.Clone(c.config.Unrecorded)
	if v.resumed != nil {
		if open = (beacon.Position{Era: v.resumed.era, Round: v.resumed.notarizeFrom}); open.Less(position) {
			return nil
		}
		if cleared := c.config.Cleared; cleared.Position == position {
			keys = slices.DeleteFunc(keys, func(key bls.PublicKey) bool { return slices.Contains(cleared.Keys, key) })
		}
	}
	// A third of the stake, with those who have slept since its export, would make a quorum that knows nothing of a later importer.
	small := set.Stake(set.Pick(keys)) <= (set.Total()-1)/3
	return slices.DeleteFunc(keys, func(key bls.PublicKey) bool {
		_, member := set.Index(key)
		return !member || small && v.resumed != nil && c.config.ImportedByKey[key].bars(beacon.Finalize, open)
	})
}

// unplaced returns the keys with no record that may have been far beyond the node's position. Their here votes would then
// make stake that slept pass for the network. That ends when over a third of the stake has been heard without them.
// The genesis block is no exception, since a slow clock can run through the genesis again.
func (c *Core) unplaced() []bls.PublicKey {
	if c.hasWaivers() {
		return c.awaitingWaivers()
	}
	if c.trust.confirmed {
		return nil
	}
	return c.mayHaveSigned()
}

// abstaining and longUnplaced are the two cases in which keys wait for their operator; see [Status].
func (c *Core) abstaining() bool {
	resumed := c.voter.resumed
	return !c.hasWaivers() && resumed != nil && resumed.era == c.certificates.position.Era && len(c.pastUnknown()) > 0
}

func (c *Core) longUnplaced() bool {
	return len(c.unplaced()) > 0 && c.maySign() && c.slot >= c.voter.freshSlot+silenceSlots && (!c.hasWaivers() || c.waiversFail())
}

// sittingOut returns the keys of the set that must be left out of a vote.
func (c *Core) sittingOut(kind beacon.Kind) []bls.PublicKey {
	if kind == beacon.Here {
		return c.unplaced()
	}
	keys := c.pastUnknown()
	for _, key := range c.onProbation() {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// A Clearance names keys with no record that only their probation kept from notarizing at a position. That vote would have
// given them a record. Without one, a restart would keep them out of a round that has stalled for want of them.
//
// It says nothing of any other round, since a twin may have gone on with the keys.
type Clearance struct {
	Position beacon.Position `json:"position"`
	Keys     []bls.PublicKey `json:"keys"`
}

// Cleared returns the clearance of the node's position.
func (c *Core) Cleared() Clearance {
	cleared := Clearance{Position: c.certificates.position}
	if len(c.config.OnProbation) > 0 && !c.hasWaivers() && c.startAllows(beacon.Notarize, cleared.Position) {
		unknown := c.pastUnknown()
		cleared.Keys = slices.DeleteFunc(c.onProbation(), func(key bls.PublicKey) bool { return slices.Contains(unknown, key) })
	}
	return cleared
}

// Imported is the signing record that came with keys from another node. The zero value bars nothing.
//
// It is never the whole of a key's past, since the export may have been imported before, by a home that is now lost. But
// a chain that needs the key stalls in the record's round, in the next, or in the first of the next era. No home that
// imports the record finalizes in those three. So each may notarize there, whichever came before it, if it has under a third of the stake.
type Imported struct {
	// NotarizeFrom and FinalizeFrom are the lowest positions at which such a vote may be cast. NotarizeFrom holds for here votes too.
	NotarizeFrom beacon.Position `json:"notarize_from"`
	FinalizeFrom beacon.Position `json:"finalize_from"`
	// Turns covers those in which that node may have signed blocks.
	Turns []TurnRange `json:"turns"`
	// Highest is the certificate that took that node to NotarizeFrom. It may be all that can end the round before,
	// from which this node is barred.
	Highest []beacon.Vote `json:"highest,omitempty"`
}

// Export returns what another node must keep to, if it takes over keys of the node that saved s.
func (s Safety) Export() Imported {
	finalizeFrom := s.Position.NextRound().NextRound()
	return Imported{NotarizeFrom: s.Position, FinalizeFrom: finalizeFrom, Turns: s.Proposed, Highest: s.Highest}
}

// Coherent reports whether the positions lie as close together as an export leaves them.
func (i Imported) Coherent() bool {
	return !i.FinalizeFrom.Less(i.NotarizeFrom) && !i.NotarizeFrom.NextRound().NextRound().Less(i.FinalizeFrom)
}

// With returns a record that bars all that either does.
func (i Imported) With(other Imported) Imported {
	if i.NotarizeFrom.Less(other.NotarizeFrom) {
		i.NotarizeFrom, i.Highest = other.NotarizeFrom, other.Highest
	}
	if i.FinalizeFrom.Less(other.FinalizeFrom) {
		i.FinalizeFrom = other.FinalizeFrom
	}
	i.Turns = proposedTurns(i.Turns).joined(other.Turns...)
	return i
}

func (i Imported) bars(kind beacon.Kind, position beacon.Position) bool {
	if kind == beacon.Finalize && i.FinalizeFrom != (beacon.Position{}) {
		return position.Less(i.FinalizeFrom) || position == i.FinalizeFrom.NextEra()
	}
	return kind != beacon.Finalize && position.Less(i.NotarizeFrom)
}

// takeImportedCertificate keeps it once its set is known. It came in a file, so it is verified.
func (c *Core) takeImportedCertificate() {
	highest := c.config.Imported.Highest
	if len(highest) == 0 || highest[0].Statement.Position.Era > c.verifier.Newest().Era {
		return
	}
	c.config.Imported.Highest = nil
	if verified, err := c.verifier.Vote(&highest[0]); err == nil && verified.vouches() {
		c.keepCertificate(&highest[0], quietly)
	}
}
