//go:build !cgo

package bls

import (
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// ParsedKey is a checked key, or a sum of them. It is immutable.
type ParsedKey struct{ point curve.G1Affine }

// Parse decompresses the key and checks that it is in the group and is not the identity.
func (k PublicKey) Parse() (*ParsedKey, error) {
	parsed := new(ParsedKey)
	if _, err := parsed.point.SetBytes(k[:]); err != nil || parsed.point.IsInfinity() {
		return nil, ErrBadKey
	}
	return parsed, nil
}

// AggregateKeys returns the key that verifies the sum of these keys' signatures
// over one message. The sum of no keys verifies nothing.
func AggregateKeys(keys []*ParsedKey) *ParsedKey {
	var sum curve.G1Jac
	sum.FromAffine(new(curve.G1Affine))
	for _, key := range keys {
		sum.AddMixed(&key.point)
	}
	parsed := new(ParsedKey)
	parsed.point.FromJacobian(&sum)
	return parsed
}

// Without returns a sum of keys less some of them.
func (k *ParsedKey) Without(some *ParsedKey) *ParsedKey {
	rest := new(ParsedKey)
	rest.point.Sub(&k.point, &some.point)
	return rest
}

// ParsedSignature is a point in the signatures' group. It is immutable.
type ParsedSignature struct{ point curve.G2Affine }

// Parse decompresses the signature, and checks that it is in the group.
func (s Signature) Parse() (*ParsedSignature, error) {
	parsed := new(ParsedSignature)
	if _, err := parsed.point.SetBytes(s[:]); err != nil {
		return nil, ErrBadSignature
	}
	return parsed, nil
}

// verify checks that e(key, H(message)) = e(generator, signature).
func (s *ParsedSignature) verify(key *ParsedKey, message []byte, suite string) bool {
	hashed, err := curve.HashToG2(message, []byte(suite))
	if err != nil || key.point.IsInfinity() {
		return false
	}
	_, _, generator, _ := curve.Generators()
	generator.Neg(&generator)
	equal, err := curve.PairingCheck([]curve.G1Affine{key.point, generator}, []curve.G2Affine{hashed, s.point})
	return err == nil && equal
}

// VerifyAll reports whether every claim is true.
func VerifyAll(claims []Claim) bool {
	return !slices.ContainsFunc(claims, func(c Claim) bool { return !c.Key.Verify(c.Message, c.Signature) })
}
