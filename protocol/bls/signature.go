package bls

import (
	"encoding/hex"
	"errors"

	blst "github.com/supranational/blst/bindings/go"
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

// Parse decompresses the signature. Group membership is left to Verify, so that
// a sum of many signatures pays for that check once.
func (s Signature) Parse() (*ParsedSignature, error) {
	parsed := new(ParsedSignature)
	if parsed.point.Uncompress(s[:]) == nil {
		return nil, ErrBadSignature
	}
	return parsed, nil
}

// String returns the signature in lower-case hex.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText returns the signature in lower-case hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads the signature from hex.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text, "BLS signature") }

// ParsedSignature is a point on the signature curve. It is immutable.
type ParsedSignature struct{ point blst.P2Affine }

// Bytes returns the compressed signature.
func (s *ParsedSignature) Bytes() Signature { return Signature(s.point.Compress()) }

// Verify reports whether this is key's signature over message. It takes about a millisecond.
func (s *ParsedSignature) Verify(key *ParsedKey, message []byte) bool {
	return s.verify(key, message, signatureSuite)
}

func (s *ParsedSignature) verify(key *ParsedKey, message []byte, suite string) bool {
	// The binding's Verify starts goroutines; this call stays on the caller's.
	// It checks the signature's group, and refuses the identity as a key.
	const success = 0
	return blst.CoreVerifyPkInG1(&key.point, &s.point, true, message, []byte(suite)) == success
}

// AggregateParsed adds signatures. The sum of none is the identity, which verifies nothing.
func AggregateParsed(signatures []*ParsedSignature) *ParsedSignature {
	var sum blst.P2
	for _, signature := range signatures {
		sum.AddAssign(&signature.point)
	}
	return &ParsedSignature{point: *sum.ToAffine()}
}

// Aggregate adds compressed signatures. It fails if one is not on the curve.
func Aggregate(signatures []Signature) (Signature, error) {
	parsed := make([]*ParsedSignature, len(signatures))
	for i, signature := range signatures {
		var err error
		if parsed[i], err = signature.Parse(); err != nil {
			return Signature{}, err
		}
	}
	return AggregateParsed(parsed).Bytes(), nil
}
