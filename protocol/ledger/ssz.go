package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Package wire encodes by reflection, unless a type has the methods below. Only a transfer has them, because a
// node encodes or decodes each about ten times, and reflection made that a third of the consensus process's work.

// transferFixedBytes is a transfer's fields in order, with the memo's offset in place of the memo, which follows.
const transferFixedBytes = 32 + 32 + 8 + 8 + 8 + 16 + 64 + 4

// SizeSSZ is the length of the encoding.
func (t *Transfer) SizeSSZ() int { return transferFixedBytes + len(t.Memo) }

// MarshalSSZTo appends the encoding.
func (t *Transfer) MarshalSSZTo(out []byte) ([]byte, error) {
	if len(t.Memo) > MemoBytesMax {
		return nil, fmt.Errorf("%w: a memo of %d bytes", ErrMalformed, len(t.Memo))
	}
	out = append(append(slices.Grow(out, t.SizeSSZ()), t.Payer[:]...), t.Payee[:]...)
	out = binary.LittleEndian.AppendUint64(out, uint64(t.Amount))
	out = binary.LittleEndian.AppendUint64(out, uint64(t.Fee))
	out = binary.LittleEndian.AppendUint64(out, t.ExpiresAtMs)
	out = append(append(out, t.Reference[:]...), t.Signature[:]...)
	return append(binary.LittleEndian.AppendUint32(out, transferFixedBytes), t.Memo...), nil
}

// UnmarshalSSZ decodes data, which may be hostile, and keeps no reference to it.
func (t *Transfer) UnmarshalSSZ(data []byte) error {
	if len(data) < transferFixedBytes || len(data) > transferFixedBytes+MemoBytesMax ||
		binary.LittleEndian.Uint32(data[transferFixedBytes-4:]) != transferFixedBytes {
		return fmt.Errorf("%w: these %d bytes are not its encoding", ErrMalformed, len(data))
	}
	*t = Transfer{
		Payer:       Address(data),
		Payee:       Address(data[32:]),
		Amount:      Amount(binary.LittleEndian.Uint64(data[64:])),
		Fee:         Amount(binary.LittleEndian.Uint64(data[72:])),
		ExpiresAtMs: binary.LittleEndian.Uint64(data[80:]),
		Reference:   Reference(data[88:]),
		Signature:   Signature(data[104:]),
		Memo:        append([]byte{}, data[transferFixedBytes:]...),
	}
	return nil
}
