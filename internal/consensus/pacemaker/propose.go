package pacemaker

import "github.com/larchmont-pay/larchmont/protocol/beacon"

const (
	// lingerTurns is how far into its window or slot a proposer waits for a block that it knows to be coming.
	lingerTurns = 2
	// ExpectTurns is how long the engine's verdict on a block is expected. So long do a round's candidates give way to it.
	ExpectTurns = 3 * beacon.TurnsPerSlot
)

// Due is a block that should be made on the head now, whoever is to make it.
type Due struct {
	Rank beacon.Rank
	Turn beacon.Turn
	// OnlyWithTransfers says that the network is idle, and that an empty block can wait.
	OnlyWithTransfers bool
}

// NextBlock says which block is due at a position, if one is, and when to ask again. The block is dated back by lead.
func (p *Pacemaker) NextBlock(position beacon.Position, lead beacon.Turn) (block Due, due bool, again beacon.Turn) {
	head := p.chain.Head()
	w := p.WindowAt(head, position, p.turn)
	if p.turn < w.From {
		return Due{}, false, w.From
	}
	turn := max(w.From-min(lead, w.From), head.turn+1, head.turn+p.PaceTurns(head), head.idleUntil)
	if p.turn < turn+lead {
		return Due{}, false, min(w.Until, turn+lead)
	}
	return Due{Rank: w.Rank, Turn: turn, OnlyWithTransfers: head.Transfers == 0 && turn < head.turn+OpenerGapTurns}, true, w.Until
}

// NoteIdle is told that the node had no transfers for a child in a turn. It tries again in the next.
func (b *Block) NoteIdle(turn beacon.Turn) { b.idleUntil = max(b.idleUntil, turn+1) }

// Rivals are the blocks on their way that would beat one of the node's own.
type Rivals struct {
	// Held says that one waits for the same notarization that ours would.
	Held bool
	// Announced says that one has yet to enter the tree.
	Announced bool
	// Executing says that the engine has one. It came at ArrivedMs, or at an unknown time if that is zero.
	Executing bool
	ArrivedMs uint64
}

// GiveWayUntil returns the turn until which a block that is due should wait for its rivals.
func (p *Pacemaker) GiveWayUntil(position beacon.Position, dated beacon.Turn, rivals Rivals) beacon.Turn {
	// Nobody has found these blocks valid yet, and a series of invalid ones must not hold the round up for long.
	patient := p.turn < p.WindowsFrom(p.chain.Head(), position)+ExpectTurns
	switch {
	case rivals.Held:
		return p.turn + WindowTurns
	case patient && rivals.ArrivedMs != 0:
		return p.clock.TurnAt(rivals.ArrivedMs) + beacon.TurnsPerSlot + p.slackTurns()
	case rivals.Executing, rivals.Announced:
		return dated + lingerTurns + p.slackTurns()
	}
	return 0
}

// Overtaken reports whether one of the node's own blocks, whose payload has just been built, could only spoil its round.
//
// A node that lags comes to its turn after the others have gone on to a later rank. Its block would still beat that one, so
// everyone who had yet to see the notarization would vote again, and could then finalize neither. The round would be lost
// just when the network is short of time. journal/late-proposers.md has the run that showed it.
//
// A hostile backup can show its header at any time, so that proves nothing by itself: the node must also have missed its
// window by its own count. This holds only while rounds are ending without the node, so it cannot keep a stall going.
func (p *Pacemaker) Overtaken(parent *Block, own *beacon.Header, askedIn beacon.Turn) bool {
	if !p.roundsAreEnding() {
		return false
	}
	// The others leave one turn at most to a node that has been away, and do not wait for it to execute the parent.
	away := p.wasAway() && !p.attendance.voters.has(own.Proposer)
	passedOver := away && parent.ReadyIn > parent.afterGap(parent.admittedIn+1)
	slow := away || p.turn >= askedIn+WindowTurns
	return p.chain.AnySeen(func(other *beacon.Header) bool {
		if !Outranks(own, other) || p.chain.Doubled(other) {
			return false
		}
		return passedOver || slow && p.turn >= p.RankDueTurn(parent, other)
	})
}

// Outranks reports whether two blocks open one position on one parent, and the first has the better rank.
func Outranks(a, b *beacon.Header) bool {
	return a.Parent == b.Parent && a.Position == b.Position && a.Rank < b.Rank
}
