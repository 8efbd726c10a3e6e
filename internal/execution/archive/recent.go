package archive

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Clients wait for a transfer from its inclusion until it is final, which these cover.
const recentBlocksMax, recentIDsMax = 8, 1 << 18

// An IDSet finds a block's ids by their places in it. It takes 8 to 16 bytes for each, and never changes.
type IDSet struct {
	ids []wire.Hash
	// slots is a table with open addressing. Each holds a place plus one, or zero.
	slots []uint32
	seed  maphash.Seed
}

// NewIDSet shares the memory of ids. Of an id that is listed twice, it keeps the first place.
func NewIDSet(ids []wire.Hash) *IDSet {
	s := &IDSet{ids: ids, slots: make([]uint32, 2<<bits.Len(uint(len(ids)))), seed: maphash.MakeSeed()}
	for i := range ids {
		if slot := s.slotOf(&ids[i]); *slot == 0 {
			*slot = uint32(i) + 1
		}
	}
	return s
}

func (s *IDSet) slotOf(id *wire.Hash) *uint32 {
	for at := maphash.Comparable(s.seed, binary.LittleEndian.Uint64(id[:])); ; at++ {
		if slot := &s.slots[at&uint64(len(s.slots)-1)]; *slot == 0 || s.ids[*slot-1] == *id {
			return slot
		}
	}
}

// Index returns an id's place, or -1.
func (s *IDSet) Index(id wire.Hash) int { return int(*s.slotOf(&id)) - 1 }

// recentBlocks are the last canonical blocks to be indexed, newest first. Nearly every search that succeeds is for
// one of their transfers, and so need not ask the store. A list is never changed.
type recentBlocks []recentBlock

type recentBlock struct {
	height   uint64
	ids      *IDSet
	outcomes []ledger.Outcome
}

func (r recentBlocks) find(id wire.Hash) (Place, bool) {
	for _, block := range r {
		if i := block.ids.Index(id); i >= 0 {
			return Place{Height: block.height, Index: uint32(i), Outcome: block.outcomes[i]}, true
		}
	}
	return Place{}, false
}

func (r recentBlocks) with(blocks []Indexed) (next recentBlocks) {
	room := recentIDsMax
	fits := func(ids int) bool {
		room -= ids
		return room >= 0 && len(next) < recentBlocksMax
	}
	for _, added := range slices.Backward(blocks) {
		if len(added.IDs) > 0 && fits(len(added.IDs)) {
			next = append(next, recentBlock{added.Block.Header.Height, NewIDSet(added.IDs), slices.Clone(added.Block.Body.Outcomes)})
		}
	}
	for _, block := range r {
		if fits(len(block.outcomes)) {
			next = append(next, block)
		}
	}
	return next
}

func (b *Batch) forgetRecent(leaves func(height uint64) bool) {
	b.changeRecent(func(recent recentBlocks) recentBlocks {
		return slices.DeleteFunc(slices.Clone(recent), func(block recentBlock) bool { return leaves(block.height) })
	})
}

// changeRecent changes the list once the batch has been committed.
func (b *Batch) changeRecent(change func(recentBlocks) recentBlocks) {
	b.afterCommit = append(b.afterCommit, func() { b.archive.recent.Store(new(change(*b.archive.recent.Load()))) })
}
