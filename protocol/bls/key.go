package bls

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	blst "github.com/supranational/blst/bindings/go"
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

// Parse decompresses the key and checks that it is in the group and is not the identity.
func (k PublicKey) Parse() (*ParsedKey, error) {
	parsed := new(ParsedKey)
	if parsed.point.Uncompress(k[:]) == nil || !parsed.point.KeyValidate() {
		return nil, ErrBadKey
	}
	return parsed, nil
}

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

// ParsedKey is a checked key, or a sum of them. It is immutable.
type ParsedKey struct{ point blst.P1Affine }

// Bytes returns the compressed key.
func (k *ParsedKey) Bytes() PublicKey { return PublicKey(k.point.Compress()) }

// Verify reports whether signature is this key's over message.
func (k *ParsedKey) Verify(message []byte, signature Signature) bool {
	parsed, err := signature.Parse()
	return err == nil && parsed.Verify(k, message)
}

// AggregateKeys returns the key that verifies the sum of these keys' signatures
// over one message. The sum of no keys verifies nothing.
func AggregateKeys(keys []*ParsedKey) *ParsedKey {
	if len(keys) == 0 {
		return new(ParsedKey)
	}
	// A contiguous copy lets blst add the points in one call, with shared inversions.
	points := make(blst.P1Affines, len(keys))
	for i, key := range keys {
		points[i] = key.point
	}
	return &ParsedKey{point: *points.Add().ToAffine()}
}

// SecretKey is a validator's secret, or the sum of several. It is immutable.
type SecretKey struct{ scalar blst.SecretKey }

// GenerateKey draws a new key from the operating system's randomness.
func GenerateKey() *SecretKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	return KeyFromSeed(seed)
}

// KeyFromSeed derives a key from 32 secret bytes; one seed always gives one key.
func KeyFromSeed(seed [32]byte) *SecretKey { return &SecretKey{scalar: *blst.KeyGen(seed[:])} }

// ParseSecretKey reads the big-endian scalar that [SecretKey.Bytes] returns.
func ParseSecretKey(encoded []byte) (*SecretKey, error) {
	key := new(SecretKey)
	if key.scalar.Deserialize(encoded) == nil {
		return nil, ErrBadKey
	}
	return key, nil
}

// SumSecretKeys returns the key whose signature equals the aggregate of these
// keys' signatures, so that a host signs once for all its validators.
func SumSecretKeys(keys []*SecretKey) *SecretKey {
	sum := new(SecretKey)
	for _, key := range keys {
		sum.scalar.AddAssign(&key.scalar)
	}
	return sum
}

// Bytes returns the secret as a big-endian scalar.
func (k *SecretKey) Bytes() [SecretKeySize]byte { return [SecretKeySize]byte(k.scalar.Serialize()) }

// String hides the secret, so that a stray log line cannot leak it.
func (k *SecretKey) String() string { return "bls.SecretKey(hidden)" }

// PublicKey computes the key that verifies this one's signatures.
func (k *SecretKey) PublicKey() PublicKey {
	return PublicKey(new(blst.P1Affine).From(&k.scalar).Compress())
}

// Sign signs message, which the caller has prefixed or hashed with its own domain.
func (k *SecretKey) Sign(message []byte) Signature { return k.sign(message, signatureSuite) }

func (k *SecretKey) sign(message []byte, suite string) Signature {
	return Signature(new(blst.P2Affine).Sign(&k.scalar, message, []byte(suite)).Compress())
}

func decodeHex(into, text []byte, what string) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(into) {
		return fmt.Errorf("a %s is %d hex digits with no prefix", what, 2*len(into))
	}
	copy(into, decoded)
	return nil
}
