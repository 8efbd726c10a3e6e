package core

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file is the part of rule 12, "Starting", that keeps to what the node's keys signed before its chain data began:
// in this home, in another, or nobody knows where.

// recall takes up the record that outlived the chain data, once the chain has reached its era. The node is then as one
// that kept its disk. The certificate matters as much as the votes: a node that only abstained from the round in which
// it finalized would jam that round, if it alone had seen the notarization.
func (c *Core) recall() {
	if !c.voter.recalled && c.config.Record.Position.Era <= c.verifier.Newest().Era {
		c.restore(c.config.Record)
		c.voter.recalled = true
	}
}

// pastUnknown reports whether a key with no record may have finalized in the node's round. A notarize there is the one
// vote that a fresh certificate cannot make safe, and a block would begin a record that the next start would take for
// whole. The genesis block has no rival, so its round is safe.
func (c *Core) pastUnknown() bool {
	v, position, set := &c.voter, c.certificates.position, c.verifier.Newest()
	if len(c.config.Unrecorded) == 0 || position == (beacon.Position{}) || set.AnchorSlot >= max(v.proposeFrom, c.trust.newsSlot) {
		return false
	}
	if v.resumed != nil && (beacon.Position{Era: v.resumed.era, Round: v.resumed.notarizeFrom}).Less(position) {
		return false
	}
	return set.Pick(c.config.Unrecorded).Count() > 0
}

// unplaced reports whether a key with no record may have been far beyond the node's position. Its here vote would then
// make stake that slept pass for the network. That ends when over a third of the stake has been heard without it.
func (c *Core) unplaced() bool { return !c.trust.confirmed && c.pastUnknown() }

// Imported is the signing record that came with keys from another node. The zero value bars nothing.
type Imported struct {
	// NotarizeFrom and FinalizeFrom are the lowest positions at which such a vote contradicts none of that node's.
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
	exported := Imported{NotarizeFrom: s.Position, FinalizeFrom: s.Position, Turns: s.Proposed, Highest: s.Highest}
	if len(s.Notarized) > 0 { // The round may yet need another notarize, and two of those never conflict.
		exported.FinalizeFrom = s.Position.NextRound()
	}
	return exported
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
	return kind == beacon.Notarize && position.Less(i.NotarizeFrom) ||
		kind == beacon.Finalize && position.Less(i.FinalizeFrom)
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
