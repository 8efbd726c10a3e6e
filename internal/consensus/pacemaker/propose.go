package pacemaker

import "github.com/larchmont-pay/larchmont/protocol/beacon"

const (
	// lingerTurns is how far into its window or slot a proposer waits for a block that it knows to be coming.
	lingerTurns = 2
	// stalledRoundTurns is how long a round may last before even a late block is better than none.
	stalledRoundTurns = 4 * beacon.TurnsPerSlot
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
	// If the rank changes hands meanwhile, it is the newcomer's. Nodes differ in which turn they find due, so each
	// of the two could otherwise take it for the other's.
	latest := head.afterGap(w.From)
	if turn.Slot() < latest.Slot() && p.proposerIn(turn, head, position, w.Rank) != p.proposerIn(latest, head, position, w.Rank) {
		turn = latest.Slot().FirstTurn()
	}
	if p.turn < turn+lead {
		return Due{}, false, min(w.Until, turn+lead)
	}
	return Due{Rank: w.Rank, Turn: turn, OnlyWithTransfers: head.Transfers == 0 && turn < head.turn+OpenerGapTurns}, true, w.Until
}

// building is the best of the node's own blocks for a round that has lately been asked for.
type building struct {
	task    beacon.Header
	askedIn beacon.Turn
}

// beats reports whether it is better than another that was asked for in a turn. A build that takes over a slot is given up.
func (b *building) beats(task *beacon.Header, askedIn beacon.Turn) bool {
	return Outranks(&b.task, task) && b.askedIn <= askedIn && askedIn < b.askedIn+beacon.TurnsPerSlot
}

// NoteAsked is told of each block that the node begins to build.
func (p *Pacemaker) NoteAsked(task *beacon.Header) {
	if !p.building.beats(task, p.turn) {
		p.building = building{task: *task, askedIn: p.turn}
	}
}

// NoteIdle is told that the node had no transfers for a block's child in a turn. It tries again in the next.
func (p *Pacemaker) NoteIdle(parent *Block, turn beacon.Turn) {
	parent.idleUntil, p.building = max(parent.idleUntil, turn+1), building{}
}

// Rivals are the blocks on their way that would beat one of the node's own.
type Rivals struct {
	// Held says that ours would be early, and that one waits for the same notarization, or would beat its parent.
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
// window, by its own count or by the quorum's. This holds only while rounds are ending without the node, so it cannot keep a stall going.
func (p *Pacemaker) Overtaken(parent *Block, own *beacon.Header, askedIn beacon.Turn) bool {
	if p.building.beats(own, askedIn) && !p.chain.Doubled(&p.building.task) {
		return true // The node hosts two ranks, and came to the second while it built for the first.
	}
	// The others leave one turn at most to a node that has been away, and do not wait for it to execute the parent.
	away := p.wasAway() && !p.attendance.voters.has(own.Proposer)
	passedOver := away && parent.ReadyIn > parent.afterGap(parent.admittedIn+1)
	slow := away || p.turn >= askedIn+WindowTurns
	return p.chain.AnySeen(func(other *beacon.Header) bool {
		if !Outranks(own, other) || p.chain.Doubled(other) {
			return false
		}
		missed := passedOver || slow && p.turn >= p.RankDueTurn(parent, other)
		return missed && p.roundsAreEnding() || p.lagsTheQuorum(parent, own.Position)
	})
}

// lagsTheQuorum reports whether the node executed a parent well after a quorum had, and a whole window has passed since they did.
// Its slack is then its own, and says nothing of how long the others will wait. No backup can bring that about.
func (p *Pacemaker) lagsTheQuorum(parent *Block, position beacon.Position) bool {
	if position != p.chain.Position() || !p.roundsAreFinalized() {
		return false
	}
	lasted := p.turn - p.raisedIn
	return parent.ReadyIn > p.raisedIn+1 && WindowTurns <= lasted && lasted < stalledRoundTurns
}

// Outranks reports whether two blocks open one position on one parent, and the first has the better rank.
func Outranks(a, b *beacon.Header) bool {
	return a.Parent == b.Parent && a.Position == b.Position && a.Rank < b.Rank
}
