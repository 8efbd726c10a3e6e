package compactblock

import (
	"math"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file decides when a block may use the node's line, which all ways of fetching share. A block is of no use until those before
// it have come, so the line goes to the oldest first:
//
//  1. Ranges of finalized blocks, while the node lacks those. Questions get the room that they leave; see [Job.HasRoom].
//  2. The questions for each block, by its date. A block waits while older ones lack more than the line brings in a timeout.
//  3. Second requests for the same transfers, which are hedges and the fetch of the whole block. On a full line they only make the first later.
//
// Anyone with a turn to propose can make a block that comes slowly. So no block holds another up after yieldsFor, and a few transfers are
// always asked for.
const (
	// flowingMin transfers in a timeout, or about 1 Mbit/s, show that the line may be full.
	flowingMin = 2 * batchMax
	// wastedMax transfers in a timeout, or about 0.5 Mbit/s, may come in vain before second requests stop.
	wastedMax = batchMax
	// yieldsFor is in units of the timeout.
	yieldsFor = 4
	// A block of which the mempool has all but one part in cheapShare costs far less to finish than it would in a range.
	cheapShare = 4
	// usualTransferBytes is the size of one with no memo.
	usualTransferBytes = 180
)

// inflow is about how many transfers peers have sent in the last timeout.
type inflow struct {
	transfers float64
	at        time.Time // When the last answer came.
}

func (f *inflow) left(timeout time.Duration, now time.Time) float64 {
	return f.transfers * math.Exp(-now.Sub(f.at).Seconds()/timeout.Seconds())
}

func (f *inflow) add(count int, timeout time.Duration, now time.Time) {
	*f = inflow{transfers: f.left(timeout, now) + float64(count), at: now}
}

// noteWaste is told of transfers that an answer brought in vain. No more count than were asked for. Nor do those of the block's
// sender, who is asked first, and could otherwise stop the hedge against itself. It requires mu.
func (x *Exchange) noteWaste(from p2p.PeerID, e *entry, count int, now time.Time) {
	if asked := e.plan.asked[from]; from != e.sender {
		count = min(count, len(asked.places)-asked.wasted)
		asked.wasted += count
		x.waste.add(count, x.config.Timeout, now)
	}
}

// isWasteful reports whether answers have lately brought much that had come anyway. On long links second requests leave before
// the first answer can be back. Their copies then make the relay late, so that the next block lacks more. It requires mu.
func (x *Exchange) isWasteful(now time.Time) bool {
	return x.waste.left(x.config.Timeout, now) >= wastedMax
}

// noteInflow requires mu.
func (x *Exchange) noteInflow(from p2p.PeerID, e *entry, count int, now time.Time) {
	x.inflow.add(count, x.config.Timeout, now)
	for _, newer := range x.cached {
		if asked := newer.plan.asked[from]; asked != nil && !asked.answered && e.timeMs < newer.timeMs && x.mayHoldUp(e, now) {
			newer.plan.queued(asked, count, now)
		}
	}
}

// flow returns the inflow, or zero if the line has room for certain. It requires mu.
func (x *Exchange) flow(now time.Time) int {
	if transfers := int(x.inflow.left(x.config.Timeout, now)); transfers >= flowingMin {
		return transfers
	}
	return 0
}

// isCrowded reports whether answers are coming one behind the other. It requires mu.
func (x *Exchange) isCrowded(now time.Time) bool {
	return x.inflow.transfers >= batchMax && now.Sub(x.inflow.at) < listenFor
}

// mayHoldUp requires mu.
func (x *Exchange) mayHoldUp(e *entry, now time.Time) bool {
	return !e.isOver() && now.Sub(e.beganAt) < yieldsFor*x.config.Timeout
}

// allowance says whether a block may ask for what it lacks, and whether it may ask twice. It requires mu.
func (x *Exchange) allowance(e *entry, hasRoom bool, now time.Time) (asks, hedges bool) {
	if e.missing <= fewMax {
		return true, true
	}
	if !hasRoom {
		return e.missing <= len(e.transfers)/cheapShare, false
	}
	flow, ahead := x.flow(now), 0
	for _, older := range x.cached {
		if older.timeMs < e.timeMs && x.mayHoldUp(older, now) && x.isAdvancing(older, now) {
			ahead += older.missing
		}
	}
	hasSlack := flow == 0 || !x.isCrowded(now) && ahead == 0
	return flow == 0 || ahead < flow || e.missing <= batchMax, hasSlack && !x.isWasteful(now)
}

// isAdvancing requires mu.
func (x *Exchange) isAdvancing(e *entry, now time.Time) bool {
	return !e.isOver() && now.Sub(e.movedAt) < x.config.Timeout+listenFor
}

// Advancing reports whether a block is being reconstructed, and has not stalled. Fetching it whole would
// then take longer, and the room on the link that it needs.
func (x *Exchange) Advancing(block wire.Hash) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.ContainsFunc(x.cached, func(e *entry) bool { return e.block == block && x.isAdvancing(e, time.Now()) })
}

// Flowing reports whether a block has lately come, and the line is busy with its transfers or those of the blocks before it.
func (x *Exchange) Flowing(block wire.Hash) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	now := time.Now()
	isBusy := x.flow(now) > 0 || x.isWasteful(now)
	return isBusy && slices.ContainsFunc(x.cached, func(e *entry) bool {
		return e.block == block && x.mayHoldUp(e, now) && slices.ContainsFunc(x.cached, func(other *entry) bool {
			return other.timeMs <= e.timeMs && x.isAdvancing(other, now)
		})
	})
}
