//go:build cgo

package bls

import (
	"slices"
	"testing"
)

func trueClaims(count, keys int) (claims []Claim) {
	for i := range count {
		key, message := KeyFromSeed([32]byte{byte(i % keys)}), []byte{byte(i)}
		claims = append(claims, Claim{Key: key.PublicKey(), Message: message, Signature: key.Sign(message)})
	}
	return claims
}

func TestABatchPassesOnlyIfEachOfItsSignaturesWould(t *testing.T) {
	t.Run("a key for each", func(t *testing.T) { checkBatch(t, trueClaims(10, 10)) })
	t.Run("keys that sign several", func(t *testing.T) { checkBatch(t, trueClaims(10, 2)) })
}

func checkBatch(t *testing.T, claims []Claim) {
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
		"the same, for one key": func(c []Claim) { c[2].Signature, c[4].Signature = c[4].Signature, c[2].Signature },
		"the same, unweighted":  func(c []Claim) { c[0].Signature, c[1].Signature = c[1].Signature, c[0].Signature },
	} {
		spoiled := slices.Clone(claims)
		if spoil(spoiled); VerifyAll(spoiled) {
			t.Errorf("a batch with %s passed", name)
		}
	}
}

// blst folds its pairings eight at a time.
func TestABatchOfAnySizeHeedsEveryClaim(t *testing.T) {
	for _, size := range []int{2, 7, 8, 9, 16, 17} {
		claims := trueClaims(size, size)
		if !VerifyAll(claims) {
			t.Errorf("%d true claims were refused", size)
		}
		for _, i := range []int{0, size - 1} {
			spoiled := slices.Clone(claims)
			if spoiled[i].Message = nil; VerifyAll(spoiled) {
				t.Errorf("claim %d of %d is false, and passed", i, size)
			}
		}
	}
}

func BenchmarkThirtySignatures(b *testing.B) {
	claims := trueClaims(30, 30)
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
