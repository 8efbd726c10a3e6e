package core

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// proposedMax bounds [Safety.Proposed].
const proposedMax = 16

// TurnRange is the turns from First to Last, both included.
type TurnRange struct {
	First beacon.Turn `json:"first"`
	Last  beacon.Turn `json:"last"`
}

// proposedTurns holds every turn in which the node may have signed a block, in order.
//
// The highest such turn alone would be simpler, but one block signed under a fast clock would then bar
// every turn before it. Nor can that block be forgotten, since its turn will come again.
type proposedTurns []TurnRange

func (p proposedTurns) has(turn beacon.Turn) bool {
	return slices.ContainsFunc(p, func(r TurnRange) bool { return r.First <= turn && turn <= r.Last })
}

// with adds a turn. Those that finality has passed become one range, since a node that has lost the chain
// does not know that they are past.
func (p proposedTurns) with(turn, finalized beacon.Turn) proposedTurns {
	if len(p) > 0 && p[0].Last <= finalized {
		p = p.joined(TurnRange{Last: finalized})
	}
	return p.joined(TurnRange{First: turn, Last: turn})
}

// joined adds ranges. While there are then too many, it joins the two that are closest, which bars the fewest other turns.
func (p proposedTurns) joined(more ...TurnRange) (all proposedTurns) {
	sorted := slices.Concat(p, more)
	slices.SortFunc(sorted, func(a, b TurnRange) int { return cmp.Compare(a.First, b.First) })
	for _, r := range sorted {
		if last := len(all) - 1; last >= 0 && r.First <= all[last].Last {
			all[last].Last = max(all[last].Last, r.Last)
		} else {
			all = append(all, r)
		}
	}
	for len(all) > proposedMax {
		closest := 1
		for i := 2; i < len(all); i++ {
			if all[i].First-all[i-1].Last < all[closest].First-all[closest-1].Last {
				closest = i
			}
		}
		all[closest-1].Last = all[closest].Last
		all = slices.Delete(all, closest, closest+1)
	}
	return all
}
