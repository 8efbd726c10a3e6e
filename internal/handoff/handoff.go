// Package handoff decides where mining ends. Both layers ask it, each for itself, and neither
// takes the other's word. It also derives the first validators from the deposits.
//
// The rules are pure functions of a header and the network file's handoff settings:
//
//   - A work block is terminal if its total work reaches the threshold while its parent's does not.
//     Work is used, not height, because a cheap minority fork can reach any height.
//   - Rival terminal blocks are equals. None is preferred for being first or heavier.
//   - Whatever is mined on a terminal block is a shadow block, however heavy its chain grows.
//   - The first payload of a chain, its transition block, extends a terminal block.
//   - Finalizing a transition block settles the handoff, whatever the settings say afterwards.
//   - A transition block that validators have certified stands if any signed file allows it: see [Overruling].
package handoff

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Phase is how far one node has come.
type Phase string

const (
	// PhaseWork lasts while the node knows no terminal block. Miners move the head.
	PhaseWork Phase = "work"
	// PhaseHandoff lasts from the first terminal block until a payload is final.
	PhaseHandoff Phase = "handoff"
	// PhaseStaked follows, for ever.
	PhaseStaked Phase = "staked"
)

// PhaseOf names the phase of a node.
func PhaseOf(holdsTerminal, settled bool) Phase {
	switch {
	case settled:
		return PhaseStaked
	case holdsTerminal:
		return PhaseHandoff
	}
	return PhaseWork
}

// Rule tells terminal blocks from the rest. Under the zero Rule mining never ends.
type Rule struct {
	Threshold ledger.Work
	// Pinned, if set, is the only terminal block, and the threshold is ignored.
	Pinned wire.Hash
}

// RuleOf reads the rule from a network file's handoff section, which may be nil.
func RuleOf(settings *network.Handoff) Rule { return RuleFor(settings.Plan()) }

// RuleFor is the rule of one plan.
func RuleFor(plan network.Plan) Rule {
	return Rule{Threshold: plan.Threshold, Pinned: plan.TerminalHash}
}

// Armed reports whether any block can be terminal.
func (r Rule) Armed() bool { return r != Rule{} }

// Terminal reports whether h, whose seal and total work the caller has checked, ends mining.
func (r Rule) Terminal(h *ledger.Header) bool {
	if h.Kind != ledger.KindWork || h.Difficulty > h.TotalWork {
		return false
	}
	if !r.Pinned.IsZero() {
		return h.Hash() == r.Pinned
	}
	return r.Threshold != 0 && h.TotalWork >= r.Threshold && h.TotalWork-h.Difficulty < r.Threshold
}

// Shadow reports whether the header alone shows h to be mined past a terminal block. Under a pin
// only the pinned block's children show it; their descendants have no accepted parent.
func (r Rule) Shadow(h *ledger.Header) bool {
	if h.Kind != ledger.KindWork || h.Difficulty > h.TotalWork {
		return false
	}
	if !r.Pinned.IsZero() {
		return h.Parent == r.Pinned
	}
	return r.Threshold != 0 && h.TotalWork-h.Difficulty >= r.Threshold
}

// Counted is the part of a chain's total work that fork choice may weigh. Stopping at the threshold
// makes rival terminal blocks tie, and a shadow chain no better than its terminal ancestor.
func (r Rule) Counted(total ledger.Work) ledger.Work {
	if r.Threshold != 0 && r.Pinned.IsZero() {
		return min(total, r.Threshold)
	}
	return total
}

// Luck is a number below luckSteps, and each step adds one luckStepShare of a block's difficulty to its weight. The
// most is about as much as honest siblings differ by. journal/siblings-and-private-forks.md compares other sizes.
const luckSteps, luckStepShare = 16, 512

// Outweighs is the rule of fork choice among mined blocks. The chain, catch-up and the miner all ask it.
// A tie is no reason to move.
func (r Rule) Outweighs(rival, head *ledger.Header) bool { return r.Weight(rival) > r.Weight(head) }

// Weight is what fork choice compares, among mined blocks: the counted work, and a little luck that is drawn from
// the block's hash. A miner chooses its block's difficulty within a few percent, so by work alone it could undo
// any head with a sibling. It cannot choose the hash. Luck is not handed down, and never reaches the threshold.
func (r Rule) Weight(h *ledger.Header) ledger.Work {
	counted, hash := r.Counted(h.TotalWork), h.Hash()
	lucky := counted + ledger.Work(hash[len(hash)-1]%luckSteps)*(h.Difficulty/luckStepShare)
	if r.Terminal(h) || lucky < counted {
		return counted
	}
	return max(counted, r.Counted(lucky+1)-1)
}

// ErrNotTerminal means that a payload extends a work block which does not end mining.
var ErrNotTerminal = errors.New("a first payload must extend a terminal block")

// CheckTransition reports whether a payload made at timeMs may extend the work block parent.
func (r Rule) CheckTransition(parent *ledger.Header, timeMs uint64) error {
	if !r.Terminal(parent) {
		return fmt.Errorf("%w: block %s took total work from %d to %d, and the rule here is %s",
			ErrNotTerminal, parent.Ref(), parent.TotalWork-parent.Difficulty, parent.TotalWork, r)
	}
	if timeMs <= parent.TimeMs {
		return fmt.Errorf("payload time %d is not after its terminal block's, %d", timeMs, parent.TimeMs)
	}
	return nil
}

func (r Rule) String() string {
	switch {
	case !r.Pinned.IsZero():
		return "terminal block " + r.Pinned.String()
	case r.Threshold != 0:
		return "threshold " + r.Threshold.String()
	}
	return "not armed"
}

// CheckChange reports whether a node may go from one handoff section to another, whatever its chain holds.
func CheckChange(from, to *network.Handoff) error {
	if from != nil && to == nil {
		return errors.New("the new network file has no handoff section; a node does not go back to the old rules")
	}
	return to.CheckSucceeds(from)
}

// Certified says where mining ended, for a payload that a quorum has notarized or finalized. The zero value is none.
type Certified struct {
	Parent    wire.Hash   `json:"parent"`
	TotalWork ledger.Work `json:"total_work"`
	// Contested says that the same round notarized a payload on another terminal block, of no less work. It is then
	// not enough that the installed file allows this one.
	Contested bool `json:"contested,omitempty"`
}
