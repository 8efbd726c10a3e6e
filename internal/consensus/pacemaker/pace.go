package pacemaker

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file decides how soon after its parent this node proposes a block (rule 5, "Proposing"). It is no rule of validity,
// and nodes need not agree on it.
//
// A block is voted for only once its parent is notarized. Blocks that came faster than rounds end would only queue, and
// transfers would wait for slower ones. So the gap is the time that a trip of votes has lately taken here. A round costs about
// the same whatever it holds, so a network with nothing to carry, or no time to spare, keeps to the longest gap.
// journal/pacing.md has the measurements.
const (
	// PacedRounds is how many recent rounds the gap goes by. It takes their median, which a third of the proposers cannot set.
	PacedRounds = 15
	// paceMinMs is the shortest gap, however short the slots.
	paceMinMs = 250
	// stretchMs is how far a trip may pass the shortest gap. Each block then waits a little for its parent, which costs
	// less than doubling the gap.
	stretchMs = paceMinMs / 4
	// executionsPerGap keeps the engine idle for most of a gap. Execution is the first thing to slow down when processors are full.
	executionsPerGap = 8
)

// pace is what the last few rounds called for.
type pace struct {
	gapsMs recent[uint64]
	turns  beacon.Turn // Their median, or zero until there are enough.
	// allowed is the gaps for which the other proposers would have waited; see [Pacemaker.noteAllowance].
	allowed recent[beacon.Turn]
	// racedUntil is [misjudgedSlots] after two ranks last made blocks for one round.
	racedUntil beacon.Slot
}

// recent holds one measure of each of the last few rounds.
type recent[T cmp.Ordered] struct {
	values [PacedRounds]T
	rounds int
	median T // Zero until there are enough.
}

func (r *recent[T]) add(value T) {
	r.values[r.rounds%PacedRounds] = value
	if r.rounds++; r.rounds >= PacedRounds {
		r.median = slices.Sorted(slices.Values(r.values[:]))[PacedRounds/2]
	}
}

// NoteTrip is told of a block whose notarization ends the node's round, how long after the block's arrival that came, and
// whether the node voted for it.
func (p *Pacemaker) NoteTrip(notarized *Block, tripMs uint64, voted bool) {
	p.noteAllowance(notarized, voted)
	p.pace.gapsMs.add(max(tripMs, executionsPerGap*p.slack.lastTookMs))
	if p.pace.gapsMs.rounds < PacedRounds {
		return
	}
	gapMs, slotMs := p.pace.gapsMs.median, p.clock.SlotMs
	if gapMs <= paceMinMs+stretchMs {
		gapMs = paceMinMs
	}
	p.pace.turns = min(beacon.Turn((gapMs*beacon.TurnsPerSlot+slotMs-1)/slotMs), OpenerGapTurns)
}

// noteAllowance keeps a node that is slower than the rest from leaving a gap in which they would give its turn to a backup.
// They wait for as long as their own gap, and for at least a turn more if they hear it notarize. That turn lets the pace rise.
func (p *Pacemaker) noteAllowance(notarized *Block, voted bool) {
	parent := notarized.parent
	if parent == nil || parent.Transfers == 0 { // The proposer may have waited for something to carry.
		return
	}
	gap := notarized.turn - parent.turn
	if voted {
		gap++
	}
	p.pace.allowed.add(gap)
}

// PaceTurns is the gap for a child of a block, if it has transfers to carry.
func (p *Pacemaker) PaceTurns(parent *Block) beacon.Turn {
	measured := parent.hasPayload && p.pace.turns > 0
	strained := p.largeBlockTurns(parent) > 0 || !p.roundsAreFinalized()
	if !measured || strained {
		return OpenerGapTurns
	}
	turns := p.pace.turns
	if p.slackTurns() > 0 || p.slack.pressed > 0 {
		turns = OpenerGapTurns
	}
	return min(turns, cmp.Or(p.pace.allowed.median, turns))
}

// IsBrisk reports whether a block's child is sure to come at the quickest pace, so that a rank that has just died need not
// be waited for as long. As with [Pacemaker.knowsTheAbsent], that ends as soon as it does harm.
func (p *Pacemaker) IsBrisk(parent *Block) bool {
	quickest := parent.Transfers > 0 && p.PaceTurns(parent) == 1
	return quickest && p.turn.Slot() >= p.pace.racedUntil && p.knowsTheAbsent()
}

// NoteRace is told of each block that comes. A second rank's for one round shows that some window was too short.
func (p *Pacemaker) NoteRace(header *beacon.Header) {
	if p.chain.AnySeen(func(seen *beacon.Header) bool { return seen.Position == header.Position && seen.Rank != header.Rank }) {
		p.pace.racedUntil = p.waryUntil()
	}
}
