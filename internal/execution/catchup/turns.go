package catchup

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// A chain within both of these is short, and is fetched at once, whatever else is going on.
	shortChainBlocks    = blocksMax
	shortChainTransfers = 2 * ledger.TransfersMax
	// betweenRequestsMax is longer than it takes to check an answer of headers.
	betweenRequestsMax = time.Second
	// stalledAfter without a leg of blocks, a fetch no longer holds up any other.
	stalledAfter = 5 * time.Second
	// sharedFor is how long a short fetch leaves the blocks that it shares to one that began before it.
	sharedFor = 2 * time.Second
	// longFetchesMax bounds memory, since a fetch that has stalled may hold a pipeline of legs.
	longFetchesMax = 3
)

// A turn is what a pursuit may do now.
type turn int

const (
	proceed turn = iota
	wait
	giveUp
)

// A bid is one pursuit's case for the node's line. It is first a walk of headers, and then, once
// chain is set, a fetch of blocks.
type bid struct {
	// work is what fork choice would count: a claim during the walk, and proved after it.
	work ledger.Work

	longWalk bool
	hashes   float64       // The work that the walk's headers have shown.
	waited   time.Duration // For the answers that have come.
	askedAt  time.Time     // Of the request that is out, or zero.
	heardAt  time.Time     // Of the last answer.

	chain    *headers.Chain
	gainedAt time.Time // When the fetch last began or brought a leg. Zero until it has its turn.
}

// pace is the work proved for each second of waiting. It falls for as long as an answer is withheld.
func (b *bid) pace(now time.Time) float64 {
	waited := b.waited + time.Millisecond
	if !b.askedAt.IsZero() {
		waited += now.Sub(b.askedAt)
	}
	return b.hashes / waited.Seconds()
}

// walking is false of a walk that is waiting its turn, which must not hold up any other.
func (b *bid) walking(now time.Time) bool {
	return b.longWalk && b.chain == nil && (!b.askedAt.IsZero() || now.Sub(b.heardAt) < betweenRequestsMax)
}

func (b *bid) longFetch() bool {
	return b.chain != nil && (b.chain.Blocks() > shortChainBlocks || b.chain.Transfers() > shortChainTransfers)
}

func (b *bid) begun() bool { return !b.gainedAt.IsZero() }

func (b *bid) stalled(now time.Time) bool { return b.begun() && now.Sub(b.gainedAt) >= stalledAfter }

// turns shares the line between pursuits. It does no I/O, and its bids are oldest first.
//
// Every peer of a node that is far behind names the same long chain, so only one long walk and one long
// fetch should run. But a lead costs nothing to invent, so neither place may go to whoever came first.
// Each is decided anew before every request, by what has been proved.
type turns []*bid

// toWalk lets a long walk go on if no other proves work faster, and no better chain is arriving.
// Invented headers are cheap because they show almost no work, so they lose to any real chain.
func (ts turns) toWalk(b *bid, now time.Time) turn {
	for _, other := range ts {
		faster := other.walking(now) && other.pace(now) > b.pace(now)
		if faster || other.longFetch() && other.work >= b.work && !other.stalled(now) {
			return wait
		}
	}
	return proceed
}

// toFetch lets a long fetch go on if every better chain has stalled. Of two with the same work, such
// as rival terminal blocks, the shorter is better, since a cheap fork needs many blocks.
func (ts turns) toFetch(b *bid, now time.Time) turn {
	place := slices.Index(ts, b)
	result, begun := proceed, 0
	for i, other := range ts {
		if other == b || other.chain == nil {
			continue
		}
		if !b.longFetch() {
			shared := other.begun() && other.chain.First() == b.chain.First()
			if shared && !b.begun() && now.Sub(other.gainedAt) < sharedFor {
				return wait
			}
			continue
		}
		ours, theirs := b.chain.Blocks(), other.chain.Blocks()
		better := other.work > b.work || other.work == b.work && (theirs < ours || theirs == ours && i < place)
		if !better || !other.longFetch() {
			continue
		}
		if other.begun() {
			begun++
		}
		if !other.stalled(now) || begun >= longFetchesMax {
			result = wait
		}
	}
	if begun >= longFetchesMax && b.begun() {
		return giveUp
	}
	return result
}

// arriving reports whether a block is the tip of a long chain that is coming in, so that a walk which
// has met it need go no further until that is done.
func (ts turns) arriving(block wire.Hash, now time.Time) bool {
	return slices.ContainsFunc(ts, func(b *bid) bool {
		return b.longFetch() && b.begun() && !b.stalled(now) && b.chain.Tip().Hash() == block
	})
}

// heaviest returns the best chain that has been proved, or nil.
func (ts turns) heaviest() *headers.Chain {
	var best *bid
	for _, b := range ts {
		if b.chain != nil && (best == nil || b.work > best.work) {
			best = b
		}
	}
	if best == nil {
		return nil
	}
	return best.chain
}
