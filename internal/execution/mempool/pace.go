package mempool

import (
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Clients can hand a network transfers faster than gossip spreads them. Then the nodes' mempools
// differ, every compact block needs a round trip to fill, blocks come late and are made smaller, and
// the backlog grows the faster. So while blocks are being made, a long backlog may grow only slowly.
// What peers relay is not paced, because the aim is that all hold the same.
const (
	// backlogFree is the backlog that is never paced: 4 s of 10,000 transfers a second.
	backlogFree = 5 * ledger.TransfersMax / 2
	// growthPerUpkeep is twice the peak, so that no ordinary load is held back however small blocks are.
	growthPerUpkeep = 2000
	// stallAfter is how long without a block means an outage, through which transfers should be kept.
	stallAfter = 8 * time.Second
	// A payer with under lightPayerMax waiting has a fifth more room, which heavy payers cannot use up.
	lightPayerMax, lightShare = 16, 5

	// A node that is short of processor time keeps at most twice what its last few blocks held, for strainLasts
	// after it was last slow. Whatever it takes beyond that is checked and relayed at the expense of those
	// blocks, and makes each search of the pool longer.
	strainLasts        = 10 * time.Second
	strainedBacklogMin = 4096
)

// scaled is for the limits that are set for the smallest machine.
func (p *Pool) scaled(limit int) int { return limit * p.config.Scale }

// Strain tells the pool that the engine has just been slow at a block.
func (p *Pool) Strain() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.strainedAt = p.config.Clock.Mono()
}

// setCeiling sets how many transfers may wait until the next upkeep.
func (p *Pool) setCeiling() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ceiling = min(p.ceiling, p.backlog()); p.stalled() {
		p.ceiling = p.backlog()
	}
	if p.ceiling = max(p.ceiling, p.scaled(backlogFree)) + p.scaled(growthPerUpkeep); p.strained() {
		p.ceiling = min(p.ceiling, max(2*p.lastBlocksTransfers(), strainedBacklogMin))
	}
	p.setIntake()
}

// Backlog is the weight of the waiting transfers that are likely to pay.
func (p *Pool) Backlog() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.backlog()
}

// backlog leaves out the transfers of doubted payers. They may never pay, so they must not keep others out.
func (p *Pool) backlog() int { return p.waiting.weight - p.waiting.doubtedCount }

func (p *Pool) lastBlocksTransfers() (sum int) {
	for _, size := range p.blockSizes {
		sum += size
	}
	return sum
}

func (p *Pool) strained() bool {
	return !p.strainedAt.IsZero() && p.config.Clock.Since(p.strainedAt) < strainLasts
}

func (p *Pool) blocksStopped() bool {
	return p.movedAt.IsZero() || p.config.Clock.Since(p.movedAt) > stallAfter
}

// stalled lifts the limits on clients. It is false on a strained node, whose blocks may be far apart just because it has too much to do.
func (p *Pool) stalled() bool { return p.blocksStopped() && !p.strained() }

// Backlogged reports whether blocks are being made, and the next few will not take all that clients have.
func (p *Pool) Backlogged() bool {
	if p.SuggestedFee() == p.MinFee() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.stalled()
}

func (p *Pool) outbids(in bucket) bool {
	return in > p.waiting.lowest && in >= bucketOf(p.SuggestedFee())
}

// paced reports whether a client's transfer, which would wait in that bucket, must be sent again
// later. One that outbids the backlog never must.
func (p *Pool) paced(payer ledger.Address, in bucket) bool {
	over := p.backlog() - p.waiting.strandedWeight - p.ceiling
	if p.waiting.doubts(payer) {
		over += p.waiting.doubtedCount
	}
	tooFast, reserveSpent := p.overIntake()
	if over < 0 && !tooFast || p.stalled() || p.outbids(in) ||
		(over < p.ceiling/lightShare && !reserveSpent || p.waiting.clogged()) && p.waiting.held(payer).count < lightPayerMax {
		return false
	}
	p.heldBack = true
	return true
}
