package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

// Hash is a SHA-256 digest. The zero Hash stands for "none".
type Hash [sha256.Size]byte

// Sum hashes the parts under a domain, so that bytes of one kind can never pass for another.
func Sum(domain string, parts ...[]byte) Hash {
	var scratch [512]byte // Enough for any transfer or header, which keeps them off the heap.
	input := append(scratch[:0], domain...)
	for i, part := range parts {
		if len(input)+len(part) > len(scratch) {
			return sumLong(input, parts[i:])
		}
		input = append(input, part...)
	}
	return sha256.Sum256(input)
}

// sumLong spares a block's body from being copied.
func sumLong(start []byte, parts [][]byte) (sum Hash) {
	hasher := sha256.New()
	hasher.Write(start)
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(sum[:0])
	return sum
}

// SumOf is [Sum] of what [MustMarshal] would return, which it never holds all at once.
func SumOf(domain string, v any) (sum Hash) {
	hasher := sha256.New()
	hasher.Write([]byte(domain))
	if err := Write(hasher, v); err != nil {
		panic(err)
	}
	hasher.Sum(sum[:0])
	return sum
}

// ParseHash reads 64 lower-case hex digits.
func ParseHash(text string) (Hash, error) {
	var h Hash
	err := h.UnmarshalText([]byte(text))
	return h, err
}

// IsZero reports whether h stands for "none".
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short is the prefix by which logs name a hash.
func (h Hash) Short() string { return hex.EncodeToString(h[:4]) }

// MarshalText writes lower-case hex.
func (h Hash) MarshalText() ([]byte, error) { return EncodeHex(h[:]) }

// UnmarshalText reads lower-case hex.
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex(h[:], text) }

// Bytes is a byte string that appears in JSON as lower-case hex.
type Bytes []byte

// MarshalText writes lower-case hex.
func (b Bytes) MarshalText() ([]byte, error) { return EncodeHex(b) }

// UnmarshalText reads lower-case hex.
func (b *Bytes) UnmarshalText(text []byte) error {
	if len(text)%2 != 0 {
		return errors.New("hex needs an even number of digits")
	}
	*b = make(Bytes, len(text)/2)
	return DecodeHex(*b, text)
}

// EncodeHex is the body of a MarshalText method for a byte array.
func EncodeHex(b []byte) ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// DecodeHex fills dst exactly from lower-case hex with no prefix.
func DecodeHex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hex digits, got %d", 2*len(dst), len(text))
	}
	for _, c := range text {
		if (c < '0' || c > '9') && (c < 'a' || c > 'f') {
			return fmt.Errorf("%q is not a lower-case hex digit", c)
		}
	}
	_, err := hex.Decode(dst, text)
	return err
}
