//go:build !purego

package ifma

import (
	"math/rand/v2"
	"testing"
)

// onAVX2 makes a test use the AVX2 kernels, whatever else the processor has. No test here runs in parallel.
func onAVX2(t *testing.T) {
	if !hasAVX2 {
		t.Skip("this processor has no AVX2")
	}
	had := hasIFMA
	t.Cleanup(func() { hasIFMA = had })
	hasIFMA = false
}

func TestAProcessorWithIFMAChecksTheAVX2KernelsToo(t *testing.T) {
	if !hasIFMA {
		t.Skip("the other tests have used them")
	}
	onAVX2(t)
	t.Run("edge limbs", TestTheFieldAgreesWithBigIntegersOnEveryMixOfEdgeLimbs)
	t.Run("random limbs", TestTheFieldAgreesWithBigIntegers)
	t.Run("lengths", TestSumsOfEveryLengthAgreeWithTheLibrary)
	t.Run("encodings", TestEdgeEncodingsAgreeWithTheLibraryInEveryLane)
	t.Run("digits", TestEveryDigitInEveryPlaceAgreesWithTheLibrary)
	t.Run("at once", TestSumsAtOnceDoNotDisturbEachOther)
	for seed := range uint64(200) {
		checkFormulas(t, rand.New(rand.NewPCG(seed, 0)))
	}
}

// An odd multiple of 2^51 is a tie, which rounds either way and leaves the largest low half. Products just above 2^51
// have the most negative low halves and next to no high ones, so they make the least columns.
func TestProductsAtTheEdgesOfRoundingAreExact(t *testing.T) {
	onAVX2(t)
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 6000 {
		var a, b elements
		for lane := range lanes {
			shift, oddMax := r.IntN(limbBits+1), uint64(1)<<r.IntN(limbBits+2)
			limb := func(shift int) uint64 {
				return ((r.Uint64N(oddMax)|1)<<shift + uint64(round%3) - 1) & limbMax
			}
			for i := range a {
				a[i][lane], b[i][lane] = limb(shift), limb(limbBits-shift)
			}
		}
		checkField(t, &a, &b)
		a[1], a[3] = b[1], b[3] // Now a's square has such products.
		checkField(t, &a, &b)
	}
}
