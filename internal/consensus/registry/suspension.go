package registry

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A validator that shows no life for a whole period is left out of the set, and put back once it does
// (rule 17, "Suspension"). It keeps its stake, can still be slashed, and may exit as any other does.
// Only an old genesis can ask for this, and version 3 ends it: see [transition.endSuspension].
//
// Falling silent costs nothing, so it must not be a way to choose among sets once a seed is known (see
// boundary.go). Both moves therefore take two boundaries. The first only marks the validator, and nothing
// takes a mark back. The first boundary that finds the mark old enough acts on it. No boundary comes sooner
// for a mark, so absent validators make no extra eras for light clients to follow.

// suspendedPercentMax is how much of the set may be marked in one period. It is how fast an attacker
// who can silence others raises its own share, and also the fastest loss of stake that finality survives.
const suspendedPercentMax = 3

// mark picks those who are to be suspended or reinstated, at the end of an era that counted for some slots.
//
// The era's allowance goes to those who have been silent longest. One that is larger than the allowance
// saves it up from era to era. The savings are its own, and are lost if it is heard, so nobody can collect
// an allowance by falling silent and then leave it for others to be suspended with.
func (t *transition) mark(validators []Validator, counted beacon.Slot) {
	period, now := beacon.Slot(t.SuspensionSlots), t.tables.countedSlots
	if period == 0 || !t.tables.next.Version.Suspends() {
		return
	}
	var overdue []*Validator
	for i := range validators {
		switch v := &validators[i]; {
		case !v.serving() || v.Slashed || v.MarkedSlot != 0:
		case v.Suspended && v.HeardAt == now:
			v.MarkedSlot = t.slot
		case !v.Suspended && now-v.HeardAt >= period:
			overdue = append(overdue, v)
		}
	}
	slices.SortStableFunc(overdue, func(a, b *Validator) int { return cmp.Compare(a.HeardAt, b.HeardAt) })

	high, low := bits.Mul64(uint64(t.tables.next.Total()), suspendedPercentMax*uint64(min(counted, period)))
	quotient, _ := bits.Div64(high, low, 100*uint64(period))
	allowance := ledger.Amount(quotient)
	for _, v := range overdue {
		if allowance < v.Stake-v.Saved {
			v.Saved += allowance
			return
		}
		allowance -= v.Stake - v.Saved
		v.Saved, v.MarkedSlot = 0, t.slot
	}
}

// actOnMark suspends or reinstates a validator whose mark is old enough. A return counts as a join, or
// stake could come back all at once only to fall silent again, and so end finality.
func (t *transition) actOnMark(v *Validator, joins *churn) {
	if v.MarkedSlot != 0 && t.oldEnough(v.MarkedSlot) && (!v.Suspended || joins.admit(v.weight())) {
		v.Suspended, v.MarkedSlot = !v.Suspended, 0
	}
}

// endSuspension takes the place of [transition.actOnMark] for a set whose rules suspend nobody. One that is due to
// be reinstated still is. Any other that is suspended leaves, and so is paid out after the withdrawal delay.
// Putting those back instead could leave the set without a quorum.
func (t *transition) endSuspension(v *Validator, joins *churn) {
	if v.Suspended {
		t.actOnMark(v, joins)
	}
	if v.Suspended {
		v.become(Leaving, t.slot)
	}
	v.Suspended, v.MarkedSlot, v.Saved = false, 0, 0
}

// listSuspended returns the suspended validators that go with a set, or nil if there are none. Nothing
// that it reads changes between boundaries.
func listSuspended(set beacon.Set, validators []Validator) (*beacon.Committee, error) {
	set.Members = nil
	for i := range validators {
		if v := &validators[i]; v.serving() && v.Suspended {
			set.Members = append(set.Members, beacon.Member{Key: v.Key, Stake: v.weight()})
		}
	}
	if len(set.Members) == 0 {
		return nil, nil
	}
	return beacon.NewCommittee(set)
}

// SuspendedStake returns the stake that is left out of the newest set for its silence.
func (s *State) SuspendedStake() ledger.Amount {
	if s.tables.suspended == nil {
		return 0
	}
	return s.tables.suspended.Total()
}
