package bls

import (
	"encoding/hex"
	"errors"
	"fmt"
)

// Sizes of the encoded forms, in bytes.
const (
	SecretKeySize = 32
	PublicKeySize = 48
	SignatureSize = 96
)

// ErrBadKey reports bytes that are not a usable key.
var ErrBadKey = errors.New("not a valid BLS key")

// PublicKey is a compressed key that has not been checked.
type PublicKey [PublicKeySize]byte

// Verify reports whether signature is this key's over message.
func (k PublicKey) Verify(message []byte, signature Signature) bool {
	parsed, err := k.Parse()
	return err == nil && parsed.Verify(message, signature)
}

// String returns the key in lower-case hex.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns the key in lower-case hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads the key from hex.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text, "BLS key") }

// Verify reports whether signature is this key's over message.
func (k *ParsedKey) Verify(message []byte, signature Signature) bool {
	parsed, err := signature.Parse()
	return err == nil && parsed.Verify(k, message)
}

func decodeHex(into, text []byte, what string) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(into) {
		return fmt.Errorf("a %s is %d hex digits with no prefix", what, 2*len(into))
	}
	copy(into, decoded)
	return nil
}
