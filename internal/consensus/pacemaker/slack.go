package pacemaker

import "github.com/larchmont-pay/larchmont/protocol/beacon"

// This file measures how busy the node is, for the waits of rule 5, "Proposing".
//
// When processors are full every block is late. If backups kept to their usual times, each round would have
// rivals, each rival would cost as much as the block that wins, and the next round would be later still. So a node whose
// own engine is slow takes its peers' to be slow too, unless their votes show otherwise, and adds *slack* to each of its waits for them.
//
// The measure is the node's own time to execute a payload that it holds whole. A proposer cannot lengthen that by
// sending its block late or in parts, as it could any measure of arrivals. Nor can it by a large block, since the time
// is scaled down to one of ordinary size.
//
// Lost packets make every block late too, so a node has slack as well while most of its links stall. A proposer can
// stall only its own.
//
// A lack of processor time holds up every message too. Without slack for that, backups would race with proposers who are still at
// the terminal block, and every round would pass for overdue. But it is the node's own, so a prompt quorum overrules it.
const (
	// slackPayloads is how many recent payloads the slack goes by.
	slackPayloads = 4
	// executionsPerWindow is the work that a window must allow for, in executions of one block. The proposer
	// reconstructs and executes the parent, and builds, which takes twice as long. The next candidate then does
	// the first two with its block.
	executionsPerWindow = 6
	// workTurns is the part of the usual window that is there for that work.
	workTurns = 2
	// stallsPerWindow allows for one on the way of a block's transfers, and one on the block's own.
	stallsPerWindow = 2
	// pressedStallMs is the stall that a lack of processor time counts as.
	pressedStallMs = 500
	// SlackTurnsMax keeps a proposer that has died from stalling a busy network.
	SlackTurnsMax = 12
)

// slack is the turns that each of the last few payloads called for.
type slack struct {
	turns    [slackPayloads]beacon.Turn
	payloads int
	stalled  beacon.Turn // What the links call for.
	pressed  beacon.Turn // What full processors do.
	// lastTookMs is for the [pace].
	lastTookMs uint64
}

// NoteStalledLinks is told how long lost packets have lately held up most of the node's links. It holds until the next.
func (p *Pacemaker) NoteStalledLinks(ms uint64) { p.slack.stalled = p.turnsForStall(ms) }

// NotePressure is told whether the node is short of processor time. It holds until the next.
func (p *Pacemaker) NotePressure(pressed bool) {
	if p.slack.pressed = 0; pressed {
		p.slack.pressed = p.turnsForStall(pressedStallMs)
	}
}

func (p *Pacemaker) turnsForStall(ms uint64) beacon.Turn {
	slotMs := p.clock.SlotMs
	return min(beacon.Turn(stallsPerWindow*min(ms, slotMs)*beacon.TurnsPerSlot/slotMs), SlackTurnsMax)
}

// heldUpTurns is the part of the slack that is for the delay of messages.
func (p *Pacemaker) heldUpTurns() beacon.Turn {
	if p.quorumIsPrompt() {
		return p.slack.stalled
	}
	return max(p.slack.stalled, p.slack.pressed)
}

// NoteExecution is told how long the engine took to find a payload valid.
func (p *Pacemaker) NoteExecution(b *Block, tookMs uint64) {
	ordinaryMs := tookMs * TransfersPerTurn / uint64(max(b.Transfers, TransfersPerTurn))
	turns := beacon.Turn(executionsPerWindow * ordinaryMs * beacon.TurnsPerSlot / p.clock.SlotMs)
	p.slack.turns[p.slack.payloads%slackPayloads] = min(turns-min(turns, workTurns), SlackTurnsMax)
	p.slack.payloads, p.slack.lastTookMs = p.slack.payloads+1, tookMs
	p.sizes.ownFit = max(scaled(b.Transfers, max(tookMs, 1)), b.leastFit())
}

// slackTurns is zero on a node that has time to spare. It goes by the second slowest payload, so that one hiccup of
// the disk adds nothing, and one quick payload among slow ones takes nothing away.
func (p *Pacemaker) slackTurns() beacon.Turn {
	if p.isFarFromAPromptQuorum() {
		return p.slack.stalled // If this node is slow, it is alone in that.
	}
	var slowest, second beacon.Turn
	for _, turns := range p.slack.turns {
		slowest, second = max(slowest, turns), max(second, min(slowest, turns))
	}
	return max(second, p.heldUpTurns())
}
