package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The truth tables of VPTERNLOGD.
const xor, choose, majority = 0x96, 0xca, 0xe8

// lanes writes sixteen hashes in AVX-512. Each register holds the same word of all sixteen.
func lanes(k, flipping Mem) {
	TEXT("sum16", 0, "func(jobs *byte, lengths *[16]uint32, longest int)")
	initial := words("initial", 0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19)
	jobs, lengths := Mem{Base: Load(Param("jobs"), GP64())}, Mem{Base: Load(Param("lengths"), GP64())}
	offset, longest, flip := GP64(), Load(Param("longest"), GP64()), ZMM()
	XORQ(offset, offset)
	VBROADCASTI32X4(flipping, flip)
	state, saved := make([]VecVirtual, 8), AllocLocal(8*64)
	for i := range state {
		state[i] = ZMM()
		VPBROADCASTD(initial.Offset(4*i), state[i])
		VMOVDQU32(state[i], saved.Offset(64*i))
	}

	Label("block")
	schedule := make([]VecVirtual, 16)
	for lane := range schedule {
		schedule[lane] = ZMM()
		VMOVDQU32(blockOf(jobs.Offset(jobBytes*lane), offset), schedule[lane])
		VPSHUFB(flip, schedule[lane], schedule[lane])
	}
	schedule = transposeQuarters(transposeWithinQuarters(schedule))
	for t := range 64 {
		if t >= 16 {
			extend(schedule, t)
		}
		round(func(i int) VecVirtual { return state[(64+i-t)%8] }, schedule[t%16], k.Offset(4*t))
	}
	// A lane whose message has ended runs on, but saves nothing more.
	here, going := ZMM(), K()
	VPBROADCASTD(offset.As32(), here)
	VPCMPUD(U8(1), lengths, here, going)
	for i, word := range state {
		VPADDD(saved.Offset(64*i), word, word)
		VMOVDQU32(word, going, saved.Offset(64*i))
	}
	ADDQ(U8(blockBytes), offset)
	CMPQ(offset, longest)
	JLT(LabelRef("block"))

	for i, word := range state {
		VMOVDQU32(saved.Offset(64*i), word)
		VPSHUFB(flip, word, word)
	}
	halves := transposeWithinQuarters(state)
	for lane := range 16 {
		sum := Mem{Base: GP64()}
		MOVQ(jobs.Offset(jobBytes*lane+sumAt), sum.Base)
		VEXTRACTI32X4(U8(lane/4), halves[lane%4], sum)
		VEXTRACTI32X4(U8(lane/4), halves[4+lane%4], sum.Offset(16))
	}
	VZEROUPPER()
	RET()
}

// butterflies replaces each two registers that lie a distance apart by two mixtures of them.
func butterflies(in []VecVirtual, distance int, low, high func(...Op)) []VecVirtual {
	out := make([]VecVirtual, len(in))
	for i := range in {
		if i&distance == 0 {
			out[i], out[i+distance] = ZMM(), ZMM()
			low(in[i+distance], in[i], out[i])
			high(in[i+distance], in[i], out[i+distance])
		}
	}
	return out
}

// transposeWithinQuarters transposes each square of four words from four registers.
func transposeWithinQuarters(in []VecVirtual) []VecVirtual {
	out := butterflies(butterflies(in, 1, VPUNPCKLDQ, VPUNPCKHDQ), 2, VPUNPCKLQDQ, VPUNPCKHQDQ)
	for i := 0; i < len(out); i += 4 {
		out[i+1], out[i+2] = out[i+2], out[i+1]
	}
	return out
}

// transposeQuarters transposes the sixteen squares among themselves.
func transposeQuarters(in []VecVirtual) []VecVirtual {
	picking := func(quarters U8) func(...Op) {
		return func(ops ...Op) { VSHUFI32X4(append([]Op{quarters}, ops...)...) }
	}
	even, odd := picking(0x88), picking(0xdd)
	return butterflies(butterflies(in, 4, even, odd), 8, even, odd)
}

// sigma is any of the standard's four. last rotates for the capital ones, and shifts for the small.
func sigma(x VecVirtual, a, b, c U8, last func(...Op)) VecVirtual {
	first, second, third := ZMM(), ZMM(), ZMM()
	VPRORD(a, x, first)
	VPRORD(b, x, second)
	last(c, x, third)
	VPTERNLOGD(U8(xor), third, second, first)
	return first
}

func extend(schedule []VecVirtual, t int) {
	word := schedule[t%16]
	VPADDD(sigma(schedule[(t-15)%16], 7, 18, 3, VPSRLD), word, word)
	VPADDD(schedule[(t-7)%16], word, word)
	VPADDD(sigma(schedule[(t-2)%16], 17, 19, 10, VPSRLD), word, word)
}

// round leaves the new a in h's register and the new e in d's, so that no word has to move.
func round(word func(int) VecVirtual, w VecVirtual, constant Mem) {
	a, b, c, d, e, f, g, h := word(0), word(1), word(2), word(3), word(4), word(5), word(6), word(7)
	logic := func(table U8, x, y, z VecVirtual) VecVirtual {
		result := ZMM()
		VMOVDQA32(x, result)
		VPTERNLOGD(table, z, y, result)
		return result
	}
	// Each sum is ordered so that the last round's a and e pass through as few additions as they can.
	early := ZMM()
	VPADDD_BCST(constant, w, early)
	VPADDD(early, h, h)
	VPADDD(logic(choose, e, f, g), h, h)
	VPADDD(sigma(e, 6, 11, 25, VPRORD), h, h)
	VPADDD(h, d, d)
	late := logic(majority, c, b, a)
	VPADDD(sigma(a, 2, 13, 22, VPRORD), late, late)
	VPADDD(late, h, h)
}
