package kernel

import (
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Scheme is a [beacon.Scheme] that stands in for BLS, at a thousandth of the cost. Anyone could forge its
// signatures, and nobody in a simulation tries.
type Scheme struct{}

// Sign is one key's signature. It looks random, as a proposer's reveal must.
func Sign(key bls.PublicKey, root wire.Hash) (signature bls.Signature) {
	sum := wire.Sum("", root[:], key[:])
	copy(signature[:], sum[:])
	return signature
}

// SignAll is the sum of some members' signatures. It multiplies a number drawn from the message by the sum of
// numbers drawn from the signers. So like BLS it is linear, and wrong for any other signers or message.
func SignAll(signers beacon.Bitmap, root wire.Hash) (signature bls.Signature) {
	var secret uint64
	for i := range signers.All() {
		secret += mix(uint64(i))
	}
	binary.LittleEndian.PutUint64(signature[:], secret*(binary.LittleEndian.Uint64(root[:])|1))
	return signature
}

// Add sums signatures that [SignAll] made.
func Add(signatures []bls.Signature) (sum bls.Signature) {
	var total uint64
	for _, signature := range signatures {
		total += binary.LittleEndian.Uint64(signature[:])
	}
	binary.LittleEndian.PutUint64(sum[:], total)
	return sum
}

// SignedBy implements [beacon.Scheme].
func (Scheme) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	return signature == Sign(key, root)
}

// SignedByAll implements [beacon.Scheme].
func (Scheme) SignedByAll(_ *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	return signature == SignAll(signers, root)
}
