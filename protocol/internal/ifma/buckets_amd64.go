//go:build !purego

package ifma

import (
	"encoding/binary"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Many terms are added up by Pippenger's method, which needs no table of each point's multiples, and so can afford wider
// digits. Each place has a bucket for each size of digit, and a point goes into the one that its digit names. The buckets
// are weighted once, at the end. As in Straus's method, the lanes are eight neighbouring places.
const (
	narrowBits, wideBits = 6, 8
	// Narrow digits pay for their buckets from narrowTermsMin terms on, and wide ones from wideTermsMin. With IFMA an
	// addition costs little more than fetching its buckets, so only wide ones pay, and later.
	narrowTermsMin, wideTermsMin, wideTermsMinIFMA = 160, 500, 1200
	// groupsMax is how many times eight narrow digits a factor has.
	groupsMax = (scalar.ScalarSize + narrowBits - 1) / narrowBits
)

// bucketBits returns the best width of digits for so many terms, or zero if Straus's method is quicker.
func bucketBits(terms int) int {
	switch {
	case terms >= wideTermsMinIFMA || !hasIFMA && terms >= wideTermsMin:
		return wideBits
	case !hasIFMA && terms >= narrowTermsMin:
		return narrowBits
	}
	return 0
}

// An element is one lane of [elements].
type element [5]uint64

func (e *elements) store(lane int, to *element) {
	to[0], to[1], to[2], to[3], to[4] = e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]
}

func (e *elements) load(lane int, from *element) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = from[0], from[1], from[2], from[3], from[4]
}

// A bucket is one lane of [points].
type bucket struct{ x, y, z, t element }

// A decodedTerm has a point whose z is one, as y+x and y-x, and as 2dt and -2dt. Its negation has each pair in the other order.
type decodedTerm struct {
	sums, products [2]element
	digits         [groupsMax][lanes]int16
}

// buckets are those of eight places, by the size of a digit. What goes into the first, for zero, is never read.
type buckets [1<<(wideBits-1) + 1][lanes]bucket

// sumInBuckets is [summer.sum] with digits of so many bits.
func (s *summer) sumInBuckets(terms []Term, bits int) (sum *points, decoded bool) {
	if !s.decodeTerms(terms, bits) {
		return nil, false
	}
	if s.buckets == nil {
		s.buckets = new(buckets)
	}
	groups, used := (scalar.ScalarSize+bits-1)/bits, s.buckets[:1<<(bits-1)+1]
	for group := range groups {
		for size := range used {
			for lane := range lanes {
				used[size][lane] = bucket{y: element{1}, z: element{1}}
			}
		}
		for i := range s.decoded {
			if term := &s.decoded[i]; term.digits[group] != [lanes]int16{} {
				s.addToBuckets(term, &term.digits[group])
			}
		}
		s.weighBuckets(&s.places[group], used)
	}
	return s.weighPlaces(groups, bits), true
}

func (s *summer) decodeTerms(terms []Term, bits int) bool {
	s.decoded = slices.Grow(s.decoded[:0], len(terms))[:len(terms)]
	for first := 0; first < len(terms); first += lanes {
		group, q := terms[first:min(first+lanes, len(terms))], &s.addend
		if !s.decodeGroup(group) {
			return false
		}
		q.prepare(&s.point)
		sub(&q.negatedProduct, &zero, &q.product)
		for lane := range group {
			term := &s.decoded[first+lane]
			q.sum.store(lane, &term.sums[0])
			q.difference.store(lane, &term.sums[1])
			q.product.store(lane, &term.products[0])
			q.negatedProduct.store(lane, &term.products[1])
			term.setDigits(&group[lane].Factor, bits)
		}
	}
	return true
}

// setDigits writes a factor, which is below 2^255, in digits that are above -2^(bits-1) and at most 2^(bits-1).
func (t *decodedTerm) setDigits(factor *scalar.Scalar, bits int) {
	var encoded [scalar.ScalarSize + 16]byte
	_ = factor.ToBytes(encoded[:scalar.ScalarSize]) // It fails only on a wrong length.
	width, carry := uint(bits)%16, int16(0)
	for group := 0; group*bits < scalar.ScalarSize; group++ {
		word := binary.LittleEndian.Uint64(encoded[group*bits:]) // Eight digits are that many bytes.
		for lane := range lanes {
			digit := int16(word&(1<<width-1)) + carry
			carry = (digit + 1<<width/2 - 1) >> width
			t.digits[group][lane], word = digit-carry<<width, word>>width
		}
	}
}

func (s *summer) addToBuckets(term *decodedTerm, digits *[lanes]int16) {
	var chosen [lanes]*bucket
	for lane := range lanes {
		digit := digits[lane]
		negative := uint16(digit) >> 15
		chosen[lane] = &s.buckets[max(digit, -digit)][lane]
		s.point.load(lane, chosen[lane])
		s.addend.sum.load(lane, &term.sums[negative])
		s.addend.difference.load(lane, &term.sums[1-negative])
		s.addend.product.load(lane, &term.products[negative])
	}
	s.addAffine(&s.point, &s.addend)
	for lane := range lanes {
		to := chosen[lane]
		s.point.x.store(lane, &to.x)
		s.point.y.store(lane, &to.y)
		s.point.z.store(lane, &to.z)
		s.point.t.store(lane, &to.t)
	}
}

func (p *points) load(lane int, from *bucket) {
	p.x.load(lane, &from.x)
	p.y.load(lane, &from.y)
	p.z.load(lane, &from.z)
	p.t.load(lane, &from.t)
}

// weighBuckets sums n times the nth bucket. Going down, the nth is in the last n of the running sums.
func (s *summer) weighBuckets(sum *points, used [][lanes]bucket) {
	*sum, s.running = neutral, neutral
	for size := len(used) - 1; size > 0; size-- {
		for lane := range lanes {
			s.point.load(lane, &used[size][lane])
		}
		s.addend.prepare(&s.point)
		s.add(&s.running, &s.addend)
		s.addend.prepare(&s.running)
		s.add(sum, &s.addend)
	}
}
