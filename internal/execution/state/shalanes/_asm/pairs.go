package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A stream is one hash under way. The instructions want the eight words of its state in this order.
type stream struct {
	abef, cdgh VecVirtual
	schedule   [4]VecVirtual // The last sixteen words.
	before     Mem           // The state at the start of the block.
	job, block Mem
}

// pairs writes two hashes in the SHA instructions, with the rounds of each in the other's gaps.
func pairs(k, flipping Mem) {
	TEXT("sum2", NOSPLIT, "func(first, second *byte, longest int)")
	start := words("start", 0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372)
	reverse := words("reverse", 0x04050607, 0x00010203, 0x0c0d0e0f, 0x08090a0b)
	flip, offset, longest := XMM(), GP64(), Load(Param("longest"), GP64())
	MOVOU(flipping, flip)
	XORQ(offset, offset)
	var streams [2]stream
	for i, name := range []string{"first", "second"} {
		streams[i] = stream{abef: XMM(), cdgh: XMM(), schedule: [4]VecVirtual{XMM(), XMM(), XMM(), XMM()}, before: AllocLocal(32)}
		streams[i].job = Mem{Base: Load(Param(name), GP64())}
		MOVOU(start, streams[i].abef)
		MOVOU(start.Offset(16), streams[i].cdgh)
	}
	Label("block")
	for i, s := range streams {
		MOVOU(s.abef, s.before)
		MOVOU(s.cdgh, s.before.Offset(16))
		streams[i].block = blockOf(s.job, offset)
	}
	for step := range 16 {
		for _, s := range streams {
			if step < 4 {
				MOVOU(s.block.Offset(16*step), s.schedule[step])
				PSHUFB(flip, s.schedule[step])
			} else {
				s.extend(step)
			}
			s.fourRounds(s.schedule[step%4], k.Offset(16*step))
		}
	}
	ADDQ(U8(blockBytes), offset)
	for i, s := range streams {
		for half, state := range []VecVirtual{s.abef, s.cdgh} {
			MOVOU(s.before.Offset(16*half), X0)
			PADDL(X0, state)
		}
		CMPQ(offset, s.job.Offset(lengthAt))
		JNE(LabelRef(fmt.Sprint("goeson", i)))
		s.finish(reverse)
		Label(fmt.Sprint("goeson", i))
	}
	CMPQ(offset, longest)
	JLT(LabelRef("block"))
	RET()
}

// finish stores the hash, and spoils the state. Its top halves are ba and dc, and the bottom ones fe and hg.
// Reversing each gives the words in order, big-endian.
func (s stream) finish(reverse Mem) {
	sum := Mem{Base: GP64()}
	MOVQ(s.job.Offset(sumAt), sum.Base)
	MOVOU(reverse, X0)
	PSHUFB(X0, s.abef)
	PSHUFB(X0, s.cdgh)
	MOVO(s.abef, X0)
	PUNPCKHQDQ(s.cdgh, X0)
	PUNPCKLQDQ(s.cdgh, s.abef)
	MOVOU(X0, sum)
	MOVOU(s.abef, sum.Offset(16))
}

// extend replaces the oldest four words of the schedule by the next four.
func (s stream) extend(step int) {
	at := func(later int) VecVirtual { return s.schedule[(step+later)%4] }
	SHA256MSG1(at(1), at(0))
	MOVO(at(3), X0)
	PALIGNR(U8(4), at(2), X0)
	PADDL(X0, at(0))
	SHA256MSG2(at(3), at(0))
}

func (s stream) fourRounds(four VecVirtual, constants Mem) {
	MOVOU(constants, X0)
	PADDL(four, X0)
	SHA256RNDS2(X0, s.abef, s.cdgh)
	PSHUFD(U8(0x0e), X0, X0)
	SHA256RNDS2(X0, s.cdgh, s.abef)
}
