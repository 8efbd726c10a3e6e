package core

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file decides how soon after its parent this node proposes a block (rule 5, "Proposing"). It is no rule of validity,
// and nodes need not agree on it.
//
// A block is voted for only once its parent is notarized. Blocks that came faster than rounds end would only queue, and
// transfers would wait for slower ones. So the gap is the time that a trip of votes has lately taken here. A round costs about
// the same whatever it holds, so a network with nothing to carry, or no time to spare, keeps to the longest gap.
// journal/pacing.md has the measurements.
const (
	// pacedRounds is how many recent rounds the gap goes by. It takes their median, which a third of the proposers cannot set.
	pacedRounds = 15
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
	// allowed is the gaps for which the other proposers would have waited; see [Core.noteAllowance].
	allowed recent[beacon.Turn]
	// racedUntil is [misjudgedSlots] after two ranks last made blocks for one round.
	racedUntil beacon.Slot
}

// recent holds one measure of each of the last few rounds.
type recent[T cmp.Ordered] struct {
	values [pacedRounds]T
	rounds int
	median T // Zero until there are enough.
}

func (r *recent[T]) add(value T) {
	r.values[r.rounds%pacedRounds] = value
	if r.rounds++; r.rounds >= pacedRounds {
		r.median = slices.Sorted(slices.Values(r.values[:]))[pacedRounds/2]
	}
}

// noteTrip is told of the notarization that ends the node's round. Our own blocks are left out, since their time includes their spread.
func (c *Core) noteTrip(notarized beacon.Statement) {
	n, p, slotMs := c.tree.nodes[notarized.Block], &c.pace, c.config.Clock.SlotMs
	if n == nil || n.arrivedMs == 0 || slices.Contains(c.config.Keys, n.header.Proposer) && !c.verifier.Newest().IsQuorum(c.voter.signers) {
		return
	}
	c.noteAllowance(n)
	p.gapsMs.add(max(c.nowMs-min(n.arrivedMs, c.nowMs), executionsPerGap*c.slack.lastTookMs))
	if p.gapsMs.rounds < pacedRounds {
		return
	}
	gapMs := p.gapsMs.median
	if gapMs <= paceMinMs+stretchMs {
		gapMs = paceMinMs
	}
	p.turns = min(beacon.Turn((gapMs*beacon.TurnsPerSlot+slotMs-1)/slotMs), openerGapTurns)
}

// noteAllowance keeps a node that is slower than the rest from leaving a gap in which they would give its turn to a backup.
// They wait for as long as their own gap, and for at least a turn more if they hear it notarize. That turn lets the pace rise.
func (c *Core) noteAllowance(notarized *node) {
	parent := notarized.parent
	if parent == nil || parent.transfers == 0 { // The proposer may have waited for something to carry.
		return
	}
	gap := notarized.header.Turn() - parent.header.Turn()
	if notarized.voted {
		gap++
	}
	c.pace.allowed.add(gap)
}

// paceTurns is the gap for a child of a block, if it has transfers to carry.
func (c *Core) paceTurns(parent *node) beacon.Turn {
	if parent.header.Payload.IsZero() || c.pace.turns == 0 ||
		c.largeBlockTurns(parent) > 0 || c.unfinalizedRounds() > patienceAfterRounds {
		return openerGapTurns
	}
	turns := c.pace.turns
	if c.slackTurns() > 0 {
		turns = openerGapTurns
	}
	return min(turns, cmp.Or(c.pace.allowed.median, turns))
}

// NothingToCarry answers a [Propose] that is not [Propose.Worth] making. It is asked for again in the next turn.
type NothingToCarry struct {
	Parent wire.Hash
	Turn   beacon.Turn
}

func (e NothingToCarry) applyTo(c *Core) error {
	if n := c.tree.nodes[e.Parent]; n != nil {
		n.idleUntil = max(n.idleUntil, e.Turn+1)
	}
	return nil
}

// Worth reports whether to make the block, given the payload that was built for it.
func (p Propose) Worth(payload *ledger.Block) bool {
	return !p.OnlyWithTransfers || payload != nil && payload.Header.Weight() > 0
}

// isBrisk reports whether a block's child is sure to come at the quickest pace, so that a rank that has just died need not
// be waited for as long. As with [Core.knowsTheAbsent], that ends as soon as it does harm.
func (c *Core) isBrisk(parent *node) bool {
	return parent.transfers > 0 && c.paceTurns(parent) == 1 && c.slot >= c.pace.racedUntil && c.knowsTheAbsent()
}

// noteRace is told of each block that comes. A second rank's for one round shows that some window was too short.
func (c *Core) noteRace(header *beacon.Header) {
	if c.anySeen(func(seen *beacon.Header) bool { return seen.Position == header.Position && seen.Rank != header.Rank }) {
		c.pace.racedUntil = c.waryUntil()
	}
}

// forGossip leaves the notarization out of one of our blocks while votes take only a turn. Every node then has its own
// before the block comes, and would spend a pairing on ours, which has other signers.
func (c *Core) forGossip(block *beacon.Block) *beacon.Block {
	if parent := c.tree.nodes[block.Header.Parent]; parent == nil || !c.isBrisk(parent) {
		return block
	}
	bare := *block
	bare.Notarizations = nil
	return &bare
}
