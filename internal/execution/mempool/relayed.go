package mempool

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/platform/spare"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// AddRemote takes transfers from a peer, and says of each why it was not taken; nil marks those that are new, and
// worth passing on. Calls run side by side, since they hold the lock neither while they read nor while they verify.
func (p *Pool) AddRemote(transfers []ledger.Transfer) []error {
	errs := make([]error, 0, len(transfers))
	for some := range slices.Chunk(transfers, lockedAtOnce) {
		items := spareItems.Take(len(some))
		p.screenRelayed(*items, some)
		p.judge(*items)
		for i := range *items {
			errs = append(errs, (*items)[i].err)
		}
		spareItems.Return(items)
	}
	return errs
}

// A batch's lists and tables are used again. Its items are copied into the queues, which never point to one.
var (
	spareItems    spare.Lists[item]
	spareHoldings spare.Lists[cell[holding]]
	spareMarks    spare.Lists[cell[bool]]
)

func (p *Pool) screenRelayed(items []item, transfers []ledger.Transfer) {
	nowMs := p.config.Clock.NowMs()
	for i := range items {
		e, t := &items[i], &transfers[i]
		e.id, e.transfer = t.ID(p.config.ChainID), *t
		if err := t.Check(); err != nil {
			e.err = fmt.Errorf("%w: %w", ErrInvalid, err)
		} else if e.err = p.screen(t, nowMs, peerClockSlackMs); errors.Is(e.err, ErrPastExpiry) {
			e.err = errLongExpired
		} else if e.err == nil && !worthRelaying(t.ExpiresAtMs, nowMs) {
			e.err = ErrExpiring
		}
	}
}

func (p *Pool) judge(items []item) {
	p.mu.Lock()
	fresh := p.claim(items)
	funded, refused := p.checkFunds(fresh)
	if p.mu.Unlock(); len(fresh) == 0 {
		return
	}
	if !p.verifyAndAdmit(funded) {
		p.verifyAndAdmit(refused) // A forgery may have been counted against their payers' money.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range fresh {
		key := p.waiting.key(e.id)
		// This serves [Pool.Needless]. An included transfer may have emptied its payer's account, and so be refused as
		// unfunded. No signature need have been checked, since the id covers the expiry.
		if p.checking.delete(key); errors.Is(e.err, errLongIncluded) || errors.Is(e.err, ErrUnfunded) {
			p.refused.put(key, e.transfer.ExpiresAtMs)
		}
	}
}

// claim returns the transfers that the caller should verify. Copies from several peers arrive together, so those being
// verified count as known; but only with the same signature, or a forged copy sent first would shut out the real one.
func (p *Pool) claim(items []item) []*item {
	fresh := make([]*item, 0, len(items))
	for i := range items {
		p.warm(i, len(items), func(i int) (*wire.Hash, *ledger.Transfer) { return &items[i].id, &items[i].transfer })
		e := &items[i]
		if e.err != nil {
			continue
		}
		key, fingerprint := p.waiting.key(e.id), p.fingerprint(&e.transfer.Signature)
		if other, busy := p.checking.get(key); p.has(e.id) || busy && other == fingerprint {
			e.err = ErrKnown
		} else if p.outbid(&e.transfer, bucketOf(e.transfer.Bid())) {
			e.err = ErrOutbid
		} else {
			p.checking.put(key, fingerprint)
			fresh = append(fresh, e)
		}
	}
	return fresh
}

// checkFunds refuses, before their signatures are checked, the transfers that [Pool.admit] would refuse for their
// payers' balances. That costs a few hashes each, so no peer has to be silenced for sending many. A payer who is
// short of money has its balance read only once for each head.
func (p *Pool) checkFunds(fresh []*item) (funded, refused []*item) {
	p.readPayers(fresh, func(e *item) bool { return !p.funds.wasShort(e.transfer.Payer) })
	funded = make([]*item, 0, len(fresh))
	cells := spareHoldings.Take(2 * len(fresh))
	defer spareHoldings.Return(cells)
	earlier := table[holding]{cells: *cells} // What each payer has among the funded.
	for _, e := range fresh {
		t, payer := &e.transfer, p.funds.key(e.transfer.Payer)
		before := earlier.at(payer)
		judge := func(balance ledger.Amount) (in bucket, covered bool) {
			balance -= min(balance, before.fees)
			return p.waiting.bucketFor(t, balance-min(balance, before.amounts)), p.covers(balance, t)
		}
		unfunded := ErrUnfunded
		in, covered := judge(p.funds.floor(t.Payer))
		if (!covered || in < bucketOf(t.Bid())) && !p.funds.wasShort(t.Payer) {
			balance := p.balanceFor(e)
			if in, covered = judge(balance); !covered || in < bucketOf(t.Bid()) {
				p.funds.noteShort(t.Payer)
			}
			if balance < t.Fee {
				unfunded = errNoMoney
			}
		}
		switch {
		case !covered:
			e.err, refused = unfunded, append(refused, e)
		case p.outbid(t, in):
			e.err, refused = ErrOutbid, append(refused, e)
		default:
			if before.fees += t.Fee; in > p.waiting.lowest {
				before.amounts += sizeOf(t).amount
			}
			earlier.put(payer, before)
			funded = append(funded, e)
		}
	}
	return funded, refused
}

// verifyAndAdmit reports whether all were rightly signed.
func (p *Pool) verifyAndAdmit(items []*item) bool {
	var batch ledger.SignatureBatch
	for _, e := range items {
		batch.Add(&e.transfer, e.id)
	}
	allGood, good := batch.Verify()
	for i, e := range items {
		if e.err = nil; !allGood && !good[i] {
			e.err = errBadSignature
		}
	}
	p.admit(slices.DeleteFunc(items, func(e *item) bool { return e.err != nil }))
	return allGood
}
