//go:build !purego

package ifma

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func littleEndian(n *big.Int) (encoded [32]byte) {
	slices.Reverse(n.FillBytes(encoded[:]))
	return encoded
}

func (p *points) encode(lane int) [32]byte {
	inverse := new(big.Int).ModInverse(p.z.value(lane), prime)
	x, y := p.x.value(lane), p.y.value(lane)
	x.Mul(x, inverse).Mod(x, prime)
	y.Mul(y, inverse).Mod(y, prime)
	return littleEndian(y.SetBit(y, 255, x.Bit(0)))
}

func encode(p *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p)
}

// decode returns nil for what is no point.
func decode(encoded [32]byte) *curve.EdwardsPoint {
	p, _ := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
	return p
}

// edgeEncodings has, with both signs, every y that is not below p, those near 0 and p, and every point of small order.
func edgeEncodings() (all [][32]byte) {
	for n := range int64(40) {
		all = append(all, littleEndian(big.NewInt(n)), littleEndian(new(big.Int).Add(prime, big.NewInt(18-n))))
	}
	for _, p := range curve.EIGHT_TORSION {
		all = append(all, encode(p))
	}
	for _, encoded := range all {
		encoded[31] ^= 0x80
		all = append(all, encoded)
	}
	return all
}

// randomTerms has points of mixed order seven times in eight, and factors of any length up to 255 bits.
func randomTerms(random *rand.ChaCha8, count int) (terms []Term) {
	for len(terms) < count {
		var term Term
		var factor [32]byte
		_, _ = random.Read(term.Point[:])
		_, _ = random.Read(factor[:min(32, random.Uint64()%64)])
		if _, _ = term.Factor.SetBits(factor[:]); decode(term.Point) != nil {
			terms = append(terms, term)
		}
	}
	return terms
}

// checkSum compares the sum itself with the library's, since nearly any mistake would pass for a false. Then it adds
// the term that leaves only the given point of small order.
func checkSum(t *testing.T, terms []Term, torsion int) {
	t.Helper()
	want, decodes := curve.NewEdwardsPoint().Identity(), true
	for i := range terms {
		if p := decode(terms[i].Point); p != nil {
			want.Add(want, p.Mul(p, &terms[i].Factor))
		} else {
			decodes = false
		}
	}
	reused := summers.Get().(*summer) // What an earlier sum has left in it must not count.
	defer summers.Put(reused)
	got, decoded := new(summer).sum(terms)
	if decoded != decodes || decodes && got.encode(0) != encode(want) {
		t.Fatalf("the sum of %v is wrong; decoded %v, want %v", terms, decoded, decodes)
	}
	for _, bits := range []int{narrowBits, wideBits} {
		if got, decoded := reused.sumInBuckets(terms, bits); decoded != decodes || decodes && got.encode(0) != encode(want) {
			t.Fatalf("the sum of %v in digits of %d bits is wrong; decoded %v, want %v", terms, bits, decoded, decodes)
		}
	}
	if SumIsSmall(terms) != (decodes && want.IsSmallOrder()) {
		t.Fatalf("the verdict on %v is wrong", terms)
	}
	rest := Term{Point: encode(want.Sub(curve.EIGHT_TORSION[torsion%8], want)), Factor: *scalar.One()}
	if SumIsSmall(append(terms, rest)) != decodes {
		t.Fatalf("the verdict on %v and %v is wrong", terms, rest)
	}
}

func TestSumsOfEveryLengthAgreeWithTheLibrary(t *testing.T) {
	needIFMA(t)
	random := rand.NewChaCha8([32]byte{})
	for count := range 70 {
		checkSum(t, randomTerms(random, count), count/lanes)
	}
	checkSum(t, randomTerms(random, 4001), 0)
}

func TestEdgeEncodingsAgreeWithTheLibraryInEveryLane(t *testing.T) {
	needIFMA(t)
	random := rand.NewChaCha8([32]byte{})
	for i, encoded := range edgeEncodings() {
		for at := range lanes + 1 {
			terms := randomTerms(random, lanes+1)
			terms[at].Point = encoded
			checkSum(t, terms, i)
		}
		for factor := range uint64(18) {
			checkSum(t, []Term{{encoded, *scalar.NewFromUint64(factor)}}, i)
		}
	}
}

func TestEveryDigitInEveryPlaceAgreesWithTheLibrary(t *testing.T) {
	needIFMA(t)
	random := rand.NewChaCha8([32]byte{})
	for place := range digitCount {
		for digit := range byte(16) {
			for _, others := range []byte{0, 0x88, 0xff} { // These stop a carry, pass it on, and make one.
				factor, shift := bytes.Repeat([]byte{others}, 32), place%2*digitBits
				factor[place/2] = others&^(15<<shift) | digit<<shift
				terms := randomTerms(random, 1)
				_, _ = terms[0].Factor.SetBits(factor)
				checkSum(t, terms, place)
			}
		}
	}
}

func TestEveryWideAndNarrowDigitInEveryPlaceAddsUpToItsFactor(t *testing.T) {
	for _, bits := range []int{narrowBits, wideBits} {
		half := int64(1) << (bits - 1)
		for place := 0; place*bits < 255; place++ {
			for digit := range 2 * half {
				for _, others := range []int64{0, half, 2*half - 1} { // These stop a carry, pass it on, and make one.
					want := new(big.Int)
					for i := 255 / bits; i >= 0; i-- {
						want.Lsh(want, uint(bits)).Add(want, big.NewInt(map[bool]int64{true: digit, false: others}[i == place]))
					}
					checkDigits(t, want.Mod(want, new(big.Int).Lsh(big.NewInt(1), 255)), bits)
				}
			}
		}
	}
}

func checkDigits(t *testing.T, want *big.Int, bits int) {
	t.Helper()
	var factor scalar.Scalar
	var term decodedTerm
	encoded, got, half := littleEndian(want), new(big.Int), int16(1)<<(bits-1)
	_, _ = factor.SetBits(encoded[:])
	term.setDigits(&factor, bits)
	for place := groupsMax*lanes - 1; place >= 0; place-- {
		digit := term.digits[place/lanes][place%lanes]
		if got.Lsh(got, uint(bits)).Add(got, big.NewInt(int64(digit))); digit <= -half || digit > half {
			t.Fatalf("%x has the digit %d, of %d bits", want, digit, bits)
		}
	}
	if got.Cmp(want) != 0 {
		t.Fatalf("the digits of %x, of %d bits, make %x", want, bits, got)
	}
}

func TestMemoryThatWasNeverSetIsNotTheNeutralPoint(t *testing.T) {
	needIFMA(t)
	if got := new(scratch).neutralLanes(new(points)); got != 0 {
		t.Fatalf("lanes %08b passed", got)
	}
}

func FuzzASumAgreesWithTheLibrary(f *testing.F) {
	needIFMA(f)
	var seed []byte
	for i, encoded := range edgeEncodings() {
		if decode(encoded) != nil {
			seed = slices.Concat(encoded[:], bytes.Repeat([]byte{byte(17 * i)}, 32), seed[:min(len(seed), 64*(i%20))])
			f.Add(seed, uint8(i))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, torsion uint8) {
		terms := make([]Term, min(len(data)/64, 40))
		for i := range terms {
			terms[i].Point = [32]byte(data[64*i:])
			_, _ = terms[i].Factor.SetBits(data[64*i+32:][:32])
		}
		checkSum(t, terms, int(torsion))
		checkSum(t, slices.DeleteFunc(terms, func(term Term) bool { return decode(term.Point) == nil }), int(torsion))
	})
}
