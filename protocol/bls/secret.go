//go:build cgo

package bls

import (
	"crypto/rand"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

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

// DepositMemo returns the memo with which payer stakes for key on one chain.
// The proof signs the chain and the payer, so a copy is of no use to anyone else.
func DepositMemo(key *SecretKey, chainID, payer [32]byte) []byte {
	public := key.PublicKey()
	proof := key.sign(depositMessage(public, chainID, payer), possessionSuite)
	return slices.Concat(public[:], proof[:])
}
