package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file makes grants and the steps that use them. It calls no node. docs/grants.md is the guide.

// Month is the [Allowance.Period] that follows the calendar.
const Month = ledger.MonthMs * time.Millisecond

// lastBillingDay is the last that every month has.
const lastBillingDay = 28

// FullGrant returns a grant that may do all that an account's own key may, if so many of those keys sign.
// Its [ledger.Grant.Account] is an address that has no key of its own, and that the keys and the threshold are enough to find again.
func FullGrant(threshold int, keys ...ledger.Address) (*ledger.Grant, error) {
	g := &ledger.Grant{Keys: ledger.SortKeys(slices.Clone(keys)), Threshold: uint8(min(max(threshold, 0), len(keys)+1))}
	return g, checkNewGrant(g)
}

// Allowance describes a grant that only spends, up to a limit in each period. That limit is its only guard: the ledger cannot
// tell a true bill or refund from a false one. Across the end of a period, twice the limit can go within seconds.
type Allowance struct {
	Keys []ledger.Address
	// Threshold defaults to all of the keys.
	Threshold int
	Kinds     []ledger.StepKind
	// Party, if set, is the only other account that its steps may name.
	Party ledger.Address
	Limit ledger.Amount
	// Start is when the first period begins. With [Month] it is the first billing day instead, in UTC and at latest the 28th:
	// each period then begins two to eight days before that day of a month.
	Start   time.Time
	Period  time.Duration
	Periods uint32
	// Reference tells equal grants apart, since one that was revoked never opens again.
	Reference ledger.Reference
}

// Grant returns the terms. Keep them, since the ledger has only their hash.
func (a Allowance) Grant() (*ledger.Grant, error) {
	if len(a.Kinds) == 0 || a.Start.UnixMilli() <= ledger.MonthLeadMs || a.Period < time.Millisecond {
		return nil, errors.New("an allowance needs the kinds of step that it allows, a start and a period")
	}
	g, err := FullGrant(cmp.Or(a.Threshold, len(a.Keys)), a.Keys...)
	if err != nil {
		return nil, err
	}
	g.Kinds, g.Party, g.Limit, g.Reference = ledger.KindsOf(a.Kinds...), a.Party, a.Limit, a.Reference
	g.StartMs, g.PeriodMs, g.Periods = uint64(a.Start.UnixMilli()), uint64(a.Period.Milliseconds()), a.Periods
	if a.Period == Month {
		g.StartMs = uint64(billingDay(a.Start).UnixMilli() - ledger.MonthLeadMs)
	}
	return g, g.Check()
}

func billingDay(at time.Time) time.Time {
	return at.UTC().AddDate(0, 0, min(lastBillingDay-at.UTC().Day(), 0))
}

// checkNewGrant adds what the rules leave to tools.
func checkNewGrant(g *ledger.Grant) error {
	if i := slices.IndexFunc(g.Keys, func(key ledger.Address) bool { return !key.CanSign() }); i >= 0 {
		return fmt.Errorf("%w: %s cannot be a grant's key, since anyone can sign for it, or nobody", ledger.ErrBadAddress, g.Keys[i])
	}
	return g.Check()
}

// checkGrantSteps refuses what the ledger would take, and its signer would regret. If no full grant is ever revoked under
// itself, then another is open whenever one is revoked, so a keyless account always has one left.
func checkGrantSteps(steps []ledger.Step) error {
	for _, s := range steps {
		if s.Kind == ledger.StepGrant {
			if err := checkNewGrant(s.Grant); err != nil {
				return err
			}
		} else if s.Kind == ledger.StepRevoke && s.Under != nil && slices.Equal(s.Under.Terms(), s.Grant.Terms()) {
			return errors.New("a grant that revokes itself may leave the account's money with nobody; revoke it under the one that replaces it")
		}
	}
	return nil
}

// Replace returns the steps that put one full grant in another's place, as after a key is stolen. The quorums of both must sign,
// which shows that the new keys work. It leaves open any grants that were opened under the old one: see [Client.Grants].
func Replace(owner ledger.Address, old, next *ledger.Grant) []ledger.Step {
	opening, ending := next.Open(owner), old.Revoke(owner)
	opening.Under, ending.Under = old, next
	return []ledger.Step{opening, ending}
}

// Under returns steps that a grant's keys sign in their account's place. They apply only in the grant's period in which at lies,
// so a bill that comes late is declined, and never uses the next period's limit.
func Under(grant *ledger.Grant, at time.Time, steps ...ledger.Step) ([]ledger.Step, error) {
	period, within := grant.PeriodAt(uint64(at.UnixMilli()))
	if !within {
		return nil, fmt.Errorf("%w: it has no period at %s", ErrOutsideGrant, at.UTC().Format(time.RFC3339))
	}
	steps = slices.Clone(steps)
	for i := range steps {
		steps[i].Under, steps[i].Period = grant, period
		if err := steps[i].Check(); err != nil {
			return nil, err
		}
	}
	return steps, nil
}

// ErrOutsideGrant means that a grant does not allow something now: it is not open, has no period, or has too little left.
var ErrOutsideGrant = errors.New("the grant does not allow it")

// InBundles cuts steps that need not apply together into the fewest runs that each fit a bundle of that payer's, with any memo.
// Each step spells out its grants, so a few may fill one.
func InBundles(payer ledger.Address, steps []ledger.Step) (runs [][]ledger.Step) {
	fits := func(count int) bool {
		t := ledger.Transfer{Payer: payer, Memo: make([]byte, ledger.MemoBytesMax), Bundle: &ledger.Bundle{Steps: steps[:count]}}
		t.Bundle.Signatures = make([]ledger.Signature, len(t.Signers()))
		return len(t.Bundle.Signatures) <= ledger.SignersMax && t.SizeSSZ() <= ledger.BundleBytesMax
	}
	for len(steps) > 0 {
		count := 1
		for count < min(len(steps), ledger.StepsMax) && fits(count+1) {
			count++
		}
		runs, steps = append(runs, steps[:count:count]), steps[count:]
	}
	return runs
}

// Subscription returns the request for a subscription whose first bill is the order. The payer pays that one outright, at
// a.Start, and the grant covers the a.Periods bills that follow. It may only pay the order's payee, and a.Limit defaults to its amount.
func (o Order) Subscription(a Allowance) (_ Order, err error) {
	a.Kinds, a.Party, a.Limit = []ledger.StepKind{ledger.StepPay}, o.Payee, cmp.Or(a.Limit, o.Amount)
	if a.Reference = cmp.Or(a.Reference, o.Reference); a.Period == Month {
		a.Start = billingDay(a.Start).AddDate(0, 1, 0)
	} else {
		a.Start = a.Start.Add(a.Period)
	}
	o.Grant, err = a.Grant()
	return o, err
}
