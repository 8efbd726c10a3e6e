//go:build !purego

package ifma

import (
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// Decoded points have limbs that look random, so these tests steer extreme ones into the formulas.

// runsOfBits returns a number whose bits come in long runs, which is what carries trip over.
func runsOfBits(r *rand.Rand, length int) *big.Int {
	n, bit, run := new(big.Int), r.UintN(2), 1+r.IntN(2*length)
	for i := range length {
		if n.SetBit(n, i, bit); r.IntN(run) == 0 {
			bit ^= 1
		}
	}
	return n
}

func extremePoint(r *rand.Rand) [32]byte {
	if r.IntN(8) == 0 {
		return encode(curve.EIGHT_TORSION[r.IntN(8)])
	}
	for {
		if encoded := littleEndian(runsOfBits(r, 256)); decode(encoded) != nil {
			return encoded
		}
	}
}

// rescale leaves the points as they are, but gives one coordinate extreme limbs of the full 52 bits.
func (p *points) rescale(r *rand.Rand) {
	all := []*elements{&p.x, &p.y, &p.z, &p.t}
	chosen := all[r.IntN(len(all))]
	factor, wanted := one, *chosen
	for lane := range lanes {
		var e elements
		for i := range e {
			e[i][lane] = runsOfBits(r, limbBits+1).Uint64()
		}
		if ratio := new(big.Int).ModInverse(chosen.value(lane), prime); ratio != nil && e.value(lane).Sign() != 0 {
			factor.set(lane, new(littleEndian(ratio.Mul(ratio, e.value(lane)).Mod(ratio, prime))))
			wanted.copyLane(lane, &e, lane)
		}
	}
	for _, e := range all {
		mul(e, e, &factor)
	}
	*chosen = wanted
}

func checkFormulas(t *testing.T, r *rand.Rand) {
	var s scratch
	var p, q points
	var left, right [lanes]*[32]byte
	for lane := range lanes {
		left[lane], right[lane] = new(extremePoint(r)), new(extremePoint(r))
		if r.IntN(4) == 0 { // The same point, or its opposite.
			*right[lane] = *left[lane]
			right[lane][31] ^= byte(r.IntN(2)) << 7
		}
	}
	if !s.decode(&p, &left) || !s.decode(&q, &right) {
		t.Fatal("a point was refused")
	}
	var addend addends
	p.rescale(r)
	q.rescale(r)
	addend.prepare(&q)
	s.add(&p, &addend)
	p.rescale(r)
	neutrals, doubled := s.neutralLanes(&p), p
	s.double(&doubled, 1)
	for lane := range lanes {
		want := curve.NewEdwardsPoint().Add(decode(*left[lane]), decode(*right[lane]))
		if p.encode(lane) != encode(want) || (neutrals>>lane&1 == 1) != want.IsIdentity() ||
			doubled.encode(lane) != encode(want.Add(want, want)) {
			t.Fatalf("%x plus %x is wrong in lane %d", *left[lane], *right[lane], lane)
		}
	}
	doubtful := littleEndian(runsOfBits(r, 256))
	if left[r.IntN(lanes)] = &doubtful; s.decode(&p, &left) != (decode(doubtful) != nil) {
		t.Fatalf("the verdict on %x is wrong", doubtful)
	}
}

func extremeTerms(r *rand.Rand) []Term {
	terms := make([]Term, r.IntN(2*lanes+2))
	for i := range terms {
		factor := littleEndian(runsOfBits(r, 255))
		if r.IntN(2) == 0 { // The digits 7 and 8 are the two sides of a carry.
			for at := range factor {
				factor[at] ^= 0x77
			}
		}
		terms[i].Point = extremePoint(r)
		_, _ = terms[i].Factor.SetBits(factor[:])
	}
	return terms
}

func FuzzExtremeLimbsAndFactorsAgreeWithTheLibrary(f *testing.F) {
	needIFMA(f)
	for seed := range uint64(200) {
		f.Add(seed, seed*0x9e3779b97f4a7c15)
	}
	f.Fuzz(func(t *testing.T, seed, stream uint64) {
		r := rand.New(rand.NewPCG(seed, stream))
		checkFormulas(t, r)
		checkSum(t, extremeTerms(r), r.IntN(8))
	})
}

// The collector's signals interrupt the kernels, and a refused point puts a summer back half used.
func TestSumsAtOnceDoNotDisturbEachOther(t *testing.T) {
	needIFMA(t)
	var workers sync.WaitGroup
	for seed := range uint64(32) {
		workers.Go(func() {
			terms := extremeTerms(rand.New(rand.NewPCG(seed, 0)))
			for _, term := range terms {
				term.Point[31] ^= 0x80
				terms = append(terms, term)
			}
			base, noPoint := Term{Point: *curve.ED25519_BASEPOINT_COMPRESSED}, Term{Point: [32]byte{2}}
			base.Factor.One()
			for round := range 50 {
				if round%10 == 0 {
					workers.Go(runtime.GC)
				}
				if !SumIsSmall(terms) || SumIsSmall(append(slices.Clip(terms), base)) || SumIsSmall(append(slices.Clip(terms), noPoint)) {
					t.Errorf("a verdict on the terms of seed %d is wrong", seed)
				}
			}
		})
	}
	workers.Wait()
}
