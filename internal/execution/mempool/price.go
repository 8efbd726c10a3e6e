package mempool

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/mempool/throttle"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A balance does not prove that a bid will be paid. Its payer can give the proposers other transfers for the same
// money, and they then refuse the bid, which waits here for an hour at no cost. No node can tell what another holds,
// but the blocks show what a place in one costs. So a bid that is more than one bucket above that price is passed
// over: it raises the suggested fee no further, and cannot hold more than a quarter of a full pool against others.
// Blocks that are built here still take it first, and if it is real, the next block raises the price.
//
// Time tells the rest. A transfer is stranded if it has waited through the last few blocks, though each had room
// for it or took a lower fee. It is still offered to peers, but is the first to lose its place, and holds no client back.
//
// A payer can renew its bids before they are that old. So the pool as a whole is clogged if most blocks lately had
// room, and yet left a crowd here. Then no fee proves anything, and places change hands in rotation.

const (
	// pricedTransfersMin is the fewest that a builder stops at for lack of time. A smaller block had room to spare,
	// unless finality has stalled.
	pricedTransfersMin = 512
	// leftOutBlocks is how many blocks a transfer must have missed to have been left out. The first may have been on its way.
	leftOutBlocks = 2
	// crowdMin is the fewest waiting transfers at which the throttle turns anyone away.
	crowdMin = throttle.BacklogMin
)

// isLarge reports whether a block is at least half of the largest. It then has a price however new its transfers are.
func isLarge(block *ledger.Block) bool {
	return 2*block.Body.Weight() >= block.Header.Version.TransfersMax()
}

// priceOf returns the bucket of the lowest fee that a block took, or zero if it would have taken any.
//
// A small block must say that its builder ran out of time, or a payer could pass a few transfers off as a full one.
// And the blocks of a backlog consist mostly of what earlier blocks left out. Without that test, on a busy day clients who pay
// the suggested fee would bear out the next step with every block. A transfer that is not waiting here may have waited elsewhere.
func (p *Pool) priceOf(block *ledger.Block, ids []wire.Hash) bucket {
	transfers, weight, large := block.Body.Transfers, block.Body.Weight(), isLarge(block)
	if weight < pricedTransfersMin || !large && !block.Header.IsFull() {
		return 0
	}
	prompt := 0
	for i := 0; i < len(ids) && !large; i++ {
		if _, e := p.waiting.find(ids[i]); e != nil && p.waiting.missed(e) < leftOutBlocks {
			prompt += transfers[i].Weight()
		}
	}
	if 2*prompt > weight {
		return 0
	}
	return leastBucket(transfers)
}

func leastBucket(transfers []ledger.Transfer) bucket {
	least := transfers[0].Bid()
	for i := range transfers {
		least = min(least, transfers[i].Bid())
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

// missed is how many blocks have come while the transfer has waited here.
func (q *queues) missed(e *entry) uint16 { return q.blocks - e.cameAfter }

// noteClog judges a block, once its transfers have left. A crowd is [crowdMin], or half of a smaller pool.
//
// A block with a price ends a clog, but takes only one off the count. If the count began again, one such block in four
// would keep the least fee out of the other three.
func (p *Pool) noteClog(price bucket) {
	switch q := p.waiting; {
	case q.places() <= p.lastBlocksTransfers() || 2*q.places() < min(p.config.TransfersMax, 2*crowdMin):
		q.cloggedBlocks = 0
	case price == 0:
		q.cloggedBlocks = min(q.cloggedBlocks+1, soonBlocks)
	case q.cloggedBlocks > 0:
		q.cloggedBlocks--
	}
}

func (q *queues) clogged() bool { return q.cloggedBlocks == soonBlocks }

// noteArrival numbers the entries that come during a clog. Those from before it have zero.
func (q *queues) noteArrival(i slot) {
	if !q.clogged() {
		q.arrivals, q.arrivedAs = 0, nil
		return
	}
	q.arrivedAs = append(q.arrivedAs, make([]uint32, max(int(i)+1-len(q.arrivedAs), 0))...)
	q.arrivals++
	q.arrivedAs[i] = q.arrivals
}

// isRecent reports whether an entry came during the clog, and is in the newer half.
func (q *queues) isRecent(i slot) bool {
	return int(i) < len(q.arrivedAs) && q.arrivedAs[i] != 0 && q.arrivals-q.arrivedAs[i] < uint32(q.len()/2)
}

// nextInRotation returns the first entry at or after the hand that is not recent. A newcomer may have been given any
// slot, even the next. A payer who holds half gets none, since it would only displace its own.
func (q *queues) nextInRotation(payer ledger.Address) slot {
	if 2*q.held(payer).count >= q.weight {
		return 0
	}
	for ; ; q.hand++ {
		if q.hand == 0 || q.hand > q.entries.end() {
			q.hand = 1
		}
		if q.entries.holds(q.hand) && !q.isRecent(q.hand) {
			return q.hand
		}
	}
}

type strandedEntry struct {
	slot   slot
	weight int32
}

// findStranded finds none, and ends a clog, while blocks are not being made, or may be small for the sake of finality.
func (p *Pool) findStranded() {
	lagging := p.config.Unfinalized != nil && p.config.Unfinalized() >= soonBlocks
	p.mu.Lock()
	defer p.mu.Unlock()
	q, price := p.waiting, slices.Max(p.blockPrices[:])
	if q.stranded, q.strandedWeight = nil, 0; lagging || p.stalled() {
		q.cloggedBlocks = 0
		return
	}
	for i, e := range q.entries.all() {
		if q.missed(e) >= soonBlocks && q.lanes.at(e.lane).bucket > price && !q.isDoubted[e.lane] {
			weight := q.sizeOf(e).weight
			q.stranded, q.strandedWeight = append(q.stranded, strandedEntry{i, weight}), q.strandedWeight+int(weight)
		}
	}
}

// strandedVictim returns zero if none is stranded. It forgets those that have left, whose slots may be newcomers' by now.
func (q *queues) strandedVictim() slot {
	for ; len(q.stranded) > 0; q.stranded = q.stranded[:len(q.stranded)-1] {
		last := q.stranded[len(q.stranded)-1]
		if q.entries.holds(last.slot) && q.missed(q.entries.at(last.slot)) >= soonBlocks {
			return last.slot
		}
		q.strandedWeight -= int(last.weight)
	}
	return 0
}
