package core

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// proposedMax bounds [Safety.Proposed].
const proposedMax = 16

// TurnRange is the turns from First to Last, both included.
type TurnRange struct{ First, Last beacon.Turn }

// proposedTurns holds every unfinalized turn in which the node may have signed a block, in order.
//
// The highest such turn alone would be simpler, but one block signed under a fast clock would then bar
// every turn before it. Nor can that block be forgotten, since its turn will come again.
type proposedTurns []TurnRange

func (p proposedTurns) has(turn beacon.Turn) bool {
	return slices.ContainsFunc(p, func(r TurnRange) bool { return r.First <= turn && turn <= r.Last })
}

// with adds a turn that p lacks, and drops those that finality has passed. If there are then too many
// ranges, it joins the two that are closest, which bars the fewest other turns.
func (p proposedTurns) with(turn, finalized beacon.Turn) proposedTurns {
	p = slices.DeleteFunc(slices.Clone(p), func(r TurnRange) bool { return r.Last <= finalized })
	p = append(p, TurnRange{First: turn, Last: turn})
	slices.SortFunc(p, func(a, b TurnRange) int { return cmp.Compare(a.First, b.First) })
	if len(p) <= proposedMax {
		return p
	}
	closest := 1
	for i := 2; i < len(p); i++ {
		if p[i].First-p[i-1].Last < p[closest].First-p[closest-1].Last {
			closest = i
		}
	}
	p[closest-1].Last = p[closest].Last
	return slices.Delete(p, closest, closest+1)
}
