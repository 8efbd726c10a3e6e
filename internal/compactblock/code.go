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
const (
	// shardBytes holds a transfer with a short memo. Vector instructions are quickest on a multiple of 64.
	shardBytes, lengthBytes = 192, 2
	// A code over bytes has 256 shards at most. One over pairs of bytes would need 64 MB of tables.
	stripeDataMax, stripeParityMax = 224, 32
	// parityShardsMax is 14 KB. Half as many again would gain about 50 ms, and not fit an aggregator's budget (journal/parity.md).
	parityShardsMax = 72
	// stripesMax is where each has too little parity to help. Blocks that large come of a backlog, which has had time to spread.
	stripesMax = 12
)

// A layout says where a block's transfers lie among the shards.
type layout struct {
	firstShard         []int // By place, and one more.
	stripes, perStripe int   // perStripe counts shards of parity.
}

func newLayout(transfers int, long []uint16) (l layout, fits bool) {
	if l.stripes = (transfers + len(long) + stripeDataMax - 1) / stripeDataMax; l.stripes == 0 || l.stripes > stripesMax {
		return l, false
	}
	l.perStripe, l.firstShard = min(parityShardsMax/l.stripes, stripeParityMax), make([]int, transfers+1)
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

func (l layout) parityBytes() int { return l.stripes * l.perStripe * shardBytes }

func (l layout) parityShard(parity []byte, stripe, row int) []byte {
	return parity[(stripe*l.perStripe+row)*shardBytes:][:shardBytes]
}

// weight is what a shard counts for in one row of its stripe's parity. The weights are a Cauchy matrix, so any square part has an inverse.
func (l layout) weight(shard, row int) byte {
	return reedsolomon.Inv(byte(stripeDataMax+row) ^ byte(shard/l.stripes))
}

// add adds transfers to a parity, but for some places. In this field, to add one again is to take it out.
func (l layout) add(parity []byte, transfers []ledger.Transfer, leftOut []uint16) (fit bool) {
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
			for row := range l.perStripe {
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

// parityOf returns nil for transfers that are too many or too long.
func parityOf(transfers []ledger.Transfer) *engineapi.Parity {
	parity := new(engineapi.Parity)
	for place := range transfers {
		for range shardsOf(&transfers[place]) - 1 {
			parity.Long = append(parity.Long, uint16(place))
		}
	}
	l, fits := newLayout(len(transfers), parity.Long)
	if parity.Shards = make([]byte, l.parityBytes()); !fits || !l.add(parity.Shards, transfers, nil) {
		return nil
	}
	return parity
}

// repair returns what a parity says of the missing transfers, or nil if too many are missing. Anyone can make a parity up,
// so the caller must check each of them.
func repair(parity *engineapi.Parity, transfers []ledger.Transfer, missing []uint16) []ledger.Transfer {
	l, fits := newLayout(len(transfers), parity.Long)
	if !fits || len(parity.Shards) != l.parityBytes() {
		return nil
	}
	lost := make([][]int, l.stripes)
	for _, place := range missing {
		for shard := l.firstShard[place]; shard < l.firstShard[place+1]; shard++ {
			stripe := shard % l.stripes
			if lost[stripe] = append(lost[stripe], shard); len(lost[stripe]) > l.perStripe {
				return nil
			}
		}
	}
	rest, found := slices.Clone(parity.Shards), map[int][]byte{}
	if !l.add(rest, transfers, missing) || slices.ContainsFunc(lost, func(shards []int) bool { return len(shards) > 0 && !l.solve(rest, shards, found) }) {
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
