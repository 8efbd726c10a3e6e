package datagram

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	groupShardsMax = 16
	// A shard of data begins with its offset in the stream and its length, so that a rebuilt one explains itself.
	pieceHeaderBytes = 8 + 2
	pieceBytesMax    = shardBytesMax - pieceHeaderBytes
)

// parityFor is enough that, at 5% of loss, fewer than four groups in 10,000 cannot be rebuilt. It has to be that
// rare, since such a group holds up its link for a round trip.
func parityFor(shards int) int { return 2 + (shards+2)/4 }

// codes has the code for each number of shards. They are constants, made when first needed.
var codes = sync.OnceValue(func() (made [groupShardsMax + 1]reedsolomon.Encoder) {
	for shards := 1; shards <= groupShardsMax; shards++ {
		// It fails only for hundreds of shards. A sender chooses the patterns of loss, so they are not cached.
		made[shards], _ = reedsolomon.New(shards, parityFor(shards),
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	}
	return made
})

// A shard is data or parity. Data goes at once, before its group's size is known, and so has a count of zero.
type shard struct {
	group        uint16
	index, count uint8
	bytes        []byte
}

func (s *shard) isValid() bool {
	index, count := int(s.index), int(s.count)
	if len(s.bytes) <= pieceHeaderBytes || len(s.bytes) > shardBytesMax || count > groupShardsMax {
		return false
	}
	if count == 0 {
		return index < groupShardsMax
	}
	return index < parityFor(count)
}

// A piece is some bytes of the stream.
type piece struct {
	offset uint64
	bytes  []byte
	pooled []byte // The buffer to give back when it has been used, if any.
}

func (p *piece) end() uint64 { return p.offset + uint64(len(p.bytes)) }

// pieceOf returns an empty piece if the shard is malformed.
func pieceOf(data []byte) piece {
	length := int(binary.LittleEndian.Uint16(data[8:]))
	if length > len(data)-pieceHeaderBytes {
		return piece{}
	}
	return piece{offset: binary.LittleEndian.Uint64(data), bytes: data[pieceHeaderBytes:][:length]}
}

func padded(b []byte, size int) []byte { return append(b, make([]byte, size-len(b))...) }

// An encoder gathers shards into a group.
type encoder struct {
	group uint16
	data  [][]byte
}

func (e *encoder) add(offset uint64, bytes []byte) shard {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, pieceHeaderBytes+len(bytes)), offset)
	data = append(binary.LittleEndian.AppendUint16(data, uint16(len(bytes))), bytes...)
	e.data = append(e.data, data)
	return shard{group: e.group, index: uint8(len(e.data) - 1), bytes: data}
}

// finish returns the group's parity, and begins the next group.
func (e *encoder) finish() (parity []shard) {
	count, size := len(e.data), 0
	if count == 0 {
		return nil
	}
	for _, data := range e.data {
		size = max(size, len(data))
	}
	all := append(e.data, make([][]byte, parityFor(count))...)
	for i := range all {
		all[i] = padded(all[i], size)
	}
	_ = codes()[count].Encode(all) // The shards are as many as it wants, and of one size.
	for i, bytes := range all[count:] {
		parity = append(parity, shard{group: e.group, index: uint8(i), count: uint8(count), bytes: bytes})
	}
	e.group, e.data = e.group+1, nil
	return parity
}

// A decoder holds the shards of one group.
type decoder struct {
	group     uint16
	done      bool
	count     int // Zero until some parity has come.
	data      [groupShardsMax][]byte
	parity    [][]byte
	heldBytes int
}

// add returns the pieces that the shard has made it possible to rebuild.
func (d *decoder) add(s *shard) (rebuilt []piece) {
	if s.group != d.group {
		*d = decoder{group: s.group}
	}
	if d.count == 0 && s.count > 0 {
		d.count, d.parity = int(s.count), make([][]byte, parityFor(int(s.count)))
	}
	place := d.data[:]
	if s.count > 0 {
		place = d.parity
	}
	if contradicts := s.count > 0 && int(s.count) != d.count; d.done || contradicts || place[s.index] != nil {
		return nil
	}
	place[s.index], d.heldBytes = s.bytes, d.heldBytes+len(s.bytes)
	if d.count == 0 {
		return nil
	}
	all := append(d.data[:d.count:d.count], d.parity...)
	held, size := 0, 0
	for _, bytes := range all {
		if bytes != nil {
			held, size = held+1, max(size, len(bytes))
		}
	}
	if held < d.count {
		return nil
	}
	rebuilt = rebuild(all, d.count, size)
	*d = decoder{group: d.group, done: true}
	return rebuilt
}

func rebuild(all [][]byte, count, size int) (rebuilt []piece) {
	var missing []int
	for i, bytes := range all[:count] {
		if bytes == nil {
			missing = append(missing, i)
		}
	}
	if missing == nil {
		return nil
	}
	for i, bytes := range all {
		if bytes != nil {
			all[i] = padded(bytes, size)
		}
	}
	if codes()[count].ReconstructData(all) != nil {
		return nil
	}
	for _, i := range missing {
		rebuilt = append(rebuilt, pieceOf(all[i]))
	}
	return rebuilt
}
