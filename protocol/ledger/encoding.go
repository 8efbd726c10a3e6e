package ledger

import (
	"encoding/binary"
	"fmt"
)

// A node encodes or decodes each transfer some ten times, so this one type spares package wire its
// reflection. The bytes are the same, and a fuzz test holds them to that.
const (
	offsetBytes = 4
	// transferFixedBytes is all but the memo, and so is also the offset at which that begins.
	transferFixedBytes = 2*len(Address{}) + 3*8 + len(Reference{}) + len(Signature{}) + offsetBytes
)

// SizeSSZ is for package wire.
func (t *Transfer) SizeSSZ() int { return transferFixedBytes + len(t.Memo) }

// MarshalSSZTo is for package wire.
func (t *Transfer) MarshalSSZTo(b []byte) ([]byte, error) {
	if len(t.Memo) > MemoBytesMax {
		return nil, fmt.Errorf("the memo has %d bytes, and at most %d fit", len(t.Memo), MemoBytesMax)
	}
	b = append(append(b, t.Payer[:]...), t.Payee[:]...)
	b = binary.LittleEndian.AppendUint64(b, uint64(t.Amount))
	b = binary.LittleEndian.AppendUint64(b, uint64(t.Fee))
	b = binary.LittleEndian.AppendUint64(b, t.ExpiresAtMs)
	b = append(append(b, t.Reference[:]...), t.Signature[:]...)
	return append(binary.LittleEndian.AppendUint32(b, uint32(transferFixedBytes)), t.Memo...), nil
}

// UnmarshalSSZ is for package wire.
func (t *Transfer) UnmarshalSSZ(b []byte) error {
	if len(b) < transferFixedBytes || len(b) > transferFixedBytes+MemoBytesMax {
		return fmt.Errorf("a transfer has %d to %d bytes, not %d", transferFixedBytes, transferFixedBytes+MemoBytesMax, len(b))
	}
	if offset := binary.LittleEndian.Uint32(b[transferFixedBytes-offsetBytes:]); offset != uint32(transferFixedBytes) {
		return fmt.Errorf("a transfer's memo begins at byte %d, not %d", transferFixedBytes, offset)
	}
	b = b[copy(t.Payer[:], b):]
	b = b[copy(t.Payee[:], b):]
	t.Amount, t.Fee = Amount(binary.LittleEndian.Uint64(b)), Amount(binary.LittleEndian.Uint64(b[8:]))
	t.ExpiresAtMs, b = binary.LittleEndian.Uint64(b[16:]), b[24:]
	b = b[copy(t.Reference[:], b):]
	b = b[copy(t.Signature[:], b):]
	t.Memo = append([]byte{}, b[offsetBytes:]...)
	return nil
}
