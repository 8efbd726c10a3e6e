package archive

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// offsetBytes is the size of an offset in SSZ.
const offsetBytes = 4

// Transfer reads one transfer of a stored block, from just the parts of the body that lead to it,
// since decoding a full block takes over 10 ms. The body's hash is not checked, so the caller
// must check the transfer's id.
//
// In SSZ a body begins with the offsets of its lists, transfers first. That list begins in turn
// with the offset of each transfer, counted from the list's own start.
func (a *Archive) Transfer(record *Record, index uint32) (transfer ledger.Transfer, found bool) {
	if block, cached := a.blocks.Peek(record.Hash); cached && int(index) < len(block.Body.Transfers) {
		return block.Body.Transfers[index], true
	}
	body, count := a.openBody(record.Ref()), record.Header.TransferCount
	defer a.closeBody(&body)
	start, end, found := body.offsetPair(0)
	if !found || index >= count {
		return transfer, false
	}
	from, to, found := body.offsetPair(start + int(index)*offsetBytes)
	if index == count-1 {
		to = end - start
	}
	if !found || to < from || to-from > partBytes {
		return transfer, false
	}
	encoded, found := body.span(start+from, to-from)
	found = found && wire.Unmarshal(encoded, &transfer) == nil
	return transfer, found
}

// A bodyReader reads spans of one encoded body. It keeps the part that it read last, since the first has the offsets of
// the lists and of most transfers, and each part costs a read and a checksum.
type bodyReader struct {
	rows   *pebble.Iterator
	key    []byte // That of the body.
	number int    // Of the part.
	part   []byte // It lasts until rows moves.
	failed bool
}

func (a *Archive) openBody(ref ledger.Ref) bodyReader {
	first, end := bodySpan(ref)
	rows, err := a.db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	a.must(err)
	return bodyReader{rows: rows, key: first, number: -1}
}

// closeBody forgives the failure of a part's value, which only means that the body is damaged.
func (a *Archive) closeBody(r *bodyReader) {
	if closed := r.rows.Close(); !r.failed {
		a.must(closed)
	}
}

// load leaves no part if that one is missing or damaged.
func (r *bodyReader) load(number int) {
	if number == r.number {
		return
	}
	r.number, r.part = number, nil
	if r.rows.SeekGE(binary.BigEndian.AppendUint16(slices.Clip(r.key), uint16(number))) {
		part, err := disk.ReplaceableValue(r.rows)
		if r.failed = err != nil; !r.failed {
			r.part = part
		}
	}
}

func (r *bodyReader) offsetPair(at int) (first, second int, found bool) {
	pair, found := r.span(at, 2*offsetBytes)
	if !found {
		return 0, 0, false
	}
	return int(binary.LittleEndian.Uint32(pair)), int(binary.LittleEndian.Uint32(pair[offsetBytes:])), true
}

// span copies size bytes, from that position.
func (r *bodyReader) span(at, size int) (span []byte, found bool) {
	for len(span) < size {
		next := at + len(span)
		if r.load(next / partBytes); len(r.part) <= next%partBytes {
			return nil, false
		}
		rest := r.part[next%partBytes:]
		span = append(span, rest[:min(len(rest), size-len(span))]...)
	}
	return span, true
}
