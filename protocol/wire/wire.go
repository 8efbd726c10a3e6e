// Package wire turns values into the bytes that are hashed, signed, stored and sent.
//
// The encoding is SSZ: little-endian integers, fields in order, and a declared maximum on every
// list. Each value has one encoding, so equal hashes mean equal values. A structure without lists
// is just its fields end to end, which lets a client in any language hash a header.
package wire

import (
	"fmt"
	"io"
	"slices"

	dynssz "github.com/pk910/dynamic-ssz"
)

// streamBytes is the buffer through which [Write] and [Read] work.
const streamBytes = 32 << 10

// codec holds only a cache of type layouts, no settings.
var codec = dynssz.NewDynSsz(nil, dynssz.WithStreamWriterBufferSize(streamBytes), dynssz.WithStreamReaderBufferSize(streamBytes))

// Marshal encodes v. It fails if a list is longer than its `ssz-max` tag allows.
func Marshal(v any) ([]byte, error) {
	data, err := codec.MarshalSSZ(v)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", v, err)
	}
	return data, nil
}

// MustMarshal encodes a value that was decoded, or built within its limits, so that failure is a bug.
func MustMarshal(v any) []byte {
	data, err := Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

// MustAppend is [MustMarshal] into memory that the caller uses again.
func MustAppend(to []byte, v any) []byte {
	data, err := codec.MarshalSSZTo(v, slices.Grow(to, MustSize(v)))
	if err != nil {
		panic(err)
	}
	return data
}

// Unmarshal decodes data, which may be hostile, into the pointer v. v keeps no reference to data.
func Unmarshal(data []byte, v any) error {
	if err := codec.UnmarshalSSZ(v, data); err != nil {
		return fmt.Errorf("decode %T: %w", v, err)
	}
	return nil
}

// Write is [Marshal] for a value so large that a second copy of it would matter.
func Write(to io.Writer, v any) error {
	if err := codec.MarshalSSZWriter(v, to); err != nil {
		return fmt.Errorf("encode %T: %w", v, err)
	}
	return nil
}

// Read is likewise [Unmarshal], of the next size bytes.
func Read(from io.Reader, size int, v any) error {
	if err := codec.UnmarshalSSZReader(v, from, size); err != nil {
		return fmt.Errorf("decode %T: %w", v, err)
	}
	return nil
}

// MustSize is the length of what [MustMarshal] would return.
func MustSize(v any) int {
	size, err := codec.SizeSSZ(v)
	if err != nil {
		panic(err)
	}
	return size
}
