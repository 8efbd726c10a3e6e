//go:build cgo

package bls

import blst "github.com/supranational/blst/bindings/go"

// Parse decompresses the key and checks that it is in the group and is not the identity.
func (k PublicKey) Parse() (*ParsedKey, error) {
	parsed := new(ParsedKey)
	if parsed.point.Uncompress(k[:]) == nil || !parsed.point.KeyValidate() {
		return nil, ErrBadKey
	}
	return parsed, nil
}

// ParsedKey is a checked key, or a sum of them. It is immutable.
type ParsedKey struct{ point blst.P1Affine }

// Bytes returns the compressed key.
func (k *ParsedKey) Bytes() PublicKey { return PublicKey(k.point.Compress()) }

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

// Parse decompresses the signature. Group membership is left to Verify, so that
// a sum of many signatures pays for that check once.
func (s Signature) Parse() (*ParsedSignature, error) {
	parsed := new(ParsedSignature)
	if parsed.point.Uncompress(s[:]) == nil {
		return nil, ErrBadSignature
	}
	return parsed, nil
}

// ParsedSignature is a point on the signature curve. It is immutable.
type ParsedSignature struct{ point blst.P2Affine }

// Bytes returns the compressed signature.
func (s *ParsedSignature) Bytes() Signature { return Signature(s.point.Compress()) }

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
