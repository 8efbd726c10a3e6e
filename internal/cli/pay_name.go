package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file finds the transfer that stands for a payment. Every payment has a name: a reference, a request, a hold's end,
// an account's count, a grant's opening or end, or else a file. A name has one transfer at a time, and gets another only once that one is rejected.

var errNoName = errors.New("nothing was sent, since this payment has no name by which a repeat could be told from a new one; " +
	"give --reference UUID, --request URI or --save FILE, and the same again if you repeat it")

// isAtTerminal reports whether a person is there to read a name that is made up. Tests replace it.
var isAtTerminal = func(cmd *cobra.Command) bool {
	in, isFile := cmd.InOrStdin().(*os.File)
	return isFile && isTerminal(in) && isTerminal(cmd.OutOrStdout()) && isTerminal(cmd.ErrOrStderr()) && !wantsJSON(cmd)
}

// isOnceByLedger reports whether the ledger would decline a second transfer for the same thing.
func (p *payment) isOnceByLedger() bool {
	return p.step.Kind.EndsHold() || p.step.Kind.NamesGrant() || p.step.Kind == ledger.StepCount
}

// isFiled reports whether the payment's name is one by which the payments folder keeps it.
func (p *payment) isFiled() bool {
	return p.request != "" || p.order.Reference != ledger.Reference{} || p.isOnceByLedger()
}

// requireName makes up a name for a person, and refuses a script.
func (p *payment) requireName(cmd *cobra.Command) error {
	if p.isFiled() || p.saveFile != "" {
		return nil
	} else if !isAtTerminal(cmd) {
		return errNoName
	}
	_, _ = rand.Read(p.order.Reference[:]) // It cannot fail.
	p.madeUpName = fmt.Sprintf("--reference %x", p.order.Reference[:])
	fmt.Fprintf(cmd.ErrOrStderr(), "This is a new payment. To repeat the command without paying twice, add %s\n", p.madeUpName)
	return nil
}

// transfer returns the one to send, which is on disk by then: under --save, among the payments, or both. It may be a
// predecessor's, and is then only to be reported.
func (p *payment) transfer(cmd *cobra.Command, chainID wire.Hash, sign orderSigner) (transfer ledger.Transfer, err error) {
	if err := p.readRequest(cmd, chainID); err != nil {
		return transfer, err
	}
	if p.keyFile == "" {
		transfer, err = readTransfer(p.saveFile)
		return transfer, unread(err)
	}
	in := intent{chainID: chainID, request: p.unreferenced}
	if in.Order, err = p.bundled(cmd); err != nil {
		return transfer, err
	}
	in.UniqueReference = true // A reference is a name here, and one name is one payment.
	find := func() (_ ledger.Transfer, err error) {
		if in.payer, err = p.owner(); err != nil {
			return transfer, err
		} else if !p.isFiled() {
			return p.signNew(cmd, in, sign)
		}
		return p.fromPayments(cmd, in, sign) // A new file must not pay a reference again.
	}
	if p.saveFile == "" {
		return find()
	}
	return p.fromFile(in, find)
}

// fromPayments holds no lock while it asks and signs. Of two runs that sign a name's next transfer, one keeps it, and both send that.
func (p *payment) fromPayments(cmd *cobra.Command, in intent, sign orderSigner) (none ledger.Transfer, err error) {
	if p.payments, err = p.payments.orDefault(); err != nil {
		return none, err
	}
	for {
		signed, err := p.payments.signedFor(runningChain(in.chainID), in)
		if err != nil {
			return none, err
		}
		standing := p.payments.standing(signed[0], p.saveFile)
		if p.isOnceByLedger() { // Any before the newest were passed over for a sponsor's.
			slices.SortFunc(standing, func(a, b savedTransfer) int { return b.number - a.number })
		}
		chosen, err := p.choose(in, p.withoutLapsed(cmd.Context(), standing))
		if err != nil {
			return none, err
		} else if chosen != nil && (p.payments.hasPaid(*chosen) || !p.needsAnotherPayer(cmd.Context(), chosen.Transfer)) {
			p.resumed, p.hasInstalments = true, len(standing) > 1 && !p.isOnceByLedger()
			return chosen.Transfer, p.goOnWith(cmd, in, *chosen)
		}
		if paid, err := p.paidByPredecessor(cmd.Context(), in); err != nil {
			return none, err
		} else if paid != nil {
			p.resumed = true
			return paid.Transfer, nil
		}
		if transfer, err := p.signNext(cmd, in, sign, signed[0], standing); !errors.Is(err, errNameTaken) {
			return transfer, err
		}
	}
}

// goOnWith files an earlier run's transfer under any names that a kill, or an earlier release, left out.
func (p *payment) goOnWith(cmd *cobra.Command, in intent, saved savedTransfer) error {
	if p.payments.hasPaid(saved) {
		return p.payments.notePayroll(saved)
	}
	logger(cmd).Info("an earlier run signed this payment, so this one goes on with that transfer", "saved", cmp.Or(saved.path, saved.payroll))
	return unsettled(p.keepUnder(cmd.Context(), in.furtherNames(&saved.Transfer), &saved.Transfer))
}

// signNext adds a transfer to those that a name has had, of which any that stand have been passed over.
func (p *payment) signNext(cmd *cobra.Command, in intent, sign orderSigner, all, standing []savedTransfer) (ledger.Transfer, error) {
	transfer, err := p.signNew(cmd, in, sign)
	for range all { // A sponsored bundle has no salt, so with a fixed expiry it may be a rejected one over again.
		if err == nil && !p.resumed && hasID(all, transfer.ID(in.chainID)) {
			transfer, err = p.signAll(cmd, in, sign)
		}
	}
	names := []intent{in}
	if err == nil && !p.resumed {
		names = append(names, in.furtherNames(&transfer)...)
		err = p.requireUnused(cmd.Context(), names[1:], func(s savedTransfer) bool { return s.id == transfer.ID(in.chainID) })
	}
	if err != nil {
		// What stands in the way may be this very payment, which another run has signed meanwhile.
		if now, unread := p.payments.signedFor(runningChain(in.chainID), in); unread == nil && len(now[0]) > len(all) {
			err = errNameTaken
		}
		return transfer, err
	}
	return transfer, p.payments.keep(names, &transfer, standing)
}

// choose returns the first of a name's transfers that is the payment asked for, and fails if there are only others.
func (p *payment) choose(in intent, standing []savedTransfer) (*savedTransfer, error) {
	if i := slices.IndexFunc(standing, func(s savedTransfer) bool { return in.describes(&s.Transfer) }); i >= 0 {
		return &standing[i], nil
	} else if len(standing) == 0 {
		return nil, nil
	}
	other := standing[0]
	return nil, fmt.Errorf("another payment, of %s, was signed for this reference, so nothing was sent; give each payment its own. If that one is open, %s",
		describeMoves(other.Amount, other.Payer, other.Payee, other.Steps()), p.payments.howToSettle(other))
}

// fromFile fails if the file holds another payment than the flags describe.
func (p *payment) fromFile(in intent, find func() (ledger.Transfer, error)) (ledger.Transfer, error) {
	transfer, err := signOnce(p.saveFile, find)
	if err != nil && p.resumed {
		return transfer, unsettled(err)
	} else if err != nil {
		return transfer, err
	}
	if !in.describes(&transfer) {
		return transfer, fmt.Errorf("%s holds another payment, of %s; give each payment its own file", p.saveFile,
			describeMoves(transfer.Amount, transfer.Payer, transfer.Payee, transfer.Steps()))
	} else if transfer.Bundle != nil {
		return transfer, nil // Its steps name who pays.
	}
	// The key need not be at hand to send a saved transfer again.
	if payer, _, err := addressOfKey(p.keyFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return transfer, err
	} else if err == nil && payer != transfer.Payer {
		return transfer, fmt.Errorf("%s holds a payment by another payer, %s; give each payment its own file", p.saveFile, transfer.Payer)
	}
	return transfer, nil
}
