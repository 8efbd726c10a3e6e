package rehearse

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// depositBlockDepth is deeper than a rehearsal's miners fork before any fault has begun.
const depositBlockDepth = 12

// nameDepositBlock gives running nodes the beacon genesis, as a real network's operators would, once the block that
// the scenario names is buried. The deposits themselves are in the genesis block, so the validators are the same.
func (r *run) nameDepositBlock(ctx context.Context) error {
	height, node := r.plan.Network.DepositBlock, r.plan.Upgraded()[0]
	r.say("waiting for block %d, the deposit block, to be buried", height)
	const luck = 5 // Mining may take that many times as long as it should.
	waitFor(ctx, startWithin+luck*time.Duration(height+depositBlockDepth)*r.plan.Mining.Interval, func() bool {
		return r.client.Status(ctx, node).Head.Height >= height+depositBlockDepth
	})
	block, _, err := r.client.Block(ctx, node, fmt.Sprint(height))
	for try := 1; err != nil && try < chainTries && await.Sleep(ctx, time.Second); try++ {
		block, _, err = r.client.Block(ctx, node, fmt.Sprint(height))
	}
	hash, hashErr := wire.ParseHash(block.Hash)
	if err := errors.Join(err, hashErr); err != nil {
		return fmt.Errorf("the deposit block could not be read: %w", err)
	}
	r.heldBeacon.DepositBlock = ledger.Ref{Height: height, Hash: hash}
	r.heldBeacon.TimeMs = uint64(time.Now().Add(meshForms).UnixMilli())
	r.file.Handoff.Beacon, r.heldBeacon = r.heldBeacon, nil
	return r.publishNetwork()
}
