package beacon

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Bitmap picks members of a [Set]: member i is bit i%8 of byte i/8. Bits past its end read as zero.
type Bitmap []byte

// NewBitmap returns a bitmap for a set of size members, with the given ones picked.
func NewBitmap(size int, picked ...int) Bitmap {
	b := make(Bitmap, (size+7)/8)
	for _, i := range picked {
		b.Add(i)
	}
	return b
}

// Add picks member i, who must be in the set that the bitmap was made for.
func (b Bitmap) Add(i int) { b[i/8] |= 1 << (i % 8) }

// Has reports whether member i is picked.
func (b Bitmap) Has(i int) bool { return i >= 0 && i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

// Count returns the number of members picked.
func (b Bitmap) Count() (count int) {
	for _, eight := range b {
		count += bits.OnesCount8(eight)
	}
	return count
}

// All yields the picked members in rising order.
func (b Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, eight := range b {
			for ; eight != 0; eight &= eight - 1 {
				if !yield(8*i + bits.TrailingZeros8(eight)) {
					return
				}
			}
		}
	}
}

// Overlaps reports whether some member is in both. Only votes that do not overlap can be added.
func (b Bitmap) Overlaps(other Bitmap) bool {
	for i := range min(len(b), len(other)) {
		if b[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// Covers reports whether every member of other is in b.
func (b Bitmap) Covers(other Bitmap) bool {
	for i, eight := range other {
		if i < len(b) {
			eight &^= b[i]
		}
		if eight != 0 {
			return false
		}
	}
	return true
}

// Union returns a new bitmap of the members in either.
func (b Bitmap) Union(other Bitmap) Bitmap {
	union := make(Bitmap, max(len(b), len(other)))
	copy(union, b)
	for i, eight := range other {
		union[i] |= eight
	}
	return union
}

// Without returns a new bitmap of the members of b who are not in other.
func (b Bitmap) Without(other Bitmap) Bitmap {
	rest := slices.Clone(b)
	for i := range min(len(b), len(other)) {
		rest[i] &^= other[i]
	}
	return rest
}

// Fits reports whether b is the one encoding of some members of a set of that size.
func (b Bitmap) Fits(size int) bool {
	return len(b) == (size+7)/8 && (size%8 == 0 || b[len(b)-1]>>(size%8) == 0)
}

// MarshalText writes hex.
func (b Bitmap) MarshalText() ([]byte, error) { return wire.EncodeHex(b) }

// UnmarshalText reads hex.
func (b *Bitmap) UnmarshalText(text []byte) error { return (*wire.Bytes)(b).UnmarshalText(text) }
