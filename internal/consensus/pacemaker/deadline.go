package pacemaker

import "github.com/larchmont-pay/larchmont/protocol/beacon"

// This file keeps a slow proposer in a quick network from splitting its round (rule 5, "Proposing").
//
// Whoever notarizes two blocks may finalize neither. That happens if the better block's header comes just after the vote for
// the backup's. On long links its proposer has not heard of the backup's block when it signs, so it must go by the time:
//
//	turn      0        1  2  3  4  5  6  7
//	parent    a quorum          its notarization
//	          has voted         comes
//	rank 1    [-------------)                    may sign
//	rank 2                      [------------    may sign
//
// Its own windows do not say when that is. They begin when it has executed the parent, and have its own slack.
// The notarization does. journal/a-late-proposers-deadline.md has the measurements.
const (
	// A quorum that votes within promptTurns of a block's date has time to spare.
	promptTurns = 4
	// Where a trip of votes is shorter than farTripTurns, a late proposer hears of the backup's block in time.
	farTripTurns = 2
	// sendingTurns is what a slow proposer needs to sign a block, sync its disk and send.
	sendingTurns = 1
)

// noteRound is told of the block whose notarization ends the node's round.
func (p *Pacemaker) noteRound(notarized *Block) {
	if notarized.hasPayload {
		p.roundTurns.add(p.turn - min(p.turn, notarized.turn))
	}
}

// quorumIsPrompt reports whether each of the last few blocks took little longer than its votes. A proposer can make its
// own round slow, which only ends this. Nobody can make a round quicker than the quorum is.
func (p *Pacemaker) quorumIsPrompt() bool {
	measured := p.roundTurns.count >= sizedRounds
	return measured && p.roundTurns.highest() <= promptTurns+p.sizes.trips.median() && p.roundsAreEnding()
}

// isFarFromAPromptQuorum adds that votes take a while.
func (p *Pacemaker) isFarFromAPromptQuorum() bool {
	return p.sizes.trips.median() >= farTripTurns && p.quorumIsPrompt()
}

// MissesDeadline reports whether one of the node's own blocks, which holds so many transfers, should be dropped because its
// backup is about to begin. Only the first rank that looks online has a deadline, so a round loses one window at most.
// A large block has none, since the backup's would take as long to build.
func (p *Pacemaker) MissesDeadline(parent *Block, own *beacon.Header, transfers uint32) bool {
	// An era is opened by a finalization, and nobody's window begins before that.
	followsNotarization := own.Position == p.chain.Position() && own.Position == parent.position.NextRound()
	if !followsNotarization || transfers >= TransfersPerTurn || !p.isFarFromAPromptQuorum() {
		return false
	}
	due := p.RankDueTurn(parent, own)
	leftToOthers := due - min(due, parent.afterGap(p.WindowsFrom(parent, own.Position)))
	quorumVoted := p.raisedIn - min(p.sizes.trips.median(), p.raisedIn)
	backupBegins := p.wholeWindowEnd(parent, parent.afterGap(quorumVoted)+leftToOthers)
	return leftToOthers < WindowTurns && backupBegins <= p.turn+sendingTurns && p.turn < p.raisedIn+stalledRoundTurns
}

// NoteDropped is told that the node will not send the block that it was building.
func (p *Pacemaker) NoteDropped() { p.building = building{} }
