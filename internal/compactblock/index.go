package compactblock

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// index leads from a short id to its first place in a block. Every transfer that a search passes is looked up
// in it, so it is one flat table, which many goroutines may read.
type index struct {
	shortIDs []ledger.ShortID
	slots    []uint32 // A place plus one, or zero.
	shift    int
	odd      uint64 // Secret, so that a proposer cannot crowd the table.
	// repeats are the later places of a short id. A block that repeats a transfer must be filled to be refused.
	repeats []repeat
}

type repeat struct{ place, first uint16 }

func newIndex(shortIDs []ledger.ShortID) *index {
	width := bits.Len(uint(len(shortIDs))) + 1
	x := &index{shortIDs: shortIDs, slots: make([]uint32, 1<<width), shift: 64 - width, odd: rand.Uint64() | 1}
	for place, shortID := range shortIDs {
		if slot := x.slotOf(shortID); *slot == 0 {
			*slot = uint32(place) + 1
		} else {
			x.repeats = append(x.repeats, repeat{place: uint16(place), first: uint16(*slot - 1)})
		}
	}
	return x
}

func (x *index) slotOf(shortID ledger.ShortID) *uint32 {
	number := uint64(binary.LittleEndian.Uint32(shortID[:]))<<16 | uint64(binary.LittleEndian.Uint16(shortID[4:]))
	number *= x.odd
	at := (number ^ number>>32) * x.odd >> x.shift
	for x.slots[at] != 0 && x.shortIDs[x.slots[at]-1] != shortID {
		at = (at + 1) & uint64(len(x.slots)-1)
	}
	return &x.slots[at]
}

func (x *index) find(shortID ledger.ShortID) (place uint16, found bool) {
	slot := *x.slotOf(shortID)
	return uint16(slot - 1), slot != 0
}
