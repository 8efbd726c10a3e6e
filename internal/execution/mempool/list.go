package mempool

import (
	"iter"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/parallel"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// These bound what a reader copies each time that it takes the lock. Each time it may have to wait behind
	// all who admit or remove transfers, and a block waits for it meanwhile.
	copiedAtOnce, copiedAtOnceMax = lockedAtOnce, 16 * lockedAtOnce
	// spreadAfterMs is how long after its arrival here a transfer can be expected in the other mempools.
	spreadAfterMs = 1000
	// hastyMax transfers that pay more than the minimum need not wait for that. So few can be fetched in one question.
	hastyMax = 256
	// pennilessMax candidates may be of payers who were last seen without the fee, in case they have been paid since.
	// Thousands can be left for the price of one, and a builder would read their accounts for every block.
	pennilessMax = 1024
)

// candidatesMax leaves a builder enough to fill a block after passing over as many again.
func (p *Pool) candidatesMax() int { return 2 * p.version().TransfersMax() }

// Candidates yields the transfers that a block of that time may include, best first, so a
// builder may stop anywhere. It must still pass over any that its parent's chain holds or whose
// fee is not covered. The pool is not locked while it yields, and each pointer is good until the next.
//
// Those that have had time to spread come before those that have not, but for [hastyMax]. That matters only
// if a block cannot take both. Otherwise a backlog's blocks would begin with the newest transfers of light payers,
// and a busy node that lacks even one of them needs a round trip to fill the block, in which its backup is made.
func (p *Pool) Candidates(timeMs uint64) iter.Seq2[wire.Hash, *ledger.Transfer] {
	return p.candidates(timeMs, false)
}

// MinersCandidates is [Pool.Candidates] for a work block, which is passed on only once it is whole. Under pressure the relay
// is slow, and one transfer that a peer lacks would hold the block up at each hop. So those that have not spread are left out.
func (p *Pool) MinersCandidates(timeMs uint64) iter.Seq2[wire.Hash, *ledger.Transfer] {
	return p.candidates(timeMs, p.underPressure())
}

func (p *Pool) candidates(timeMs uint64, onlySpread bool) iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
		for it := range p.copies(p.spreadFirst(timeMs, onlySpread)) {
			if it.transfer.LiveAt(timeMs) && !yield(it.id, &it.transfer) {
				return
			}
		}
	}
}

func (p *Pool) spreadFirst(timeMs uint64, onlySpread bool) []slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	uptimeMs, candidatesMax := p.uptimeMs(), p.candidatesMax()
	var spread, fresh []slot
	hasty, penniless := 0, 0
	for i, e := range p.waiting.inTurn() {
		switch trusted := !p.waiting.isDoubted[e.lane]; {
		case len(spread) == candidatesMax:
			return spread
		case !e.liveAt(timeMs):
		case trusted && e.hasSpread(uptimeMs):
			spread = append(spread, i)
		case trusted && hasty < hastyMax && p.waiting.lanes.at(e.lane).bucket > p.waiting.lowest:
			spread, hasty = append(spread, i), hasty+1
		case len(fresh) == candidatesMax, onlySpread && !e.hasSpread(uptimeMs):
		case trusted || !p.funds.lacks(p.waiting.lanes.at(e.lane).address, e.fee):
			fresh = append(fresh, i)
		case penniless < pennilessMax:
			fresh, penniless = append(fresh, i), penniless+1
		}
	}
	return append(spread, fresh[:min(len(fresh), candidatesMax-len(spread))]...)
}

// All yields every waiting transfer, without the lock. Each pointer is good until the next.
func (p *Pool) All() iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
		for it := range p.copies(p.inMemoryOrder()) {
			if !yield(it.id, &it.transfer) {
				return
			}
		}
	}
}

func (p *Pool) firstInTurn(countMax int) []slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	slots := make([]slot, 0, min(p.waiting.len(), countMax))
	for i := range p.waiting.inTurn() {
		if len(slots) == countMax {
			break
		}
		slots = append(slots, i)
	}
	return slots
}

// inMemoryOrder lists every slot, which is several times quicker than in turn.
func (p *Pool) inMemoryOrder() []slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	slots := make([]slot, 0, p.waiting.len())
	for i := range p.waiting.entries.all() {
		slots = append(slots, i)
	}
	return slots
}

// copiedAtOnce is more on a larger machine, which has more to copy, more who want the lock, and more cores to copy with.
func (p *Pool) copiedAtOnce() int { return min(p.scaled(p.scaled(copiedAtOnce)), copiedAtOnceMax) }

// copies yields what the slots hold by now. A transfer that has left since they were listed is
// passed over, and one that has taken its slot stands in for it.
func (p *Pool) copies(slots []slot) iter.Seq[*item] {
	return func(yield func(*item) bool) {
		atOnce := p.copiedAtOnce()
		batch := make([]item, min(len(slots), atOnce))
		for some := range slices.Chunk(slots, atOnce) {
			p.mu.Lock()
			copied := parallel.Map(len(some), func(n int) bool {
				if !p.waiting.entries.holds(some[n]) {
					return false
				}
				batch[n] = p.waiting.item(p.waiting.entries.at(some[n]))
				return true
			})
			p.mu.Unlock()
			for n := range some {
				if copied[n] && !yield(&batch[n]) {
					return
				}
			}
		}
	}
}
