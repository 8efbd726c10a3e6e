//go:build !purego

package ifma

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	digitBits    = 4
	digitCount   = 64
	cofactorBits = 3
)

// A summer adds up terms by Straus's method. A factor is 64 digits from -7 to 8 in base 16, and there is a running
// sum for each place: that of each point times its factor's digit there. One addition serves eight places, so a term
// takes eight, or four if its factor is half as long. The sums are weighted by their places once, at the end.
//
// For that its size does not depend on the number of terms, and fits the first cache. See buckets_amd64.go for many terms.
type summer struct {
	scratch
	places    [digitCount / lanes]points // Lane j of places[i] is the sum for place 8i+j.
	multiples [lanes]addends             // Lane j of multiples[m] is m+1 times the point of a group's term j.
	table     addends                    // Lane m is m+1 times the point of one term.
	addend    addends
	point     points

	running points
	decoded []decodedTerm
	buckets *buckets
}

// summers come from the heap, which puts an object of this size at the start of a cache line. Only speed needs that.
var summers = sync.Pool{New: func() any { return new(summer) }}

// SumIsSmall reports whether every point decodes, and the sum of the terms has an order that divides eight.
// Call it only if [Available].
func SumIsSmall(terms []Term) bool {
	s := summers.Get().(*summer)
	defer summers.Put(s)
	sum, decoded := s.sum(terms)
	if !decoded {
		return false
	}
	s.double(sum, cofactorBits)
	return s.neutralLanes(sum)&1 != 0
}

// sum returns its result in the first lane.
func (s *summer) sum(terms []Term) (sum *points, decoded bool) {
	if bits := bucketBits(len(terms)); bits > 0 {
		return s.sumInBuckets(terms, bits)
	}
	for i := range s.places {
		s.places[i] = neutral
	}
	for group := range slices.Chunk(terms, lanes) {
		if !s.setMultiples(group) {
			return nil, false
		}
		for lane := range group {
			s.addTerm(lane, &group[lane].Factor)
		}
	}
	return s.weighPlaces(len(s.places), digitBits), true
}

// decodeGroup sets s.point, and reports whether the points of up to eight terms decode. Spare lanes repeat the last.
func (s *summer) decodeGroup(group []Term) bool {
	var encoded [lanes]*[32]byte
	for lane := range encoded {
		encoded[lane] = &group[min(lane, len(group)-1)].Point
	}
	return s.decode(&s.point, &encoded)
}

// setMultiples reports as [summer.decodeGroup] does.
func (s *summer) setMultiples(group []Term) bool {
	if !s.decodeGroup(group) {
		return false
	}
	for m := range s.multiples {
		if m > 0 {
			s.add(&s.point, &s.multiples[0])
		}
		multiple := &s.multiples[m]
		multiple.prepare(&s.point)
		sub(&multiple.negatedProduct, &zero, &multiple.product)
	}
	return true
}

func (s *summer) addTerm(lane int, factor *scalar.Scalar) {
	for m := range s.multiples {
		s.table.copyLane(m, &s.multiples[m], lane)
	}
	for i, eight := range signedDigits(factor) {
		if eight != zeroDigits {
			pick(&s.addend, &s.table, eight)
			s.add(&s.places[i], &s.addend)
		}
	}
}

// zeroDigits is eight digits of zero.
const zeroDigits = 0x77777777

// signedDigits writes each digit d as the four bits of d+7, lowest first. That is the factor plus 0x77…7, which
// cannot overflow, as a Scalar is below 2^255. A factor below 2^127 has zeros in all its upper 32 places.
func signedDigits(factor *scalar.Scalar) (digits [digitCount / lanes]uint32) {
	var encoded [scalar.ScalarSize]byte
	_ = factor.ToBytes(encoded[:]) // It fails only on a wrong length.
	var sum uint64
	for i := range digits {
		sum = sum>>32 + uint64(binary.LittleEndian.Uint32(encoded[4*i:])) + zeroDigits
		digits[i] = uint32(sum)
	}
	return digits
}

// weighPlaces sums 2^(n*bits) times the sum for place n, into the first lane. It uses up so many groups of s.places.
func (s *summer) weighPlaces(groups, bits int) *points {
	sum := &s.places[groups-1]
	for i := groups - 2; i >= 0; i-- {
		s.double(sum, lanes*bits)
		s.addend.prepare(&s.places[i])
		s.add(sum, &s.addend)
	}
	// Lane j still lacks its weight of 2^(j*bits). Each step folds the upper half of the lanes that count onto the lower.
	for half := lanes / 2; half > 0; half /= 2 {
		s.addend.prepare(sum)
		for lane := range half {
			sum.copyLane(lane, sum, half+lane)
		}
		s.double(sum, half*bits)
		s.add(sum, &s.addend)
	}
	return sum
}
