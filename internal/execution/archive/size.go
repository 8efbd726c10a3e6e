package archive

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// recordBytes is what a block's header and height take. Headers are keyed by hash, so they have no range to measure.
	recordBytes = 560
	// remeasureBlocks is how far the tip moves before history is measured again.
	remeasureBlocks = 64
)

// A measure is the size of history between two heights.
type measure struct{ from, tip, bytes uint64 }

// Bytes estimates the disk that the blocks from oldest up to height tip take, with their indexes.
//
// It is for the writer, unless the archive is frozen. It measures only the ranges of keys that are live. The files of pruned blocks linger until a compaction
// comes by, and if those counted, a budget would go on pruning long after it had been met.
func (a *Archive) Bytes(oldest *ledger.Header, tip uint64) uint64 {
	last := a.measured.Load()
	if last != nil && last.from == oldest.Height && last.tip/remeasureBlocks == tip/remeasureBlocks {
		return last.bytes
	}
	total := (tip+1-min(tip, oldest.Height))*recordBytes + a.view().Bytes(oldest.Height)
	for _, from := range append(a.rows.Load().KeysFrom(oldest),
		numberKey(tableBodies, oldest.Height), numberKey(tableBefore, oldest.Height), numberKey(tableExpiries, oldest.TimeMs),
	) {
		bytes, err := a.db.EstimateDiskUsage(from, slices.Concat(from[:1], []byte{0xFF}))
		a.must(err)
		total += bytes
	}
	a.measured.Store(&measure{from: oldest.Height, tip: tip, bytes: total})
	return total
}
