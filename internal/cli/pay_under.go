package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file puts a payment under a grant.

// proposalLifetime gives approvers nearly the whole hour for which any transfer can live.
const proposalLifetime = 55 * time.Minute

// grantFlag is --under. The file is read when it is first needed, so that a failure has a command's own exit code.
type grantFlag struct {
	path string
	file *grantFile
}

func (g *grantFlag) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&g.path, "under", "", "act for the owner of the grant in this `file`; --key is then one of its keys, and pays the fee")
}

// read returns nil if the flag was not given.
func (g *grantFlag) read() (*grantFile, error) {
	if g.path != "" && g.file == nil {
		f, err := readGrantFile(g.path)
		if err != nil {
			return nil, err
		}
		g.file = &f
	}
	return g.file, nil
}

// owner is the account that the command acts for.
func (p *payment) owner() (ledger.Address, error) {
	if f, err := p.under.read(); err != nil {
		return ledger.Address{}, err
	} else if f != nil {
		return f.Owner, nil
	}
	own, _, err := addressOfKey(p.keyFile)
	return own, err
}

// putUnder leaves the steps' period for [payment.dated], so that a repeat finds an earlier run's transfer in any period.
func (p *payment) putUnder(steps []ledger.Step) []ledger.Step {
	f := p.under.file
	if p.replaces {
		return client.Replace(f.Owner, f.Grant, p.step.Grant)
	}
	for i := 0; f != nil && i < len(steps); i++ {
		if _, isSigned := steps[i].Signer(); isSigned {
			steps[i].Under = f.Grant
		}
	}
	return steps
}

// dated returns the order as it is signed now: in its grant's period, and with time for any approvers.
func (p *payment) dated(cmd *cobra.Command, order client.Order, signers ...ledger.Address) (_ client.Order, err error) {
	if f := p.under.file; f != nil && !f.Grant.Full() && order.Steps[0].Under != nil {
		at := cmp.Or(order.Start, p.now(cmd.Context()))
		if order.Steps, err = client.Under(f.Grant, at, order.Steps...); err != nil {
			return order, err
		}
		if due, within := f.Grant.PeriodAt(uint64(cmp.Or(p.due, at).UnixMilli())); !within || due != order.Steps[0].Period {
			return order, fmt.Errorf("%w: --due is in another of its periods, and a bill is paid only in its own", client.ErrOutsideGrant)
		}
	}
	draft := ledger.Transfer{Payer: signers[0], Bundle: &ledger.Bundle{Steps: order.Steps}}
	if draft.HasQuorum(func(key ledger.Address) bool { return slices.Contains(signers, key) }) {
		return order, nil
	} else if p.saveFile == "" {
		return order, errors.New("other keys must sign this too, so give --save FILE, and pass that file to `larchmont approve`")
	}
	if !cmd.Flags().Changed("lifetime") && order.Start.IsZero() {
		order.Lifetime = proposalLifetime
	}
	return order, nil
}

// isSignedFor reports whether all the signatures that a transfer has so far are good on that chain.
func isSignedFor(chainID wire.Hash, t *ledger.Transfer) bool {
	return client.CheckSigned(chainID, t) == nil
}

// showAwaited is for a bundle that cannot be sent yet.
func (p *payment) showAwaited(cmd *cobra.Command, id wire.Hash, t *ledger.Transfer) error {
	awaited, file := client.Awaited(t), cmp.Or(p.saveFile, "FILE")
	advice := fmt.Sprintf("it waits for more signatures, from among %s, until %s\n"+
		"Each runs `larchmont approve %s`, and then anyone sends it with %s", awaited, formatTime(t.ExpiresAtMs), file, p.payments.sendCommand(file))
	if p.now(cmd.Context()).UnixMilli() > int64(t.ExpiresAtMs) {
		advice = "its time has passed, but no node proves yet whether it was approved and sent"
	}
	shown := show(cmd, map[string]any{"id": id, "status": "proposed", "final": false, "awaited": awaited}, "proposed: %s", id)
	return errors.Join(shown, exitError{exitNotKnown, fmt.Errorf("%s\nDo not pay in any other way. Repeat this command to learn the outcome", advice)})
}
