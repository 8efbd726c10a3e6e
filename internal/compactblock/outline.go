package compactblock

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// CarriedMax is the most transfers that gossip carries. A block with no more goes whole.
	CarriedMax = 64

	transferBytesMax = 340
	// BytesMax is above the encoding of any ledger block as it is gossiped, with its tags.
	BytesMax = CarriedMax*transferBytesMax + ledger.TransfersMax*(len(ledger.Tag{})+1) + 64<<10
)

// Shorten returns a block as it is to be gossiped. It has no tags if it goes whole.
func Shorten(chainID wire.Hash, block *ledger.Block) (outline ledger.Block, tags []ledger.Tag) {
	if outline = *block; len(block.Body.Transfers) <= CarriedMax {
		return outline, nil
	}
	outline.Body.Transfers = nil
	return outline, block.Tags(chainID)
}

// Check refuses what [Shorten] and [Exchange.Newest] cannot have made. Otherwise anyone could fill a block, and have the
// network carry it a second time, whole.
func Check(outline *ledger.Block, tags []ledger.Tag) error {
	carried := len(outline.Body.Transfers)
	if carried > CarriedMax || len(tags) > 0 && len(tags) <= CarriedMax {
		return fmt.Errorf("a block was gossiped with %d transfers and %d tags", carried, len(tags))
	}
	return nil
}

// draft is a block's transfers, as far as they have been found. It has no lock, clock or I/O.
type draft struct {
	chainID, block wire.Hash
	tags           []ledger.Tag
	transfers      []ledger.Transfer
	have           []bool
	missing        int

	// wanted leads from a tag to the last place that lacks it, and twin from each place to an earlier
	// one with the same tag, or to itself. A block that repeats a transfer must reach the engine to be refused.
	wanted map[ledger.Tag]uint16
	twin   []uint16
}

func newDraft(chainID, block wire.Hash, tags []ledger.Tag) *draft {
	d := &draft{
		chainID: chainID, block: block, tags: tags, missing: len(tags),
		transfers: make([]ledger.Transfer, len(tags)), have: make([]bool, len(tags)),
		wanted: make(map[ledger.Tag]uint16, len(tags)), twin: make([]uint16, len(tags)),
	}
	for i, tag := range tags {
		place := uint16(i)
		if earlier, repeated := d.wanted[tag]; repeated {
			d.twin[i] = earlier
		} else {
			d.twin[i] = place
		}
		d.wanted[tag] = place
	}
	return d
}

func wholeDraft(block *ledger.Block) *draft {
	return &draft{block: block.Header.Hash(), transfers: block.Body.Transfers}
}

func (d *draft) has(place uint16) bool { return d.missing == 0 || d.have[place] }

// take puts in their places those of the transfers that are wanted, and returns how many that filled.
func (d *draft) take(transfers []ledger.Transfer) (filled int) {
	for i := range transfers {
		t := &transfers[i]
		tag := ledger.TagOf(d.block, t.ID(d.chainID), &t.Signature)
		place, wanted := d.wanted[tag]
		for ; wanted && !d.have[place]; place = d.twin[place] {
			d.transfers[place], d.have[place] = *t, true
			filled++
		}
		delete(d.wanted, tag)
	}
	if d.missing -= filled; d.missing == 0 {
		d.tags, d.have, d.wanted, d.twin = nil, nil, nil, nil
	}
	return filled
}

func (d *draft) missingTags() []ledger.Tag {
	tags := make([]ledger.Tag, 0, d.missing)
	for i, tag := range d.tags {
		if !d.have[i] {
			tags = append(tags, tag)
		}
	}
	return tags
}
