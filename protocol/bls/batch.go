//go:build cgo

package bls

import (
	"crypto/rand"

	blst "github.com/supranational/blst/bindings/go"
)

// weightBytes makes the chance that a batch with a false signature passes one in 2^63.
const weightBytes = 8

// VerifyAll reports whether every claim is true, for about two thirds of the cost of verifying each.
//
// It checks a sum with random weights. A plain sum would pass two false signatures whose errors
// cancel, and whoever then passed one of them on would be blamed for it. The messages of one key are
// summed too, so each key costs one pairing however much it has signed.
func VerifyAll(claims []Claim) bool {
	if len(claims) == 0 {
		return true
	}
	var signatures blst.P2
	messages := make(map[PublicKey]*blst.P2)
	for i, claim := range claims {
		const refuseIdentity = true
		signature, err := claim.Signature.Parse()
		if err != nil || !signature.point.SigValidate(refuseIdentity) {
			return false
		}
		var weighted blst.P2
		weighted.FromAffine(&signature.point)
		message := blst.HashToG2(claim.Message, []byte(signatureSuite))
		if i > 0 { // Only the weights' ratios matter, so the first can be 1.
			weight := randomWeight()
			weighted.MultAssign(weight)
			message.MultAssign(weight)
		}
		signatures.AddAssign(&weighted)
		if earlier := messages[claim.Key]; earlier != nil {
			message.AddAssign(earlier)
		}
		messages[claim.Key] = message
	}
	signed := blst.PairingCtx(false, nil) // It hashes nothing.
	for key, message := range messages {
		parsed, err := key.Parse()
		if err != nil {
			return false
		}
		blst.PairingRawAggregate(signed, message.ToAffine(), &parsed.point)
	}
	return pairsWith(signed, signatures.ToAffine())
}

// randomWeight is little-endian.
func randomWeight() []byte {
	weight := make([]byte, weightBytes)
	_, _ = rand.Read(weight) // documented never to fail
	weight[0] |= 1           // A weight of zero would excuse its signature.
	return weight
}
