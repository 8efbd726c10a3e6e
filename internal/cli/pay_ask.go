package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file asks the nodes what the payments folder cannot know: whether a name was paid from somewhere else. That is done before
// a transfer is signed, before a saved one is sent again, and after a marked one is declined.

// findings are what the nodes show of a payment's names.
type findings struct {
	// paid has used one of them, or has paid the request. It may be the very transfer that was asked about.
	paid *provedPayment
	// attempts are those of the marks that are next due. It is nil before the handoff, when there can be no marks.
	attempts map[ledger.Name]uint32
	// isClaimed says that the ledger has the transfer's own claim.
	isClaimed bool
}

type provedPayment struct {
	ledger.Transfer
	id    wire.Hash
	block *rest.BlockRef
}

func paymentIn(proved *rest.Receipt) *provedPayment {
	return &provedPayment{proved.Transfer, proved.ID, &proved.Block}
}

// isSamePayment reports whether two transfers move the same money for the same reference, whoever paid their fees.
func isSamePayment(a, b *ledger.Transfer) bool {
	in := intent{Order: client.Order{Payee: a.Payee, Amount: a.Amount, Steps: a.Steps(), Reference: a.Reference, Memo: ledger.Unsalted(a.Memo)}}
	return in.describes(b) && (b.Bundle != nil || a.Payer == b.Payer) // A bundle's steps name who pays.
}

// ask is for a transfer, or the draft of one. Marks are read at a block no lower than height.
func (p *payment) ask(ctx context.Context, t *ledger.Transfer, height uint64) (found findings, _ error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	id, names := t.ID(p.nodes.ChainID()), t.Names()
	p.request = cmp.Or(p.request, p.payments.requestOf(id)) // A file that is sent alone names none.
	listed, err := p.untilListed(ctx, names)
	if errors.Is(err, client.ErrNoFinality) {
		return found, nil
	} else if err != nil {
		return found, err
	} else if len(listed) > 0 {
		own := slices.IndexFunc(listed, func(r rest.Receipt) bool { return r.ID == id })
		if own < 0 {
			own = slices.IndexFunc(listed, func(r rest.Receipt) bool { return isSamePayment(t, &r.Transfer) })
		}
		return findings{paid: paymentIn(&listed[max(own, 0)])}, nil
	}
	return p.readAllMarks(ctx, t, height)
}

// untilListed tries until ctx ends, unless the nodes lack the history.
func (p *payment) untilListed(ctx context.Context, names []ledger.Name) (_ []rest.Receipt, why error) {
	for ctx.Err() == nil && !errors.Is(why, client.ErrHistoryMissing) {
		listed, err := p.list(ctx, names)
		if err == nil || errors.Is(err, client.ErrNoFinality) {
			return listed, err
		} else if errors.Is(err, client.ErrUnknown) && p.knownUnpaid {
			return nil, nil
		} else if why == nil || ctx.Err() == nil {
			why = err
		}
		if canProveNothing(err) || errors.Is(err, receipt.ErrNoValidators) {
			return nil, unsignedError{fmt.Errorf("this run sent nothing, since nothing could prove whether this is paid already: %w", err)}
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	advice := "Run the same command again, with nodes that are up"
	if p.request != "" {
		advice += " and go back to the request's date, or ask the payee for a new request. If you are sure that nobody has paid it, add --unpaid"
	}
	return nil, exitError{exitNotKnown, fmt.Errorf("this run sent nothing, since the nodes cannot show whether this is paid already: %w\n%s", cmp.Or(why, ctx.Err()), advice)}
}

// list returns what this account has paid under some names, or else what anyone has paid of the request.
func (p *payment) list(ctx context.Context, names []ledger.Name) (listed []rest.Receipt, err error) {
	if len(names) > 0 {
		if listed, err = p.nodes.PaymentsUnder(ctx, names, func(wire.Hash) bool { return false }); len(listed) > 0 {
			return listed, nil
		}
	}
	if p.request == "" || errors.Is(err, client.ErrNoFinality) {
		return nil, err
	}
	payments, whyNot := p.nodes.PaymentsOf(ctx, p.request)
	for _, payment := range payments {
		listed = append(listed, payment.Receipt)
	}
	if len(listed) > 0 {
		return listed, nil
	}
	return nil, cmp.Or(whyNot, err)
}

// readAllMarks goes on if no node proves a mark's row and no height is given, since the ledger declines a mark that is used.
func (p *payment) readAllMarks(ctx context.Context, t *ledger.Transfer, height uint64) (findings, error) {
	all := findings{attempts: map[ledger.Name]uint32{}}
	for _, name := range t.Names() {
		found, err := p.readMarks(ctx, name, t.MarkerOf(name), map[wire.Hash]bool{t.ID(p.nodes.ChainID()): true}, height)
		if _, coded := errors.AsType[exitError](err); found.paid != nil || coded || err != nil && height > 0 {
			return found, unsettled(err)
		}
		all.attempts[name], all.isClaimed = found.attempts[name], found.isClaimed
	}
	return all, nil
}

// readMarks goes through a name's marks, up to the first that is unused. It passes only those that are proved to have paid
// nothing, so all who come at once stop at the same one. An error has no exit code if a mark's row could not be read.
func (p *payment) readMarks(ctx context.Context, name ledger.Name, by ledger.Address, own map[wire.Hash]bool, height uint64) (findings, error) {
	for found := (findings{attempts: map[ledger.Name]uint32{}}); ; found.attempts[name]++ {
		mark := name.Mark(by, found.attempts[name])
		maker, err := p.nodes.MarkMaker(ctx, name, mark, height)
		switch {
		case errors.Is(err, client.ErrMarkUsed) && p.isOwnFailedClaim(mark):
			continue
		case errors.Is(err, client.ErrMarkUsed):
			return found, exitError{exitNotKnown, fmt.Errorf("this run paid nothing, since reference %x to %s is probably paid: %w\nName a node that keeps all history. "+
				"If your statements show that the money is still due, pay it under a new reference", name.Reference[:], name.Payee, err)}
		case maker == nil:
			return found, err
		case slices.Contains(maker.Transfer.Names(), name):
			return findings{paid: paymentIn(maker)}, nil
		}
		if id, expiresAtMs, isClaim := claimedBy(&maker.Transfer, name.Payer); isClaim && own[id] {
			found.isClaimed = true
			return found, nil
		} else if isClaim {
			if paid, err := p.awaitClaimed(ctx, name, maker, id, expiresAtMs); err != nil || paid != nil {
				return findings{paid: paid}, err
			}
		}
	}
}

// askBeforeSigning returns the transfer by which this very payment was made from somewhere else, and refuses a name that
// anything else has paid.
func (p *payment) askBeforeSigning(ctx context.Context, in intent) (*ledger.Transfer, error) {
	if p.nodes == nil || in.Reference == (ledger.Reference{}) || p.madeUpName != "" || p.isOnceByLedger() || p.isForStake {
		return nil, nil
	}
	draft := ledger.Transfer{Payee: in.Payee, Amount: in.Amount, Reference: in.Reference, Memo: in.Memo}
	if len(in.Steps) > 0 {
		draft.Bundle = &ledger.Bundle{Steps: in.Steps}
	}
	var err error
	if draft.Payer, _, err = addressOfKey(cmp.Or(p.sponsorFile, p.keyFile)); err != nil {
		return nil, unsignedError{err}
	} else if p.found, err = p.ask(ctx, &draft, 0); err != nil || p.found.paid == nil {
		return nil, err
	} else if paid := p.found.paid; !isSamePayment(&draft, &paid.Transfer) {
		return nil, p.errPaidBy(paid)
	}
	p.resumed = true
	return &p.found.paid.Transfer, p.notePaid(p.found.paid)
}

func (p *payment) notePaid(paid *provedPayment) error {
	return unsettled(p.payments.note(rest.TransferStatus{ID: paid.id, Status: rest.Finalized, Block: paid.block}))
}

func (p *payment) errPaidBy(paid *provedPayment) error {
	if p.request == "" {
		return errPaidAlready(paid.id, &paid.Transfer)
	}
	return fmt.Errorf("nothing more was paid, since this request, or its reference, is paid already, by transfer %s from %s; if more is due, ask the payee for another", paid.id, paid.Payer)
}

// hasGivenName reports whether another machine could sign for a transfer's names. A plain one's reference was given only if it is salted.
func (p *payment) hasGivenName(t *ledger.Transfer) bool {
	isGiven := t.Bundle != nil || len(ledger.Unsalted(t.Memo)) < len(t.Memo)
	return isGiven && len(t.Names()) > 0 && p.madeUpName == "" && p.unreferenced == nil && !p.isOnceByLedger()
}

// askBeforeSending returns another transfer that has paid in the place of t, which must then not be sent.
func (p *payment) askBeforeSending(cmd *cobra.Command, t *ledger.Transfer, enough inclusion) (_ *provedPayment, err error) {
	ctx, id := cmd.Context(), t.ID(p.nodes.ChainID())
	if !p.hasGivenName(t) || !isSignedFor(p.nodes.ChainID(), t) || p.payments.wasShown(id, shownPaid, shownRejected) {
		return nil, nil
	} else if id != p.signedNow {
		p.found, err = p.ask(ctx, t, 0)
	}
	paid := p.found.paid
	if err == nil && paid == nil {
		paid, err = p.claim(cmd, t, enough)
	}
	if err == nil && paid != nil && paid.id != id {
		return paid, nil
	} else if err == nil || id != p.signedNow && p.watch(ctx, t).Final { // To send one that has ended can pay nothing.
		return nil, nil
	}
	return nil, notKnown(cmd, err, *t)
}

// watch learns what it can of a transfer without sending it.
func (p *payment) watch(ctx context.Context, t *ledger.Transfer) rest.TransferStatus {
	ctx, cancel := context.WithTimeout(ctx, min(p.timeout, earlierProposalPatience))
	defer cancel()
	status, _ := p.nodes.Outcome(ctx, *t)
	return status
}

// askAfterDecline returns the transfer whose mark had the ledger decline t, if that one paid.
func (p *payment) askAfterDecline(ctx context.Context, t *ledger.Transfer, status rest.TransferStatus) (*provedPayment, error) {
	if status.Reason != rest.ReasonBundleDeclined || !t.Steps()[0].IsMark() {
		return nil, nil
	}
	found, err := p.readMarksAt(ctx, t, cmp.Or(status.Block, new(rest.BlockRef)).Height)
	return found.paid, err
}

func (p *payment) readMarksAt(ctx context.Context, t *ledger.Transfer, height uint64) (findings, error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	return p.readAllMarks(ctx, t, height)
}

// showPaidInstead ends a run whose transfer another has made needless.
func (p *payment) showPaidInstead(cmd *cobra.Command, t *ledger.Transfer, paid *provedPayment) error {
	if id := t.ID(p.nodes.ChainID()); isSamePayment(t, &paid.Transfer) {
		logger(cmd).Warn("this was paid before, by another transfer, so nothing more is paid")
		status := rest.TransferStatus{ID: paid.id, Status: rest.Finalized, Final: true, Block: paid.block}
		return showOutcome(cmd, paid.Transfer, outcome{status, true}, nil, enoughNever)
	} else if id == p.signedNow || p.payments.wasShown(id, shownRejected) || p.watch(cmd.Context(), t).Status == rest.Rejected {
		return p.errPaidBy(paid)
	}
	return exitError{exitNotKnown, fmt.Errorf("%w\nAn earlier run's transfer was not sent again, but a node that has it could apply it until %s. "+
		"Repeat this command after that, to be sure", p.errPaidBy(paid), formatTime(t.ExpiresAtMs))}
}
