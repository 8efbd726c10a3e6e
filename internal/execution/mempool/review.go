package mempool

import (
	"errors"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// review looks at the charges whose sleep is over. Only the upkeep removes any, so their slots stay good without the lock.
func (p *Pool) review() {
	p.mu.Lock()
	woken := p.kept.wake()
	p.mu.Unlock()
	for some := range slices.Chunk(woken, lockedAtOnce) {
		lacking, leavers := p.reviewAll(some)
		p.reenter(lacking)
		p.shelve(leavers)
	}
	for lacking := p.takePlaceless(); len(lacking) > 0; lacking = p.takePlaceless() {
		p.reenter(lacking)
	}
}

// takePlaceless returns copies of as many charges as there are places for, of those that have waited longest for one.
func (p *Pool) takePlaceless() (lacking []charge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	k, room := p.kept, min(p.config.TransfersMax-p.waiting.places()+p.waiting.doubtedCount, lockedAtOnce)
	if p.fullOfTrusted() {
		room = 0
	}
	isStale := func(i slot) bool { return !k.charges.holds(i) || !k.charges.at(i).placeless }
	if len(k.placeless) > 2*k.byID.count {
		k.placeless = slices.DeleteFunc(k.placeless, isStale)
	}
	for ; len(k.placeless) > 0 && len(lacking) < room; k.placeless = k.placeless[1:] {
		if i := k.placeless[0]; !isStale(i) {
			c := k.charges.at(i)
			if c.placeless = false; !c.mined && !p.has(c.id) {
				lacking = append(lacking, *c)
			}
		}
	}
	return lacking
}

// reviewAll returns copies of the restored charges that may displace others for a place, and those that belong
// on the shelf. Only the chain's own word ends a charge before its expiry. That is not asked while it could say nothing new.
func (p *Pool) reviewAll(slots []slot) (lacking []charge, leavers []leaver) {
	finalMs := p.ledger.FinalTimeMs()
	p.mu.Lock()
	defer p.mu.Unlock()
	excess, moves := p.kept.mined()-p.minedMax(), p.funds.moves
	mayBeFinal := p.kept.finalityIsRecent(finalMs)
	asked, copies := make([]slot, 0, len(slots)), make([]expiryRow, 0, len(slots))
	unplaced := excess // So many need their places in the chain, to be shelved.
	for _, i := range slots {
		c := p.kept.charges.at(i)
		if _, e := p.waiting.find(c.id); e == nil && (!c.mined || mayBeFinal || unplaced > 0) {
			if c.offers > 0 || !p.shadowed {
				unplaced--
			}
			asked, copies = append(asked, i), append(copies, expiryRow{c.id, c.expiresAtMs})
		}
	}
	p.mu.Unlock()
	found := p.ledger.Inclusions(len(copies), func(i int) (wire.Hash, uint64) { return copies[i].ID, copies[i].ExpiresAtMs })
	p.mu.Lock()
	nowMs, passedMs := p.config.Clock.NowMs(), p.passedMs()
	endedMs, minedEndedMs := p.endedMs(finalMs)
	for _, i := range slots {
		c, place := p.kept.charges.at(i), query.Inclusion{}
		_, e := p.waiting.find(c.id)
		if len(asked) > 0 && asked[0] == i {
			if place, asked, found = found[0], asked[1:], found[1:]; place.Height > 0 && !place.Final && moves != p.funds.moves {
				p.kept.sleep(i, 1) // Its block may have just been undone. A wrong "no" is put right at the next review.
				continue
			}
			if place.Height > 0 && !place.Final && !c.wasMined { // It was sent again after its block, and may be on the shelf too.
				p.log.set(p.log.shelfKey(place.Height, uint64(place.Index), c.id), nil)
			}
			p.kept.setMined(c, place.Height > 0)
		} else if e != nil {
			p.kept.setMined(c, false)
		}
		if !c.mined && c.expiresAtMs < max(passedMs, endedMs) {
			if _, noted := p.expiredAt(c.id); !noted { // A charge may be reviewed again before it is shelved.
				p.expire(c.id, c.expiresAtMs)
			}
		}
		switch {
		case place.Final || c.expiresAtMs < endedMs || c.mined && c.expiresAtMs < minedEndedMs:
			p.discharge(i)
		case !c.mined && c.expiresAtMs < passedMs || place.Height > 0 && excess > 0 && (c.offers > 0 || !p.shadowed):
			p.kept.sleep(i, firstOfferUpkeeps)
			leavers, excess = append(leavers, leaver{i, c.row, place}), excess-1
		case c.mined && !p.shadowed && mayBeFinal:
			p.kept.sleep(i, firstOfferUpkeeps)
		case c.mined && !p.shadowed:
			p.kept.sleep(i, wheelUpkeeps-1) // There may be an hour's worth, and a reorg wakes those that it concerns.
		default:
			live := c.expiresAtMs >= nowMs // If not, the clock may be wrong.
			if p.kept.sleep(i, firstOfferUpkeeps); live {
				p.kept.makeDue(i)
			}
			if e == nil && !c.mined {
				p.included.delete(p.kept.key(c.id)) // The pool may not have been shown its block being undone.
				c.offers = 0                        // Other pools may have let it go too.
				// If it could displace others each time, this node would renew for nothing the bids that no block takes.
				if c.restored && live {
					lacking = append(lacking, *c)
				} else if !c.placeless {
					c.placeless, p.kept.placeless = true, append(p.kept.placeless, i)
				}
				c.restored = false
			}
		}
	}
	return lacking, leavers
}

// charge keeps a transfer. Its id's key must be free.
func (p *Pool) charge(saved *keptRow, encoded []byte, sleepUpkeeps int) *charge {
	c := p.kept.add(p.log.keep(encoded), saved, p.waiting.lowest, sleepUpkeeps)
	c.cameAfter = p.waiting.blocks
	return c
}

func (p *Pool) discharge(i slot) {
	p.log.set(p.log.key(keptTable, p.kept.charges.at(i).row), nil)
	p.kept.remove(i)
}

func (p *Pool) reenter(lacking []charge) {
	var items []*item
	for i := range lacking {
		if saved := p.log.read(lacking[i].row); saved != nil {
			items = append(items, &item{id: saved.ID, transfer: saved.Transfer, yields: !lacking[i].restored, cameAfter: &lacking[i].cameAfter})
		}
	}
	p.readmit(items)
}

// readmit asks for places as any transfer does. Each takes a free one even without the money, which may be on its way back.
func (p *Pool) readmit(items []*item) {
	p.admit(items)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range items {
		if errors.Is(e.err, ErrUnfunded) && !p.full() && !p.has(e.id) {
			p.placeOrphan(e, true)
		}
	}
}
