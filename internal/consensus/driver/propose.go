package driver

import (
	"context"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// propose makes the block for one of our turns. It runs beside the driver's goroutine, which
// must not wait for the engine.
func (d *Driver) propose(ctx context.Context, proposal core.Propose) {
	secret := d.keys[proposal.Proposer]
	beaconID := d.config.Core.Checker.BeaconID
	revealRoot := beacon.RevealRoot(beaconID, proposal.Duty)
	reveal := secret.Sign(revealRoot[:])

	payload, err := d.buildPayload(ctx, proposal)
	if err != nil && proposal.ParentPayload.IsZero() {
		d.log.Warn("proposing without a first payload", "slot", proposal.Slot, "why", err)
	} else if err != nil {
		d.log.Warn("missed our turn", "slot", proposal.Slot, "why", err)
		return
	}

	d.deposits.check(payload)
	d.submit(ctx, func() {
		block, err := d.core.Assemble(proposal, reveal, payload, d.config.Signal)
		var verified core.VerifiedBlock
		if err == nil {
			root := block.Header.Root(beaconID)
			block.Signature = secret.Sign(root[:])
			verified, err = d.core.Verifier().Block(block)
		}
		if err != nil {
			d.log.Warn("missed our turn", "slot", proposal.Slot, "why", err)
			return
		}
		if d.step(core.BlockReceived{Block: verified, Source: core.Proposed}).Refused != nil {
			return
		}
		d.config.Metrics.proposed.Inc()
		d.log.Debug("proposed", "block", block.Header.Ref(), "room", proposal.TransfersMax, "after", d.sinceTurn(proposal.Turn))
	})
}

// buildPayload returns nil before the handoff, while no terminal block is old enough to extend.
func (d *Driver) buildPayload(ctx context.Context, proposal core.Propose) (*ledger.Block, error) {
	// A block that comes later than this would only be a rival to the next one.
	patience := d.slotLength()
	if proposal.ParentPayload.IsZero() {
		patience /= 2 // It can still go without a payload.
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()

	request := engineapi.PayloadRequest{
		Parent: proposal.ParentPayload, TimeMs: proposal.TimeMs, Version: proposal.Version,
		FeeAccount: d.config.FeeAccount, Withdrawals: proposal.Withdrawals,
		TransfersMax: proposal.TransfersMax, FillForMs: proposal.FillForMs,
	}
	if request.Parent.IsZero() {
		candidates, err := d.world.Engine.TerminalBlocks(ctx)
		if err != nil {
			return nil, fmt.Errorf("ask the engine for terminal blocks: %w", err)
		}
		var found bool
		if request.Parent, found = proposal.Terminal(candidates); !found {
			return nil, nil
		}
	}
	payload, err := d.world.Engine.Build(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("ask the engine for a payload: %w", err)
	}
	return payload, nil
}
