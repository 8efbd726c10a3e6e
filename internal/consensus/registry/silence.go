package registry

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// From version 4 on, a validator that stays silent is made to exit (rule 17, "Signs of life"). Otherwise abandoned stake
// would add up until no quorum was left.
//
// Whoever can silence honest validators gains from that, since its own share of the set rises. So it is slow:
// nothing happens for 90 days, and then the set loses a hundredth a month at most. Days are counted by
// [tables.countedSlots], which moves only at boundaries, so a side of a cut that finalizes nothing retires nobody.
// journal/silent-validators.md has what this does to the bound of a third.

const (
	// A host sends a sign of life once a week, so it must miss four in a row to count as unheard, and twelve to retire.
	signDays   = 7
	heardDays  = 30
	silentDays = 90
	// hundredthDays is how long it takes to retire a hundredth of the set.
	hundredthDays = 30
)

// days returns a span in slots. On a test network, whose eras are cut short, an era stands for a day.
func (r Rules) days(count beacon.Slot) beacon.Slot {
	const dayMs = 24 * 3_600_000
	return count * max(beacon.Slot(cmp.Or(r.DaySlots, r.EraSlots, dayMs/max(r.SlotMs, 1))), r.eraSlotsMax())
}

// overdueAt is the count of slots from which a validator is in line to be retired.
func (r Rules) overdueAt(v *Validator) beacon.Slot {
	return max(v.HeardAt, v.KeptAt) + r.days(silentDays)
}

// staying reports whether it has a seat, and is not on its way out.
func (v *Validator) staying() bool { return v.seated() && v.Stage != Exiting }

// RetiredForSilence reports whether it is on its way out, or has left, though its owner did not ask for that.
func (v *Validator) RetiredForSilence() bool {
	hasSavedUp := v.Saved > 0 && v.Saved >= v.weight()
	return hasSavedUp && v.Stage >= Exiting && !v.Suspended
}

// RetiresFrom returns the first slot in which a validator could be made to exit, if nothing more were heard of it or its owner.
// That may be past, since it then waits its turn.
func (r Rules) RetiresFrom(s *State, v *Validator) (_ beacon.Slot, applies bool) {
	if !s.Current().Version.RetiresSilentValidators() || !v.staying() {
		return 0, false
	}
	return s.Newest().AnchorSlot + r.overdueAt(v) - s.tables.countedSlots, true
}

// startSilenceClocks comes with the first era that needs signs of life. Nobody's silence until then counts.
func (t *transition) startSilenceClocks(validators []Validator) {
	for i := range validators {
		if v := &validators[i]; v.seated() {
			v.HeardAt = t.tables.countedSlots
		}
	}
}

// keep starts a validator's 90 days again, from the end of this era. It does not count as heard.
func (t *transition) keep(v *Validator) { v.KeptAt, v.Saved = t.keptAt(), 0 }

// mayKeep allows one stay in an era, since each has every node hash and store the whole roll.
func (t *transition) mayKeep(v *Validator) bool {
	return t.tables.current.Version.RetiresSilentValidators() && v.staying() && v.KeptAt < t.keptAt()
}

func (t *transition) keptAt() beacon.Slot { return t.tables.countedSlots + t.eraSlotsMax() }

// retireSilent shares out what an era, which began at a count of slots, lets retire. That goes to whoever has been silent
// longest, until it has saved up its whole stake: a validator with 5% of the set waits five months, and holds up the line meanwhile.
// If it could go first and pay later, the bound on a month would mean nothing among a few large validators.
func (t *transition) retireSilent(validators []Validator, began beacon.Slot) {
	var line []*Validator
	for i := range validators {
		switch v := &validators[i]; {
		case !v.staying():
		case !t.handedOff: // No owner can ask for anything yet.
			t.keep(v)
		case t.overdueAt(v) <= began:
			line = append(line, v)
		}
	}
	slices.SortStableFunc(line, func(a, b *Validator) int { return cmp.Compare(t.overdueAt(a), t.overdueAt(b)) })

	high, low := bits.Mul64(uint64(t.tables.current.Total()), uint64(t.tables.countedSlots-began))
	allowance, _ := bits.Div64(high, low, uint64(t.days(100*hundredthDays))) // No era is longer than a day, so it fits.
	for _, v := range line {
		given := min(ledger.Amount(allowance), v.weight()-v.Saved)
		if v.Saved, allowance = v.Saved+given, allowance-uint64(given); v.Saved < v.weight() {
			return
		}
		v.retire(t.slot)
	}
}

// isHeard reports whether a validator counts for a change of the rules. Before version 4 all do.
func (r Rules) isHeard(t *tables, v *Validator) bool {
	return !t.current.Version.RetiresSilentValidators() || t.countedSlots < v.HeardAt+r.days(heardDays)
}

// owesSign reports whether a week has passed since a validator was heard, under rules that mind.
func (r Rules) owesSign(t *tables, v *Validator) bool {
	return t.current.Version.RetiresSilentValidators() && t.countedSlots >= v.HeardAt+r.days(signDays)
}
