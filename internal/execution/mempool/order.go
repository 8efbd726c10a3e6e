package mempool

import (
	"iter"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file has the two orders of the queues: who gives way first, and who goes into a block first.

// bid is the fee that the newest entry of a lane counts as paying.
func (q *queues) bid(l *lane) ledger.Amount {
	e := q.entries.at(l.entries.last)
	return q.counted(e.fee/ledger.Amount(q.sizeOf(e).weight), l.bucket)
}

// counted is less than the fee for a transfer that waits below its fee's own bucket.
func (q *queues) counted(fee ledger.Amount, in bucket) ledger.Amount {
	if bucketOf(fee) > in {
		return (in + 1).leastFee() - 1
	}
	return fee
}

// victim returns the entry that must give way to a newcomer, or zero if none must. That is the newest of a doubted
// payer, or one that is stranded, or the next in a clogged pool, or else the newest of the longest lane in the lowest bucket.
// The last gives way to twice its fee; or to an equal fee, if its lane would still be as long as the newcomer's. One who is
// displaced pays nothing, so a smaller step would let a place be relayed for free many times.
// Failing those, it is a bid that blocks pass over.
func (q *queues) victim(it *item) slot {
	if q.doubted.last != 0 {
		return q.lanes.at(q.doubted.last).entries.last
	}
	if stranded := q.strandedVictim(); stranded != 0 {
		return stranded
	}
	if q.clogged() {
		return q.nextInRotation(it.transfer.Payer)
	}
	if q.weakest.Len() == 0 || q.weakest.at(0).bucket > it.bucket {
		return q.passedOverVictim(it.bucket)
	}
	weakest, count := q.weakest.at(0), int32(it.transfer.Weight())
	if own := q.laneIn(it.transfer.Payer, it.bucket); own != 0 {
		count += q.lanes.at(own).count
	}
	if weakest.count > count || it.bucket > weakest.bucket && it.transfer.Bid()/2 >= q.bid(weakest) {
		return weakest.entries.last
	}
	return q.passedOverVictim(it.bucket)
}

// Turns alone would starve a busy payer. While more payers wait than a block holds it gets less than a place in each,
// however long its transfers have waited, and each newcomer goes ahead of all but one of them. So one place in
// oldestEvery goes to the oldest of those that have missed [soonBlocks]. None then waits more than that many times as long as
// in a single queue, and one payer's flood still leaves the other places to the rest.
const oldestEvery = 4

// inTurn yields the highest bucket first. Of each it yields every payer's oldest entry, then every
// payer's second, and so on, with the overdue among them. Last it does the rounds of the payers who are doubted.
func (q *queues) inTurn() iter.Seq2[slot, *entry] {
	return func(yield func(slot, *entry) bool) {
		for b := len(q.lines) - 1; b >= 0; b-- {
			if q.lines[b].first != 0 && !q.inRoundsAndByAge(&q.lines[b], yield) {
				return
			}
		}
		q.inRounds(&q.doubted, yield)
	}
}

func (q *queues) inRoundsAndByAge(line *list, yield func(slot, *entry) bool) (more bool) {
	overdue := q.overdueIn(line)
	if len(overdue) == 0 {
		return q.inRounds(line, yield)
	}
	yielded, count := make([]bool, q.entries.end()+1), 0
	once := func(i slot) bool {
		if yielded[i] {
			return true
		}
		yielded[i], count = true, count+1
		return yield(i, q.entries.at(i))
	}
	return q.inRounds(line, func(i slot, _ *entry) bool {
		for ; count%oldestEvery == oldestEvery-1 && len(overdue) > 0; overdue = overdue[1:] {
			if !once(overdue[0]) {
				return false
			}
		}
		return once(i)
	})
}

// overdueIn lists the entries that have missed [soonBlocks], oldest first, and each lane's in its own order. It leaves out
// a lane of one, which needs no help: the line is in the order in which lanes came or were last served.
func (q *queues) overdueIn(line *list) []slot {
	var byAge [][]slot
	for p := line.first; p != 0; p = q.lanes.at(p).next {
		entries, age := q.lanes.at(p).entries, math.MaxInt
		for i := entries.first; i != 0 && entries.first != entries.last; i = q.entries.at(i).next {
			if age = min(age, int(q.missed(q.entries.at(i)))); age < soonBlocks {
				break
			}
			byAge = append(byAge, make([][]slot, max(age+1-len(byAge), 0))...)
			byAge[age] = append(byAge[age], i)
		}
	}
	slices.Reverse(byAge)
	return slices.Concat(byAge...)
}

func (q *queues) inRounds(line *list, yield func(slot, *entry) bool) (more bool) {
	var following []slot
	visit := func(i slot) bool {
		e := q.entries.at(i)
		if e.next != 0 {
			following = append(following, e.next)
		}
		return yield(i, e)
	}
	for p := line.first; p != 0; p = q.lanes.at(p).next {
		if !visit(q.lanes.at(p).entries.first) {
			return false
		}
	}
	for len(following) > 0 {
		round := following
		following = round[:0] // It never overtakes the reading.
		for _, i := range round {
			if !visit(i) {
				return false
			}
		}
	}
	return true
}

// laneHeap implements heap.Interface. On top is the longest lane of the lowest bucket.
type laneHeap struct {
	lanes *slab[lane]
	slots []slot
}

func (h *laneHeap) at(rank int) *lane { return h.lanes.at(h.slots[rank]) }
func (h *laneHeap) Len() int          { return len(h.slots) }

func (h *laneHeap) Less(i, j int) bool {
	a, b := h.at(i), h.at(j)
	return a.bucket < b.bucket || a.bucket == b.bucket && a.count > b.count
}

func (h *laneHeap) Swap(i, j int) {
	h.slots[i], h.slots[j] = h.slots[j], h.slots[i]
	h.at(i).rank, h.at(j).rank = int32(i), int32(j)
}

func (h *laneHeap) Push(x any) {
	owner, _ := x.(slot)
	h.lanes.at(owner).rank = int32(len(h.slots))
	h.slots = append(h.slots, owner)
}

func (h *laneHeap) Pop() any {
	h.slots = h.slots[:len(h.slots)-1]
	return nil // Whoever removes a lane has it already.
}
