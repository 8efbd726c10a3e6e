package core

import (
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Event is something that happened. The events are the types in this file, with [VerifiedVote],
// [VerifiedCompactBlock], [VerifiedSign] and [VerifiedEvidence].
type Event interface{ applyTo(c *Core) error }

// Tick only lets time pass. One is owed at [Output.WakeMs].
type Tick struct{}

// Source says how a block came.
type Source uint8

const (
	// Gossiped blocks came unasked, and are subject to rule 15, "Limits".
	Gossiped Source = iota
	// Fetched blocks were asked for, or reconstructed from a compact block. Given parents first, a run of them causes
	// no [Fetch].
	Fetched
	// Proposed blocks are this node's own, from [Core.Assemble].
	Proposed
)

// BlockReceived offers a block.
type BlockReceived struct {
	Block  VerifiedBlock
	Source Source
}

// BlockRecalled returns an unfinalized block that an earlier run saved, and therefore verified.
// After [New], recall them all parents first.
type BlockRecalled struct{ Block *beacon.Block }

// Verdict is how an [Execute] ended.
type Verdict uint8

const (
	// Failed means that the engine did not answer. It says nothing of the block, which is asked for
	// again in the next slot. It is the zero value so that a forgotten error cannot pass for a verdict.
	Failed Verdict = iota
	// Valid means that the engine has executed the payload and all its ancestors.
	Valid
	// Invalid means that the payload or an ancestor breaks a rule.
	Invalid
	// Syncing means that the engine lacks an ancestor. For a transition block that makes it
	// pending (rule 14, "Handoff"); otherwise the engine is behind. Either is asked for again in the next slot.
	Syncing
)

// Executed reports a verdict. Every [Execute] is owed one, and more may follow unasked.
type Executed struct {
	Block   wire.Hash // The beacon block.
	Verdict Verdict
	// Terminal goes with Valid for a transition block: the work block that its payload extends.
	// The core checks it against its own rule, and does not take the engine's word.
	Terminal *ledger.Header
}

// Surveyed says that peers have been asked for their heads and highest finalizations, and that
// what they named has been fetched or has timed out (rule 13, "Head or syncing"). A node that expects no peers says
// so at once. Nothing is signed before the first.
type Surveyed struct{}

// Disconnected says that the node lost its peers, or learned that it is far behind. It ends the
// lease until the next [Surveyed].
type Disconnected struct{}

// ClockJumped says that the time of day has been stepped by more than [ClockToleranceMs], or that the
// machine has been suspended for that long. It is owed before any other event at the new time.
type ClockJumped struct{ ByMs int64 }

// RuleChanged brings a new threshold or pin, or begins or ends an overruling of them. Every unfinalized payload is
// judged again.
type RuleChanged struct {
	Rule       handoff.Rule
	Overruling *handoff.Overruling
}
