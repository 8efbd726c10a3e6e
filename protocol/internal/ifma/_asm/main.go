// This program writes kernels_amd64.s. It is a module of its own so that users of the protocol do not depend on avo.
//
// A number modulo p = 2^255-19 is five limbs, where limb i is worth 2^(51i). A register holds the same limb of
// eight numbers. IFMA reads only the low 52 bits of a factor, so every kernel takes limbs below 2^52 and leaves
// limbs below 2^52. The comments derive that, and bounds_test.go checks it on the output.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
	rowBytes = 64
)

type number [limbs]VecVirtual

func main() {
	ConstraintExpr("!purego")
	mul()
	square()
	add()
	sub()
	pick()
	kernelsAVX2()
	Generate()
}

// mul gathers the product in ten columns. The low 52 bits of a[i]*b[j] belong to column i+j. The high 52 are worth
// 2^52 there, which is twice the unit of the next column. So a column is twice its high halves, plus its low ones.
// The fullest is column 5, with five high halves and four low, so each is below 14 * 2^52.
func mul() {
	TEXT("mulIFMA", NOSPLIT, "func(out, a, b *[5][8]uint64)")
	r, a, b := newReducer(), load(pointer("a")), load(pointer("b"))
	c := newColumns()
	all := func(i, j int) bool { return true }
	c.addHigh(a, b, all)
	c.double(1, 9)
	c.addLow(a, b, all)
	store(r.carry(c.fold()), pointer("out"))
	leave()
}

// square has the columns of mul, but computes a[i]*a[j] once for both orders, and doubles it once more.
func square() {
	TEXT("squareIFMA", NOSPLIT, "func(out, a *[5][8]uint64, times int)")
	r, a, times := newReducer(), load(pointer("a")), Load(Param("times"), GP64())
	Label("again")
	c := newColumns()
	twice, once := func(i, j int) bool { return i < j }, func(i, j int) bool { return i == j }
	c.addHigh(a, a, twice)
	c.double(2, 8)
	c.addHigh(a, a, once)
	c.addLow(a, a, twice)
	c.double(1, 9)
	c.addLow(a, a, once)
	for i, limb := range r.carry(c.fold()) {
		VMOVDQA64(limb, a[i])
	}
	DECQ(times)
	JG(LabelRef("again"))
	store(a, pointer("out"))
	leave()
}

// add has limbs below 2^53 before the carry.
func add() {
	TEXT("addIFMA", NOSPLIT, "func(out, a, b *[5][8]uint64)")
	r, a, b := newReducer(), load(pointer("a")), pointer("b")
	for i := range a {
		VPADDQ(b.Offset(i*rowBytes), a[i], a[i])
	}
	store(r.carry(a), pointer("out"))
	leave()
}

// sub computes a + 4p - b. Each limb of 4p lies between 2^52 and 2^53, so the result's lie between 0 and 2^54.
func sub() {
	TEXT("subIFMA", NOSPLIT, "func(out, a, b *[5][8]uint64)")
	r, a, b := newReducer(), load(pointer("a")), pointer("b")
	first, rest := constant("fourPFirst", 4*(limbMask-18)), constant("fourPRest", 4*limbMask)
	for i, fourP := range (number{first, rest, rest, rest, rest}) {
		VPADDQ(fourP, a[i], a[i])
		VPSUBQ(b.Offset(i*rowBytes), a[i], a[i])
	}
	store(r.carry(a), pointer("out"))
	leave()
}

// pick only moves limbs. Lane m of the table holds m+1 times a point, so a digit d takes lane |d|-1. If d is
// negative it takes that lane of the opposite part, which VPERMT2Q does where an index has its fourth bit set.
func pick() {
	TEXT("pickIFMA", NOSPLIT, "func(out, table *[5][5][8]uint64, digits uint32)")
	out, table := pointer("out"), pointer("table")
	index, negative, some, none, one := ZMM(), K(), K(), K(), constant("one", 1)
	shifts := GLOBL("shifts", RODATA|NOPTR)
	for lane := range 8 {
		DATA(8*lane, U64(4*lane))
	}
	VPBROADCASTD(Load(Param("digits"), GP32()), index)
	VPSRLVQ(shifts, index, index)
	VPANDQ(constant("fifteen", 15), index, index)
	VPSUBQ(constant("seven", 7), index, index)
	VPMOVQ2M(index, negative)
	VPTESTMQ(index, index, some)
	KNOTB(some, none)
	VPABSQ(index, index)
	VPSUBQ(one, index, index)
	VPADDQ(constant("eight", 8), index, negative, index)
	// The parts are those of the type addends, in its order.
	for at, part := range []struct {
		opposite int
		neutral  VecVirtual
	}{{1, one}, {0, one}, {2, constant("two", 2)}, {4, nil}} {
		for i := range limbs {
			limb := ZMM()
			VMOVDQU64(table.Offset((at*limbs+i)*rowBytes), limb)
			VPERMT2Q_Z(table.Offset((part.opposite*limbs+i)*rowBytes), index, some, limb)
			if i == 0 && part.neutral != nil {
				VMOVDQA64(part.neutral, none, limb)
			}
			VMOVDQU64(limb, out.Offset((at*limbs+i)*rowBytes))
		}
	}
	leave()
}

type columns [2 * limbs]VecVirtual

func newColumns() (c columns) {
	for k := range c {
		c[k] = ZMM()
		VPXORQ(c[k], c[k], c[k])
	}
	return c
}

func (c columns) addLow(a, b number, take func(i, j int) bool) {
	addHalves(VPMADD52LUQ, c[:], a, b, take)
}

func (c columns) addHigh(a, b number, take func(i, j int) bool) {
	addHalves(VPMADD52HUQ, c[1:], a, b, take)
}

func addHalves(multiply func(...Op), to []VecVirtual, a, b number, take func(i, j int) bool) {
	for i := range a {
		for j := range b {
			if take(i, j) {
				multiply(a[i], b[j], to[i+j])
			}
		}
	}
}

func (c columns) double(first, last int) {
	for _, column := range c[first : last+1] {
		VPADDQ(column, column, column)
	}
}

// fold adds 19 times column k+5 to column k, as 2^255 is 19 modulo p. The sum is below 20 * 14 * 2^52 < 2^61.
// 19x is x + 2x + 16x, because a column is too wide for IFMA, and VPMULLQ is slow.
func (c columns) fold() number {
	for k, high := range c[limbs:] {
		sixteen := ZMM()
		VPSLLQ(U8(4), high, sixteen)
		VPADDQ(high, c[k], c[k])
		VPADDQ(high, high, high)
		VPADDQ(sixteen, c[k], c[k])
		VPADDQ(high, c[k], c[k])
	}
	return number(c[:limbs])
}

type reducer struct{ mask, nineteen VecVirtual }

func newReducer() reducer { return reducer{constant("mask", limbMask), constant("nineteen", 19)} }

// carry moves what each limb has above 51 bits to the next, all at once, and from the last to the first times 19.
// A carry is below 2^13 whatever the limb, so 19 times it fits the low half, and limbs end below 2^51 + 2^18.
func (r reducer) carry(n number) number {
	var over number
	for i := range n {
		over[i] = ZMM()
		VPSRLQ(U8(limbBits), n[i], over[i])
		VPANDQ(r.mask, n[i], n[i])
	}
	VPMADD52LUQ(r.nineteen, over[limbs-1], n[0])
	for i := 1; i < limbs; i++ {
		VPADDQ(over[i-1], n[i], n[i])
	}
	return n
}

var constants = map[string]Mem{}

// constant returns a register with the value in every lane.
func constant(name string, value uint64) VecVirtual {
	if _, known := constants[name]; !known {
		constants[name] = ConstData(name, U64(value))
	}
	register := ZMM()
	VPBROADCASTQ(constants[name], register)
	return register
}

func pointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

func load(from Mem) (n number) {
	for i := range n {
		n[i] = ZMM()
		VMOVDQU64(from.Offset(i*rowBytes), n[i])
	}
	return n
}

func store(n number, to Mem) {
	for i := range n {
		VMOVDQU64(n[i], to.Offset(i*rowBytes))
	}
}

func leave() {
	VZEROUPPER()
	RET()
}
