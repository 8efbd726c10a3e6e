package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/merchant/relaunch"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file keeps a payment that was made before a relaunch from being made again after it.

func oldNodesFlag(cmd *cobra.Command, urls *[]string) {
	cmd.Flags().StringSliceVar(urls, "old-node", nil, "after a relaunch, a node of the old chain, to settle what was left open there")
}

// A till on this chain would not wait for such a request, so it is never paid here.
var errOldRequest = errors.New("nothing was sent, since the request is from before the network was launched again. " +
	"This payments folder has not paid it; if nobody else has, ask the payee for another")

// parseRequest also reads a predecessor's request, so that its payer can learn whether it was paid. An export ends every stake.
func (p *payment) parseRequest(ctx context.Context, chainID wire.Hash) (client.Order, error) {
	asked, refusal := client.ParseRequest(p.request, chainID)
	if refusal == nil {
		return asked, nil
	}
	predecessors, err := p.predecessors(ctx)
	for _, old := range predecessors {
		if asked, err := client.ParseRequest(p.request, old.ChainID); err == nil && asked.Payee != ledger.StakingAccount {
			p.requestIsOld = true
			return asked, nil
		}
	}
	return asked, errors.Join(refusal, err)
}

// paidByPredecessor returns the transfer by which an earlier chain paid a name, or nil if none did.
func (p *payment) paidByPredecessor(ctx context.Context, in intent) (*savedTransfer, error) {
	if p.step.Kind == ledger.StepCount || p.step.Kind.NamesGrant() || p.isForStake { // The ledger shows a count or a grant, and an export ends every stake.
		return nil, nil
	}
	paid, err := p.allPaidByPredecessors(ctx, []intent{in}, func(savedTransfer) bool { return false })
	if err != nil {
		return nil, err
	}
	return p.choose(in, paid)
}

// allPaidByPredecessors returns all that earlier chains paid under some names, whatever their terms.
func (p *payment) allPaidByPredecessors(ctx context.Context, names []intent, isExcused func(savedTransfer) bool) (paid []savedTransfer, _ error) {
	predecessors, err := p.predecessors(ctx)
	if err != nil {
		return nil, err
	}
	for _, old := range predecessors {
		signed, err := p.payments.signedFor(old, names...)
		if err != nil {
			return nil, err
		}
		for _, all := range signed {
			for _, saved := range slices.DeleteFunc(p.payments.standing(all, p.saveFile), isExcused) {
				if err := p.payments.notePayroll(saved); err != nil {
					return nil, err
				} else if status, err := p.settleOnPredecessor(ctx, old, saved.Transfer); err != nil {
					return nil, err
				} else if status.Status == rest.Finalized {
					paid = append(paid, saved)
				}
			}
		}
	}
	return paid, nil
}

// settleOnPredecessor says whether a transfer is in the balances that were exported. It asks a node only if no verdict is noted.
func (p *payment) settleOnPredecessor(ctx context.Context, old network.Predecessor, transfer ledger.Transfer) (rest.TransferStatus, error) {
	id := transfer.ID(old.ChainID)
	switch block := p.payments.paidIn(id); {
	case block != nil && block.Height <= old.Block.Height:
		return rest.TransferStatus{ID: id, Status: rest.Finalized, Final: true, Block: block}, nil
	case block != nil || p.payments.wasShown(id, shownLeftOut(old)):
		return relaunch.LeftOut(id), nil
	case p.payments.wasShown(id, shownRejected):
		return rest.TransferStatus{ID: id, Status: rest.Rejected, Final: true, Reason: "before the relaunch"}, nil
	}
	statuses, err := relaunch.OldNodes{URLs: p.oldNodes, Patience: p.timeout}.Settle(ctx, old, []ledger.Transfer{transfer})
	if err != nil {
		return rest.TransferStatus{}, exitError{exitNotKnown, fmt.Errorf("%w\nNothing was sent. Do not pay in any other way", err)}
	}
	if statuses[0].Reason == relaunch.ReasonLeftOut {
		err = p.payments.mark(id, shownLeftOut(old), nil)
	} else {
		err = p.payments.note(statuses[0])
	}
	return statuses[0], unsettled(err)
}

// showIfPredecessors reports whether a transfer was signed for an earlier chain, and if so prints what became of it.
func (p *payment) showIfPredecessors(cmd *cobra.Command, chainID wire.Hash, transfer ledger.Transfer) (bool, error) {
	if isSignedFor(chainID, &transfer) { // A proposer's copy may lack its approvals.
		return false, nil
	}
	predecessors, err := p.predecessors(cmd.Context())
	i := slices.IndexFunc(predecessors, func(old network.Predecessor) bool { return isSignedFor(old.ChainID, &transfer) })
	if i < 0 {
		return false, err
	}
	status, err := p.settleOnPredecessor(cmd.Context(), predecessors[i], transfer)
	if err != nil {
		return true, err
	}
	isPaid := status.Status == rest.Finalized
	if isPaid {
		logger(cmd).Warn("this was paid before the network was launched again, so nothing more is paid", "on_chain", predecessors[i].ChainID.Short())
	}
	return true, showOutcome(cmd, transfer, outcome{status, isPaid}, nil, enoughNever)
}

// predecessors may have to ask a trusted node, and so is called only when a transfer is to be signed, or is another chain's.
func (p *payment) predecessors(ctx context.Context) ([]network.Predecessor, error) {
	if p.network == nil {
		found, err := p.nodes.Predecessors(ctx)
		if err != nil {
			return nil, unsettled(errors.Join(errors.New("no node says whether this network was launched again, so nothing was sent"), err))
		}
		p.network = &network.File{Predecessors: found}
	}
	return p.network.Predecessors, nil
}
