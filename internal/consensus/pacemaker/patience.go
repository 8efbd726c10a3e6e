package pacemaker

import (
	"cmp"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// These belong to rule 6, "Notarizing", and [patience] explains them.
const (
	// PatienceAfterRounds is how many rounds may be unfinalized while all is well.
	PatienceAfterRounds = 3
	patienceCycleRounds = 4
	patienceStepTurns   = 4
	patienceTurnsMax    = 8 * beacon.TurnsPerSlot
)

// roundsAreFinalized reports whether finality is keeping up with the rounds.
func (p *Pacemaker) roundsAreFinalized() bool {
	return p.chain.UnfinalizedRounds() <= PatienceAfterRounds
}

// VoteTurn returns the turn from which to notarize the head, whose header is given, after so many unfinalized rounds.
//
// Patience runs from when the opener is due here, and not from its date, which its proposer chooses.
// It is owed once in a round, so the time that doubled ranks have taken counts.
func (p *Pacemaker) VoteTurn(header *beacon.Header, unfinalized int64) beacon.Turn {
	parent := p.chain.Head().parent
	due := p.RankDueTurn(parent, header)
	if wait := patience(unfinalized); wait > p.pause.lost {
		if due > 0 {
			due = parent.afterGap(due)
		}
		due += wait - p.pause.lost
	}
	return due
}

// HoldUntil returns the turn until which a vote that is due should wait for a better block that is on its way.
//
// Whoever notarizes two blocks may finalize neither, and with a fifth of the stake down, 13% doing so cost the round its
// finality. The wait is one window in a round, so that is all that a proposer gains by announcing a block that never comes.
func (p *Pacemaker) HoldUntil() beacon.Turn {
	p.heldIn = cmp.Or(p.heldIn, p.turn)
	return p.heldIn + WindowTurns + p.slackTurns()
}

// patience is the extra wait before a notarize while rounds end unfinalized. It lets a slow block arrive, and
// forks settle, before the votes are cast.
//
// But a hostile first rank can hold its round open for as long as the others are patient, and may have twenty
// rounds in a row. One patient round is enough for a finalization, so the wait goes in cycles, of which only
// the last round grows: 0, 4, 8, 12, then 0, 4, 8, 16, then 0, 4, 8, 20 turns, and so on.
func patience(unfinalized int64) beacon.Turn {
	excess := max(unfinalized-PatienceAfterRounds, 0)
	steps := excess % patienceCycleRounds
	if steps == patienceCycleRounds-1 {
		steps += excess / patienceCycleRounds
	}
	return min(beacon.Turn(steps)*patienceStepTurns, patienceTurnsMax)
}
