package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file is for bundles that others may propose too. Whoever does that chooses the order of the steps, so such a bundle has
// a name for each of its payees, and not only for the first.

// earlierProposalPatience is how long the nodes have to say what became of another proposal for the same payment.
const earlierProposalPatience = 15 * time.Second

// namesOf returns the name of a bundle's first step, and those of any others that pay or hold.
func namesOf(chainID wire.Hash, t *ledger.Transfer) (names []intent) {
	for i, step := range t.Steps() {
		if i == 0 || step.Kind == ledger.StepPay || step.Kind == ledger.StepHold {
			name := intent{Order: client.Order{Steps: t.Steps()[i:], Reference: t.Reference}, chainID: chainID}
			name.payer, _ = step.Signer()
			names = append(names, name)
		}
	}
	return names
}

// furtherNames are those that a new payment under a grant has beside its own.
func (in intent) furtherNames(t *ledger.Transfer) []intent {
	if in.Reference == (ledger.Reference{}) || !t.UsesGrants() || !isSignedFor(in.chainID, t) {
		return nil
	}
	return slices.DeleteFunc(namesOf(in.chainID, t), func(name intent) bool { return name.series() == in.series() })
}

// requireUnused fails if anything else that was signed for one of the names has paid, or still may. It writes no transfer.
func (p *payment) requireUnused(ctx context.Context, names []intent, t *ledger.Transfer) error {
	for _, name := range names {
		if _, err := p.nextFileFor(ctx, name, t); err != nil {
			return err
		}
	}
	return nil
}

// fileUnder keeps a transfer under each name, on the terms of [payment.requireUnused]. It can be repeated.
func (p *payment) fileUnder(ctx context.Context, names []intent, t *ledger.Transfer) error {
	for len(names) > 0 {
		path, err := p.nextFileFor(ctx, names[0], t)
		if err == nil && path != "" {
			err = saveTransfer(path, *t)
		}
		if err == nil {
			names = names[1:]
		} else if !errors.Is(err, fs.ErrExist) || !exists(path) { // Otherwise another run came first, and is judged next.
			return err
		}
	}
	return nil
}

// nextFileFor returns no path if the name has that transfer already.
func (p *payment) nextFileFor(ctx context.Context, name intent, t *ledger.Transfer) (path string, _ error) {
	series, id := filepath.Join(string(p.payments), name.series()), t.ID(name.chainID)
	all, err := readSeries(series, name.chainID)
	if err != nil || slices.ContainsFunc(all, func(s savedTransfer) bool { return s.id == id }) {
		return "", err
	}
	for _, other := range p.payments.standing(all, "") {
		if err := p.requireRejected(ctx, other); err != nil {
			return "", err
		}
	}
	paid, err := p.allPaidByPredecessors(ctx, name)
	if err == nil && len(paid) > 0 {
		err = errPaidAlready(paid[0])
	}
	return nextInSeries(series, all), err
}

func (p *payment) requireRejected(ctx context.Context, other savedTransfer) error {
	ctx, cancel := context.WithTimeout(ctx, earlierProposalPatience)
	defer cancel()
	var status rest.TransferStatus
	if p.payments.wasShown(other.id, shownPaid) {
		return errPaidAlready(other)
	} else if p.nodes != nil {
		status, _ = p.nodes.Outcome(ctx, other.Transfer)
	}
	if err := p.payments.note(status); err != nil || status.Status == rest.Rejected {
		return err
	} else if status.Status == rest.Finalized {
		return errPaidAlready(other)
	}
	return exitError{exitNotKnown, fmt.Errorf("nothing was signed, since you have signed %s for the same payee and reference, and no node proves that it "+
		"was rejected. It can be paid until %s; see it through, or repeat this command after that", other.path, formatTime(other.ExpiresAtMs))}
}

func errPaidAlready(by savedTransfer) error {
	return fmt.Errorf("nothing was signed, since this payee and reference were paid already, by transfer %s", by.id)
}
