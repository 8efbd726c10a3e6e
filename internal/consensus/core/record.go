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
