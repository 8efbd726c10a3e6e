package compactblock

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// WholeMax is the most transfers in a block that is gossiped whole. Nearly all of an ordinary day's have fewer.
	WholeMax = 128

	// transferBytesMax is above the encoding of a plain transfer in a list, or of one unit of a bundle's weight.
	transferBytesMax = 340
	// BytesMax is above the encoding of any ledger block as it is gossiped, with its short ids.
	BytesMax = max(WholeMax*(ledger.BundleBytesMax+8), ledger.TransfersMaxEver*(len(ledger.ShortID{})+1)) + 64<<10
)

// Compact returns a block as it is to be gossiped. It has no short ids if it goes whole.
func Compact(chainID wire.Hash, block *ledger.Block) (compact ledger.Block, shortIDs []ledger.ShortID) {
	if compact = *block; len(block.Body.Transfers) <= WholeMax {
		return compact, nil
	}
	compact.Body.Transfers = nil
	return compact, block.ShortIDs(chainID)
}

// Check refuses what [Compact] cannot have made. Gossip tells messages apart by their bytes. If a block had
// a second form, anyone could reconstruct it and have the network carry it again.
func Check(compact *ledger.Block, shortIDs []ledger.ShortID) error {
	whole := len(compact.Body.Transfers)
	if whole > WholeMax || len(shortIDs) > 0 && (whole > 0 || len(shortIDs) <= WholeMax) {
		return fmt.Errorf("a block was gossiped with %d transfers and %d short ids", whole, len(shortIDs))
	}
	if !compact.FitsEncoding(compact.Header.Version, len(shortIDs)) {
		return fmt.Errorf("a block was gossiped with more than %s can encode", compact.Header.Version)
	}
	return nil
}

// partialBlock is a block's transfers, as far as they have been found. It has no lock, clock or I/O.
type partialBlock struct {
	chainID, block wire.Hash
	shortIDs       []ledger.ShortID
	transfers      []ledger.Transfer
	have           []bool
	missing        int
	// header says which kinds it may hold. What it takes is passed on at once, also to programs that know no others.
	header ledger.Header

	// wanted leads from a short id to the last place that lacks it, and twin from each place to an earlier
	// one with the same short id, or to itself. A block that repeats a transfer must reach the engine to be refused.
	wanted map[ledger.ShortID]uint16
	twin   []uint16
}

func newPartialBlock(chainID wire.Hash, header *ledger.Header, shortIDs []ledger.ShortID) *partialBlock {
	d := &partialBlock{
		chainID: chainID, block: header.Hash(), header: *header, shortIDs: shortIDs, missing: len(shortIDs),
		transfers: make([]ledger.Transfer, len(shortIDs)), have: make([]bool, len(shortIDs)),
		wanted: make(map[ledger.ShortID]uint16, len(shortIDs)), twin: make([]uint16, len(shortIDs)),
	}
	for i, shortID := range shortIDs {
		place := uint16(i)
		if earlier, repeated := d.wanted[shortID]; repeated {
			d.twin[i] = earlier
		} else {
			d.twin[i] = place
		}
		d.wanted[shortID] = place
	}
	return d
}

func wholeBlock(block *ledger.Block) *partialBlock {
	return &partialBlock{block: block.Header.Hash(), transfers: block.Body.Transfers}
}

func (d *partialBlock) has(place uint16) bool { return d.missing == 0 || d.have[place] }

// take puts in their places those of the transfers that are wanted, and returns how many that filled.
func (d *partialBlock) take(transfers []ledger.Transfer) (filled int) {
	for i, shortID := range ledger.ShortIDsOf(d.chainID, d.block, transfers) {
		t := &transfers[i]
		if !d.header.Admits(t) {
			continue
		}
		place, wanted := d.wanted[shortID]
		for ; wanted && !d.have[place]; place = d.twin[place] {
			d.transfers[place], d.have[place] = *t, true
			filled++
		}
		delete(d.wanted, shortID)
	}
	if d.missing -= filled; d.missing == 0 {
		d.shortIDs, d.have, d.wanted, d.twin = nil, nil, nil, nil
	}
	return filled
}

func (d *partialBlock) missingIDs() []ledger.ShortID {
	shortIDs := make([]ledger.ShortID, 0, d.missing)
	for i, shortID := range d.shortIDs {
		if !d.have[i] {
			shortIDs = append(shortIDs, shortID)
		}
	}
	return shortIDs
}
