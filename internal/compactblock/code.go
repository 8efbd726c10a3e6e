package compactblock

import (
	"encoding/binary"
	"errors"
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
	// shardBytes holds a transfer with a short memo. The code needs a multiple of 64.
	shardBytes, lengthBytes = 192, 2
	// A code over bytes has 256 shards at most. One over pairs of bytes would need 64 MB of tables.
	stripeDataMax, stripeParityMax = 224, 32
	// parityShardsMax is 14 KB. Half as many again would gain 60 ms, and not fit an aggregator's budget (journal/parity.md).
	parityShardsMax = 72
	// stripesMax is where each has too little parity to help. Blocks that large come of a backlog, which has had time to spread.
	stripesMax = 12
)

var errBadParity = errors.New("the parity does not fit the block")

// A layout says where a block's transfers lie among the shards.
type layout struct {
	firstShard         []int // By place, and then the number of shards.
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

func (l layout) shards() int { return l.firstShard[len(l.firstShard)-1] }

// room returns a transfer's part of all the shards.
func (l layout) room(data []byte, place int) []byte {
	from, to := l.firstShard[place]*shardBytes, l.firstShard[place+1]*shardBytes
	return data[from:to:to]
}

func (l layout) put(data []byte, place int, t *ledger.Transfer) error {
	room := l.room(data, place)
	if lengthBytes+t.SizeSSZ() > len(room) {
		return errBadParity
	}
	_, err := t.MarshalSSZTo(binary.LittleEndian.AppendUint16(room[:0], uint16(t.SizeSSZ())))
	return err
}

func (l layout) get(data []byte, place int, t *ledger.Transfer) error {
	room := l.room(data, place)
	end := lengthBytes + int(binary.LittleEndian.Uint16(room))
	if end > len(room) {
		return errBadParity
	}
	return t.UnmarshalSSZ(slices.Clone(room[lengthBytes:end]))
}

// stripe returns a stripe's code and its shards. Those that are lost are empty, and have their room.
func (l layout) stripe(number int, data, parity []byte, lost []bool) (reedsolomon.Encoder, [][]byte, error) {
	shards := make([][]byte, 0, stripeDataMax+stripeParityMax)
	for i := number; i < l.shards(); i += l.stripes {
		if shards = append(shards, data[i*shardBytes:][:shardBytes:shardBytes]); lost != nil && lost[i] {
			shards[len(shards)-1] = shards[len(shards)-1][:0]
		}
	}
	code, err := reedsolomon.New(len(shards), l.perStripe, reedsolomon.WithLeopardGF(true), reedsolomon.WithInversionCache(false))
	own := parity[number*l.perStripe*shardBytes:][:l.perStripe*shardBytes]
	return code, slices.AppendSeq(shards, slices.Chunk(own, shardBytes)), err
}

// HasParity reports whether a compact block of so many transfers may have any.
func HasParity(transfers int) bool {
	return WholeMax < transfers && transfers <= stripesMax*stripeDataMax
}

// parityOf returns nil for transfers that are too many or too long.
func parityOf(transfers []ledger.Transfer) *engineapi.Parity {
	parity := new(engineapi.Parity)
	for place := range transfers {
		for range (lengthBytes + transfers[place].SizeSSZ() - 1) / shardBytes {
			parity.Long = append(parity.Long, uint16(place))
		}
	}
	l, fits := newLayout(len(transfers), parity.Long)
	if !fits {
		return nil
	}
	data := make([]byte, l.shards()*shardBytes)
	for place := range transfers {
		if l.put(data, place, &transfers[place]) != nil {
			return nil
		}
	}
	parity.Shards = make([]byte, l.stripes*l.perStripe*shardBytes)
	for number := range l.stripes {
		if code, shards, err := l.stripe(number, data, parity.Shards, nil); err != nil || code.Encode(shards) != nil {
			return nil
		}
	}
	return parity
}

// repair returns what a parity says of the missing transfers, or nil if too many are missing. Anyone can make a parity up,
// so the caller must check each of them.
func repair(parity *engineapi.Parity, transfers []ledger.Transfer, missing []uint16) []ledger.Transfer {
	l, fits := newLayout(len(transfers), parity.Long)
	if !fits || len(parity.Shards) != l.stripes*l.perStripe*shardBytes {
		return nil
	}
	lost, lostOf := make([]bool, l.shards()), make([]int, l.stripes)
	for _, place := range missing {
		for i := l.firstShard[place]; i < l.firstShard[place+1]; i++ {
			lost[i] = true
			lostOf[i%l.stripes]++
		}
	}
	if slices.Max(lostOf) > l.perStripe {
		return nil
	}
	data := make([]byte, l.shards()*shardBytes)
	for place := range transfers {
		if !lost[l.firstShard[place]] && l.put(data, place, &transfers[place]) != nil {
			return nil
		}
	}
	for number := range l.stripes {
		if code, shards, err := l.stripe(number, data, parity.Shards, lost); err != nil || code.ReconstructData(shards) != nil {
			return nil
		}
	}
	found := make([]ledger.Transfer, len(missing))
	for i, place := range missing {
		if l.get(data, int(place), &found[i]) != nil {
			return nil
		}
	}
	return found
}

// repairable is about how many missing transfers a parity makes up for. They do not fall evenly on its stripes.
func repairable(parity *engineapi.Parity) int { return len(parity.Shards) / shardBytes * 3 / 4 }
