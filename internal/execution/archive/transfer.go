package archive

import (
	"encoding/binary"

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
	ref, count := record.Ref(), record.Header.TransferCount
	start, end, found := a.offsetPair(ref, 0)
	if !found || index >= count {
		return transfer, false
	}
	from, to, found := a.offsetPair(ref, start+int(index)*offsetBytes)
	if index == count-1 {
		to = end - start
	}
	if !found || to < from || to-from > partBytes {
		return transfer, false
	}
	encoded, found := a.readSpan(ref, start+from, to-from)
	found = found && wire.Unmarshal(encoded, &transfer) == nil
	return transfer, found
}

func (a *Archive) offsetPair(ref ledger.Ref, at int) (first, second int, found bool) {
	pair, found := a.readSpan(ref, at, 2*offsetBytes)
	if !found {
		return 0, 0, false
	}
	return int(binary.LittleEndian.Uint32(pair)), int(binary.LittleEndian.Uint32(pair[offsetBytes:])), true
}

// readSpan reads size bytes of an encoded body, from that position.
func (a *Archive) readSpan(ref ledger.Ref, at, size int) (span []byte, found bool) {
	_, end := bodySpan(ref)
	first := binary.BigEndian.AppendUint16(bodyKey(ref), uint16(at/partBytes))
	skip := at % partBytes
	rows, err := a.db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	a.must(err)
	for more := rows.First(); more; more = len(span) < size && rows.Next() {
		var part []byte
		if part, err = disk.ReplaceableValue(rows); err != nil || len(part) < skip {
			break
		}
		span, skip = append(span, part[skip:min(len(part), skip+size-len(span))]...), 0
	}
	if closed := rows.Close(); err == nil {
		a.must(closed)
	}
	return span, len(span) == size
}
