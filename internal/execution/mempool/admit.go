package mempool

import (
	"cmp"
	"errors"
	"fmt"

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
	ErrFull     = errors.New("the pool is full")
)

// ErrOutbid is an [ErrFull] that was found before any work was done. See [Pool.Outbid].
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
	var batch ledger.SignatureBatch
	var unverified []int
	for i, t := range transfers {
		if err := t.Check(); err != nil {
			errs[i] = fmt.Errorf("%w: %w", ErrInvalid, err)
			continue
		}
		checked[i] = &Checked{id: t.ID(p.config.ChainID), transfer: *t}
		if !p.Verified(checked[i].id, &t.Signature) {
			batch.Add(t, checked[i].id)
			unverified = append(unverified, i)
		}
	}
	if len(unverified) == 0 {
		return checked, errs
	}
	allGood, good := batch.Verify()
	for n, i := range unverified {
		if !allGood && !good[n] {
			checked[i], errs[i] = nil, errBadSignature
		}
	}
	return checked, errs
}

// SubmitAll takes transfers from a client, with one write to the journal, and makes this node answerable for
// spreading them. One that is already waiting or included is no error.
func (p *Pool) SubmitAll(all []*Checked) []error {
	nowMs, errs, taken := p.config.Clock.NowMs(), make([]error, len(all)), make([]savedTransfer, 0, len(all))
	for i, c := range all {
		known := p.adopt(c.id)
		if !known {
			if errs[i] = p.screen(&c.transfer, nowMs, 0); errs[i] == nil {
				errs[i] = p.admit(&item{id: c.id, transfer: c.transfer, schedule: schedule{local: true}})
			}
		}
		if known || errors.Is(errs[i], ErrKnown) {
			p.NoteResent(c)
		}
		// A known one is written too, since whoever brought it first may not have got this far.
		if errs[i] == nil || errors.Is(errs[i], ErrKnown) {
			errs[i], taken = nil, append(taken, savedTransfer{Local: true, Transfer: c.transfer})
		}
	}
	p.saveTaken(taken)
	for i, failure := 0, p.journal.failure(); i < len(errs); i++ {
		errs[i] = cmp.Or(errs[i], failure)
	}
	return errs
}

// NoteResent is for a client's transfer that is not submitted, since a block has it.
func (p *Pool) NoteResent(c *Checked) {
	if p.config.Resent != nil {
		p.config.Resent(c.id, &c.transfer)
	}
}

// adopt reports whether the pool knows the transfer. A relayed one counts as local from now on:
// a client that sends it again may have lost its first node.
func (p *Pool) adopt(id wire.Hash) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, e := p.waiting.find(id); e != nil && !e.local {
		e.local, e.offers = true, 0
		e.scheduleOffer(p.uptimeMs())
	}
	return p.has(id)
}

// AddRemote takes transfers from a peer, and says of each why it was not taken; nil marks those
// that are new, and worth passing on.
func (p *Pool) AddRemote(transfers []ledger.Transfer) []error {
	nowMs := p.config.Clock.NowMs()
	errs := make([]error, len(transfers))
	ids := make([]wire.Hash, len(transfers))
	for i := range transfers {
		ids[i] = transfers[i].ID(p.config.ChainID)
		if err := transfers[i].Check(); err != nil {
			errs[i] = fmt.Errorf("%w: %w", ErrInvalid, err)
		} else {
			errs[i] = p.screen(&transfers[i], nowMs, peerClockSlackMs)
		}
		if errors.Is(errs[i], ErrPastExpiry) {
			errs[i] = errLongExpired
		} else if errs[i] == nil && !worthRelaying(transfers[i].ExpiresAtMs, nowMs) {
			errs[i] = ErrExpiring
		}
	}
	fresh := p.claim(transfers, ids, errs)
	if len(fresh) == 0 {
		return errs
	}
	defer p.release(ids, fresh)
	defer p.noteRefused(transfers, ids, errs)
	funded, refused := p.checkFunds(transfers, fresh, errs)
	if !p.verifyAndAdmit(transfers, ids, funded, errs) {
		p.verifyAndAdmit(transfers, ids, refused, errs) // A forgery may have been counted against their payers' money.
	}
	return errs
}

// noteRefused serves [Pool.Needless]. An included transfer may have emptied its payer's account, and so be refused as unfunded.
// No signature need have been checked, since the id covers the expiry.
func (p *Pool) noteRefused(transfers []ledger.Transfer, ids []wire.Hash, errs []error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, err := range errs {
		if errors.Is(err, errLongIncluded) || errors.Is(err, ErrUnfunded) {
			p.refused.put(p.waiting.key(ids[i]), transfers[i].ExpiresAtMs)
		}
	}
}

// checkFunds refuses, before their signatures are checked, the transfers that [Pool.admit] would refuse for their
// payers' balances. That costs a few hashes each, so no peer has to be silenced for sending many. A payer who is
// short of money has its balance read only once for each head.
func (p *Pool) checkFunds(transfers []ledger.Transfer, fresh []int, errs []error) (funded, refused []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	earlier := make(map[ledger.Address]holding, len(fresh)) // What each payer has among the funded.
	for _, i := range fresh {
		t, before := &transfers[i], earlier[transfers[i].Payer]
		judge := func(balance ledger.Amount) (in bucket, covered bool) {
			balance -= min(balance, before.fees)
			return p.waiting.bucketFor(t, balance-min(balance, before.amounts)), p.covers(balance, t)
		}
		unfunded := ErrUnfunded
		in, covered := judge(p.funds.floor(t.Payer))
		if (!covered || in < bucketOf(t.Fee)) && !p.funds.wasShort(t.Payer) {
			balance := p.readBalance(t.Payer)
			if in, covered = judge(balance); !covered || in < bucketOf(t.Fee) {
				p.funds.noteShort(t.Payer)
			}
			if balance < t.Fee {
				unfunded = errNoMoney
			}
		}
		switch {
		case !covered:
			errs[i], refused = unfunded, append(refused, i)
		case p.outbid(t, in):
			errs[i], refused = ErrOutbid, append(refused, i)
		default:
			if before.fees += t.Fee; in > p.waiting.lowest {
				before.amounts += t.Amount
			}
			earlier[t.Payer], funded = before, append(funded, i)
		}
	}
	return funded, refused
}

// verifyAndAdmit judges the transfers that have those indexes, and reports whether all were rightly signed.
func (p *Pool) verifyAndAdmit(transfers []ledger.Transfer, ids []wire.Hash, fresh []int, errs []error) bool {
	if len(fresh) == 0 {
		return true
	}
	var batch ledger.SignatureBatch
	for _, i := range fresh {
		batch.Add(&transfers[i], ids[i])
	}
	allGood, good := batch.Verify()
	taken := make([]savedTransfer, 0, len(fresh))
	for n, i := range fresh {
		if !allGood && !good[n] {
			errs[i] = errBadSignature
		} else if errs[i] = p.admit(&item{id: ids[i], transfer: transfers[i]}); errs[i] == nil {
			taken = append(taken, savedTransfer{Transfer: transfers[i]})
		}
	}
	p.saveTaken(taken)
	return allGood
}

// claim returns the indexes of the transfers that the caller should verify. Copies from several
// peers arrive together, so those being verified count as known; but only with the same signature,
// or a forged copy sent first would shut out the real one.
func (p *Pool) claim(transfers []ledger.Transfer, ids []wire.Hash, errs []error) (fresh []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, id := range ids {
		if errs[i] != nil {
			continue
		}
		fingerprint := p.fingerprint(&transfers[i].Signature)
		if other, busy := p.checking[id]; p.has(id) || (busy && other == fingerprint) {
			errs[i] = ErrKnown
			continue
		} else if p.outbid(&transfers[i], bucketOf(transfers[i].Fee)) {
			errs[i] = ErrOutbid
			continue
		}
		p.checking[id] = fingerprint
		fresh = append(fresh, i)
	}
	return fresh
}

func (p *Pool) release(ids []wire.Hash, claimed []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, i := range claimed {
		delete(p.checking, ids[i])
	}
}

// screen applies the rules that cost nothing. There is no slack for an expiry that is too far: until a block
// may include a transfer its payer risks nothing, so it could outbid everyone and then move its money away.
func (p *Pool) screen(t *ledger.Transfer, nowMs, slackMs uint64) error {
	switch {
	case t.ExpiresAtMs > nowMs+ledger.LifetimeMaxMs:
		return ErrExpiryTooFar
	case t.ExpiresAtMs+slackMs < nowMs:
		return ErrPastExpiry
	case t.Fee < p.MinFee():
		return ErrFeeTooLow
	}
	return nil
}

// admit applies the rules that need the ledger, and inserts e. The head may move between the reads
// and the lock; p.included then stops a transfer that it took from entering behind it.
func (p *Pool) admit(e *item) error {
	if p.ledger.Includes(e.id, e.transfer.ExpiresAtMs) {
		if p.Has(e.id) {
			return ErrKnown // Its block came while its signature was being checked.
		}
		return errLongIncluded
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.auditNextVictims() {
		return ErrFull
	}
	balance := p.funds.floor(e.transfer.Payer)
	if !p.covers(balance, &e.transfer) || p.waiting.bucketFor(&e.transfer, balance) < bucketOf(e.transfer.Fee) {
		balance = p.readBalance(e.transfer.Payer)
	}
	if p.has(e.id) {
		return ErrKnown
	}
	if e.transfer.ExpiresAtMs < p.passedMs() {
		return ErrPastExpiry
	}
	if !p.covers(balance, &e.transfer) {
		return ErrUnfunded
	}
	e.scheduleOffer(p.uptimeMs())
	nowMs := p.config.Clock.NowMs()
	fleeting := e.local && e.transfer.ExpiresAtMs < nowMs+bidLifeMinMs
	if e.bucket = p.waiting.bucketFor(&e.transfer, balance); fleeting {
		e.bucket = p.waiting.lowest
	}
	if fleeting && p.fullOfTrusted() || e.local && p.paced(e.transfer.Payer, e.bucket) {
		return ErrFull
	}
	if err := p.insert(e); err != nil {
		return err
	}
	if p.waiting.doubts(e.transfer.Payer) && p.waiting.held(e.transfer.Payer).backedBy(balance) {
		p.waiting.requeue(e.transfer.Payer, false)
	}
	if e.local && worthRelaying(e.transfer.ExpiresAtMs, nowMs) {
		p.offer(&e.transfer)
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

// covers counts the fees already promised, so that each place in the pool costs its holder a fee.
func (p *Pool) covers(balance ledger.Amount, t *ledger.Transfer) bool {
	fees, fits := p.waiting.held(t.Payer).fees.Add(t.Fee)
	return fits && fees <= balance
}

// readBalance lets go of the lock while it reads. If the head moves meanwhile it reads again, since that block may
// have emptied the account, and the old balance would then vouch for fees that will never be paid.
func (p *Pool) readBalance(address ledger.Address) ledger.Amount {
	for {
		move := p.funds.moves
		p.mu.Unlock()
		balance := p.ledger.TipBalance(address)
		if p.mu.Lock(); move == p.funds.moves {
			p.funds.learn(address, balance)
			return balance
		}
	}
}
