package blocktree

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Overruled returns the plan as it must be in force, given a certified payload and the plans of all the signed files
// that the node keeps. [handoff.Overruling] says why. It returns the same plan if nothing changes.
func (t *Tree) Overruled(plan *Plan, certified handoff.Certified, kept []network.Plan) *Plan {
	installed := handoff.RuleOf(plan.Section)
	overruling := t.overrulingFor(plan.Section, certified, kept)
	if overruling.Equal(plan.Overruling) {
		return plan
	}
	overruled := *plan
	overruled.Overruling, overruled.Rule = overruling, overruling.InForce(installed)
	return &overruled
}

func (t *Tree) overrulingFor(section *network.Handoff, certified handoff.Certified, kept []network.Plan) *handoff.Overruling {
	installed := handoff.RuleOf(section)
	// What is settled stays so, whichever files come later, and through a restart.
	if terminal := t.fixedTerminal(); terminal != nil {
		if t.Overruling == nil && !installed.Terminal(terminal) {
			return &handoff.Overruling{TotalWork: terminal.TotalWork, Plans: []network.Plan{{TerminalHash: terminal.Hash()}}}
		}
		return t.Overruling
	}
	if certified == (handoff.Certified{}) || section == nil {
		return nil
	}
	// One that was made on a guess is harmless if the guess was wrong, and ending it would disturb catching up.
	begun := t.Overruling != nil && t.Overruling.TotalWork == certified.TotalWork
	needed := handoff.NeedsOverruling(installed, kept, certified.TotalWork, nil) // All that can be said of rivals.
	if !certified.Contested {
		needed = certified.Parent != installed.Pinned &&
			handoff.NeedsOverruling(installed, kept, certified.TotalWork, t.terminalUnder(certified.Parent))
	}
	if !begun && !needed {
		return nil
	}
	if own := section.Plan(); !slices.Contains(kept, own) {
		kept = append(slices.Clip(kept), own)
	}
	return &handoff.Overruling{TotalWork: certified.TotalWork, Plans: kept}
}

// fixedTerminal returns the terminal block under the payloads that can no longer be undone, or nil.
func (t *Tree) fixedTerminal() *ledger.Header {
	switch {
	case t.Final != nil:
		return &t.Meta.Terminal
	case t.Meta.Decided > 0:
		return t.terminalUnder(t.HashAt(t.Meta.Decided))
	}
	return nil
}

// terminalUnder returns the last work block of a stored block's chain, or nil.
func (t *Tree) terminalUnder(hash wire.Hash) *ledger.Header {
	record := t.Record(hash)
	if record != nil && record.Header.Kind == ledger.KindStaked {
		record = t.Record(record.Terminal)
	}
	if record == nil {
		return nil
	}
	return &record.Header
}
