// Package readiness is the one home of the answer to "why is this node syncing?". Both layers give
// that answer as a [Reason], which crosses the engine API and reaches clients unchanged.
//
// The engine finds its reason in chain/query/status.go, and the consensus layer in core/lease.go
// (rule 13, "Head or syncing"). Each asks its questions in order, and the first that has an answer wins.
// docs/architecture.md lists what feeds those two, and what reports their answers.
package readiness

import (
	"errors"
	"fmt"
)

// ErrSyncing refuses a question that the node could answer if it were at the head.
var ErrSyncing = errors.New("syncing")

// State is what a node may do for its clients. Each state allows all that those before it do.
type State uint8

const (
	// Unready answers nothing about the chain. The node has halted, or has yet to catch up, so its disk may be old.
	Unready State = iota
	// HistoryOnly serves what cannot change: receipts, final statuses, and finalized blocks by height. The node has
	// its own past back, but more may have become final before it started.
	HistoryOnly
	// FinalOnly also serves its newest finalized block, to a client that accepts its age. The node has caught up once, and has since fallen behind or been cut off.
	FinalOnly
	// InTouch also takes transfers. The node hears the network, but nothing vouches for its head.
	// A node that has started in a stall is in this state, and yet names no newest finalized block.
	InTouch
	// AtHead also serves the head. It is the only state with no [Reason].
	AtHead
)

// Cause sorts reasons by what an operator should look at. Programs may rely on it, unlike the text.
type Cause string

const (
	// Starting passes by itself, within seconds.
	Starting Cause = "starting"
	// Behind passes by itself, once the node has fetched and executed what it lacks.
	Behind Cause = "behind"
	// Peers means that too few peers or validators are heard for the node to know where the head is.
	Peers Cause = "peers"
	// Mining means that blocks are too old to be served, on the node and on its peers alike.
	Mining Cause = "mining"
	// Clock means that the machine's clock is wrong, or has jumped.
	Clock Cause = "clock"
	// Plan means that the network may be following another network file.
	Plan Cause = "plan"
	// OtherLayer means that the node's other process is down, disagrees, or is itself syncing.
	OtherLayer Cause = "other_layer"
	// Halted means that the network has finalized something that this node refuses. It needs an operator.
	Halted Cause = "halted"
)

// Reason says why a node may not serve the head. The zero value means that it may.
// Use [cmp.Or] to pick the first of several.
type Reason struct {
	Cause Cause  `json:"cause"`
	Text  string `json:"text"`
}

// Because returns a reason with that text, or no reason if the text is empty.
func (c Cause) Because(text string) Reason {
	if text == "" {
		return Reason{}
	}
	return Reason{Cause: c, Text: text}
}

// Becausef is [Cause.Because] with formatting.
func (c Cause) Becausef(format string, args ...any) Reason {
	return c.Because(fmt.Sprintf(format, args...))
}

// IsZero reports whether there is no reason, so that the head may be served.
func (r Reason) IsZero() bool { return r.Cause == "" }

func (r Reason) String() string { return r.Text }

// Err is nil if there is no reason, and otherwise wraps [ErrSyncing].
func (r Reason) Err() error {
	if r.IsZero() {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrSyncing, r.Text)
}

// RefusesFinal begins the text of a halt at an invalid block. The engine adds the remedy, which depends on whether the
// handoff has settled there.
const RefusesFinal = "the network finalized a block that this node refuses"

// ClockRemedy ends the text of a reason whose cause is [Clock].
const ClockRemedy = "check this machine's time service (timedatectl, chronyc tracking); the node resumes by itself"

// ClockBehind is the reason of both layers when a quorum has certified a block from the clock's future.
func ClockBehind() Reason {
	return Clock.Because("the clock is behind a block that the network has certified: " +
		ClockRemedy + " once the clock is right")
}
