package mempool

import (
	"math"
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A bucket is a range of fees that count as equal. Each fee below 16 has its own, and above that
// each doubling is cut into eight. So there are few lines to keep, and a bid must rise by up to an eighth to count.
type bucket uint16

const (
	bucketsPerDoubling = 8
	buckets            = 62 * bucketsPerDoubling

	// soonBlocks is how many blocks a transfer that pays the suggested fee may have to wait for.
	soonBlocks = 4
	// soonTransfersMin stands in for the size of those blocks when the last ones were far from full.
	soonTransfersMin = 2048
)

func bucketOf(fee ledger.Amount) bucket {
	shift := max(bits.Len64(uint64(fee))-bits.Len(bucketsPerDoubling), 0)
	return bucket(shift*bucketsPerDoubling + int(fee>>shift))
}

// leastFee is the lowest fee in the bucket.
func (b bucket) leastFee() ledger.Amount {
	shift := max(int(b)/bucketsPerDoubling-1, 0)
	return ledger.Amount(int(b)-shift*bucketsPerDoubling) << shift
}

// holding is what one account has waiting.
type holding struct {
	count int
	// fees is what its transfers will cost, whatever their outcomes.
	fees ledger.Amount
	// amounts is what would be moved by those that are above the lowest bucket.
	amounts ledger.Amount
}

// backedBy reports whether every fee would be paid, even if all the transfers that go first were applied.
func (h holding) backedBy(balance ledger.Amount) bool {
	total, fits := h.fees.Add(h.amounts)
	return fits && total <= balance
}

// bucketFor lets a fee count only if the payer's balance backs it. Otherwise a payer could promise
// thousands of high fees, empty its account with the first transfer, and so fill a builder's
// candidates with transfers that pay nothing. What is not backed waits with those that pay the minimum.
func (q *queues) bucketFor(t *ledger.Transfer, balance ledger.Amount) bucket {
	own := bucketOf(t.Bid())
	if own <= q.lowest {
		return q.lowest
	}
	if cost, fits := sizeOf(t).amount.Add(t.Fee); !fits || cost > balance || !q.held(t.Payer).backedBy(balance-cost) {
		return q.lowest
	}
	return own
}

// OutbidAll reports, for each of a client's transfers, whether the pool does not know it and would have no place for it
// now even if it were rightly signed and funded. That costs a few hashes, so under a flood it is asked
// before the signature is checked or the ledger read.
func (p *Pool) OutbidAll(subnet uint64, transfers []*ledger.Transfer) []bool {
	outbid := make([]bool, len(transfers))
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, t := range transfers {
		if in := bucketOf(t.Bid()); p.outbid(t, in) || p.refuses(t, in) || !p.kept.hasRoom(t.Payer, subnet, p.outbids(in)) {
			id := t.ID(p.config.ChainID)
			outbid[i] = !p.has(id) && !p.keeps(id)
		}
	}
	return outbid
}

func (p *Pool) outbid(t *ledger.Transfer, in bucket) bool {
	return p.full() && p.waiting.victim(&item{transfer: *t, bucket: max(in, p.waiting.lowest)}) == 0
}

// MinFee is the least that the pool takes. It takes no lock.
func (p *Pool) MinFee() ledger.Amount { return ledger.Amount(p.minFee.Load()) }

func (p *Pool) version() ledger.Version { return ledger.Version(p.rules.Load()) }

// followVersion takes up new rules, and their minimum fee, with the first block under them. A reorg never undoes that,
// since no block has new rules until it is final that they will come.
func (p *Pool) followVersion(version ledger.Version) {
	p.rules.Store(uint64(max(p.version(), version)))
	if fee := version.MinFee(p.config.MinFee); fee < p.MinFee() {
		p.minFee.Store(uint64(fee))
		p.waiting.lowerMinFee(fee)
	}
}

// lowerMinFee moves the lowest bucket down, with all that wait in it. Nothing has shown that their fees are
// backed, so they must not come to stand above it.
func (q *queues) lowerMinFee(fee ledger.Amount) {
	was, lowest := q.lowest, bucketOf(fee)
	for _, l := range q.lanes.all() {
		if l.bucket == was {
			l.bucket = lowest
		}
	}
	q.lowest, q.lines[lowest], q.lines[was] = lowest, q.lines[was], q.lines[lowest]
	q.placesIn[lowest], q.placesIn[was] = q.placesIn[was], q.placesIn[lowest]
}

// SuggestedFee is enough for a transfer to be in one of the next few blocks, as of the last second.
func (p *Pool) SuggestedFee() ledger.Amount {
	return max(ledger.Amount(p.suggested.Load()), p.MinFee())
}

func (p *Pool) suggest() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.suggestLocked()
}

// suggestLocked supposes that the next few blocks will hold as many transfers as the last few did. If more
// than that are waiting, a newcomer must outbid the first that would be left out, as far as its fee is credible.
// But it need not outbid one that waited through all of those blocks though none was full. That may be in no proposer's pool.
func (p *Pool) suggestLocked() {
	p.setCredible()
	q, room := p.waiting, min(max(p.lastBlocksTransfers(), soonTransfersMin), p.scaled(backlogFree))
	var fee ledger.Amount
	nowMs := p.config.Clock.NowMs()
	fits := p.backlog() <= room
	roomy := len(q.stranded) > 0 && slices.Max(p.roomFrom[:]) == 0 // None is stranded in a stall, or while finality lags.
	for _, e := range q.inTurn() {
		if q.isDoubted[e.lane] || fits {
			break
		} else if !worthRelaying(e.expiresAtMs, nowMs) {
			continue // It may be in no other mempool, and then only this node's own blocks could take it.
		} else if roomy && q.missed(e) >= soonBlocks {
			continue
		} else if room -= int(q.sizeOf(e).weight); room < 0 {
			fee = min(q.lanes.at(e.lane).bucket+1, q.credible).leastFee()
			break
		}
	}
	if p.heldBack || p.kept.waiting >= 2*p.config.TransfersMax { // The backlog goes on in clients' calls.
		fee, p.heldBack = max(fee, min(q.lowest+1, buckets-1).leastFee()), false
	}
	// A place in a full pool must be bought, unless so many bids are passed over that they will go on giving way.
	passedOver, _ := q.passedOver()
	if p.fullOfTrusted() && !q.clogged() && 2*q.strandedWeight < q.places() && 2*passedOver < q.places() {
		fee = max(fee, 2*min(q.bid(q.weakest.at(0)), math.MaxUint64/2))
	}
	p.suggested.Store(uint64(fee))
}
