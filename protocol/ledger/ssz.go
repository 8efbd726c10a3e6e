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

// A bundle has two offsets more, of its steps and of its signatures. So the memo's offset tells the kinds apart, and
// the fields before it lie at the same places in both.
const bundleFixedBytes = transferFixedBytes + 4 + 4

// TransferBytesMax is the longest encoding of a plain transfer.
const TransferBytesMax = transferFixedBytes + MemoBytesMax

// SizeSSZ is the length of the encoding.
func (t *Transfer) SizeSSZ() int {
	if t.Bundle == nil {
		return transferFixedBytes + len(t.Memo)
	}
	size := bundleFixedBytes + len(t.Memo) + len(t.Bundle.Signatures)*len(Signature{})
	for i := range t.Bundle.Steps {
		size += stepFixedBytes + t.Bundle.Steps[i].restBytes()
	}
	return size
}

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
	if t.Bundle != nil {
		return t.appendBundle(out)
	}
	return append(binary.LittleEndian.AppendUint32(out, transferFixedBytes), t.Memo...), nil
}

func (t *Transfer) appendBundle(out []byte) ([]byte, error) {
	size, b := t.SizeSSZ(), t.Bundle
	if size > BundleBytesMax || len(b.Steps) > StepsMax || len(b.Signatures) > SignersMax {
		return nil, fmt.Errorf("%w: a bundle of %d bytes, %d steps and %d signatures", ErrMalformed, size, len(b.Steps), len(b.Signatures))
	}
	for _, offset := range [...]int{bundleFixedBytes, bundleFixedBytes + len(t.Memo), size - len(b.Signatures)*len(Signature{})} {
		out = binary.LittleEndian.AppendUint32(out, uint32(offset))
	}
	out = appendSteps(append(out, t.Memo...), b.Steps)
	for i := range b.Signatures {
		out = append(out, b.Signatures[i][:]...)
	}
	return out, nil
}

// readBundle takes the whole encoding of a transfer.
func readBundle(data []byte) (memo []byte, b *Bundle, ok bool) {
	if len(data) < bundleFixedBytes || len(data) > BundleBytesMax {
		return nil, nil, false
	}
	steps, signatures := binary.LittleEndian.Uint32(data[transferFixedBytes:]), binary.LittleEndian.Uint32(data[transferFixedBytes+4:])
	if steps < bundleFixedBytes || signatures < steps || signatures > uint32(len(data)) {
		return nil, nil, false
	}
	b = new(Bundle)
	for signature := range slices.Chunk(data[signatures:], len(Signature{})) {
		if len(signature) < len(Signature{}) || len(b.Signatures) == SignersMax {
			return nil, nil, false
		}
		b.Signatures = append(b.Signatures, Signature(signature))
	}
	b.Steps, ok = readSteps(data[steps:signatures])
	return data[bundleFixedBytes:steps], b, ok && b.Seal() == Signature(data[104:])
}

// UnmarshalSSZ decodes data, which may be hostile, and keeps no reference to it.
func (t *Transfer) UnmarshalSSZ(data []byte) error {
	var (
		memo   []byte
		bundle *Bundle
		ok     bool
	)
	if len(data) >= transferFixedBytes {
		switch binary.LittleEndian.Uint32(data[transferFixedBytes-4:]) {
		case transferFixedBytes:
			memo, ok = data[transferFixedBytes:], true
		case bundleFixedBytes:
			memo, bundle, ok = readBundle(data)
		}
	}
	if !ok || len(memo) > MemoBytesMax {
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
		Memo:        append([]byte{}, memo...),
		Bundle:      bundle,
	}
	return nil
}
