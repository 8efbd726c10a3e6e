package mempool

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// peerClockSlackMs is how long after its expiry a transfer may come from a peer, who may have a slow clock.
const peerClockSlackMs = 30_000

// relayLifeMinMs is the life that a transfer must have left to travel between nodes: two slots, and a
// second for the way. One that expires before a block can take it would cost every node, and pay nothing.
const relayLifeMinMs = 5000

// bidLifeMinMs is the life that a client's transfer must have left to go ahead of another, or displace one. One that
// never reaches a proposer costs nothing, whatever it bids. This leaves it as long again to get there.
const bidLifeMinMs = 2 * relayLifeMinMs

func worthRelaying(expiresAtMs, nowMs uint64) bool { return expiresAtMs >= nowMs+relayLifeMinMs }

// Why a transfer was not taken.
var (
	// ErrInvalid wraps one of package ledger's errors. No honest peer relays such a transfer.
	ErrInvalid      = errors.New("invalid transfer")
	ErrKnown        = errors.New("the transfer is already waiting or included")
	ErrFeeTooLow    = errors.New("the fee is below the minimum")
	ErrPastExpiry   = errors.New("the expiry has passed")
	ErrExpiryTooFar = errors.New("the expiry is more than an hour away")
	ErrUnfunded     = errors.New("the payer cannot cover the fee")
	// ErrExpiring is only for a transfer from a peer, who is not to blame: it may have had enough life there.
	ErrExpiring = errors.New("the transfer is too near its expiry to be passed on")
	// ErrTooNew is not held against a peer, who may be a block ahead.
	ErrTooNew = errors.New("the rules of this chain do not carry such a bundle yet")
	ErrFull   = errors.New("the pool is full")
)

// ErrOutbid is an [ErrFull] that was found before any work was done. See [Pool.OutbidAll].
var ErrOutbid = fmt.Errorf("%w of transfers that go before this one", ErrFull)

// ErrWasted marks the refusals that may be held against a peer. All others can befall honest ones in any number:
// a payer need only give each node other transfers, or other signatures, or spend its money while they travel.
var ErrWasted = errors.New("an honest peer seldom sends such a transfer")

var (
	errBadSignature = fmt.Errorf("%w: %w", ErrInvalid, ledger.ErrBadSignature)
	errLongExpired  = fmt.Errorf("%w: %w", ErrPastExpiry, ErrWasted)
	errLongIncluded = fmt.Errorf("%w: %w", ErrKnown, ErrWasted)
	errNoMoney      = fmt.Errorf("%w: %w", ErrUnfunded, ErrWasted)
)

// Checked is a transfer that is well formed and rightly signed. Only [Pool.CheckAll] makes one.
type Checked struct {
	id       wire.Hash
	transfer ledger.Transfer
}

// ID is the transfer's id.
func (c *Checked) ID() wire.Hash { return c.id }

// CheckAll applies the rules that hold everywhere and for ever. Its errors wrap [ErrInvalid].
// It verifies the signatures as one batch, at about half the cost.
func (p *Pool) CheckAll(transfers []*ledger.Transfer) ([]*Checked, []error) {
	checked, errs := make([]*Checked, len(transfers)), make([]error, len(transfers))
	for i, t := range transfers {
		if err := t.Check(); err != nil {
			errs[i] = fmt.Errorf("%w: %w", ErrInvalid, err)
		} else {
			checked[i] = &Checked{id: t.ID(p.config.ChainID), transfer: *t}
		}
	}
	var unverified []int
	p.mu.Lock()
	for i, c := range checked {
		if c != nil && !p.verified(c.id, &c.transfer.Signature) {
			unverified = append(unverified, i)
		}
	}
	p.mu.Unlock()
	var batch ledger.SignatureBatch
	for _, i := range unverified {
		batch.Add(transfers[i], checked[i].id)
	}
	allGood, good := batch.Verify()
	for n, i := range unverified {
		if !allGood && !good[n] {
			checked[i], errs[i] = nil, errBadSignature
		}
	}
	return checked, errs
}

// SubmitAll takes transfers from a client in that subnet, sends them to peers, and keeps them until they are final or have
// expired. One that is already waiting or included is no error, and is kept too: its client may have lost its first node.
// It never waits for the disk, so call [Pool.Sync] before answering.
func (p *Pool) SubmitAll(subnet uint64, all []*Checked) []error {
	memory := spareItems.Take(len(all))
	defer spareItems.Return(memory)
	nowMs, items, errs := p.config.Clock.NowMs(), *memory, make([]error, len(all))
	fresh := make([]*item, 0, len(all))
	p.mu.Lock()
	for i, c := range all {
		if !p.keeps(c.id) {
			items[i].id, items[i].transfer, fresh = c.id, c.transfer, append(fresh, &items[i])
		}
	}
	p.mu.Unlock()
	for _, e := range fresh {
		e.own = &keptRow{e.id, subnet, e.transfer}
		e.encoded, e.err = wire.MustMarshal(e.own), p.screen(&e.transfer, nowMs, 0)
	}
	for some := range slices.Chunk(fresh, lockedAtOnce) {
		p.admit(some)
	}
	for i := range items {
		errs[i] = items[i].err
	}
	return errs
}

// Keep treats a waiting transfer as if a client in that subnet had submitted it, since that client is to be told that
// it is pending. Call [Pool.Sync] before answering.
func (p *Pool) Keep(subnet uint64, id wire.Hash) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, e := p.waiting.find(id)
	if e == nil || p.keeps(id) {
		return nil
	}
	own := &keptRow{id, subnet, p.waiting.item(e).transfer}
	return p.adopt(&item{id: id, transfer: own.Transfer, own: own, encoded: wire.MustMarshal(own)})
}

// adopt keeps a client's transfer that came first from a peer, or in a block.
func (p *Pool) adopt(e *item) error {
	if e.bucket = bucketOf(e.transfer.Bid()); p.keeps(e.id) {
		return nil
	} else if !p.mayKeep(e) {
		return ErrFull
	}
	p.charge(e.own, e.encoded, firstOfferUpkeeps)
	return nil
}

func (p *Pool) mayKeep(e *item) bool {
	return p.kept.byID.at(p.kept.key(e.id)) == 0 && p.kept.hasRoom(e.transfer.Payer, e.own.Subnet, p.outbids(e.bucket))
}

// screen applies the rules that cost nothing. There is no slack for an expiry that is too far: until a block
// may include a transfer its payer risks nothing, so it could outbid everyone and then move its money away.
func (p *Pool) screen(t *ledger.Transfer, nowMs, slackMs uint64) error {
	switch {
	case t.ExpiresAtMs > nowMs+ledger.LifetimeMaxMs:
		return ErrExpiryTooFar
	case t.ExpiresAtMs+slackMs < nowMs:
		return ErrPastExpiry
	case !p.version().Carries(t):
		return ErrTooNew
	case t.Bid() < p.MinFee():
		return ErrFeeTooLow
	}
	return nil
}

// admit applies the rules that need the ledger, and gives each item a place or an error. It reads the ledger for all of them
// together. The head may move between the reads and the lock; p.included then stops a transfer that it took from entering behind it.
func (p *Pool) admit(items []*item) {
	if len(items) == 0 {
		return
	}
	found := p.ledger.Inclusions(len(items), func(i int) (wire.Hash, uint64) { return items[i].id, items[i].transfer.ExpiresAtMs })
	for i, e := range items {
		if found[i].Height > 0 {
			e.err = errLongIncluded
		}
	}
	p.mu.Lock()
	p.readPayers(items, func(e *item) bool { return !p.has(e.id) })
	nowMs, uptimeMs := p.config.Clock.NowMs(), p.uptimeMs()
	for _, e := range items {
		if p.has(e.id) {
			e.err = ErrKnown
		} else if e.err == nil {
			e.err = p.place(e, nowMs, uptimeMs)
		}
		if e.own != nil && errors.Is(e.err, ErrKnown) {
			e.err = p.adopt(e)
		}
	}
	p.bytes.Store(int64(p.usedBytes()))
	p.mu.Unlock()
}

// place lets go of the lock only for the few reads that [Pool.readPayers] could not foresee.
func (p *Pool) place(e *item, nowMs, uptimeMs uint64) error {
	t := &e.transfer
	if !p.auditNextVictims() {
		return ErrFull
	}
	balance := p.funds.floor(t.Payer)
	if !p.backs(balance, t) {
		balance = p.balanceFor(e)
	}
	switch {
	case p.has(e.id) || e.own != nil && p.keeps(e.id):
		return ErrKnown
	case t.ExpiresAtMs < nowMs && t.ExpiresAtMs < p.passedMs():
		return ErrPastExpiry
	case !p.covers(balance, t):
		return ErrUnfunded
	}
	if e.scheduleOffer(uptimeMs); e.orphaned {
		e.scheduleOrphanOffer(uptimeMs)
	}
	fleeting := e.own != nil && t.ExpiresAtMs < nowMs+bidLifeMinMs
	if e.bucket = p.waiting.bucketFor(t, balance); fleeting {
		e.bucket = p.waiting.lowest
	}
	if (fleeting || e.yields) && p.fullOfTrusted() || e.own != nil && (p.refuses(t, e.bucket) || !p.mayKeep(e)) {
		return ErrFull
	}
	if err := p.insert(e); err != nil {
		return err
	}
	if p.waiting.doubts(t.Payer) && p.waiting.held(t.Payer).backedBy(balance) {
		p.waiting.requeue(t.Payer, false)
	}
	if p.throttle.Arrived(t.Weight(), e.bucket > p.leastPrice()); e.own != nil {
		p.throttle.Took(t.Weight())
		if p.charge(e.own, e.encoded, firstOfferUpkeeps); worthRelaying(t.ExpiresAtMs, nowMs) {
			p.offer(t)
		}
	}
	return nil
}

// auditNextVictims reads the balance of a doubted payer before a newcomer takes its place, since whoever can have a block
// orphaned can have anyone doubted. It lets go of the lock, and reports false if many in a row had their money.
func (p *Pool) auditNextVictims() bool {
	for range auditsMin {
		if !p.full() || p.waiting.doubted.last == 0 {
			return true
		}
		address := p.waiting.lanes.at(p.waiting.doubted.last).address
		// It may have been short only of a transfer that a peer made up in its name.
		if p.funds.wasShort(address) && !p.waiting.held(address).backedBy(p.funds.floor(address)) {
			return true
		}
		if balance := p.readBalance(address); !p.waiting.held(address).backedBy(balance) {
			p.funds.noteShort(address)
		} else if p.waiting.doubts(address) {
			p.waiting.requeue(address, false)
		}
	}
	return false
}
