package registry

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The rules move to their next version once enough of the set has been ready for it at every boundary
// of a notice period (rule 18, "Versions"). Nothing here knows what any version means, so a program that is
// too old for the next one still works out the same set, and the same moment, as all the others.

// neededStake is nine tenths of the stake that is heard, and at least four fifths of all. Two thirds must go on voting, so a
// change survives from 23% down to 13% who said that they were ready and were not.
func (r Rules) neededStake(t *tables, validators []Validator) ledger.Amount {
	const unreadyDivisor, unreadyOrUnheardDivisor = 10, 5
	total := t.newest().Total()
	heard := total
	for i := range validators {
		if v := &validators[i]; v.seated() && !r.isHeard(t, v) {
			heard -= v.weight()
		}
	}
	return max(heard-heard/unreadyDivisor, total-total/unreadyOrUnheardDivisor)
}

// NeededStake is how much [RuleChange.ReadyStake] would give notice, as things stand.
func (r Rules) NeededStake(s *State) ledger.Amount {
	return r.neededStake(s.tables, s.tables.roll.list())
}

// nextVersion returns the version of the next era's rules. The handoff comes first: until the chain has
// a payload, no notice is given.
func (t *transition) nextVersion(validators []Validator) ledger.Version {
	set, tables := t.tables.current, t.tables
	switch {
	case t.NoticeSlots == 0 || !t.handedOff || readyStake(validators) < t.neededStake(tables, validators):
		tables.changeAt = 0
	case tables.changeAt == 0:
		tables.changeAt = tables.countedSlots + beacon.Slot(t.NoticeSlots)
	case tables.countedSlots >= tables.changeAt:
		tables.changeAt = 0
		for i := range validators {
			validators[i].Ready = false // Nobody has said anything yet of the version after that.
		}
		return set.Version + 1
	}
	return set.Version
}

func readyStake(validators []Validator) (stake ledger.Amount) {
	for i := range validators {
		if v := &validators[i]; v.seated() && v.Ready {
			stake += v.weight()
		}
	}
	return stake
}

// RuleChange is how the change from the newest era's version to the one after it stands.
type RuleChange struct {
	// ReadyStake is that of the newest set's members who were ready as the era before it ended.
	ReadyStake ledger.Amount
	// DueSlot is zero unless notice has been given. The change comes with the first boundary from then on,
	// or later if finality stalls meanwhile.
	DueSlot beacon.Slot
}

// RuleChange reports on the next change of the rules.
func (s *State) RuleChange() RuleChange {
	t := s.tables
	change := RuleChange{ReadyStake: t.readyStake}
	if t.changeAt != 0 {
		change.DueSlot = t.newest().AnchorSlot + t.changeAt - t.countedSlots
	}
	return change
}

// ChildVersion returns the rules of a child of the block.
func (s *State) ChildVersion(opensEra bool) ledger.Version {
	if opensEra {
		return s.tables.newest().Version
	}
	return s.tables.current.Version
}
