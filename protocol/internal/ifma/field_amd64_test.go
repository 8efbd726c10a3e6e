//go:build !purego

package ifma

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func needIFMA(t testing.TB) {
	if !Available() {
		t.Skip("this processor has neither AVX-512 IFMA nor AVX2")
	}
}

func (e *elements) value(lane int) *big.Int {
	n := new(big.Int)
	for i := len(e) - 1; i >= 0; i-- {
		n.Lsh(n, limbBits).Add(n, new(big.Int).SetUint64(e[i][lane]))
	}
	return n.Mod(n, prime)
}

// edgeLimbs includes the limbs of p and 2p, and their neighbours.
var edgeLimbs = []uint64{
	0, 1, limbMask - 19, limbMask - 18, limbMask - 17, limbMask - 1, limbMask, limbMask + 1,
	2 * (limbMask - 18), limbMax - 1, limbMax,
}

func checkField(t rapid.TB, a, b *elements) {
	sum, difference, product, squared, eighth := *a, *b, *a, *a, *b
	add(&sum, &sum, b)
	sub(&difference, a, &difference)
	mul(&product, &product, b)
	square(&squared, &squared, 1)
	square(&eighth, a, 3)
	zeros, odds := a.classify()
	for lane := range lanes {
		x, y := a.value(lane), b.value(lane)
		check := func(name string, got *elements, want *big.Int) {
			if got.value(lane).Cmp(want.Mod(want, prime)) != 0 {
				t.Fatalf("the %s is wrong in lane %d of %x and %x", name, lane, *a, *b)
			}
		}
		check("sum", &sum, new(big.Int).Add(x, y))
		check("difference", &difference, new(big.Int).Sub(x, y))
		check("product", &product, new(big.Int).Mul(x, y))
		check("square", &squared, new(big.Int).Mul(x, x))
		check("eighth power", &eighth, new(big.Int).Exp(x, big.NewInt(8), nil))
		if (zeros>>lane&1 == 1) != (x.Sign() == 0) || uint(odds>>lane&1) != x.Bit(0) {
			t.Fatalf("lane %d of %x: zeros %08b, odds %08b", lane, *a, zeros, odds)
		}
	}
}

func TestTheFieldAgreesWithBigIntegersOnEveryMixOfEdgeLimbs(t *testing.T) {
	needIFMA(t)
	n := len(edgeLimbs)
	var a, b elements
	for mix := range n*n*n*n*n + lanes {
		for i, rest := 0, mix; i < len(a); i, rest = i+1, rest/n {
			a[i][mix%lanes], b[len(b)-1-i][mix%lanes] = edgeLimbs[rest%n], edgeLimbs[rest%n]
		}
		if mix%lanes == lanes-1 {
			checkField(t, &a, &b)
		}
	}
}

func TestTheFieldAgreesWithBigIntegers(t *testing.T) {
	needIFMA(t)
	limb := rapid.OneOf(rapid.SampledFrom(edgeLimbs), rapid.Uint64Max(limbMax),
		rapid.Map(rapid.Uint64(), func(n uint64) uint64 { return n * 0x9e3779b97f4a7c15 >> 12 }))
	rapid.Check(t, func(t *rapid.T) {
		var a, b elements
		for i := range a {
			for lane := range lanes {
				a[i][lane], b[i][lane] = limb.Draw(t, "a"), limb.Draw(t, "b")
			}
		}
		checkField(t, &a, &b)
	})
}
