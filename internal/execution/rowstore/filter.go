package rowstore

import "math/bits"

const (
	// With so many bits for each row, one look in nine for a key that is absent still reads the file.
	filterRowBits = 8
	// filterRowsMax covers the upper table of a state of 4 GB, and the top one of any. It bounds a filter to 64 KB.
	filterRowsMax = 1 << 16
)

// A filter spares most searches of a run in memory, or of a small table, which seldom has the key. It cuts their
// positions into equal stretches, and has a bit for each that holds a row. A table's is made when that is written, and
// is not stored: the next flush after a start writes such tables again. The zero filter lacks nothing.
type filter struct {
	start, end uint64
	scale      uint64 // Times a distance from start, over 2^64, is a bit.
	words      []uint64
}

// newFilter takes the positions of so many rows, in order.
func newFilter(rows int, at func(i int) uint64) filter {
	f := filter{start: at(0), end: at(rows - 1)}
	count := uint64(rows) * filterRowBits
	if f.end-f.start <= count {
		return filter{}
	}
	f.scale, _ = bits.Div64(count, 0, f.end-f.start)
	f.words = make([]uint64, count/64+1)
	for i := range rows {
		bit := f.bit(at(i))
		f.words[bit/64] |= 1 << (bit % 64)
	}
	return f
}

func (f *filter) bit(at uint64) uint64 {
	bit, _ := bits.Mul64(min(max(at, f.start), f.end)-f.start, f.scale)
	return bit
}

// lacks is true only if no row has a position from first to last.
func (f *filter) lacks(first, last uint64) bool {
	if f.words == nil {
		return false
	}
	for bit, end := f.bit(first), f.bit(last); bit <= end; bit++ {
		if f.words[bit/64]>>(bit%64)&1 == 1 {
			return false
		}
	}
	return true
}
