package ledger

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file has no rule of the ledger. It is a convention by which an account has the ledger decline a second payment of
// one invoice: the ledger takes each reference once for a sale, and does not check that the sale took place.

// markedBytesMax is for a bundle's steps. It leaves the bundle short enough to be spelt out in a refund, even under a grant.
const markedBytesMax = 2816

// Name is what an account pays once. Its Payer is whose money it is, whoever signs or pays the fee.
type Name struct {
	Payer, Payee Address
	Reference    Reference
}

// Mark returns a step that the ledger takes only once from an account. It refunds 1, from that account to itself, of a
// made-up sale that never runs out. Attempts count from 0, and the next is for when a mark was used with nothing paid.
//
// Its bytes must never change, or every name could be paid again. testdata/marks.json has them.
func (n Name) Mark(by Address, attempt uint32) Step {
	sale, _ := (&Transfer{Payer: by, Payee: by, Amount: math.MaxUint64, Reference: Reference([]byte("larchmont/once/1"))}).SaleAt(0)
	name := wire.Sum("larchmont/once/v1", n.Payer[:], n.Payee[:], n.Reference[:], binary.LittleEndian.AppendUint32(nil, attempt))
	return sale.Refund(1, Reference(name[:]))
}

// IsMark reports whether a step is a [Name.Mark], of whatever name.
func (s Step) IsMark() bool {
	return s.Kind == StepRefund && s.Amount == 1 && bytes.Equal(s.Sale, Name{}.Mark(s.From, 0).Sale)
}

// Unmarked returns steps as they were ordered, to show or compare. Marks that stand alone are kept.
func Unmarked(steps []Step) []Step {
	if rest := slices.DeleteFunc(slices.Clone(steps), Step.IsMark); len(rest) > 0 {
		return rest
	}
	return steps
}

// Names returns those that t pays, or holds money for, each once. Deposits, exits and stays have none. Nor have the shares
// of a capture, since their reference is the hold's, which its owner chose, and the ledger ends a hold once.
func (t *Transfer) Names() (names []Name) {
	for _, s := range t.namedSteps() {
		names = append(names, Name{s.From, s.To, t.Reference})
	}
	return names
}

// namedSteps returns the first step of each name.
func (t *Transfer) namedSteps() (named []Step) {
	steps, captured := t.Steps(), map[Address]Amount{}
	if t.Bundle == nil {
		steps = []Step{{Kind: StepPay, From: t.Payer, To: t.Payee, Amount: t.Amount}}
	}
	for _, s := range steps {
		switch {
		case s.Kind == StepCapture:
			captured[s.To] = s.Amount
		case s.Kind != StepPay && s.Kind != StepHold, s.From == s.To, s.To == StakingAccount:
		case s.Kind == StepPay && captured[s.From] >= max(s.Amount, 1):
			captured[s.From] -= s.Amount
		case !slices.ContainsFunc(named, func(n Step) bool { return n.From == s.From && n.To == s.To }):
			named = append(named, s)
		}
	}
	return named
}

// MarkerOf returns the account in which a name of t's is marked. That is the name's payer, unless it is paid under a grant
// with a limit, which need not allow refunds. It is then whoever pays the fee.
func (t *Transfer) MarkerOf(name Name) Address {
	for _, s := range t.namedSteps() {
		if s.From == name.Payer && s.To == name.Payee && s.Under != nil && !s.Under.Full() {
			return t.Payer
		}
	}
	return name.Payer
}

// Marked returns a bundle's steps behind a mark for each of its names, in place of any that it has. A name that attempts
// lacks is at its first. If not all the marks fit, the last are left out.
//
// They come first because each needs a balance of 1, and so would decline a payment of the whole balance if it came last.
func (t *Transfer) Marked(attempts map[Name]uint32) []Step {
	steps, marks := Unmarked(t.Steps()), []Step{}
	for _, s := range t.namedSteps() {
		name := Name{s.From, s.To, t.Reference}
		mark := name.Mark(t.MarkerOf(name), attempts[name])
		if s.Under != nil && s.Under.Full() {
			mark.Under = s.Under
		}
		if all := slices.Concat(marks, []Step{mark}, steps); len(all) > StepsMax || len(appendSteps(nil, all)) > markedBytesMax {
			break
		}
		marks = append(marks, mark)
	}
	return append(marks, steps...)
}
