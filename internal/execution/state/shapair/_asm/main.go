// This program writes shapair_amd64.s. It is a module of its own so that the node does not depend on avo.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A stream is one hash under way. The instructions want the eight words of its state in this order.
type stream struct {
	abef, cdgh VecVirtual
	schedule   [4]VecVirtual // The last sixteen words.
	before     Mem           // The state at the start of the block.
}

func main() {
	ConstraintExpr("!purego")
	TEXT("sumSHANI", NOSPLIT, "func(sums *[2][32]byte, messages *[2][128]byte)")
	k := words("k", roundConstants...)
	start := words("start", 0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372)
	flip := XMM()
	MOVOU(words("flip", 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f), flip)
	sums, messages := Mem{Base: Load(Param("sums"), GP64())}, Mem{Base: Load(Param("messages"), GP64())}
	var streams [2]stream
	for i := range streams {
		streams[i] = stream{XMM(), XMM(), [4]VecVirtual{XMM(), XMM(), XMM(), XMM()}, AllocLocal(32)}
		MOVOU(start, streams[i].abef)
		MOVOU(start.Offset(16), streams[i].cdgh)
	}
	for block := range 2 {
		for _, s := range streams {
			MOVOU(s.abef, s.before)
			MOVOU(s.cdgh, s.before.Offset(16))
		}
		for step := range 16 {
			for i, s := range streams {
				if step < 4 {
					MOVOU(messages.Offset(128*i+64*block+16*step), s.schedule[step])
					PSHUFB(flip, s.schedule[step])
				} else {
					s.extend(step)
				}
				s.fourRounds(s.schedule[step%4], k.Offset(16*step))
			}
		}
		for _, s := range streams {
			for half, state := range []VecVirtual{s.abef, s.cdgh} {
				MOVOU(s.before.Offset(16*half), X0)
				PADDL(X0, state)
			}
		}
	}
	// The top halves are ba and dc, and the bottom ones fe and hg. Reversing each gives the words in order, big-endian.
	MOVOU(words("reverse", 0x04050607, 0x00010203, 0x0c0d0e0f, 0x08090a0b), flip)
	for i, s := range streams {
		PSHUFB(flip, s.abef)
		PSHUFB(flip, s.cdgh)
		MOVO(s.abef, X0)
		PUNPCKHQDQ(s.cdgh, X0)
		PUNPCKLQDQ(s.cdgh, s.abef)
		MOVOU(X0, sums.Offset(32*i))
		MOVOU(s.abef, sums.Offset(32*i+16))
	}
	RET()
	Generate()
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

func words(name string, values ...uint32) Mem {
	data := GLOBL(name, RODATA|NOPTR)
	for i, value := range values {
		DATA(4*i, U32(value))
	}
	return data
}

// roundConstants are those of FIPS 180-4, section 4.2.2.
var roundConstants = []uint32{
	0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
	0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
	0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
	0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
	0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
	0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
	0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
	0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
}
