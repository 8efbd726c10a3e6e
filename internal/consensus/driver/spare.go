package driver

import (
	"context"
	"math/rand/v2"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// A blinded payload's transfers are only in the engines' stores, and one fault, such as a bad release or a restore, can strike
// all of those at once. So some consensus stores keep a spare copy, from which the others' engines refetch it. The proposer
// syncs its own before the block goes out, so no block is ever final without one. One in spareOneIn of the rest make theirs
// afterwards, so that a large network has some near every node.
const spareOneIn = 16

func drawnForSpare() bool { return rand.IntN(spareOneIn) == 0 }

// keepSpare stores the whole of a block that has been stored blinded. Neither the block nor a vote waits for it.
func (d *Driver) keepSpare(ctx context.Context, block *beacon.Block) {
	if !block.Payload().IsBlinded() {
		return
	}
	whole, err := d.world.Engine.Whole(ctx, block)
	if err != nil {
		d.log.Debug("could not keep a spare copy of a payload", "why", err)
		return
	}
	d.submit(ctx, func() { d.config.Store.Unblind(block.Header.Hash(), whole.Payload()) })
}
