package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/merchant/payroll"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file is the payments folder's one record of names. Whichever command signed a transfer, [payments.signedFor] finds it
// under each of its names. And none is given to anyone until it is in the record, which it enters under one lock, and only if
// no other that has one of its names can pay.

// earlierProposalPatience is how long the nodes have to say what became of another transfer for the same name.
const earlierProposalPatience = 15 * time.Second

// errNameTaken means that another run has signed for a name since this one looked.
var errNameTaken = errors.New("another command has just signed for the same payee and reference")

func intentOf(chainID wire.Hash, name ledger.Name) intent {
	return intent{Order: client.Order{Payee: name.Payee, Reference: name.Reference}, chainID: chainID, payer: name.Payer}
}

func intentsOf(chainID wire.Hash, names []ledger.Name) (all []intent) {
	for _, name := range names {
		all = append(all, intentOf(chainID, name))
	}
	return all
}

// name is the inverse of [intentOf]. It reports false for what goes by no payee and reference, such as a hold's end.
func (in intent) name() (ledger.Name, bool) {
	name := ledger.Name{Payer: in.payer, Payee: in.Payee, Reference: in.Reference}
	if len(in.Steps) > 0 {
		name.Payee = in.Steps[0].To
	}
	return name, in.request == nil && !in.endsHold() && in.Reference != ledger.Reference{}
}

// furtherNames are those that a transfer for an intent has beside that intent's own.
func (in intent) furtherNames(t *ledger.Transfer) []intent {
	if in.Reference == (ledger.Reference{}) {
		return nil
	}
	return slices.DeleteFunc(intentsOf(in.chainID, t.Names()), func(name intent) bool { return name.series() == in.series() })
}

// runningChain stands for a chain that has not been exported.
func runningChain(chainID wire.Hash) network.Predecessor {
	return network.Predecessor{ChainID: chainID, Block: ledger.Ref{Height: math.MaxUint64}}
}

// signedFor returns, for each name, all that any command has signed for it on a chain. A payroll's come first.
func (dir payments) signedFor(chain network.Predecessor, names ...intent) ([][]savedTransfer, error) {
	all, places := make([][]savedTransfer, len(names)), map[ledger.Name]int{}
	for i, in := range names {
		if name, isNamed := in.name(); isNamed {
			places[name] = i
		}
	}
	err := payroll.ReadSigned(filepath.Join(string(dir), "payrolls"), chain, places, func(place int, s payroll.Signed) {
		all[place] = append(all[place], savedTransfer{Transfer: s.Transfer, id: s.ID, payroll: s.Payroll, paidAt: s.PaidAt})
	})
	for i := 0; i < len(names) && err == nil; i++ {
		var series []savedTransfer
		in := names[i]
		in.chainID = chain.ChainID
		series, err = readSeries(filepath.Join(string(dir), in.series()), chain.ChainID)
		all[i] = append(all[i], series...)
	}
	return all, unread(err)
}

// locked keeps every other command from adding to the record. It is held only for a few reads and writes.
func (dir payments) locked(change func() error) error {
	path := filepath.Join(string(dir), "names.lock")
	if err := home.CreateFile(path, nil, 0o600); err != nil && !errors.Is(err, fs.ErrExist) { // It syncs a new folder.
		return fmt.Errorf("%w: %w", errNotSaved, err)
	}
	lock := flock.New(path)
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("%w: %w", errNotSaved, err)
	}
	return errors.Join(change(), lock.Unlock())
}

// keep files a transfer under each name that lacks it. It fails with [errNameTaken] if one has another that may pay, and
// that is not among those passed over.
func (dir payments) keep(names []intent, t *ledger.Transfer, passedOver []savedTransfer) error {
	chainID := names[0].chainID
	id := t.ID(chainID)
	return dir.locked(func() error {
		signed, err := dir.signedFor(runningChain(chainID), names...)
		for _, all := range signed {
			for _, other := range dir.standing(all, "") {
				if other.id != id && !hasID(passedOver, other.id) {
					return errNameTaken
				}
			}
		}
		for i := 0; i < len(names) && err == nil; i++ {
			if !hasID(signed[i], id) {
				err = saveTransfer(nextInSeries(filepath.Join(string(dir), names[i].series()), signed[i]), *t)
			}
		}
		return err
	})
}

func hasID(all []savedTransfer, id wire.Hash) bool {
	return slices.ContainsFunc(all, func(s savedTransfer) bool { return s.id == id })
}

// keepUnder is [payments.keep] once [payment.requireUnused] has passed.
func (p *payment) keepUnder(ctx context.Context, names []intent, t *ledger.Transfer) error {
	for len(names) > 0 {
		id := t.ID(names[0].chainID)
		if err := p.requireUnused(ctx, names, func(s savedTransfer) bool { return s.id == id }); err != nil {
			return err
		} else if err := p.payments.keep(names, t, nil); !errors.Is(err, errNameTaken) {
			return err
		}
	}
	return nil
}

// requireUnused fails if anything in the record has paid one of the names, on this chain or an earlier one, or still may.
func (p *payment) requireUnused(ctx context.Context, names []intent, isExcused func(savedTransfer) bool) error {
	if len(names) == 0 {
		return nil
	}
	signed, err := p.payments.signedFor(runningChain(names[0].chainID), names...)
	if err != nil {
		return err
	}
	for _, all := range signed {
		for _, other := range slices.DeleteFunc(p.payments.standing(all, ""), isExcused) {
			if err := p.requireRejected(ctx, other); err != nil {
				return err
			}
		}
	}
	paid, err := p.allPaidByPredecessors(ctx, names, isExcused)
	if err == nil && len(paid) > 0 {
		err = errPaidAlready(paid[0].id, &paid[0].Transfer)
	}
	return err
}

func (p *payment) requireRejected(ctx context.Context, other savedTransfer) error {
	ctx, cancel := context.WithTimeout(ctx, earlierProposalPatience)
	defer cancel()
	var status rest.TransferStatus
	if p.payments.hasPaid(other) {
		return errPaidAlready(other.id, &other.Transfer)
	} else if p.nodes != nil {
		status, _ = p.nodes.Outcome(ctx, other.Transfer)
	}
	if err := p.payments.note(status); err != nil || status.Status == rest.Rejected {
		return err
	} else if status.Status == rest.Finalized {
		return errPaidAlready(other.id, &other.Transfer)
	}
	return exitError{exitNotKnown, fmt.Errorf("nothing was signed, since you have signed transfer %s for the same payee and reference, and no node proves that it "+
		"was rejected. It can be paid until %s; %s, or repeat this command after that", other.id, formatTime(other.ExpiresAtMs), p.payments.howToSettle(other))}
}

func errPaidAlready(id wire.Hash, by *ledger.Transfer) error {
	return fmt.Errorf("nothing more was paid, since reference %x was paid already, by transfer %s: %s. Give each payment a reference of its own",
		by.Reference[:], id, describeMoves(by.Amount, by.Payer, by.Payee, by.Steps()))
}
