package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Sale is a payment that can be refunded: a plain transfer, or a step of a bundle that pays or captures.
type Sale struct {
	// Transfer has no signatures.
	Transfer     Transfer
	Step         uint8
	Payer, Payee Address
	Amount       Amount
}

// SaleAt returns the sale that step i of a bundle makes. That of a plain transfer is number 0.
func (t *Transfer) SaleAt(i int) (Sale, error) {
	sale := Sale{Transfer: *t, Step: uint8(i), Payer: t.Payer, Payee: t.Payee, Amount: t.Amount}
	switch steps := t.Steps(); {
	case t.Bundle == nil && i == 0:
	case i >= 0 && i < len(steps) && (steps[i].Kind == StepPay || steps[i].Kind == StepCapture):
		sale.Payer, sale.Payee, sale.Amount = steps[i].From, steps[i].To, steps[i].Amount
	default:
		return Sale{}, fmt.Errorf("%w: step %d of the sale is no payment or capture", ErrMalformed, i)
	}
	return sale, nil
}

// Refund returns the step that gives that much back. It is declined if the sale has had a refund with that reference,
// or if its refunds would come to more than its amount.
func (s *Sale) Refund(amount Amount, reference Reference) Step {
	return Step{
		Kind: StepRefund, From: s.Payee, To: s.Payer, Amount: amount, Reference: reference,
		Sale: s.Transfer.Terms(), SaleStep: s.Step,
	}
}

// Refunded returns the sale that a refund names.
func (s *Step) Refunded() (Sale, error) {
	sold, ok := ReadTerms(s.Sale)
	if !ok {
		return Sale{}, fmt.Errorf("%w: a refund's sale is not the terms of a transfer", ErrMalformed)
	}
	return sold.SaleAt(int(s.SaleStep))
}

func (s *Step) checkRefund() error {
	sale, err := s.Refunded()
	switch {
	case err != nil:
		return err
	case s.From != sale.Payee || s.To != sale.Payer:
		return fmt.Errorf("%w: a refund goes from the sale's payee to its payer", ErrBadAddress)
	case s.Amount > sale.Amount:
		return fmt.Errorf("%w: a refund of %s is more than its sale of %s", ErrBadAmount, s.Amount, sale.Amount)
	}
	return nil
}

// RefundRows returns the counter of what has been refunded of a refund's sale, and the row that marks its reference as used.
func (s *Step) RefundRows() (total, mark Row) {
	sale := wire.Sum("larchmont/state/sale/v1", []byte{s.SaleStep}, s.Sale)
	return counterRow(sale, saleTag), Row(wire.Sum("larchmont/state/refund/v1", sale[:], s.Reference[:]))
}

// Terms begin with one of these.
const plainTerms, bundleTerms = 0, 1

// Terms are a byte for the kind of transfer, and then all that its id covers but the chain.
func (t *Transfer) Terms() []byte {
	out := append(append(make([]byte, 0, t.SizeSSZ()), plainTerms), t.Payer[:]...)
	if t.Bundle == nil {
		out = binary.LittleEndian.AppendUint64(append(out, t.Payee[:]...), uint64(t.Amount))
	}
	out = binary.LittleEndian.AppendUint64(out, uint64(t.Fee))
	out = append(binary.LittleEndian.AppendUint64(out, t.ExpiresAtMs), t.Reference[:]...)
	if t.Bundle == nil {
		return append(out, t.Memo...)
	}
	out[0] = bundleTerms
	return appendSteps(append(append(out, byte(len(t.Memo))), t.Memo...), t.Bundle.Steps)
}

// ReadTerms is the inverse of [Transfer.Terms]. The memo is part of data.
func ReadTerms(data []byte) (t Transfer, ok bool) {
	const payerEnd, paymentBytes, commonBytes = 1 + 32, 32 + 8, 8 + 8 + 16
	if len(data) <= payerEnd+commonBytes {
		return t, false
	}
	t.Payer = Address(data[1:])
	rest := data[payerEnd:]
	if data[0] == plainTerms && len(rest) >= paymentBytes+commonBytes {
		t.Payee, t.Amount, rest = Address(rest), Amount(binary.LittleEndian.Uint64(rest[32:])), rest[paymentBytes:]
	} else if data[0] != bundleTerms {
		return t, false
	}
	t.Fee, t.ExpiresAtMs = Amount(binary.LittleEndian.Uint64(rest)), binary.LittleEndian.Uint64(rest[8:])
	t.Reference, t.Memo = Reference(rest[16:]), rest[commonBytes:]
	if data[0] == plainTerms {
		return t, len(t.Memo) <= MemoBytesMax
	}
	memoBytes, rest := int(t.Memo[0]), t.Memo[1:]
	if memoBytes > min(len(rest), MemoBytesMax) {
		return t, false
	}
	t.Memo, t.Bundle = rest[:memoBytes], new(Bundle)
	t.Bundle.Steps, ok = readSteps(rest[memoBytes:])
	return t, ok
}
