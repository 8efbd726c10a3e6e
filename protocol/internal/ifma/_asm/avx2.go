package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// These kernels do the same arithmetic with AVX2, on each half of the lanes in turn. They take a product's halves
// from two fused multiply-adds, after Emmart, Zheng and Weems, "Faster Modular Exponentiation Using Double Precision
// Floating Point Arithmetic on the GPU" (2018). That paper rounds down, and Go always rounds to the nearest.
//
// Let a and b be whole numbers below 2^52, and ab = 2^52 high + low, with high rounded to the nearest.
// Then high is at most 2^52 - 2, and low is from -2^51 to 2^51.
//
//  1. Floats from 2^104 to 2^105 are 2^52 apart. So ab + 2^104 rounds to 2^104 + 2^52 high, whose bits are
//     those of 2^104, plus high.
//  2. Taking that from 2^104 - 1.5 * 2^52 leaves -2^52 (high + 1.5). Both fit a float's 53 bits, so this is exact.
//  3. Adding ab gives low - 1.5 * 2^52. That is from -2^53 to -2^52, where floats are 1 apart, so it is exact too.
//     Its bits are those of -1.5 * 2^52, less low.
//
// The kernels add up these bits as integers, modulo 2^64, and take all the offsets away at the end.
const (
	highOffset = 0x1p104
	lowOffset  = -0x1.8p52
	halfBytes  = rowBytes / 2
)

func kernelsAVX2() {
	mulAVX2()
	squareAVX2()
	addAVX2()
	subAVX2()
}

func mulAVX2() {
	TEXT("mulAVX2", NOSPLIT, "func(out, a, b *[5][8]uint64)")
	out, a, b := pointer("out"), pointer("a"), pointer("b")
	for half := 0; half < rowBytes; half += halfBytes {
		multiplyHalf(out.Offset(half), loadFloats(a.Offset(half)), loadFloats(b.Offset(half)))
	}
	leave()
}

func squareAVX2() {
	TEXT("squareAVX2", NOSPLIT, "func(out, a *[5][8]uint64, times int)")
	out, a, times := pointer("out"), pointer("a"), Load(Param("times"), GP64())
	Label("again")
	for half := 0; half < rowBytes; half += halfBytes {
		n := loadFloats(a.Offset(half))
		multiplyHalf(out.Offset(half), n, n)
	}
	MOVQ(out.Base, a.Base)
	DECQ(times)
	JG(LabelRef("again"))
	leave()
}

func addAVX2() {
	TEXT("addAVX2", NOSPLIT, "func(out, a, b *[5][8]uint64)")
	limbByLimb(func(_ int, a VecVirtual, b Mem) { VPADDQ(b, a, a) })
}

// subAVX2 computes a + 4p - b, as [sub] does.
func subAVX2() {
	TEXT("subAVX2", NOSPLIT, "func(out, a, b *[5][8]uint64)")
	limbByLimb(func(i int, a VecVirtual, b Mem) {
		VPADDQ(inFourLanes(4*limbOfP(i)), a, a)
		VPSUBQ(b, a, a)
	})
}

func limbByLimb(combine func(i int, a VecVirtual, b Mem)) {
	out, a, b := pointer("out"), pointer("a"), pointer("b")
	for half := 0; half < rowBytes; half += halfBytes {
		var n number
		for i := range n {
			n[i] = YMM()
			VMOVDQU(a.Offset(half+i*rowBytes), n[i])
			combine(i, n[i], b.Offset(half+i*rowBytes))
		}
		carryAndStore(n, out.Offset(half))
	}
	leave()
}

// loadFloats makes each limb the fraction of 2^52, and takes 2^52 away.
func loadFloats(from Mem) (n number) {
	offset := YMM()
	VMOVDQU(inFourLanes(math.Float64bits(0x1p52)), offset)
	for i := range n {
		n[i] = YMM()
		VPOR(from.Offset(i*rowBytes), offset, n[i])
		VSUBPD(offset, n[i], n[i])
	}
	return n
}

// multiplyHalf has the columns of [mul], but makes one at a time for lack of registers, and keeps them in out.
//
// Low halves may be negative. A folded column has at most 1 + 19 * 4 of them, so adding 128p makes it positive.
// It stays below (20 * 14 + 64) * 2^52 < 2^61, so its value modulo 2^64 is the true one.
func multiplyHalf(out Mem, a, b number) {
	var folded number
	var offsets [limbs]uint64
	var highsBelow VecVirtual
	for k := range 2 * limbs {
		column, highs := sumHalves(a, b, k)
		switch {
		case k == 0:
			zero := YMM()
			VPXOR(zero, zero, zero)
			VPSUBQ(column, zero, column)
		case column == nil:
			column = highsBelow
			VPADDQ(column, column, column)
		default:
			VPADDQ(highsBelow, highsBelow, highsBelow)
			VPSUBQ(column, highsBelow, column)
		}
		highsBelow = highs
		offset := 2*productsIn(k-1)*math.Float64bits(highOffset) - productsIn(k)*math.Float64bits(lowOffset)
		if k < limbs {
			VMOVDQU(column, out.Offset(k*rowBytes))
			offsets[k] = offset
			continue
		}
		i := k - limbs
		folded[i] = YMM()
		VMOVDQU(inFourLanes(128*limbOfP(i)-offsets[i]-19*offset), folded[i])
		VPADDQ(out.Offset(i*rowBytes), folded[i], folded[i])
		addNineteenTimes(column, folded[i])
	}
	carryAndStore(folded, out)
}

// productsIn counts the a[i]*b[j] with i + j = k.
func productsIn(k int) uint64 { return uint64(min(k+1, 2*limbs-1-k)) }

// sumHalves adds up the bits of the halves of those products, if there are any. In a square, one product serves for both orders.
func sumHalves(a, b number, k int) (lows, highs VecVirtual) {
	add := func(i int) {
		if low, high := halves(a[i], b[k-i]); lows == nil {
			lows, highs = low, high
		} else {
			VPADDQ(high, highs, highs)
			VPADDQ(low, lows, lows)
		}
	}
	for i := max(0, k-limbs+1); i <= min(k, limbs-1); i++ {
		if a != b || i < k-i {
			add(i)
		}
	}
	if a == b && lows != nil {
		VPADDQ(highs, highs, highs)
		VPADDQ(lows, lows, lows)
	}
	if a == b && k%2 == 0 {
		add(k / 2)
	}
	return lows, highs
}

// halves takes the three steps at the top of this file.
func halves(a, b VecVirtual) (low, high VecVirtual) {
	low, high = YMM(), YMM()
	VMOVDQU(inFourLanes(math.Float64bits(highOffset)), high)
	VFMADD231PD(a, b, high)
	VMOVDQU(inFourLanes(math.Float64bits(highOffset+lowOffset)), low)
	VSUBPD(high, low, low)
	VFMADD231PD(a, b, low)
	return low, high
}

// addNineteenTimes uses n up.
func addNineteenTimes(n, to VecVirtual) {
	VPADDQ(n, to, to)
	VPADDQ(n, n, n)
	VPADDQ(n, to, to)
	VPSLLQ(U8(3), n, n)
	VPADDQ(n, to, to)
}

// carryAndStore carries as [reducer.carry] does.
func carryAndStore(n number, to Mem) {
	var over number
	for i := range n {
		over[i] = YMM()
		VPSRLQ(U8(limbBits), n[i], over[i])
		VPAND(inFourLanes(limbMask), n[i], n[i])
	}
	addNineteenTimes(over[limbs-1], n[0])
	for i := range n {
		if i > 0 {
			VPADDQ(over[i-1], n[i], n[i])
		}
		VMOVDQU(n[i], to.Offset(i*rowBytes))
	}
}

func limbOfP(i int) uint64 {
	if i == 0 {
		return limbMask - 18
	}
	return limbMask
}

func inFourLanes(value uint64) Mem {
	name := fmt.Sprintf("four%x", value)
	if _, known := constants[name]; !known {
		constants[name] = GLOBL(name, RODATA|NOPTR)
		for lane := range 4 {
			DATA(8*lane, U64(value))
		}
	}
	return constants[name]
}
