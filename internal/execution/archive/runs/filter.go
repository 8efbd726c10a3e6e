package runs

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A search for an id knows no height, and must ask every file. So each has a Bloom filter of its ids, in lines that have
// their own checksums. An id's line follows from the start of its key, so lines are written in order, and one is read alone.
const (
	lineBytes, lineEnd = 64, lineBytes - crc32.Size
	// These pass about one absent id in a hundred.
	idsPerLine, bitsPerID = 48, 6
)

type line [lineBytes]byte

func lineOf(e *Entry, lines uint64) uint64 {
	number, _ := bits.Mul64(e.high, lines)
	return number
}

// eachBit draws on the end of the key, which has no part in the choice of the line.
func eachBit(e *Entry, visit func(at uint64, mask byte)) {
	rest := uint64(e.low)<<32 | e.high&(1<<32-1)
	for range bitsPerID {
		var bit uint64
		bit, rest = bits.Mul64(rest, 8*lineEnd)
		visit(bit/8, 1<<(bit%8))
	}
}

func (l *line) mayHold(e *Entry) bool {
	all := true
	eachBit(e, func(at uint64, mask byte) { all = all && l[at]&mask != 0 })
	return all
}

// A filterWriter takes ids in order.
type filterWriter struct {
	out    *bufio.Writer
	line   line
	number uint64
}

func (w *filterWriter) add(e *Entry, in *layout) {
	w.moveTo(lineOf(e, in.Lines), in)
	eachBit(e, func(at uint64, mask byte) { w.line[at] |= mask })
}

func (w *filterWriter) moveTo(number uint64, in *layout) {
	for ; w.number < number; w.number++ {
		binary.LittleEndian.PutUint32(w.line[lineEnd:], checksum(w.line[:], in.ID, w.number))
		_, _ = w.out.Write(w.line[:])
		clear(w.line[:])
	}
}
