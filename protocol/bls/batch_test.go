//go:build cgo

package bls

import (
	"slices"
	"testing"
)

func trueClaims(count int) (claims []Claim) {
	for i := range count {
		key, message := KeyFromSeed([32]byte{byte(i)}), []byte{byte(i)}
		claims = append(claims, Claim{Key: key.PublicKey(), Message: message, Signature: key.Sign(message)})
	}
	return claims
}

func TestABatchPassesOnlyIfEachOfItsSignaturesWould(t *testing.T) {
	claims := trueClaims(10)
	if !VerifyAll(claims) || !VerifyAll(claims[:1]) {
		t.Fatal("true claims were refused")
	}
	for name, spoil := range map[string]func([]Claim){
		"another message":       func(c []Claim) { c[9].Message = []byte("else") },
		"another key":           func(c []Claim) { c[0].Key = c[1].Key },
		"bytes off the curve":   func(c []Claim) { c[4].Signature = Signature{1} },
		"the identity":          func(c []Claim) { c[4].Signature = Signature{0xc0} },
		"the identity as a key": func(c []Claim) { c[4].Key, c[4].Signature = PublicKey{0xc0}, Signature{0xc0} },
		"errors that cancel":    func(c []Claim) { c[2].Signature, c[3].Signature = c[3].Signature, c[2].Signature },
	} {
		spoiled := slices.Clone(claims)
		if spoil(spoiled); VerifyAll(spoiled) {
			t.Errorf("a batch with %s passed", name)
		}
	}
}

func BenchmarkThirtySignatures(b *testing.B) {
	claims := trueClaims(30)
	b.Run("each", func(b *testing.B) {
		for b.Loop() {
			for _, claim := range claims {
				claim.Key.Verify(claim.Message, claim.Signature)
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			VerifyAll(claims)
		}
	})
}
