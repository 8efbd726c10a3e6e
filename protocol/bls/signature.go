package bls

import (
	"encoding/hex"
	"errors"
)

// Messages and proofs of possession hash to the curve under different tags, so
// neither can pass for the other.
const (
	signatureSuite  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	possessionSuite = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
)

// ErrBadSignature reports bytes that are not a point on the signature curve.
var ErrBadSignature = errors.New("not a valid BLS signature")

// Signature is a compressed signature, or a sum of them, that has not been checked.
type Signature [SignatureSize]byte

// String returns the signature in lower-case hex.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText returns the signature in lower-case hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads the signature from hex.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text, "BLS signature") }

// Verify reports whether this is key's signature over message. It takes about a millisecond.
func (s *ParsedSignature) Verify(key *ParsedKey, message []byte) bool {
	return s.verify(key, message, signatureSuite)
}

// Claim says that a key signed a message.
type Claim struct {
	Key       PublicKey
	Message   []byte
	Signature Signature
}
