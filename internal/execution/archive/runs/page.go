package runs

import (
	"encoding/binary"
	"hash/crc32"
)

// A page is its level (1 byte), where its entries end (2), the entries, and at its end a checksum (4). An entry is:
//
//	varint   its height, less that of the entry before if it repeats that one's key and else less the file's base; two flags
//	12       its key, unless it repeats
//	varint   its value, if it has one
const (
	pageBytes, pageStart, pageEnd = 2048, 3, pageBytes - crc32.Size
	keyBytes                      = 12
	entryBytesMax                 = keyBytes + 2*binary.MaxVarintLen64

	repeatsKey, hasValue, flagBits = 1, 2, 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum is that of a page or a line. It begins from the file's id and their number, so one that is whole but out of place fails too.
func checksum(unit []byte, fileID, number uint64) uint32 {
	return crc32.Update(uint32(fileID)+uint32(number), castagnoli, unit[:len(unit)-crc32.Size])
}

// A pageWriter fills one page after another.
type pageWriter struct {
	bytes       [pageBytes]byte
	end         int // Zero while the page is empty.
	first, last Entry
}

func (p *pageWriter) isFull() bool { return p.end+entryBytesMax > pageEnd }

func (p *pageWriter) add(e *Entry, base uint64) {
	lead, repeats := (e.Height-base)<<flagBits, p.end > 0 && e.sameKey(&p.last)
	if repeats {
		lead = (e.Height-p.last.Height)<<flagBits | repeatsKey
	} else if p.end == 0 {
		p.first, p.end = *e, pageStart
	}
	if e.HasValue {
		lead |= hasValue
	}
	out := binary.AppendUvarint(p.bytes[:p.end], lead)
	if !repeats {
		out = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(out, e.high), e.low)
	}
	if e.HasValue {
		out = binary.AppendUvarint(out, e.Value)
	}
	p.end, p.last = len(out), *e
}

// seal returns the page, which lasts until the next add.
func (p *pageWriter) seal(level uint8, fileID, number uint64) []byte {
	p.bytes[0] = level
	binary.LittleEndian.PutUint16(p.bytes[1:], uint16(p.end))
	clear(p.bytes[p.end:])
	binary.LittleEndian.PutUint32(p.bytes[pageEnd:], checksum(p.bytes[:], fileID, number))
	p.end = 0
	return p.bytes[:]
}

// A pageReader goes through a page whose checksum has passed.
type pageReader struct {
	Entry
	rest []byte
	base uint64
}

func readPage(page []byte, base uint64) pageReader {
	return pageReader{rest: page[pageStart:binary.LittleEndian.Uint16(page[1:])], base: base}
}

func (p *pageReader) next() bool {
	if len(p.rest) == 0 {
		return false
	}
	lead, at := binary.Uvarint(p.rest)
	if lead&repeatsKey == 0 {
		p.high, p.low, p.Height = binary.LittleEndian.Uint64(p.rest[at:]), binary.LittleEndian.Uint32(p.rest[at+8:]), p.base
		at += keyBytes
	}
	p.Height += lead >> flagBits
	if p.Value, p.HasValue = 0, lead&hasValue != 0; p.HasValue {
		value, size := binary.Uvarint(p.rest[at:])
		p.Value, at = value, at+size
	}
	p.rest = p.rest[at:]
	return true
}
