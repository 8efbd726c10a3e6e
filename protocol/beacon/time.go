package beacon

import (
	"cmp"
	"fmt"
)

// Slot is the unit of time that votes, eras and the rules on clocks go by. Genesis has slot 0.
type Slot uint64

// Turn is the unit of time that blocks go by: an eighth of a slot. Most turns have no block.
type Turn uint64

// TurnsPerSlot makes a turn 250 ms on the real network.
const TurnsPerSlot = 8

// FirstTurn returns the turn with which a slot begins.
func (s Slot) FirstTurn() Turn { return Turn(s) * TurnsPerSlot }

// Slot returns the slot that a turn is in.
func (t Turn) Slot() Slot { return Slot(t / TurnsPerSlot) }

// Era counts validator sets. Genesis is in era 0.
type Era uint64

// Round counts notarizations within an era. Rounds advance on certificates, never on time.
type Round uint64

// NearRounds is how far from a node's position votes and blocks still matter to it. One round's
// finalize votes are counted while the next round's notarize votes are, and either may be done first.
const NearRounds = 2

// FreshSlots is how long a vote shows where the network is (rule 13, "Head or syncing"). A node that
// has heard nothing newer stops serving its head, so vote aggregation need not carry older here votes.
const FreshSlots = 8

// Position is how far voting has come. Positions are ordered by era, then by round.
type Position struct {
	Era   Era   `json:"era"`
	Round Round `json:"round"`
}

// Compare returns -1, 0 or +1 as p is below, at or above q.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Era, q.Era), cmp.Compare(p.Round, q.Round))
}

// Less reports whether p is below q.
func (p Position) Less(q Position) bool { return p.Compare(q) < 0 }

// NextRound is the position that a notarization at p opens.
func (p Position) NextRound() Position { return Position{Era: p.Era, Round: p.Round + 1} }

// NextEra is the position that a closing finalization at p opens.
func (p Position) NextEra() Position { return Position{Era: p.Era + 1} }

func (p Position) String() string { return fmt.Sprintf("(%d,%d)", p.Era, p.Round) }

// Clock converts between slots and Unix milliseconds. It never reads the time.
type Clock struct {
	GenesisMs uint64
	SlotMs    uint64
}

// SlotAt returns the slot under way at a time, and 0 before genesis.
func (c Clock) SlotAt(timeMs uint64) Slot {
	if timeMs < c.GenesisMs {
		return 0
	}
	return Slot((timeMs - c.GenesisMs) / c.SlotMs)
}

// StartMs returns the time at which a slot begins.
func (c Clock) StartMs(slot Slot) uint64 { return c.GenesisMs + uint64(slot)*c.SlotMs }

// TurnAt returns the turn under way at a time, and 0 before genesis.
func (c Clock) TurnAt(timeMs uint64) Turn {
	if timeMs < c.GenesisMs {
		return 0
	}
	// Starts are rounded down, so this rounds up to agree with them.
	return Turn(((timeMs-c.GenesisMs+1)*TurnsPerSlot - 1) / c.SlotMs)
}

// TurnStartMs returns the time at which a turn begins, which is also the time of its payload.
func (c Clock) TurnStartMs(turn Turn) uint64 { return c.GenesisMs + uint64(turn)*c.SlotMs/TurnsPerSlot }

// NextStartMs returns the first start of a slot after a time.
func (c Clock) NextStartMs(timeMs uint64) uint64 {
	if timeMs < c.GenesisMs {
		return c.GenesisMs
	}
	return c.StartMs(c.SlotAt(timeMs) + 1)
}
