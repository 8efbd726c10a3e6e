package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A block's tally says how many of its transfers expire in each span. A start adds up the last hour's, each checked
// against its header, and so knows what every span must hold without reading any.
//
// It is the start of the block's hash, and then for each span two varints: the distance from the last, and the count.
const tallyHashBytes = 8

// encodeTally takes one block's rows, in order.
func encodeTally(block wire.Hash, rows []expiring) []byte {
	tally, last := block[:tallyHashBytes:tallyHashBytes], uint64(0)
	for span, own := range bySpan(rows) {
		tally, last = binary.AppendUvarint(binary.AppendUvarint(tally, span-last), uint64(len(own))), span
	}
	return tally
}

// addTally reports whether the tally is that block's, and whole.
func addTally(counts map[uint64]int, tally []byte, record *Record) bool {
	rest, own := bytes.CutPrefix(tally, record.Hash[:tallyHashBytes])
	var span, total uint64
	for fields := bytes.NewReader(rest); own && fields.Len() > 0; {
		distance, err := binary.ReadUvarint(fields)
		count, countErr := binary.ReadUvarint(fields)
		span, total, own = span+distance, total+count, errors.Join(err, countErr) == nil
		counts[span] += int(count)
	}
	return own && total == uint64(record.Header.TransferCount)
}

// openFilters finds out what the filters will hold. It reads no ids, unless a block lacks its tally, as those
// that release 8cc7da15 stored do.
func (a *Archive) openFilters() {
	meta, found := a.Meta()
	tip := a.Record(meta.Tip)
	if !found || tip == nil { // The chain reports a missing tip.
		a.filters.Store(newFilters(0, nil))
		return
	}
	a.writtenFrom = tip.Header.TimeMs>>segmentBits + 1
	first, counts, tallied := firstSpanAt(tip.Header.TimeMs), map[uint64]int{}, true
	lacking, oldestMs := map[uint64]int{}, tip.Header.TimeMs
	for record := tip; record.Header.TimeMs+ledger.LifetimeMaxMs >= first<<spanBits; {
		header := &record.Header
		if oldestMs = header.TimeMs; header.TransferCount > 0 {
			lacking[header.Height] = int(header.TransferCount)
			tallied = tallied && addTally(counts, a.read(numberKey(tableTallies, header.Height)), record)
		}
		if header.Height <= meta.From {
			break
		}
		if record = a.Record(header.Parent); record == nil || record.Header.Hash() != header.Parent {
			a.corrupt(fmt.Errorf("the header at height %d is missing", header.Height-1))
		}
	}
	if !tallied {
		counts = a.recount(oldestMs, lacking)
	}
	a.filters.Store(newFilters(first, counts))
}

// recount counts the rows of each span from a time on. lacking is how many the block at each height must have there.
func (a *Archive) recount(fromMs uint64, lacking map[uint64]int) map[uint64]int {
	counts := map[uint64]int{}
	a.scan(numberKey(tableExpiries, fromMs), numberKey(tableExpiries, math.MaxUint64), func(row, value []byte) bool {
		key := expiryAt(row, value)
		if counts[key.AtMs>>spanBits]++; lacking[key.height] > 0 {
			lacking[key.height]--
		}
		return true
	})
	for height, count := range lacking {
		if count > 0 {
			a.corrupt(fmt.Errorf("the index of expiries lacks %d rows of the block at height %d", count, height))
		}
	}
	return counts
}
