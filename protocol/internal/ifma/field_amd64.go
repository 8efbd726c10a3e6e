//go:build !purego

package ifma

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

const (
	lanes    = 8
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// elements is eight numbers modulo p = 2^255-19, one in each lane. Limb i is worth 2^(51i), and is always below
// 2^52. So a number has several forms, and only [elements.classify] may look at its value.
type elements [5][lanes]uint64

// A laneSet has a bit for each lane.
type laneSet = uint8

const allLanes laneSet = 1<<lanes - 1

var (
	prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

	zero           elements
	one            = inEveryLane(big.NewInt(1))
	two            = inEveryLane(big.NewInt(2))
	rootOfMinusOne = inEveryLane(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime))
)

func inEveryLane(n *big.Int) (e elements) {
	var encoded [32]byte
	slices.Reverse(new(big.Int).Mod(n, prime).FillBytes(encoded[:]))
	for lane := range lanes {
		e.set(lane, &encoded)
	}
	return e
}

// set reads the low 255 bits of a little-endian number, which need not be below p.
func (e *elements) set(lane int, b *[32]byte) {
	word := binary.LittleEndian
	e[0][lane] = word.Uint64(b[0:]) & limbMask
	e[1][lane] = word.Uint64(b[6:]) >> 3 & limbMask
	e[2][lane] = word.Uint64(b[12:]) >> 6 & limbMask
	e[3][lane] = word.Uint64(b[19:]) >> 1 & limbMask
	e[4][lane] = word.Uint64(b[24:]) >> 12 & limbMask
}

// copyLane sets one lane to any lane of from.
func (e *elements) copyLane(lane int, from *elements, fromLane int) {
	e[0][lane], e[1][lane], e[2][lane] = from[0][fromLane], from[1][fromLane], from[2][fromLane]
	e[3][lane], e[4][lane] = from[3][fromLane], from[4][fromLane]
}

// take copies some lanes.
func (e *elements) take(from *elements, some laneSet) {
	for ; some != 0; some &= some - 1 {
		lane := bits.TrailingZeros8(some)
		e.copyLane(lane, from, lane)
	}
}

// classify says which lanes are zero, and which are odd, once they are reduced below p.
func (e *elements) classify() (zeros, odds laneSet) {
	// Adding zero carries at most 1 into each limb, and 19 into the first, which leaves a number n below 2p.
	var n elements
	add(&n, e, &zero)
	for lane := range lanes {
		// n is at least p just if n+19 reaches 2^255. Then n-p is n+19 without that bit.
		carry := uint64(19)
		for i := range n {
			carry = (n[i][lane] + carry) >> limbBits
		}
		carry *= 19
		odds |= laneSet((n[0][lane]+carry)&1) << lane
		var set uint64
		for i := range n {
			carry += n[i][lane]
			set, carry = set|carry&limbMask, carry>>limbBits
		}
		if set == 0 {
			zeros |= 1 << lane
		}
	}
	return zeros, odds
}

// rootPower raises a to (p-5)/8, which in binary is 250 ones and then 01. It overwrites s and t, and all four
// must differ.
func rootPower(out, a, s, t *elements) {
	// join appends low's exponent, of so many bits, to high's. The comments count the ones so far.
	join := func(to, high *elements, length int, low *elements) {
		square(t, high, length)
		mul(to, t, low)
	}
	join(s, a, 1, a)         // 2
	join(s, s, 2, s)         // 4
	join(s, s, 1, a)         // 5
	join(out, s, 5, s)       // 10
	join(out, out, 10, out)  // 20
	join(s, out, 5, s)       // 25
	join(out, s, 25, s)      // 50
	join(out, out, 50, out)  // 100
	join(out, out, 25, s)    // 125
	join(out, out, 125, out) // 250
	join(out, out, 2, a)
}
