package compactblock

import (
	"fmt"
	"slices"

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

// partialBlock says where a block's transfers are: with the engine, here, or yet to be found. It has no lock, clock or I/O.
type partialBlock struct {
	chainID, block wire.Hash
	// header says which kinds it may hold. What it takes is passed on at once, also to programs that know no others.
	header   ledger.Header
	shortIDs []ledger.ShortID
	index    *index // Nil until a peer has answered.

	inEngine []bool
	// transfers has those that peers have sent, and those that were read from the engine for peers. The rest are nil.
	transfers []*ledger.Transfer
	missing   int
}

func newPartialBlock(chainID wire.Hash, header *ledger.Header, shortIDs []ledger.ShortID) *partialBlock {
	return &partialBlock{
		chainID: chainID, block: header.Hash(), header: *header, shortIDs: shortIDs, missing: len(shortIDs),
		inEngine: make([]bool, len(shortIDs)), transfers: make([]*ledger.Transfer, len(shortIDs)),
	}
}

// completeBlock is for a block that is whole, or whose transfers the engine has.
func completeBlock(block *ledger.Block) *partialBlock {
	count := len(block.Body.Transfers)
	if block.IsBlinded() {
		count = int(block.Header.TransferCount)
	}
	d := &partialBlock{block: block.Header.Hash(), inEngine: make([]bool, count), transfers: make([]*ledger.Transfer, count)}
	d.complete(block)
	return d
}

func (d *partialBlock) has(place uint16) bool { return d.inEngine[place] || d.transfers[place] != nil }

// complete takes the block itself, whole or blinded.
func (d *partialBlock) complete(block *ledger.Block) {
	if d.shortIDs, d.index = nil, nil; len(block.Body.Transfers) == len(d.transfers) {
		for i := range d.transfers {
			d.transfers[i] = &block.Body.Transfers[i]
		}
	}
	d.engineLacks(nil)
}

// engineLacks takes the engine's word that it has all but some places. That replaces its earlier word, since it may have restarted.
func (d *partialBlock) engineLacks(places []uint16) {
	for i := range d.inEngine {
		d.inEngine[i] = true
	}
	d.missing = 0
	for _, place := range places {
		if int(place) < len(d.inEngine) && d.inEngine[place] {
			if d.inEngine[place] = false; d.transfers[place] == nil {
				d.missing++
			}
		}
	}
}

// engineFailed leaves only what is here.
func (d *partialBlock) engineFailed() {
	clear(d.inEngine)
	d.missing = 0
	for _, t := range d.transfers {
		if t == nil {
			d.missing++
		}
	}
}

// take puts in their places those of a peer's transfers that are wanted, and returns how many that filled.
func (d *partialBlock) take(transfers []ledger.Transfer) (filled int) {
	if d.index == nil {
		d.index = newIndex(d.shortIDs)
	}
	put := func(place uint16, t *ledger.Transfer) {
		if t != nil && !d.has(place) {
			d.transfers[place], filled = new(*t), filled+1 // A copy, so that the rest of the answer can be freed.
		}
	}
	key := d.header.ShortIDKey()
	for i := range transfers {
		t := &transfers[i]
		if place, wanted := d.index.find(key.Of(new(t.ID(d.chainID)), &t.Signature)); wanted && d.header.Admits(t) {
			put(place, t)
		}
	}
	for _, r := range d.index.repeats {
		put(r.place, d.transfers[r.first])
	}
	d.missing -= filled
	return filled
}

// brought lists the transfers that are here, and that the engine lacks.
func (d *partialBlock) brought() (transfers []ledger.Transfer, places []uint16) {
	for place, t := range d.transfers {
		if t != nil && !d.inEngine[place] {
			transfers, places = append(transfers, *t), append(places, uint16(place))
		}
	}
	return transfers, places
}

// all returns the transfers if every one is here, and otherwise nil.
func (d *partialBlock) all() (transfers []ledger.Transfer) {
	if d.missing > 0 || slices.Contains(d.transfers, nil) {
		return nil
	}
	transfers = make([]ledger.Transfer, len(d.transfers))
	for i, t := range d.transfers {
		transfers[i] = *t
	}
	return transfers
}
