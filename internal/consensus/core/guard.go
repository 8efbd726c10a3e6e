package core

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file is for a remote signer, which several cores share. None of them knows what the others have signed, so the
// signer keeps a [Safety] of its own, and holds each request against that. Whatever the cores ask, and in whatever order,
// no two things that one record has admitted are slashable.

// WithVote returns the record that must be durable before a vote is signed, or why it must not be. The certificate is
// [Sign.Certificate]. The caller verifies it.
func (s Safety) WithVote(statement beacon.Statement, certificate *beacon.Vote, imported Imported) (Safety, error) {
	position := statement.Position
	if err := statement.Check(); err != nil {
		return s, err
	}
	if position.Less(s.Position) || imported.bars(statement.Kind, position) {
		return s, fmt.Errorf("%s is older than the signing record", statement)
	}
	switch statement.Kind {
	case beacon.Notarize:
		s = s.withNotarize(position, beacon.Ref{Slot: statement.Slot, Hash: statement.Block}, certificate)
	case beacon.Finalize:
		notarized := statement
		notarized.Kind = beacon.Notarize
		// A finalize ends the keys' part in its round. If the asker alone held the notarization, and died, the round could jam.
		if certificate == nil || certificate.Statement != notarized || !position.Less(position.NextRound()) {
			return s, fmt.Errorf("%s comes without its notarization", statement)
		}
		if s.Position == position && slices.ContainsFunc(s.Notarized, func(own beacon.Ref) bool { return own.Hash != statement.Block }) {
			return s, fmt.Errorf("%s follows a notarize for another block, or a waiver", statement)
		}
		s.Position, s.Highest, s.Notarized = position.NextRound(), []beacon.Vote{*certificate}, nil
	}
	return s, nil
}

// WithWaiver is [Safety.WithVote] for a here that waives its round.
func (s Safety) WithWaiver(statement beacon.Statement, certificate *beacon.Vote, imported Imported) (Safety, error) {
	s, err := s.WithVote(statement, certificate, imported)
	if err != nil {
		return s, err
	}
	return s.withNotarize(statement.Position, waived, certificate), nil
}

func (s Safety) withNotarize(position beacon.Position, block beacon.Ref, certificate *beacon.Vote) Safety {
	if s.Position != position {
		s.Position, s.Highest, s.Notarized = position, nil, nil
		if certificate != nil && opens(certificate.Statement, position) {
			s.Highest = []beacon.Vote{*certificate}
		}
	}
	// By hash alone, or one block under many slots could push its rivals out.
	if !slices.ContainsFunc(s.Notarized, func(own beacon.Ref) bool { return own.Hash == block.Hash }) {
		s.Notarized = append(slices.Clone(s.Notarized[max(len(s.Notarized)+1-notarizedMax, 0):]), block)
	}
	return s
}

// opens reports whether a certificate of a statement can take a node to a position (rule 3, "Position").
func opens(certified beacon.Statement, position beacon.Position) bool {
	return certified.Kind == beacon.Notarize && certified.Position.NextRound() == position ||
		certified.Kind == beacon.Finalize && certified.Position.NextEra() == position
}

// WithBlock is [Safety.WithVote] for a block.
func (s Safety) WithBlock(turn beacon.Turn, imported Imported) (Safety, error) {
	if proposedTurns(s.Proposed).has(turn) || proposedTurns(imported.Turns).has(turn) {
		return s, fmt.Errorf("a block may have been signed in that turn of slot %d", turn.Slot())
	}
	s.Proposed = proposedTurns(s.Proposed).joined(TurnRange{First: turn, Last: turn})
	return s, nil
}
