package pool

import (
	"context"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	upkeepInterval = time.Second

	// A transfer is normally in a block within 4 s. Its own node offers it again soon after that.
	// Every other node holds it too, so they speak up only when that one seems to be gone.
	localOfferDelayMs  = 5_000
	remoteOfferDelayMs = 20_000
	orphanOfferDelayMs = 2_000
	offerDoublingsMax  = 2
	// reoffersMax keeps a backlog, in which everything waits long, from flooding the links.
	reoffersMax = 1024

	// auditsMax bounds the balances that one upkeep reads.
	auditsMax = 1024
)

// Run keeps the pool tidy and its journal synced, until ctx ends or the disk fails.
func (p *Pool) Run(ctx context.Context) error {
	ticker := time.NewTicker(upkeepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err := p.upkeep(); err != nil {
				return err
			}
		}
	}
}

func (p *Pool) upkeep() error {
	for _, e := range p.sweep(p.config.Clock.NowMs()) {
		// A snapshot brings transfers into the chain without moving the head through their blocks.
		p.reoffer(e, p.ledger.Includes(e.id, e.transfer.ExpiresAtMs))
	}
	p.shedUnfunded()
	if p.journal.outgrew(p.Len()) {
		return p.journal.rewrite(p.snapshot)
	}
	return p.journal.sync()
}

// sweep retires what chain time has passed, and returns what is due to be offered again. The local clock
// retires nothing: it may be wrong.
func (p *Pool) sweep(nowMs uint64) (overdue []*entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var passed []*entry
	for e := range p.waiting.inTurn() {
		if e.transfer.ExpiresAtMs < p.headTimeMs {
			passed = append(passed, e)
		} else if e.offerMs <= nowMs && len(overdue) < reoffersMax && e.transfer.LiveAt(nowMs) {
			e.offers = min(e.offers+1, offerDoublingsMax)
			e.scheduleOffer(nowMs)
			overdue = append(overdue, e)
		}
	}
	for _, e := range passed {
		p.waiting.remove(e)
		p.expired.put(e.id, e.transfer.ExpiresAtMs)
	}
	return overdue
}

func (p *Pool) reoffer(e *entry, included bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.waiting.byID[e.id] != e:
	case included:
		p.waiting.remove(e)
	default:
		p.offer(e)
	}
}

func (e *entry) scheduleOffer(nowMs uint64) {
	delayMs := uint64(remoteOfferDelayMs)
	if e.local {
		delayMs = localOfferDelayMs
	}
	e.offerMs = nowMs + delayMs<<e.offers
}

// offer queues e for peers. If the relay has fallen that far behind, e waits for its next turn.
func (p *Pool) offer(e *entry) {
	if len(p.outbox) < outboxMax {
		p.outbox = append(p.outbox, e)
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// shedUnfunded drops the transfers whose payers have since spent their fees, which would otherwise
// hold their places for an hour at no cost. It waits until they could crowd out others, since after
// a reorganisation the money is often on its way back.
func (p *Pool) shedUnfunded() {
	for _, address := range p.payersToAudit() {
		p.shed(address, p.ledger.TipBalance(address))
	}
}

// payersToAudit returns a sample, different each time since a map is walked from a random place.
func (p *Pool) payersToAudit() (addresses []ledger.Address) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting.byID) < min(p.config.TransfersMax/2, ledger.TransfersMax) {
		return nil
	}
	for address := range p.waiting.byPayer {
		if addresses = append(addresses, address); len(addresses) == auditsMax {
			break
		}
	}
	return addresses
}

func (p *Pool) shed(address ledger.Address, balance ledger.Amount) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for payer := p.waiting.byPayer[address]; payer != nil && payer.count > 0 && payer.fees > balance; {
		p.waiting.remove(payer.entries.last)
	}
}

// snapshot writes all that a restart should find, a record at a time.
func (p *Pool) snapshot(write func(*record)) {
	p.mu.Lock()
	entries := make([]*entry, 0, len(p.waiting.byID))
	local := make([]bool, 0, len(p.waiting.byID))
	for e := range p.waiting.inTurn() {
		entries, local = append(entries, e), append(local, e.local)
	}
	var expired []savedExpiry
	for id, expiresAtMs := range p.expired.all() {
		expired = append(expired, savedExpiry{ID: id, ExpiresAtMs: expiresAtMs})
	}
	p.mu.Unlock()

	for chunk := range slices.Chunk(expired, recordItemsMax) {
		write(&record{Expired: chunk})
	}
	var r record
	for i, e := range entries {
		r.Transfers = append(r.Transfers, savedTransfer{Local: local[i], Transfer: e.transfer})
		if len(r.Transfers) == recordItemsMax || i == len(entries)-1 {
			write(&r)
			r.Transfers = r.Transfers[:0]
		}
	}
}
