package core

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// proposedMax bounds [Safety.Proposed].
const proposedMax = 16

// SlotRange is the slots from First to Last, both included.
type SlotRange struct{ First, Last beacon.Slot }

// proposedSlots holds every unfinalized slot in which the node may have signed a block, in order.
//
// The highest such slot alone would be simpler, but one block signed under a fast clock would then bar
// every slot before it. Nor can that block be forgotten, since its slot will come again.
type proposedSlots []SlotRange

func (p proposedSlots) has(slot beacon.Slot) bool {
	return slices.ContainsFunc(p, func(r SlotRange) bool { return r.First <= slot && slot <= r.Last })
}

// with adds a slot that p lacks, and drops those that finality has passed. If there are then too many
// ranges, it joins the two that are closest, which bars the fewest other slots.
func (p proposedSlots) with(slot, finalized beacon.Slot) proposedSlots {
	p = slices.DeleteFunc(slices.Clone(p), func(r SlotRange) bool { return r.Last <= finalized })
	p = append(p, SlotRange{First: slot, Last: slot})
	slices.SortFunc(p, func(a, b SlotRange) int { return cmp.Compare(a.First, b.First) })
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
