package consensus

import (
	"context"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// markEarlyKeys notes on disk that the node held its keys before the beacon genesis. Keys with no record can then launch
// the chain, though their node is down when that time comes (rule 12, "Starting").
//
// Only the clock says that it is early. So it is not believed if it shows a time before the genesis could have been drawn up,
// and the marks are taken back if it is then put forward by more than was left.
func (n *node) markEarlyKeys(ctx context.Context, file *network.File) error {
	slot := time.Duration(n.slots.SlotMs) * time.Millisecond
	marked := n.Clock.Read()
	for ; marked.WallMs() < n.slots.GenesisMs && !n.followsDeposits(ctx, file, marked.WallMs()); marked = n.Clock.Read() {
		if !await.Sleep(ctx, slot) {
			return nil
		}
	}
	if marked.WallMs() >= n.slots.GenesisMs {
		return nil
	}
	keys, err := signing.MarkEarly(n.Home, n.beaconID, n.driver.Keys())
	// The watch outlasts the genesis, since a slow clock may be put right only after it has shown that time.
	for waiting := len(keys) > 0; waiting && err == nil; {
		waiting = await.Sleep(ctx, slot)
		now := n.Clock.Read()
		if marked.Wall.Add(now.JumpSince(marked)).UnixMilli() >= int64(n.slots.GenesisMs) {
			waiting, err = false, signing.End(n.Home, signing.Early(n.Home, n.beaconID, keys))
		}
	}
	if err != nil {
		return fmt.Errorf("check the disk of %s and start the node again: %w", n.Home.SigningDir(), err)
	}
	return nil
}

// followsDeposits reports whether a time is known to be no earlier than the beacon genesis's deposit block.
func (n *node) followsDeposits(ctx context.Context, file *network.File, timeMs uint64) bool {
	deposits := file.Beacon().DepositBlock.Hash
	if deposits.IsZero() {
		return timeMs >= file.Genesis.TimeMs
	}
	header, err := n.engine.WorkBlock(ctx, deposits)
	return err == nil && timeMs >= header.TimeMs
}
