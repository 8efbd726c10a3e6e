//go:build cgo

package bls

import (
	"crypto/rand"

	blst "github.com/supranational/blst/bindings/go"
)

// weightBits makes the chance that a batch with a false signature passes one in 2^63.
const weightBits = 64

// VerifyAll reports whether every claim is true, for about half the cost of verifying each.
//
// It checks a sum with random weights. A plain sum would pass two false signatures whose errors
// cancel, and whoever then passed one of them on would be blamed for it.
func VerifyAll(claims []Claim) bool {
	if len(claims) == 0 {
		return true
	}
	const hashToCurve, keyIsChecked, checkGroup, success = true, true, true, 0
	sum := blst.PairingCtx(hashToCurve, []byte(signatureSuite))
	for _, claim := range claims {
		key, keyErr := claim.Key.Parse()
		signature, signatureErr := claim.Signature.Parse()
		if keyErr != nil || signatureErr != nil {
			return false
		}
		if blst.PairingMulNAggregatePkInG1(sum, &key.point, !keyIsChecked, &signature.point, checkGroup, randomWeight(), weightBits, claim.Message) != success {
			return false
		}
	}
	blst.PairingCommit(sum)
	return blst.PairingFinalVerify(sum)
}

func randomWeight() *blst.Scalar {
	var weight [SecretKeySize]byte
	_, _ = rand.Read(weight[:weightBits/8]) // documented never to fail
	weight[0] |= 1                          // A weight of zero would excuse its signature.
	return new(blst.Scalar).FromLEndian(weight[:])
}
