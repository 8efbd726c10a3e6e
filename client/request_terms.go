package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file has what a request may ask for beside a plain payment, the steps that accept it, and what counts as paying it.

// splitsMax leaves a bundle room for the payee's step and a subscription's.
const splitsMax = ledger.StepsMax - 2

// askedPeriodMinMs keeps a request from passing off a drain as a small limit, by renewing that every millisecond.
const askedPeriodMinMs = 24 * 60 * 60 * 1000

// Split is a further payment that a request asks for, on top of its amount.
type Split struct {
	Payee  ledger.Address
	Amount ledger.Amount
}

// NeedsConsent reports whether a request asks for a hold, a split or a subscription, and so must go through [Order.Accept].
func (o Order) NeedsConsent() bool {
	return o.Grant != nil || len(o.Splits) > 0 || !o.HoldUntil.IsZero()
}

// Accept returns the order by which a payer does all that a request asks, in one bundle if it [Order.NeedsConsent].
// Show the payer its HoldUntil, Splits and Grant first. A request that has any of them cannot be signed without this call.
func (o Order) Accept(payer ledger.Address) (Order, error) {
	if err := o.checkTerms(); err != nil || !o.NeedsConsent() {
		return o, err
	}
	first := ledger.Step{Kind: ledger.StepPay, From: payer, To: o.Payee, Amount: o.Amount}
	if !o.HoldUntil.IsZero() {
		first.Kind, first.DeadlineMs = ledger.StepHold, uint64(o.HoldUntil.UnixMilli())
	}
	if o.Steps = []ledger.Step{first}; o.Grant != nil {
		o.Steps = append(o.Steps, o.Grant.Open(payer))
	}
	for _, split := range o.Splits {
		o.Steps = append(o.Steps, ledger.Step{Kind: ledger.StepPay, From: payer, To: split.Payee, Amount: split.Amount})
	}
	o.Payee, o.Amount, o.Grant, o.Splits, o.HoldUntil = ledger.Address{}, 0, nil, nil, time.Time{}
	return o, nil
}

// checkTerms refuses all that a request may not ask for.
func (o Order) checkTerms() error {
	if !o.HoldUntil.IsZero() && (o.Grant != nil || len(o.Splits) > 0) {
		return errors.New("it asks for a hold, which goes with no split or subscription")
	} else if err := cmp.Or(o.checkSplits(), o.checkReserved()); err != nil {
		return err
	}
	switch g := o.Grant; {
	case g == nil:
		return nil
	case g.Full():
		return errors.New("it asks for a full grant, which would hand over the whole account")
	case g.Kinds != ledger.KindsOf(ledger.StepPay) || g.Party != o.Payee:
		return errors.New("it asks for a grant that may do more than pay its payee")
	case g.PeriodMs < askedPeriodMinMs:
		return errors.New("it asks for a grant whose limit is renewed in under a day, which is hardly a limit")
	default:
		return checkNewGrant(g)
	}
}

// checkReserved refuses a request whose bundle no node would read, since it names an account that nobody owns.
func (o Order) checkReserved() error {
	toStaking := func(split Split) bool { return split.Payee == ledger.StakingAccount }
	onlyPaid := o.Grant == nil && o.HoldUntil.IsZero()
	if slices.ContainsFunc(o.Splits, toStaking) || o.NeedsConsent() && o.Payee == ledger.StakingAccount || !onlyPaid && o.Payee.Reserved() {
		return errors.New("it cannot be paid: no step may name the staking account, and the burn account can only be paid")
	}
	return nil
}

func (o Order) checkSplits() error {
	if len(o.Splits) > splitsMax {
		return fmt.Errorf("it has %d splits, and at most %d fit", len(o.Splits), splitsMax)
	} else if len(o.Splits) > 0 && o.AnyAmount {
		return errors.New("it has a split on top of any amount, so the payer would pay more than it chose")
	}
	total, payees := o.Amount, []ledger.Address{o.Payee}
	for _, split := range o.Splits {
		var fits bool
		if total, fits = total.Add(split.Amount); !fits || split.Amount == 0 || slices.Contains(payees, split.Payee) {
			return errors.New("each of its splits must pay a further account at least 1, and the total must be below 2^64")
		}
		payees = append(payees, split.Payee)
	}
	return nil
}

func formatSplits(splits []Split) string {
	var pairs []string
	for _, split := range splits {
		pairs = append(pairs, fmt.Sprintf("%s:%s", split.Payee, split.Amount))
	}
	return strings.Join(pairs, ",")
}

func parseSplits(text string) (splits []Split, err error) {
	for pair := range strings.SplitSeq(strings.ToLower(text), ",") {
		var split Split
		address, amount, _ := strings.Cut(pair, ":")
		if split.Payee, err = ledger.ParseAddress(address); err == nil {
			err = split.Amount.UnmarshalText([]byte(amount))
		}
		if err != nil {
			return nil, fmt.Errorf("a split is ADDRESS:AMOUNT: %w", err)
		}
		splits = append(splits, split)
	}
	return splits, nil
}

// paidBy returns what some applied steps give the payee of a request, or set aside for it if the request is for a hold.
// That is nothing unless they also pay its splits and open its subscription.
func (o Order) paidBy(steps []ledger.Step) (sum ledger.Amount) {
	for _, split := range o.Splits {
		if sumOf(steps, func(s ledger.Step) bool { return pays(s, split.Payee) }) < split.Amount {
			return 0
		}
	}
	if !o.HoldUntil.IsZero() {
		for _, s := range steps { // The largest counts, and not their sum, since a capture takes from one hold.
			if s.Kind == ledger.StepHold && s.To == o.Payee && s.From != s.To && int64(s.DeadlineMs) >= o.HoldUntil.UnixMilli() {
				sum = max(sum, s.Amount)
			}
		}
		return sum
	}
	subscriber, subscribed := o.subscriberIn(steps)
	return sumOf(steps, func(s ledger.Step) bool {
		return pays(s, o.Payee) && s.From != s.To && (o.Grant == nil || subscribed && s.From == subscriber)
	})
}

// subscriberIn returns the account that opens the request's grant, if no other step names a grant. Another could revoke it
// at once, or be mistaken for it.
func (o Order) subscriberIn(steps []ledger.Step) (ledger.Address, bool) {
	named := slices.DeleteFunc(slices.Clone(steps), func(s ledger.Step) bool { return s.Grant == nil })
	if o.Grant == nil || len(named) != 1 {
		return ledger.Address{}, false
	}
	return named[0].From, named[0].Kind == ledger.StepGrant && slices.Equal(named[0].Grant.Terms(), o.Grant.Terms())
}

func pays(s ledger.Step, payee ledger.Address) bool {
	return (s.Kind == ledger.StepPay || s.Kind == ledger.StepCapture) && s.To == payee
}

func sumOf(steps []ledger.Step, counts func(ledger.Step) bool) (sum ledger.Amount) {
	for _, s := range steps {
		if counts(s) {
			sum += s.Amount
		}
	}
	return sum
}
