package mempool

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A balance does not prove that a bid will be paid. Its payer can give the proposers other transfers for the same
// money, and they then refuse the bid, which waits here for an hour at no cost. No node can tell what another holds,
// but the blocks show what a place in one costs. So a bid that is more than one bucket above that price is passed
// over: it raises the suggested fee no further, and cannot hold more than a quarter of a full pool against others.
// Blocks that are built here still take it first, and if it is real, the next block raises the price.

// pricedTransfersMin is the fewest that a builder stops at for lack of time. A smaller block had room to spare,
// unless finality has stalled.
const pricedTransfersMin = 512

// priceOf returns the bucket of the lowest fee that a block took, or zero if it would have taken any.
func priceOf(transfers []ledger.Transfer) bucket {
	if len(transfers) < pricedTransfersMin {
		return 0
	}
	least := transfers[0].Fee
	for i := range transfers {
		least = min(least, transfers[i].Fee)
	}
	return bucketOf(least)
}

// setCredible goes by the dearest of the last blocks, so that no one proposer can make real bids look false.
// While no blocks come, nothing is being passed over.
func (p *Pool) setCredible() {
	if p.waiting.credible = buckets - 1; !p.stalled() {
		p.waiting.credible = min(max(slices.Max(p.blockPrices[:]), p.waiting.lowest)+1, buckets-1)
	}
}

// passedOver returns how many places the buckets above the credible one hold, and which of them holds most.
func (q *queues) passedOver() (places int, crowded bucket) {
	var most int32
	for b := q.credible + 1; b < buckets; b++ {
		if places += int(q.placesIn[b]); q.placesIn[b] > most {
			crowded, most = b, q.placesIn[b]
		}
	}
	return places, crowded
}

// passedOverVictim returns zero unless bids that are passed over must give way to a newcomer. No payer may be doubted.
func (q *queues) passedOverVictim(newcomer bucket) slot {
	places, crowded := q.passedOver()
	if 4*places <= q.places() || crowded == newcomer {
		return 0
	}
	return q.lanes.at(q.lines[crowded].last).entries.last
}
