package mempool

import (
	"iter"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// HeadMoved follows the head chain: its transfers leave, and those of the blocks that left it
// return. Removed blocks come highest first. A long reorganisation may come in pieces, as long as all removals come first.
func (p *Pool) HeadMoved(removed, added []blocktree.Contents) {
	var orphans []*item
	for _, contents := range slices.Backward(removed) {
		for i, id := range contents.IDs {
			orphans = append(orphans, &item{id: id, transfer: contents.Block.Body.Transfers[i]})
		}
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	p.funds.moved(len(removed) > 0, added)
	if len(orphans) >= p.config.TransfersMax {
		p.undoneFrom = 0 // A snapshot names no more than that.
	} else if len(removed) > 0 {
		p.undoneFrom = min(p.undoneFrom, removed[len(removed)-1].Block.Header.Height)
	}
	for _, e := range orphans {
		p.included.delete(p.waiting.key(e.id))
		if i, c := p.kept.find(e.id); c != nil {
			c.offers, c.cameAfter = 0, p.waiting.blocks
			p.kept.setMined(c, false)
			p.kept.sleep(i, orphanOfferUpkeeps)
		}
	}
	for _, contents := range added {
		p.include(contents.Block, contents.IDs)
	}
	p.takeBack(orphans)
	for _, contents := range removed {
		p.doubtPayees(contents.Block)
	}
}

// HeadJumped takes up the rules and the time of a snapshot, and forgets the balances from before it. The chain cannot
// say which transfers it holds until it has backfilled, so [Pool.dropSkipped] waits for the next block.
func (p *Pool) HeadJumped(head *ledger.Header) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.followVersion(head.Version)
	p.headTimeMs = head.TimeMs
	p.funds.moved(true, nil)
}

// doubtPayees doubts all whom an orphaned block may have given their money, until the next audit has read their balances.
func (p *Pool) doubtPayees(orphan *ledger.Block) {
	for payee := range payeesOf(orphan) {
		if p.waiting.holdsFor(payee) && !p.waiting.doubts(payee) {
			p.waiting.doubtAfresh(payee)
		}
	}
}

// recheckPayees has the next audit begin with the doubted payers whom a block may have given their money.
func (p *Pool) recheckPayees(block *ledger.Block) {
	if p.waiting.doubted.first == 0 {
		return
	}
	moved := map[ledger.Address]bool{} // Each only once, since it may have hundreds of lanes.
	for payee := range payeesOf(block) {
		if p.waiting.doubts(payee) && !moved[payee] {
			moved[payee] = true
			p.waiting.doubtAfresh(payee)
		}
	}
}

func payeesOf(block *ledger.Block) iter.Seq[ledger.Address] {
	return func(yield func(ledger.Address) bool) {
		for i := range block.Body.Transfers {
			t := &block.Body.Transfers[i]
			if t.Bundle == nil && !yield(t.Payee) || t.Bundle != nil && slices.ContainsFunc(t.AppendParties(nil), func(a ledger.Address) bool { return !yield(a) }) {
				return
			}
		}
		for _, withdrawal := range block.Body.Withdrawals {
			if !yield(withdrawal.Payee) {
				return
			}
		}
		yield(block.Header.FeeAccount)
	}
}

func (p *Pool) include(block *ledger.Block, ids []wire.Hash) {
	p.followVersion(block.Header.Version)
	endsStall := p.waiting.credible == buckets-1
	// Mined blocks come by chance, so a full one shows no overload.
	p.throttle.Block(p.uptime(), block.Body.Weight(), block.Header.Kind == ledger.KindStaked && isFull(block))
	p.skipped, p.headHeight = p.skipped || block.Header.Height > p.headHeight+1, block.Header.Height
	p.headTimeMs, p.blockSizes[block.Header.Height%soonBlocks] = block.Header.TimeMs, block.Body.Weight()
	p.blockPrices[block.Header.Height%soonBlocks] = p.priceOf(block, ids)
	p.roomFrom[block.Header.Height%soonBlocks] = roomFrom(block)
	p.waiting.blocks++
	if p.setCredible(); endsStall {
		p.suggestLocked() // Any bid was credible until now.
	}
	for i, id := range ids {
		p.letOthersIn(i)
		p.warm(i, len(ids), func(i int) (*wire.Hash, *ledger.Transfer) { return &ids[i], &block.Body.Transfers[i] })
		p.included.put(p.waiting.key(id), p.fingerprint(&block.Body.Transfers[i].Signature))
		p.funds.spend(block, i)
		offered := false
		if at, e := p.waiting.find(id); e != nil {
			offered = e.offers > 0
			p.waiting.remove(at)
		}
		if at, c := p.kept.find(id); c != nil {
			offered = c.listedIn != 0 && !c.mined
			p.kept.finalAt = p.kept.upkeeps // Its block may have become final before the pool was shown it.
			if p.kept.setMined(c, true); c.sleepsIn == isDue && !p.shadowed {
				p.kept.sleep(at, firstOfferUpkeeps)
			}
		}
		if offered {
			p.earnOffers()
		}
	}
	p.noteClog(p.blockPrices[block.Header.Height%soonBlocks])
	// Each payer goes to the back of the line, in the order of its last transfer. That is done only once for each,
	// since it may have hundreds of lanes.
	var payers []ledger.Address
	listed := map[ledger.Address]bool{}
	for i := len(ids) - 1; i >= 0; i-- {
		p.letOthersIn(i)
		for payer := range debitsIn(block, i) {
			if p.waiting.holdsFor(payer) && !listed[payer] {
				payers, listed[payer] = append(payers, payer), true
			}
		}
	}
	for _, payer := range slices.Backward(payers) {
		if p.mayBeDrained(payer) {
			p.waiting.doubtAfresh(payer)
		} else {
			p.waiting.requeue(payer, false)
		}
	}
	p.recheckPayees(block)
	// A node that has just caught up must not suggest, until the next upkeep, what its blocks have shown to be no backlog.
	if p.suggested.Load() != 0 && p.backlog() <= soonTransfersMin && !p.throttle.Limits() {
		p.suggestLocked()
	}
}

// letOthersIn lets go of the lock now and then, since a full block takes some 80 ms and a builder may be waiting.
// It does not yield the processor, or on one core the block would queue behind all other work each time.
// A balance that is read meanwhile may have the rest of the block taken off it again, so it counts as read before a move.
func (p *Pool) letOthersIn(step int) {
	if step%lockedAtOnce == lockedAtOnce-1 {
		p.mu.Unlock()
		p.mu.Lock()
		p.funds.moved(false, nil)
	}
}

// mayBeDrained reports whether a payer who has just spent may lack the money for what it still has waiting.
// If its balance has been forgotten, that is supposed only of one who is ahead of others by its fee.
func (p *Pool) mayBeDrained(payer ledger.Address) bool {
	held := p.waiting.held(payer)
	if p.funds.knows(payer) {
		return !held.backedBy(p.funds.floor(payer))
	}
	return held.amounts > 0 || p.waiting.doubts(payer)
}

// takeBack asks for no funds: what paid for an orphan may be an orphan too, and on its way back.
// But the money may also exist only on the fork that was left, so a payer who had nothing else waiting is
// doubted until its balance has been read, and displaces only the doubted.
// One that finds no place waits on the shelf.
func (p *Pool) takeBack(orphans []*item) {
	passedMs := p.passedMs()
	for _, e := range orphans {
		newcomer := p.waiting.held(e.transfer.Payer).count == 0
		if e.transfer.ExpiresAtMs < passedMs {
			p.expire(e.id, e.transfer.ExpiresAtMs)
		} else if !p.has(e.id) && (!newcomer || !p.fullOfTrusted()) {
			p.placeOrphan(e, newcomer)
		}
	}
}

// placeOrphan takes a transfer whose payer's balance has not been read. So its fee displaces nobody,
// and puts it ahead of others only once the next audit has found the money.
func (p *Pool) placeOrphan(e *item, doubted bool) {
	e.scheduleOrphanOffer(p.uptimeMs())
	if e.bucket = p.waiting.lowest; !p.full() {
		e.bucket = p.waiting.bucketFor(&e.transfer, math.MaxUint64)
	}
	if p.insert(e) == nil && (doubted || e.bucket > p.waiting.lowest) {
		p.waiting.doubtAfresh(e.transfer.Payer)
	}
}
