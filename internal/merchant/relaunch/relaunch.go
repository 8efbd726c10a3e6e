// Package relaunch settles transfers that were signed for a chain which has since been exported and launched again.
//
// Such a transfer is paid exactly if a block up to the exported one applied it. The old chain has stopped, so it can
// prove no expiry, and a node that says "unknown" may have pruned or may lie. So the blocks themselves are read: from the
// last that is too early to hold the transfer, up to the exported one. The new network file names that block's hash, and
// each block names its parent's, so no node is trusted, and the old chain's validators need not be known.
package relaunch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ReasonLeftOut rejects a transfer that no block up to the exported one holds.
const ReasonLeftOut = "left_out"

// LeftOut returns the status of such a transfer.
func LeftOut(id wire.Hash) rest.TransferStatus {
	return rest.TransferStatus{ID: id, Status: rest.Rejected, Reason: ReasonLeftOut, Final: true}
}

// OldNodes are nodes of any of a chain's predecessors.
type OldNodes struct {
	URLs []string
	// Patience is how long each is waited for while it gives no block.
	Patience time.Duration
}

// Settle returns a final status for each of a predecessor's transfers. It sends none of them. Any error is [client.ErrUnknown].
func (o OldNodes) Settle(ctx context.Context, old network.Predecessor, transfers []ledger.Transfer) ([]rest.TransferStatus, error) {
	why := fmt.Errorf("%w: this was signed for chain %s, before the network was launched again, and may have been paid there. "+
		"Name a node of that chain with --old-node URL", client.ErrUnknown, old.ChainID.Short())
	for _, url := range o.URLs {
		statuses, err := o.ask(ctx, url, old, transfers)
		if err == nil {
			return statuses, nil
		}
		why = errors.Join(why, fmt.Errorf("%s: %w", client.Redact(url), err))
	}
	return nil, why
}

func (o OldNodes) ask(ctx context.Context, url string, old network.Predecessor, transfers []ledger.Transfer) ([]rest.TransferStatus, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(o.Patience, cancel)
	defer stall.Stop()
	node, err := client.New(client.Config{URLs: []string{url}, TrustNodes: true}) // The reading checks the blocks itself.
	if err != nil {
		return nil, err
	}
	if status, err := node.Status(ctx); err != nil {
		return nil, err
	} else if status.ChainID != old.ChainID {
		return nil, fmt.Errorf("it is a node of chain %s", status.ChainID.Short())
	}
	r := newReading(old, transfers)
	start, err := client.LastBefore(ctx, node, time.UnixMilli(int64(r.earliestMs)), old.Block.Height)
	if err != nil {
		return nil, err
	}
	err = node.ReadBlocks(ctx, max(start.Height, 1), old.Block.Height, func(block *ledger.Block) bool {
		stall.Reset(o.Patience)
		return r.take(block)
	})
	if err != nil {
		return nil, err
	}
	return r.result()
}

// A reading looks for transfers in consecutive blocks, whose bodies have been checked against their headers.
type reading struct {
	old        network.Predecessor
	earliestMs uint64 // No block that is dated before it can hold any of the transfers.
	ids        []wire.Hash
	found      map[wire.Hash]rest.TransferStatus
	payers     map[ledger.Address]bool
	last       ledger.Ref // Zero before the first block.
}

func newReading(old network.Predecessor, transfers []ledger.Transfer) *reading {
	r := &reading{old: old, earliestMs: math.MaxInt64, found: map[wire.Hash]rest.TransferStatus{}, payers: map[ledger.Address]bool{}}
	for _, t := range transfers {
		id := t.ID(old.ChainID)
		r.ids, r.found[id], r.payers[t.Payer] = append(r.ids, id), LeftOut(id), true
		r.earliestMs = min(r.earliestMs, t.ExpiresAtMs-min(t.ExpiresAtMs, ledger.LifetimeMaxMs))
	}
	return r
}

// take refuses a block if any that could hold a transfer has been skipped.
func (r *reading) take(block *ledger.Block) bool {
	header := &block.Header
	if r.last.Hash.IsZero() && header.Height > 1 && header.TimeMs >= r.earliestMs || !r.last.Hash.IsZero() && header.Parent != r.last.Hash {
		return false
	}
	r.last = header.Ref()
	for i := range block.Body.Transfers {
		t := &block.Body.Transfers[i]
		if !r.payers[t.Payer] {
			continue
		}
		status, wanted := r.found[t.ID(r.old.ChainID)]
		if !wanted || i >= len(block.Body.Outcomes) {
			continue
		}
		status.Block = &rest.BlockRef{View: rest.ViewFinalized, Height: r.last.Height, Hash: r.last.Hash, TimeMs: header.TimeMs}
		if status.Reason = rest.ReasonDeclined(t); block.Body.Outcomes[i] == ledger.Applied {
			status.Status, status.Reason = rest.Finalized, ""
		}
		r.found[status.ID] = status
	}
	return true
}

func (r *reading) result() (statuses []rest.TransferStatus, _ error) {
	if r.last != r.old.Block {
		return nil, fmt.Errorf("its blocks do not lead to the exported one, %s", r.old.Block)
	}
	for _, id := range r.ids {
		statuses = append(statuses, r.found[id])
	}
	return statuses, nil
}
