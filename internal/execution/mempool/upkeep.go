package mempool

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	upkeepInterval = time.Second

	// auditsMax bounds the balances that one upkeep reads.
	auditsMax = 1024
	// auditsMin payers are a large enough sample to notice a crowd that cannot pay. An honest backlog costs no more.
	auditsMin = 64
)

// Run keeps the pool tidy and its log synced, until ctx ends or the disk fails.
func (p *Pool) Run(ctx context.Context) error {
	err := p.upkeep()
	for ticks := time.Tick(upkeepInterval); err == nil; err = p.upkeep() {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
	return err
}

func (p *Pool) upkeep() error {
	p.retire()
	p.dropSkipped()
	if err := p.sweep(); err != nil {
		return err
	}
	p.review()
	p.auditDoubted()
	p.auditCrowd()
	p.findStranded()
	p.suggest()
	p.updateThrottle()
	return p.log.flush()
}

// retire removes what has expired.
func (p *Pool) retire() {
	var confirmedMs uint64
	if p.config.ConfirmedMs != nil {
		confirmedMs = p.config.ConfirmedMs()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.confirmedMs = confirmedMs
	p.aging.note(min(p.headTimeMs, p.config.Clock.NowMs()), p.uptimeMs())
	passedMs := p.passedMs()
	for i, e := range p.waiting.entries.all() {
		if e.expiresAtMs < passedMs {
			if at, c := p.kept.find(e.id); c != nil {
				p.kept.sleep(at, 1) // Its review follows in this upkeep.
			} else {
				p.expire(e.id, e.expiresAtMs)
			}
			p.waiting.remove(i)
		}
	}
	p.bytes.Store(int64(p.usedBytes()))
}

// dropSkipped looks in the chain for every waiting transfer, once the head has passed over some blocks, as it does with
// a snapshot. Their transfers would otherwise pass for a backlog, and keep live ones from among a builder's candidates.
// A snapshot may also have undone blocks that it did not name, so each charge is looked up at its next review.
func (p *Pool) dropSkipped() {
	p.mu.Lock()
	skipped := p.skipped
	if p.skipped = false; skipped {
		p.undoneFrom = 0
		for _, c := range p.kept.charges.all() {
			p.kept.setMined(c, false)
		}
		p.kept.hasten(firstOfferUpkeeps)
	}
	p.mu.Unlock()
	if !skipped {
		return
	}
	for it := range p.copies(p.inMemoryOrder()) {
		if p.inclusion(it.id, it.transfer.ExpiresAtMs).Height > 0 {
			p.mu.Lock()
			if i, e := p.waiting.find(it.id); e != nil {
				p.waiting.remove(i)
			}
			p.mu.Unlock()
		}
	}
}

// uptimeMs is the clock on which offers are scheduled, so that no step of the time of day can put one off.
func (p *Pool) uptimeMs() uint64 { return uint64(p.uptime().Milliseconds()) }

func (s *schedule) scheduleOffer(uptimeMs uint64) {
	s.offerAt = tenthsOf(uptimeMs + relayedOfferDelayMs<<s.offers)
}

func (s *schedule) scheduleOrphanOffer(uptimeMs uint64) {
	s.offerAt = tenthsOf(uptimeMs + orphanOfferUpkeeps*uint64(upkeepInterval.Milliseconds()))
}

// hasSpread works out the transfer's age from its first offer, which is due a fixed time after it came.
func (s *schedule) hasSpread(uptimeMs uint64) bool {
	return s.offers > 0 || s.offerAt <= tenthsOf(uptimeMs+relayedOfferDelayMs-spreadAfterMs)
}

// offer queues t for peers. If the gossip has fallen that far behind, t waits for its next turn.
func (p *Pool) offer(t *ledger.Transfer) {
	if p.outbox == nil {
		p.outbox = make([]ledger.Transfer, 0, p.outboxTaken)
	}
	if len(p.outbox) < p.scaled(outboxMax) {
		p.outbox = append(p.outbox, *t)
	}
	await.Nudge(p.wake)
}

// audit reads payers' balances, for which it lets go of the lock, and reports whether any is doubted from now on.
// A doubted payer loses no transfer until another wants its place, since after a reorganisation the money is often on its way back.
func (p *Pool) audit(addresses []ledger.Address) (found bool) {
	balances, _ := p.readBalances(addresses, false)
	for i, address := range addresses {
		if doubted := !p.waiting.held(address).backedBy(balances[i]); doubted || p.waiting.doubts(address) {
			p.waiting.requeue(address, doubted)
			found = found || doubted
		}
	}
	return found
}

// auditDoubted gives their turns back to the doubted payers who can cover their fees. The rest go to
// the back of that line, and are looked at again.
func (p *Pool) auditDoubted() {
	p.mu.Lock()
	defer p.mu.Unlock()
	var addresses []ledger.Address
	for i := p.waiting.doubted.first; i != 0 && len(addresses) < auditsMax; i = p.waiting.lanes.at(i).next {
		addresses = append(addresses, p.waiting.lanes.at(i).address)
	}
	p.audit(addresses)
}

// auditCrowd looks for payers who have spent their fees unnoticed, once there are enough transfers to crowd out others.
// Its sample is different each time, since the table is walked from a random place.
func (p *Pool) auditCrowd() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting.places() < min(p.config.TransfersMax/2, ledger.TransfersMax) {
		return
	}
	sample := p.waiting.trustedPayers(auditsMax)
	if first := min(len(sample), auditsMin); p.audit(sample[:first]) {
		p.audit(sample[first:])
	}
}
