package handoff

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// An Overruling lets a transition block stand although the installed network file may forbid it. A node makes one
// when validators have certified the block, and another signed file that it keeps may allow it. Without that, a file
// which comes out just as validators hand off would halt every node that installed it, and every newcomer.
//
// A payload carries its terminal block's total work, and that block is the one on its chain which reaches that
// total. So the node can run under that threshold at once, before it has the terminal block. It may have refused that
// as a shadow block, and needs the new rule to fetch it. The plans are applied when the block has come.
//
// An Overruling is immutable. Nil is none, and leaves the installed rule alone.
type Overruling struct {
	// TotalWork is that of the certified payload.
	TotalWork ledger.Work `json:"total_work"`
	// Plans are those of the kept files, the installed one among them.
	Plans []network.Plan `json:"plans"`
}

// NeedsOverruling reports whether one of the plans may allow a terminal block of that total work which the
// installed rule forbids. If the node has that block, the answer is exact.
func NeedsOverruling(installed Rule, plans []network.Plan, totalWork ledger.Work, terminal *ledger.Header) bool {
	if terminal != nil {
		return !installed.Terminal(terminal) && anyEndsAt(plans, terminal)
	}
	reached := func(r Rule) bool { return r.Pinned.IsZero() && r.Armed() && r.Threshold <= totalWork }
	return slices.ContainsFunc(plans, func(plan network.Plan) bool {
		other := RuleFor(plan)
		if !other.Pinned.IsZero() {
			return other.Pinned != installed.Pinned
		}
		// A block that crosses the lower of two thresholds and reaches the higher has crossed both.
		return reached(other) && (!reached(installed) || other.Threshold > installed.Threshold)
	})
}

func anyEndsAt(plans []network.Plan, terminal *ledger.Header) bool {
	return slices.ContainsFunc(plans, func(plan network.Plan) bool { return RuleFor(plan).Terminal(terminal) })
}

// InForce returns the rule by which the engine imports blocks.
func (o *Overruling) InForce(installed Rule) Rule {
	if o == nil {
		return installed
	}
	return Rule{Threshold: o.TotalWork}
}

// Check reports whether a kept file allows a block that is terminal under [Overruling.InForce].
func (o *Overruling) Check(terminal *ledger.Header) error {
	if o != nil && !anyEndsAt(o.Plans, terminal) {
		return fmt.Errorf("%w: no signed network file that this node keeps ends mining at block %s",
			ErrNotTerminal, terminal.Ref())
	}
	return nil
}

// RulesOut reports whether a head is short of the certified handoff, or is a mined block at which no kept file ends mining.
// The shadow child of a lighter rival is such a block: it is the first on its chain to reach the total.
func (o *Overruling) RulesOut(head *ledger.Header) bool {
	return o != nil && (head.TotalWork < o.TotalWork || head.Kind == ledger.KindWork && !anyEndsAt(o.Plans, head))
}

// CheckTransition is [Rule.CheckTransition] under the rule in force, together with [Overruling.Check].
func (o *Overruling) CheckTransition(installed Rule, parent *ledger.Header, timeMs uint64) error {
	if err := o.InForce(installed).CheckTransition(parent, timeMs); err != nil {
		return err
	}
	return o.Check(parent)
}

// Equal reports whether two overrulings, either of which may be nil, are alike.
func (o *Overruling) Equal(other *Overruling) bool {
	if o == nil || other == nil {
		return o == other
	}
	return o.TotalWork == other.TotalWork && slices.Equal(o.Plans, other.Plans)
}
