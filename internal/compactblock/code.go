package compactblock

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file is the erasure code behind an [engineapi.Parity]. The idea is that of Bitcoin's FIBRE.
//
// Each transfer is encoded behind its length, and padded to whole shards. The shards are dealt out to stripes in turn, and each
// stripe gets a few more, by a Reed-Solomon code. Those make up for as many of the stripe's own, whichever are missing.
// They come in numbered parts, each with a few rows of every stripe, and the rows of any parts add up.
const (
	// shardBytes holds a transfer with a short memo. Vector instructions are quickest on a multiple of 64.
	shardBytes, lengthBytes = 192, 2
	// PartsMax is one for each of a group's aggregators and spares.
	PartsMax = 6
	// A code over bytes has 256 shards at most. One over pairs of bytes would need 64 MB of tables.
	stripeDataMax, rowsMax = 196, (256 - stripeDataMax) / PartsMax
	// partShards is 4.6 KB, so that a part and a block of 1,250 transfers fit in TCP's first window. Three make up for some 50 transfers.
	partShards = 24
	// A block that follows a gap has so many stripes that each needs rowsMin, for a part of up to 12 KB.
	// Those of over stripesMax come of a backlog, which has had time to spread.
	rowsMin, stripesMax = 2, 32
	longMax             = stripesMax * stripeDataMax / 2
)

// A layout says where a block's transfers lie among the shards, and which of their parity is at hand.
type layout struct {
	firstShard    []int // By place, and one more.
	stripes, rows int   // rows counts a stripe's shards in one part.
	parts         []byte
}

func newLayout(transfers int, long []uint16, parts []byte) (l layout, fits bool) {
	l.stripes, l.parts = (transfers+len(long)+stripeDataMax-1)/stripeDataMax, parts
	if l.stripes == 0 || l.stripes > stripesMax || len(long) > longMax {
		return l, false
	}
	for i, part := range parts {
		if part >= PartsMax || slices.Contains(parts[:i], part) {
			return l, false
		}
	}
	l.rows, l.firstShard = min(max((partShards+l.stripes/2)/l.stripes, rowsMin), rowsMax), make([]int, transfers+1)
	for _, place := range long {
		if int(place) >= transfers {
			return l, false
		}
		l.firstShard[place+1]++
	}
	for place := range transfers {
		l.firstShard[place+1] += l.firstShard[place] + 1
	}
	return l, true
}

// perStripe counts a stripe's shards of parity in all the parts. The rows below are counted across those too.
func (l layout) perStripe() int { return len(l.parts) * l.rows }

func (l layout) parityBytes() int { return l.stripes * l.perStripe() * shardBytes }

func (l layout) parityShard(parity []byte, stripe, row int) []byte {
	return parity[((row/l.rows*l.stripes+stripe)*l.rows+row%l.rows)*shardBytes:][:shardBytes]
}

// weight is what a shard counts for in one row of its stripe's parity. The weights are a Cauchy matrix, so any square part has an inverse.
func (l layout) weight(shard, row int) byte {
	return reedsolomon.Inv(byte(stripeDataMax+int(l.parts[row/l.rows])*rowsMax+row%l.rows) ^ byte(shard/l.stripes))
}

// add adds transfers to a parity's first rows, but for some places. In this field, to add one again is to take it out.
func (l layout) add(parity []byte, rows int, transfers []ledger.Transfer, leftOut []uint16) (fit bool) {
	var field reedsolomon.LowLevel
	var encoded []byte
	for place := range transfers {
		if slices.Contains(leftOut, uint16(place)) {
			continue
		}
		var err error
		t, first := &transfers[place], l.firstShard[place]
		encoded, err = t.MarshalSSZTo(binary.LittleEndian.AppendUint16(encoded[:0], uint16(t.SizeSSZ())))
		if err != nil || shardsOf(t) != l.firstShard[place+1]-first {
			return false
		}
		encoded = append(encoded, make([]byte, shardsOf(t)*shardBytes-len(encoded))...)
		for shard := first; shard < l.firstShard[place+1]; shard++ {
			for row := range rows {
				field.GalMulSliceXor(l.weight(shard, row), encoded[(shard-first)*shardBytes:][:shardBytes], l.parityShard(parity, shard%l.stripes, row))
			}
		}
	}
	return true
}

func shardsOf(t *ledger.Transfer) int {
	return (lengthBytes + t.SizeSSZ() + shardBytes - 1) / shardBytes
}

// solve finds a stripe's lost shards, from its parity less all the others. Given the whole stripe the library would do the
// same, but by inverting a matrix of a hundred times the size.
func (l layout) solve(rest []byte, lost []int, found map[int][]byte) (solved bool) {
	weights, shards := make([][]byte, len(lost)), make([][]byte, len(lost))
	for row := range lost {
		for _, shard := range lost {
			weights[row] = append(weights[row], l.weight(shard, row))
		}
		shards = append(shards, l.parityShard(rest, lost[0]%l.stripes, row))
	}
	code, err := reedsolomon.New(len(lost), len(lost), reedsolomon.WithCustomMatrix(weights), reedsolomon.WithInversionCache(false))
	if err != nil || code.ReconstructData(shards) != nil {
		return false
	}
	for i, shard := range lost {
		found[shard] = shards[i]
	}
	return true
}

// HasParity reports whether a compact block of so many transfers may have any.
func HasParity(transfers int) bool {
	return WholeMax < transfers && transfers <= stripesMax*stripeDataMax
}

// parityOf returns some parts, or nil for transfers that are too many or too long.
func parityOf(transfers []ledger.Transfer, parts ...byte) *engineapi.Parity {
	parity := &engineapi.Parity{Parts: parts}
	for place := range transfers {
		for range shardsOf(&transfers[place]) - 1 {
			parity.Long = append(parity.Long, uint16(place))
		}
	}
	l, fits := newLayout(len(transfers), parity.Long, parts)
	if parity.Shards = make([]byte, l.parityBytes()); !fits || !l.add(parity.Shards, l.perStripe(), transfers, nil) {
		return nil
	}
	return parity
}

// repair returns what a parity says of the missing transfers, or nil if too many are missing. It uses no more of the later parts than it
// must. Anyone can make a parity up, so the caller must check each of them.
func repair(parity *engineapi.Parity, transfers []ledger.Transfer, missing []uint16) []ledger.Transfer {
	l, fits := newLayout(len(transfers), parity.Long, parity.Parts)
	if !fits || len(parity.Shards) != l.parityBytes() {
		return nil
	}
	lost, rows := make([][]int, l.stripes), 0
	for _, place := range missing {
		for shard := l.firstShard[place]; shard < l.firstShard[place+1]; shard++ {
			stripe := shard % l.stripes
			lost[stripe] = append(lost[stripe], shard)
			if rows = max(rows, len(lost[stripe])); rows > l.perStripe() {
				return nil
			}
		}
	}
	rest, found := slices.Clone(parity.Shards), map[int][]byte{}
	if !l.add(rest, rows, transfers, missing) || slices.ContainsFunc(lost, func(shards []int) bool { return len(shards) > 0 && !l.solve(rest, shards, found) }) {
		return nil
	}
	repaired := make([]ledger.Transfer, len(missing))
	for i, place := range missing {
		var encoded []byte
		for shard := l.firstShard[place]; shard < l.firstShard[place+1]; shard++ {
			encoded = append(encoded, found[shard]...)
		}
		if end := lengthBytes + int(binary.LittleEndian.Uint16(encoded)); end > len(encoded) || repaired[i].UnmarshalSSZ(encoded[lengthBytes:end]) != nil {
			return nil
		}
	}
	return repaired
}

// repairable is about how many missing transfers a parity makes up for. They do not fall evenly on its stripes.
func repairable(parity *engineapi.Parity) int { return len(parity.Shards) / shardBytes * 3 / 4 }
