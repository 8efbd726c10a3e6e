package pacemaker

import (
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Chain is all that the pacemaker reads of the core.
type Chain interface {
	Head() *Block
	// Position is the round that the node is in, and Committee is the set of its era.
	Position() beacon.Position
	Committee() *beacon.Committee
	// Keys are the validators that the node hosts.
	Keys() []bls.PublicKey
	// UnfinalizedRounds is the node's round less the last that was finalized.
	UnfinalizedRounds() int64
	// Stalled reports whether no block has been notarized lately.
	Stalled() bool
	// Doubled reports whether a header's proposer has made two blocks for its position and rank.
	Doubled(task *beacon.Header) bool
	// AnySeen reports whether a header that came in the last few slots passes a test.
	AnySeen(passes func(*beacon.Header) bool) bool
}

// Pacemaker times one node's rounds. It is not safe for concurrent use.
type Pacemaker struct {
	chain Chain
	clock beacon.Clock
	rules registry.Rules
	turn  beacon.Turn

	// entered is when the head's position was first opened here. Waits for its notarization run from then, and not
	// from the head's own arrival, or a proposer could renew them with one slightly better opener after another.
	entered entry
	// reached is the highest position that a child of the head could have, and when the first rank's window for it began.
	reached entry
	pause   pause
	// raisedIn is when the node came to its round.
	raisedIn beacon.Turn
	// heldIn is when it first held back a vote there, or zero.
	heldIn beacon.Turn
	// roundTurns are how long the last few payloads took, from their dates to their notarizations.
	roundTurns lastFew[beacon.Turn]

	attendance attendance
	pace       pace
	slack      slack
	sizes      sizes
	building   building
}

type entry struct {
	position beacon.Position
	turn     beacon.Turn
}

// New returns a pacemaker that has heard nothing yet.
func New(chain Chain, clock beacon.Clock, rules registry.Rules) *Pacemaker {
	return &Pacemaker{chain: chain, clock: clock, rules: rules}
}

// SetTurn follows the clock.
func (p *Pacemaker) SetTurn(turn beacon.Turn) {
	p.turn = turn
	if a := &p.attendance; a.quorumSlot == 0 || turn.Slot() >= a.quorumSlot+StallSlots {
		a.cutSlot = turn.Slot()
	}
}

// NextRound is told when the node's position rises.
func (p *Pacemaker) NextRound() { p.raisedIn, p.heldIn = p.turn, 0 }

// Rewind is for a clock that has gone back. So do the waits that began under it (rule 16, "Clocks").
func (p *Pacemaker) Rewind(turn beacon.Turn) {
	p.entered.turn, p.reached.turn = min(p.entered.turn, turn), min(p.reached.turn, turn)
	p.raisedIn, p.heldIn = min(p.raisedIn, turn), min(p.heldIn, turn)
	p.attendance.cutSlot, p.attendance.quorumSlot = min(p.attendance.cutSlot, turn.Slot()), min(p.attendance.quorumSlot, turn.Slot())
	p.pause.from, p.attendance.backIn = min(p.pause.from, turn), min(p.attendance.backIn, turn)
	p.attendance.misjudgedUntil = min(p.attendance.misjudgedUntil, turn.Slot()+misjudgedSlots)
	p.pace.racedUntil = min(p.pace.racedUntil, turn.Slot()+misjudgedSlots)
}

// Block is what the pacemaker knows of one block. The core keeps it with the block.
type Block struct {
	Load
	// ReadyIn is the turn since which a child could have been made on it here.
	ReadyIn beacon.Turn

	parent     *Block // Nil in the finalized block.
	position   beacon.Position
	turn       beacon.Turn
	hasPayload bool
	state      *registry.State

	// admittedIn is when it entered the tree.
	admittedIn beacon.Turn
	// next is the position that a child would have had when this was last the head.
	next beacon.Position
	// opened is the highest position that a child has opened, even one that has been trimmed since.
	opened beacon.Position
	// idleUntil follows the last turn in which this node had no transfers for a child.
	idleUntil beacon.Turn
}

// Load is what a block's payload says of its size.
type Load struct {
	Transfers uint32
	// Full says that its maker had more.
	Full bool
}

// Root describes the finalized block that a node starts from.
func Root(header *beacon.Header, state *registry.State) Block {
	return Block{turn: header.Turn(), hasPayload: !header.Payload.IsZero(), position: header.Position, state: state}
}

// Admit describes a block that enters the tree now.
func (p *Pacemaker) Admit(parent *Block, header *beacon.Header, state *registry.State, load Load) Block {
	b := Root(header, state)
	b.parent, b.Load, b.admittedIn, b.ReadyIn = parent, load, p.turn, p.turn
	p.deferWindows(parent, header.Position)
	return b
}

// Finalize forgets the block's ancestors.
func (b *Block) Finalize() { b.parent = nil }

// Rewind is [Pacemaker.Rewind] for one block.
func (b *Block) Rewind(turn beacon.Turn) {
	b.admittedIn, b.ReadyIn = min(b.admittedIn, turn), min(b.ReadyIn, turn)
}
