package compactblock

import (
	"math"
	"slices"
	"time"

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
	// yieldsFor is in units of the timeout.
	yieldsFor = 4
	// A block of which the mempool has all but one part in cheapShare costs far less to finish than it would in a range.
	cheapShare = 4
	// usualTransferBytes is the size of one with no memo.
	usualTransferBytes = 180
)

// inflow is about how many new transfers peers have sent in the last timeout.
type inflow struct {
	transfers float64
	at        time.Time
}

func (f *inflow) add(count int, timeout time.Duration, now time.Time) {
	f.transfers, f.at = f.transfers*math.Exp(-now.Sub(f.at).Seconds()/timeout.Seconds())+float64(count), now
}

// flow returns the inflow, or zero if the line has room for certain. It requires mu.
func (x *Exchange) flow(now time.Time) int {
	if x.inflow.add(0, x.config.Timeout, now); x.inflow.transfers < flowingMin {
		return 0
	}
	return int(x.inflow.transfers)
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
	if flow == 0 || ahead == 0 {
		return true, true
	}
	return ahead < flow || e.missing <= batchMax, false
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
	return x.flow(now) > 0 && slices.ContainsFunc(x.cached, func(e *entry) bool {
		return e.block == block && x.mayHoldUp(e, now) && slices.ContainsFunc(x.cached, func(other *entry) bool {
			return other.timeMs <= e.timeMs && x.isAdvancing(other, now)
		})
	})
}
