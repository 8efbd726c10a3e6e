package registry

import (
	"maps"
	"math/big"
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// One key that runs twice is an accident, and harms nobody. Two final chains take a third of the stake. So under
// version 3, what an offender's payout burns depends on how much stake was convicted with it: nothing up to a
// tenth, everything from a third, and in a straight line between (journal/burn-at-payout.md).
//
// An offender stays on the roll for at least a withdrawal delay after its conviction, and after its last vote. Each
// conviction counts all the offenders on the roll, and raises what each of them forfeits. So it gains nothing to be
// convicted piecemeal, or ahead of the real offence, or to stall the chain in between.

// raiseForfeits follows a conviction.
func (t *transition) raiseForfeits() {
	validators := t.edit()
	peaks := t.peakShares(validators)
	for i := range validators {
		if v := &validators[i]; v.Slashed {
			peak := peaks[t.countsFrom(v)]
			v.Burned = max(v.Burned, forfeitOf(v.Stake, peak.convicted, peak.total))
		}
	}
}

// countsFrom is when a validator's first era opened, or a withdrawal delay ago if that is later. Of one that joined
// before version 3, the roll has only the boundary that chose it.
func (t *transition) countsFrom(v *Validator) beacon.Slot {
	if v.FirstSet.Era > t.tables.current.Era {
		return never
	}
	return max(v.WaitedUntil, v.FirstSet.AnchorSlot, t.slot-min(t.slot, beacon.Slot(t.WithdrawalDelaySlots)))
}

// A share is how much of some stake has been convicted.
type share struct{ convicted, total ledger.Amount }

func (s share) exceeds(other share) bool {
	high, low := bits.Mul64(uint64(s.convicted), uint64(other.total))
	otherHigh, otherLow := bits.Mul64(uint64(other.convicted), uint64(s.total))
	return high > otherHigh || high == otherHigh && low > otherLow
}

// peakShares returns, for each slot that a validator counts from, the most that the offenders have had of any set since.
//
// Today's set would not do, since evidence can be weeks old, and a third would escape as others joined. Nor would the
// set that the evidence names, since an offender can sign an offence of any era. The roll still has all who were in a
// set within the delay. The convicted count as if they had not left, or ejecting them would raise their own share.
func (t *transition) peakShares(validators []Validator) map[beacon.Slot]share {
	// These are each slot's changes, which wrap around if they are falls.
	total, convicted := map[beacon.Slot]ledger.Amount{}, map[beacon.Slot]ledger.Amount{}
	for i := range validators {
		if v := &validators[i]; v.Joined {
			from := t.countsFrom(v)
			if total[from] += v.weight(); v.Slashed {
				convicted[from] += v.weight()
			} else if v.Stage == Left {
				total[max(v.SinceSlot, from)] -= v.weight()
			}
		}
	}
	slots, shares := slices.Sorted(maps.Keys(total)), make(map[beacon.Slot]share, len(total))
	var running share
	for _, slot := range slots {
		running = share{running.convicted + convicted[slot], running.total + total[slot]}
		shares[slot] = running
	}
	for _, slot := range slices.Backward(slots) {
		if shares[slot].exceeds(running) {
			running = shares[slot]
		}
		shares[slot] = running
	}
	return shares
}

const sparedDivisor, ruinedDivisor = 10, 3

func isAThird(part, total ledger.Amount) bool { return part > (total-1)/ruinedDivisor }

// forfeitOf returns stake × (convicted/total − 1/10) / (1/3 − 1/10), rounded down, and from nothing to all of it.
func forfeitOf(stake, convicted, total ledger.Amount) ledger.Amount {
	switch {
	case convicted <= total/sparedDivisor:
		return 0
	case isAThird(convicted, total):
		return stake
	}
	exactly := func(amount ledger.Amount) *big.Rat { return new(big.Rat).SetUint64(uint64(amount)) }
	spared, ruined := big.NewRat(1, sparedDivisor), big.NewRat(1, ruinedDivisor)
	part := exactly(convicted)
	part.Quo(part, exactly(total)).Sub(part, spared).Quo(part, ruined.Sub(ruined, spared)).Mul(part, exactly(stake))
	return ledger.Amount(new(big.Int).Quo(part.Num(), part.Denom()).Uint64())
}
