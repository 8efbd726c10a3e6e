package peers

import (
	"context"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// A block can overtake its youngest transfers. Waiting for them is cheaper than a round trip.
	fillPatience = 300 * time.Millisecond
	fillEvery    = 25 * time.Millisecond
	fetchTimeout = 4 * time.Second
)

// A shortBlock names its payload's transfers and leaves them out.
type shortBlock struct {
	Block beacon.Block
	IDs   []wire.Hash `ssz-max:"16384"`
}

func shorten(block *beacon.Block, chainID wire.Hash) *shortBlock {
	short := &shortBlock{Block: *block}
	if payload := block.Payload(); payload != nil {
		short.IDs, short.Block.Payloads = payload.Body.IDs(chainID), slices.Clone(block.Payloads)
		short.Block.Payloads[0].Body.Transfers = nil
	}
	return short
}

// restore returns the whole block, from the pool or else from the sender, or nil.
func (g *Gossip) restore(ctx context.Context, from p2p.PeerID, short *shortBlock) *beacon.Block {
	block, began := &short.Block, time.Now()
	if block.Payload() == nil {
		return block
	}
	// An id leaves out the signature, so the pool's copy may not be the block's.
	if asked := g.fill(ctx, block.Payload(), short.IDs); asked > 0 && block.CheckBody() == nil {
		g.config.Logger.Info("filled a block", "asked", asked, "took", time.Since(began))
		return block
	}
	g.config.Logger.Info("fetching a block whole")
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	run, err := g.config.Exchange.Block(ctx, from, block.Header.Hash(), block.Header.Height)
	if err != nil || len(run.Blocks) == 0 {
		return nil
	}
	return run.Blocks[len(run.Blocks)-1]
}

// fill returns how often the engine had to be asked, or zero if it never had them all.
func (g *Gossip) fill(ctx context.Context, payload *ledger.Block, ids []wire.Hash) (asked int) {
	ctx, cancel := context.WithTimeout(ctx, fillPatience)
	defer cancel()
	payload.Body.Transfers = make([]ledger.Transfer, len(ids))
	filled := make([]bool, len(ids))
	for asked = 1; ; asked++ {
		var places []int
		var wanted []wire.Hash
		for place, id := range ids {
			if !filled[place] {
				places, wanted = append(places, place), append(wanted, id)
			}
		}
		found, err := g.config.Filler.Transfers(ctx, wanted)
		if err != nil {
			return 0
		}
		for i, at := range found.Places {
			payload.Body.Transfers[places[at]], filled[places[at]] = found.Transfers[i], true
		}
		if len(found.Places) == len(wanted) {
			return asked
		}
		time.Sleep(fillEvery)
	}
}
