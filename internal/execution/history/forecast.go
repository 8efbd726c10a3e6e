package history

import (
	"cmp"
	"math"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// ordinaryBytesPerDay is the history of 104 transfers a second. Until a node holds sampleMin of history to
	// measure, it assumes that, or the load of the last minutes if that is more.
	ordinaryBytesPerDay = 3e9
	sampleMin           = time.Hour
	// bytesPerTransfer is what one keeps, with its indexes.
	bytesPerTransfer = 317
	// spareShare is what the spare copies add to history: 185 bytes for each transfer.
	spareShare = 185.0 / bytesPerTransfer
	// lastingBytesPerYear is what is never pruned: the hashes that renew old receipts, and the eras' proofs.
	lastingBytesPerYear = 3e9
	// otherBytes covers the consensus store, the logs of signatures, and files that are being rewritten.
	otherBytes = 5e9
)

// Forecast says what a node's folder holds, and how much disk it will need in a year at its present load.
//
// The accounts count twice, because a node that takes a snapshot, or keeps one for a peer, holds two copies.
func Forecast(held chain.Footprint) rest.Storage {
	recentPerDay := held.RecentPerS * bytesPerTransfer * day.Seconds()
	perDay := max(ordinaryBytesPerDay, recentPerDay)
	if held.HistorySpan >= sampleMin {
		perDay = float64(held.HistoryBytes) / (float64(held.HistorySpan) / float64(day))
	}
	over := func(span time.Duration) uint64 { return uint64(perDay * (float64(span) / float64(day))) }
	spareOf := func(bytes uint64) uint64 { return uint64(float64(bytes) * spareShare) }
	budget := cmp.Or(held.RetentionBytes, math.MaxUint64)
	history := held.HistoryBytes + over(year)
	history += min(spareOf(history), budget)
	present, keeps := max(perDay, recentPerDay), held.Retention
	if held.Retention > 0 && !held.NothingFinal {
		withSpare := func(span time.Duration) uint64 { return over(span) + spareOf(over(span)) }
		history = max(min(withSpare(held.Retention), budget), withSpare(chain.RetentionMin), held.HistoryBytes+held.SpareBytes) + lastingBytesPerYear
	}
	if held.Retention > 0 {
		present *= 1 + spareShare
	}
	if held.NothingFinal {
		keeps = 0
	} else if budget := float64(held.RetentionBytes); budget > 0 && present*(float64(keeps)/float64(day)) > budget {
		keeps = max(time.Duration(budget/present*float64(day)), chain.RetentionMin)
	}
	return rest.Storage{
		KeepsMs: uint64(keeps.Milliseconds()), WeekBytes: uint64(7 * present),
		Archive: held.Retention == 0, WindowMs: uint64(held.Retention.Milliseconds()),
		HistoryMs: uint64(held.HistorySpan.Milliseconds()), HistoryBytes: held.HistoryBytes + held.SpareBytes, BytesPerDay: uint64(perDay),
		StateBytes: held.StateBytes, NeededBytes: 2*held.StateBytes + history + otherBytes,
	}
}
