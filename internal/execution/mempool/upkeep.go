package mempool

import (
	"context"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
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

	// auditsMax bounds the balances that one upkeep reads.
	auditsMax = 1024
	// auditsMin payers are a large enough sample to notice a crowd that cannot pay. An honest backlog costs no more.
	auditsMin = 64
)

// Run keeps the pool tidy and its journal synced, until ctx ends or the disk fails.
func (p *Pool) Run(ctx context.Context) error {
	for range await.Ticks(ctx, upkeepInterval) {
		if err := p.upkeep(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pool) upkeep() error {
	p.journal.appendExpired(p.retire())
	p.dropSkipped()
	if err := p.reviewOrphans(); err != nil {
		return err
	}
	for _, e := range p.overdue(p.config.Clock.NowMs()) {
		// A snapshot brings transfers into the chain without moving the head through their blocks.
		p.reoffer(&e, p.ledger.Includes(e.id, e.transfer.ExpiresAtMs))
	}
	p.auditDoubted()
	p.auditCrowd()
	p.findStranded()
	p.suggest()
	p.setCeiling()
	if p.journal.outgrew(p.Len()) {
		return p.journal.rewrite(p.snapshot)
	}
	return p.journal.sync()
}

// retire removes what has expired, and returns it for the journal.
func (p *Pool) retire() (expired []savedExpiry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	passedMs := p.passedMs()
	for i, e := range p.waiting.entries.all() {
		if e.expiresAtMs < passedMs {
			expired = append(expired, p.expire(e.id, e.expiresAtMs))
			p.waiting.remove(i)
		}
	}
	p.bytes.Store(int64(p.waiting.bytes()))
	return expired
}

// dropSkipped looks in the chain for every waiting transfer, once the head has passed over some blocks, as it does with
// a snapshot. Their transfers would otherwise pass for a backlog, and keep live ones from among a builder's candidates.
func (p *Pool) dropSkipped() {
	p.mu.Lock()
	skipped := p.skipped
	p.skipped = false
	p.mu.Unlock()
	if !skipped {
		return
	}
	for it := range p.copies(p.besides(nil)) {
		if p.ledger.Includes(it.id, it.transfer.ExpiresAtMs) {
			p.reoffer(it, true)
		}
	}
}

func (p *Pool) reoffer(it *item, included bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch i, e := p.waiting.find(it.id); {
	case e == nil:
	case included:
		p.waiting.remove(i)
	case len(p.late) < reoffersMax:
		p.late = append(p.late, it.id)
		await.Nudge(p.wake)
	}
}

// uptimeMs is the clock on which offers are scheduled, so that no step of the time of day can put one off.
func (p *Pool) uptimeMs() uint64 { return uint64(p.config.Clock.Since(p.opened).Milliseconds()) }

func (s *schedule) scheduleOffer(uptimeMs uint64) {
	s.offerAt = tenthsOf(uptimeMs + s.firstDelayMs()<<s.offers)
}

func (s *schedule) firstDelayMs() uint64 {
	if s.local {
		return localOfferDelayMs
	}
	return remoteOfferDelayMs
}

// hasSpread works out the transfer's age from its first offer, which is due a fixed time after it came.
func (s *schedule) hasSpread(uptimeMs uint64) bool {
	return s.offers > 0 || s.offerAt <= tenthsOf(uptimeMs+s.firstDelayMs()-spreadAfterMs)
}

// offer queues t for peers. If the gossip has fallen that far behind, t waits for its next turn.
func (p *Pool) offer(t *ledger.Transfer) {
	if len(p.outbox) < outboxMax {
		p.outbox = append(p.outbox, *t)
	}
	await.Nudge(p.wake)
}

// audit reads a payer's balance, for which it lets go of the lock, and reports whether it is doubted from now on.
// A doubted payer loses no transfer until another wants its place, since after a reorganisation the money is often on its way back.
func (p *Pool) audit(address ledger.Address) (doubted bool) {
	balance := p.readBalance(address)
	if doubted = !p.waiting.held(address).backedBy(balance); doubted || p.waiting.doubts(address) {
		p.waiting.requeue(address, doubted)
	}
	return doubted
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
	for _, address := range addresses {
		if p.waiting.doubts(address) {
			p.audit(address)
		}
	}
}

// auditCrowd looks for payers who have spent their fees unnoticed, once there are enough transfers to crowd out others.
// Its sample is different each time, since a map is walked from a random place.
func (p *Pool) auditCrowd() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting.places() < min(p.config.TransfersMax/2, ledger.TransfersMax) {
		return
	}
	found := false
	for i, address := range p.waiting.trustedPayers(auditsMax) {
		if i == auditsMin && !found {
			return
		}
		found = p.audit(address) || found
	}
}

// auditAll is for a start, since the journal does not say who was doubted.
func (p *Pool) auditAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, address := range p.waiting.trustedPayers(p.waiting.len()) {
		p.audit(address)
	}
}

// snapshot writes all that a restart should find, a record at a time. What it leaves out may be in a block that
// the chain has not yet saved, and that no other node has. So it ends by syncing the chain.
func (p *Pool) snapshot(write func(*record)) error {
	// Expiries come first, or one would end a transfer that has been taken again since. Any that comes meanwhile is appended.
	p.mu.Lock()
	var expired []savedExpiry
	for id, expiresAtMs := range p.expired.old {
		expired = append(expired, savedExpiry{ID: id, ExpiresAtMs: expiresAtMs, Generation: p.expired.generation - 1})
	}
	for id, expiresAtMs := range p.expired.young {
		expired = append(expired, savedExpiry{ID: id, ExpiresAtMs: expiresAtMs, Generation: p.expired.generation})
	}
	p.mu.Unlock()
	for chunk := range slices.Chunk(expired, recordItemsMax) {
		write(&record{Expired: chunk})
	}

	var r record
	for it := range p.copies(p.firstInTurn(p.config.TransfersMax)) {
		if r.Transfers = append(r.Transfers, savedTransfer{Local: it.local, Transfer: it.transfer}); len(r.Transfers) == recordItemsMax {
			write(&r)
			r.Transfers = r.Transfers[:0]
		}
	}
	if len(r.Transfers) > 0 {
		write(&r)
	}
	return p.syncChain()
}

func (p *Pool) syncChain() error {
	if p.config.SyncChain == nil {
		return nil
	}
	return p.config.SyncChain()
}
