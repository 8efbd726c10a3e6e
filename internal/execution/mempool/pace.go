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
	// backlogFree is the backlog that is never paced: over 6 s of 10,000 transfers a second.
	backlogFree = 4 * ledger.TransfersMax
	// growthPerUpkeep is twice the peak, so that no ordinary load is refused however small blocks are.
	growthPerUpkeep = 2000
	// stallAfter is how long without a block means an outage, through which transfers should be kept.
	stallAfter = 8 * time.Second
	// A payer with under lightPayerMax waiting has lightReserve more room, which heavy payers cannot use up.
	lightPayerMax, lightReserve = 16, ledger.TransfersMax / 2
)

// raiseCeiling sets how many transfers may wait until the next upkeep.
func (p *Pool) raiseCeiling() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ceiling = min(p.ceiling, p.waiting.len()); p.stalled() {
		p.ceiling = p.waiting.len()
	}
	p.ceiling = max(p.ceiling, backlogFree) + growthPerUpkeep
}

func (p *Pool) stalled() bool {
	return p.movedAt.IsZero() || p.config.Clock.Since(p.movedAt) > stallAfter
}

// paced reports whether a client's transfer, which would wait in that bucket, must be sent again
// later. One that outbids the backlog never must.
func (p *Pool) paced(payer ledger.Address, in bucket) bool {
	over := p.waiting.len() - max(p.ceiling, backlogFree)
	if over < 0 || p.stalled() || in > p.waiting.lowest && in >= bucketOf(p.SuggestedFee()) {
		return false
	}
	return over >= lightReserve || p.waiting.held(payer).count >= lightPayerMax
}
