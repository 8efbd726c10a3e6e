package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

var (
	errNothingToCarry = errors.New("an empty block can wait")
	errOvertaken      = errors.New("this node was late, and the round has gone to a backup")
)

// propose makes the block for one of our turns. It runs beside the driver's goroutine, which
// must not wait for the engine or the signer.
func (d *Driver) propose(ctx context.Context, proposal core.Propose) {
	if d.config.Signer.Standby() {
		return
	}
	block, err := d.assemble(ctx, proposal)
	if errors.Is(err, errNothingToCarry) {
		d.submit(ctx, func() { d.step(core.NothingToCarry{Parent: proposal.Parent, Turn: proposal.Turn}) })
		return
	}
	var whole *beacon.Block
	if err == nil {
		whole, err = d.world.Engine.Whole(ctx, block)
	}
	if err == nil {
		block.Signature, err = d.config.Signer.Sign(ctx, &block.Header, proposal.Proposer)
	}
	var verified core.VerifiedBlock
	if err == nil {
		verified, err = d.View().Verifier.Filled(block)
	}
	if err != nil {
		d.log.Warn("missed our turn", "slot", proposal.Slot, "why", err)
		return
	}
	d.submit(ctx, func() {
		if block.Payload().IsBlinded() {
			d.expectOwn(whole)
		}
		if d.step(core.BlockReceived{Block: verified, Source: core.Proposed}).Refused != nil {
			return
		}
		d.config.Metrics.proposed.Inc()
		d.log.Debug("proposed", "block", block.Header.Ref(), "room", proposal.TransfersMax, "after", d.sinceTurn(proposal.Turn))
	})
}

// assemble returns a block that lacks only its signature. The reveal is signed while the payload is built.
func (d *Driver) assemble(ctx context.Context, proposal core.Propose) (*beacon.Block, error) {
	var reveal bls.Signature
	var revealing errgroup.Group
	revealing.Go(func() (err error) {
		reveal, err = d.config.Signer.Sign(ctx, custody.Reveal{Duty: proposal.Duty}, proposal.Proposer)
		return err
	})
	payload, err := d.buildPayload(ctx, proposal)
	if err != nil && proposal.ParentPayload.IsZero() {
		d.log.Warn("proposing without a first payload", "slot", proposal.Slot, "why", err)
		err = nil
	}
	if err = errors.Join(err, revealing.Wait()); err != nil {
		return nil, err
	}
	if !proposal.Worth(payload) {
		return nil, errNothingToCarry
	}
	d.deposits.check(payload)
	var block *beacon.Block
	refusal, err := query(ctx, d, func() (err error) {
		if d.core.Overtaken(proposal) || d.core.MissesDeadline(proposal, payload) {
			return errOvertaken
		}
		block, err = d.core.Assemble(proposal, reveal, payload, d.config.Signal)
		return err
	})
	if err != nil {
		return nil, err
	}
	return block, refusal
}

// buildPayload returns nil before the handoff, while no terminal block is old enough to extend.
func (d *Driver) buildPayload(ctx context.Context, proposal core.Propose) (*ledger.Block, error) {
	// A block that comes later than this would only be a rival to the next one. Sealing takes as long as filling.
	patience := max(d.slotLength(), 3*time.Duration(proposal.FillForMs)*time.Millisecond)
	if proposal.ParentPayload.IsZero() {
		patience = d.slotLength() / 2 // It can still go without a payload.
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()

	request := engineapi.PayloadRequest{
		Parent: proposal.ParentPayload, TimeMs: proposal.TimeMs, Version: proposal.Version,
		FeeAccount: d.feeAccount(proposal), Withdrawals: proposal.Withdrawals,
		TransfersMax: proposal.TransfersMax, FillForMs: proposal.FillForMs, MayBlind: true,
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

// feeAccount is the operator's choice, or else the proposer's owner. Anyone can sign for the zero address, so if a
// genesis has named that as an owner, the fees are burned.
func (d *Driver) feeAccount(proposal core.Propose) ledger.Address {
	account := cmp.Or(proposal.Owner, ledger.BurnAccount)
	if d.config.FeeAccount != nil {
		account = cmp.Or(d.config.FeeAccount(proposal.Proposer), account)
	}
	if account == ledger.BurnAccount {
		d.log.Warn("this validator has no owner, so its fees are burned; set fee_account", "key", proposal.Proposer)
	}
	return account
}
