package compactblock

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A Search is one look for a block's transfers, among those whose signatures the node has checked.
type Search struct {
	Header *ledger.Header
	// Since is zero at the first look. It is the searcher's to set, so that the next can pass over what this one saw.
	Since *uint64
	// Place returns where to copy a transfer, or nil if it is not wanted. Many goroutines may call it.
	Place func(id *wire.Hash, signature *ledger.Signature) *ledger.Transfer
	// Missing counts the transfers that are still wanted.
	Missing func() int
}

// Among looks at a list of transfers.
func (s Search) Among(chainID wire.Hash, transfers []ledger.Transfer) {
	for i := 0; i < len(transfers) && s.Missing() > 0; i++ {
		if into := s.Place(new(transfers[i].ID(chainID)), &transfers[i].Signature); into != nil {
			*into = transfers[i]
		}
	}
}

// A Filler is the engine's half of reconstruction. It copies each transfer once, from the mempool to its place in the block.
// Its methods are safe for concurrent use.
type Filler struct {
	ChainID wire.Hash
	Search  func(Search)

	mu     sync.Mutex
	drafts []*draft // The least recently used first. To lose one costs only a longer search.
}

// A Whole is a block whose body has been checked against its header.
type Whole struct {
	Block *ledger.Block
	IDs   []wire.Hash
	// Unchecked are the places of the transfers that peers brought, whole or as parity. The others' signatures are good.
	Unchecked []int
}

// A draft is a block's transfers, as far as they have been found.
type draft struct {
	*index

	block  wire.Hash
	usedAt time.Time // The filler's lock guards it.
	// turn guards the rest. It is no mutex, since a search may wait for the mempool.
	turn      chan struct{}
	transfers []ledger.Transfer
	ids       []wire.Hash
	have      []atomic.Bool
	missing   atomic.Int32 // Not counting repeats.
	unchecked []int
	since     uint64
}

// Fill is [engineapi.Bodies.FillPayload] in the engine's own terms, and has the same three results.
func (f *Filler) Fill(ctx context.Context, fill *engineapi.Fill) (_ *Whole, missing []uint16, _ error) {
	block, count := fill.Compact.Block, len(fill.Compact.ShortIDs)
	if len(fill.Places) != len(fill.Brought) || slices.ContainsFunc(fill.Places, func(place uint16) bool { return int(place) >= count }) {
		return nil, nil, fmt.Errorf("%w: each transfer that is brought needs a place among the %d", engineapi.ErrRefused, count)
	}
	d := f.draftOf(&fill.Compact)
	if err := d.enter(ctx); err != nil {
		return nil, nil, err
	}
	defer d.leave()
	key := block.Header.ShortIDKey()
	if d.missing.Load() > 0 { // First, since the mempool's copy needs no check of its signature.
		f.Search(Search{
			Header: &block.Header, Since: &d.since, Missing: func() int { return int(d.missing.Load()) },
			Place: func(id *wire.Hash, signature *ledger.Signature) *ledger.Transfer {
				if place, wanted := d.find(key.Of(id, signature)); wanted && d.claim(place) {
					d.ids[place] = *id
					return &d.transfers[place]
				}
				return nil
			},
		})
	}
	for i, place := range fill.Places {
		if place, _ = d.find(d.shortIDs[place]); d.claim(place) {
			d.putUnchecked(place, &fill.Brought[i], fill.Brought[i].ID(f.ChainID))
		}
	}
	if missing = d.lacking(); len(missing) > 0 && fill.Parity != nil {
		for i, t := range repair(fill.Parity, d.transfers, missing) {
			id := t.ID(f.ChainID)
			if genuine := key.Of(&id, &t.Signature) == d.shortIDs[missing[i]] && block.Header.Admits(&t); genuine {
				if place, _ := d.find(d.shortIDs[missing[i]]); d.claim(place) {
					d.putUnchecked(place, &t, id)
				}
			}
		}
		missing = d.lacking()
	}
	if len(missing) > 0 {
		return nil, missing, nil
	}
	f.forget(d)
	if block.Body.Transfers = d.transfers; block.CheckBody() != nil {
		return nil, nil, nil
	}
	return &Whole{Block: &block, IDs: d.ids, Unchecked: d.unchecked}, nil, nil
}

// FillPayload implements [engineapi.Bodies], and never blinds.
func (f *Filler) FillPayload(ctx context.Context, fill *engineapi.Fill) (*engineapi.Filled, error) {
	whole, missing, err := f.Fill(ctx, fill)
	if whole != nil {
		return &engineapi.Filled{Payloads: []ledger.Block{*whole.Block}}, nil
	}
	return &engineapi.Filled{Missing: missing}, err
}

// ReadPayload implements [engineapi.Bodies], for transfers that have been found of a block that still lacks others.
func (f *Filler) ReadPayload(ctx context.Context, excerpt *engineapi.Excerpt) (*ledger.CompactBlock, error) {
	f.mu.Lock()
	drafts := slices.DeleteFunc(slices.Clone(f.drafts), func(d *draft) bool { return d.block != excerpt.Payload })
	f.mu.Unlock()
	for _, d := range drafts {
		if err := d.enter(ctx); err != nil {
			return nil, err
		}
		lacks := slices.ContainsFunc(excerpt.Places, func(place uint16) bool { return int(place) >= len(d.have) || !d.have[place].Load() })
		if d.leave(); len(excerpt.Places) > 0 && !excerpt.Compact && !lacks { // A place is written only once.
			return excerpt.Of(&ledger.Block{Body: ledger.Body{Transfers: d.transfers}}, nil)
		}
	}
	return nil, fmt.Errorf("%w: payload %s", engineapi.ErrUnknownBlock, excerpt.Payload.Short())
}

// draftOf goes by the short ids too, since a block can be gossiped with false ones.
func (f *Filler) draftOf(compact *ledger.CompactBlock) *draft {
	hash, count := compact.Block.Header.Hash(), len(compact.ShortIDs)
	f.mu.Lock()
	defer f.mu.Unlock()
	var found *draft
	f.drafts = slices.DeleteFunc(f.drafts, func(d *draft) bool {
		if d.block == hash && slices.Equal(d.shortIDs, compact.ShortIDs) {
			found = d
		}
		return d == found || time.Since(d.usedAt) > servedFor*timeoutDefault
	})
	if found == nil {
		found = &draft{
			index: newIndex(compact.ShortIDs), block: hash, turn: make(chan struct{}, 1),
			transfers: make([]ledger.Transfer, count), ids: make([]wire.Hash, count), have: make([]atomic.Bool, count),
		}
		found.missing.Store(int32(count - len(found.repeats)))
	}
	found.usedAt = time.Now()
	f.drafts = append(slices.Delete(f.drafts, 0, max(len(f.drafts)+1-blocksMax, 0)), found)
	return found
}

func (f *Filler) forget(d *draft) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.drafts = slices.DeleteFunc(f.drafts, func(other *draft) bool { return other == d })
}

func (d *draft) enter(ctx context.Context) error {
	select {
	case d.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *draft) leave() { <-d.turn }

// claim reports whether the caller is the first with a transfer for a place.
func (d *draft) claim(place uint16) bool {
	if d.have[place].Swap(true) {
		return false
	}
	d.missing.Add(-1)
	return true
}

func (d *draft) putUnchecked(place uint16, t *ledger.Transfer, id wire.Hash) {
	d.transfers[place], d.ids[place], d.unchecked = *t, id, append(d.unchecked, int(place))
}

// lacking fills the repeats of what has been found, and lists the places that are left.
func (d *draft) lacking() (places []uint16) {
	for _, r := range d.repeats {
		if d.have[r.first].Load() && !d.have[r.place].Swap(true) {
			d.transfers[r.place], d.ids[r.place] = d.transfers[r.first], d.ids[r.first]
		}
	}
	for place := range d.have {
		if !d.have[place].Load() {
			places = append(places, uint16(place))
		}
	}
	return places
}
