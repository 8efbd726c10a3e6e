package mempool

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A crowd of transfers that have waited long is one of three things, and no node can see what the others hold.
//
//   - A real backlog, which every pool has. Blocks are full.
//   - Bids that every proposer refuses. Blocks have room, and offering them changes nothing.
//   - Transfers that only this node has, after a cut or a reorganisation. Blocks have room, and take what is offered.
//
// Offering the first two quickly would only fill the links, while the third expires unless it is. So a few of
// any crowd are offered every second, and each of those that a block then takes earns more offers. They are
// spent only on transfers that blocks have had room for.

const (
	// reoffersMax bounds the offers of one upkeep, which go to a peer as one list.
	reoffersMax = 1024
	// reoffersMin may always be offered of the local transfers, and as many of the others.
	reoffersMin = 64
	// localReoffersMax takes its place for the local ones while there is no backlog.
	localReoffersMax = 512

	offersPerInclusion = 4
	earnedOffersMax    = offersPerInclusion * reoffersMax
)

// roomFrom returns the lowest bucket from which a block would surely have taken another transfer.
func roomFrom(block *ledger.Block) bucket {
	transfers := block.Body.Transfers
	if len(transfers) == 0 || len(transfers) < pricedTransfersSure && !block.Header.IsFull() {
		return 0
	}
	return leastBucket(transfers) + 1
}

// overdue returns what is due to be offered again.
func (p *Pool) overdue(nowMs uint64) (due []item) {
	p.mu.Lock()
	defer p.mu.Unlock()
	uptimeMs := p.uptimeMs()
	local, others, hadRoom := p.listDue(nowMs, tenthsOf(uptimeMs))
	offer := func(entries []*entry, countMax int) (count int) {
		entries = slices.DeleteFunc(entries, func(e *entry) bool { return e.offerAt > tenthsOf(uptimeMs) })
		for _, e := range firstAndLongestDue(entries, countMax) {
			e.offers = min(e.offers+1, offerDoublingsMax)
			e.scheduleOffer(uptimeMs)
			due, count = append(due, p.waiting.item(e)), count+1
		}
		return count
	}
	if p.backlogged() || p.crowded && !p.stalled() {
		offer(local, reoffersMin)
	} else {
		offer(local, localReoffersMax)
	}
	offer(others, reoffersMin)
	if !p.stalled() {
		p.earnedOffers -= offer(hadRoom, min(p.earnedOffers, reoffersMax-len(due)))
	}
	return due
}

// listDue lists in turn. Where blocks are full it looks only at the front of the line, since nothing behind that
// would be in a block sooner for reaching another pool. A doubted payer's transfers do not count as local.
func (p *Pool) listDue(nowMs uint64, uptime tenths) (local, others, hadRoom []*entry) {
	// All but one of the last blocks had room from here, so no one proposer decides.
	roomFrom := slices.Sorted(slices.Values(p.roomFrom[:]))[soonBlocks-2]
	looks := soonTransfersMin
	for _, e := range p.waiting.inTurn() {
		if !e.liveAt(nowMs) || !worthRelaying(e.expiresAtMs, nowMs) {
			continue
		}
		fits := p.waiting.lanes.at(e.lane).bucket >= roomFrom
		if looks--; looks < 0 && !fits {
			break
		} else if e.offerAt > uptime {
			continue
		}
		if e.local && !p.waiting.isDoubted[e.lane] {
			local = append(local, e)
		} else {
			others = append(others, e)
		}
		if fits && p.earnedOffers > 0 {
			hadRoom = append(hadRoom, e)
		}
	}
	return local, others, hadRoom
}

// firstAndLongestDue takes half from the front, so that no heavy payer delays a light one. The other half are those
// that have been due longest, so that transfers which stay at the front cannot hide those behind. It reuses the slice.
func firstAndLongestDue(entries []*entry, count int) []*entry {
	if len(entries) <= count || count == 0 {
		return entries[:min(count, len(entries))]
	}
	chosen, rest := entries[:count/2], entries[count/2:]
	times := make([]tenths, len(rest))
	for i, e := range rest {
		times[i] = e.offerAt
	}
	slices.Sort(times)
	latest := times[count-len(chosen)-1]
	earlier, _ := slices.BinarySearch(times, latest)
	ties := count - len(chosen) - earlier
	for _, e := range rest {
		if e.offerAt < latest {
			chosen = append(chosen, e)
		} else if e.offerAt == latest && ties > 0 {
			chosen, ties = append(chosen, e), ties-1
		}
	}
	return chosen
}
