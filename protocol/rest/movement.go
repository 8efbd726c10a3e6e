package rest

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// MovementFee is the kind of all that an account pays to the network. The other kinds are those of entries and steps.
const MovementFee = "fee"

// Movement is one change of one account's balance, as a bank's statement would list it. Statements, webhooks and the
// explorer all show these rows, and those of a period add up to the change of the balance.
type Movement struct {
	Key          string          `json:"key" doc:"No other movement of this account on this chain has it. It is the same everywhere, so an import can drop repeats."`
	Time         time.Time       `json:"time" doc:"That of its block."`
	Kind         string          `json:"kind" enum:"transfer,fee,fees,withdrawal,pay,hold,capture,release,return,refund" doc:"A fee is paid, and fees are earned. From pay on, it is the kind of a bundle's step."`
	Amount       Change          `json:"amount"`
	Counterparty *ledger.Address `json:"counterparty,omitempty" doc:"Absent for a fee, and for fees."`
	Reference    wire.Bytes      `json:"reference,omitempty" doc:"That of its transfer."`
	Memo         wire.Bytes      `json:"memo,omitempty" doc:"That of its transfer, without any salt."`
	ID           *wire.Hash      `json:"id,omitempty" doc:"That of its transfer."`
	Sale         *RefundedSale   `json:"sale,omitempty" doc:"What a refund returns. The ledger does not check that this sale took place, so join it to your own rows."`
	Cursor       string          `json:"cursor" doc:"That of its entry."`
}

// RefundedSale names the transfer that a refund returns.
type RefundedSale struct {
	ID        wire.Hash  `json:"id"`
	Reference wire.Bytes `json:"reference"`
}

// Change is a signed amount. It is no int64, since an amount takes all of 64 bits.
type Change struct {
	Size  ledger.Amount
	Debit bool
}

// From returns what the change makes of a balance.
func (c Change) From(balance ledger.Amount) ledger.Amount {
	if c.Debit {
		return balance - c.Size
	}
	return balance + c.Size
}

// Sign is "-" for a debit, and otherwise empty.
func (c Change) Sign() string {
	if c.Debit {
		return "-"
	}
	return ""
}

// MarshalText writes a decimal.
func (c Change) MarshalText() ([]byte, error) { return []byte(c.Sign() + c.Size.String()), nil }

// UnmarshalText reads a decimal.
func (c *Change) UnmarshalText(text []byte) error {
	size, debit := strings.CutPrefix(string(text), "-")
	c.Debit = debit
	return c.Size.UnmarshalText([]byte(size))
}

// Movements lists what some entries did to an account's balance. Those of one entry come in the ledger's order.
//
// Say if the entries were listed newest first. Their cursors then lie before them, and a key has the one that lies after.
func Movements(chainID wire.Hash, account ledger.Address, entries []FeedEntry, newestFirst bool) []Movement {
	all := []Movement{}
	for i := range entries {
		e, after := &entries[i], entries[i].Cursor
		if height, index, _ := strings.Cut(after, "-"); newestFirst {
			before, _ := strconv.ParseUint(index, 10, 32)
			after = fmt.Sprint(height, "-", before+1)
		}
		for number, line := range e.linesWithFee(account) {
			key := fmt.Sprint("L", after, "-", number)
			all = line.appendMovement(all, chainID, account, key, line.Debit-line.deposits)
			// Deposits come after their step, which may pay for them, and take its number, so that they shift no other key.
			if line.deposits > 0 {
				all = e.feeLine().appendMovement(all, chainID, account, key+"d", line.deposits)
			}
		}
	}
	return all
}

// LineBundleFee is the kind of the [Line] for a bundle's fee.
const LineBundleFee = "bundle_fee"

// Line is an entry, or the part of a bundle that is one step or its fee, and what that did to one account.
type Line struct {
	FeedEntry
	Credit, Debit ledger.Amount
	deposits      ledger.Amount // The part of Debit that stays in the state.
}

// Lines spreads a bundle over several: one for its fee if the account paid that, and one for each step that names the
// account or costs it a deposit. They come in the ledger's order, so no balance between them is below zero.
func (e *FeedEntry) Lines(account ledger.Address) (lines []Line) {
	if len(e.Steps) == 0 {
		credit, debit := e.Moved(account)
		return []Line{{FeedEntry: *e, Credit: credit, Debit: debit}}
	}
	if e.isPaidBy(account) {
		lines = append(lines, e.feeLine())
	}
	for _, step := range e.Steps {
		line := Line{FeedEntry: *e}
		line.Steps, line.Fee = []ledger.Step{step}, 0
		line.Credit, line.Debit = line.Moved(account)
		sponsored := ledger.Transfer{Payer: ledger.Address{^account[0]}, Bundle: &ledger.Bundle{Steps: line.Steps}}
		_, spent := sponsored.Moved(account, e.Outcome)
		line.deposits = line.Debit - spent
		line.Kind, line.Payer, line.Payee, line.Amount = step.Kind.String(), &step.From, step.To, step.Amount
		// A declined step under a grant may be a stranger's, and so is not shown as the account's own doing.
		owner, _ := step.Signer()
		isOnlyNamed := step.Under != nil && e.Outcome != ledger.Applied && owner == account && !e.isPaidBy(account)
		if (step.From == account || step.To == account) && !isOnlyNamed || line.Debit > 0 {
			lines = append(lines, line)
		}
	}
	return lines
}

func (e *FeedEntry) isPaidBy(account ledger.Address) bool {
	return e.Payer != nil && *e.Payer == account
}

func (e *FeedEntry) feeLine() Line {
	line := Line{FeedEntry: *e, Debit: e.Fee}
	line.Kind = LineBundleFee
	return line
}

// linesWithFee gives a plain transfer's fee a line too.
func (e *FeedEntry) linesWithFee(account ledger.Address) []Line {
	lines := e.Lines(account)
	if len(e.Steps) > 0 || !e.isPaidBy(account) {
		return lines
	}
	lines[0].Debit -= e.Fee
	return []Line{e.feeLine(), lines[0]}
}

// RefundedSale returns what the line returns, or nil if it is no refund.
func (l Line) RefundedSale(chainID wire.Hash) *RefundedSale {
	if l.Kind != ledger.StepRefund.String() || l.Steps[0].IsMark() {
		return nil
	}
	sale, err := l.Steps[0].Refunded()
	if err != nil {
		return nil // No block holds such a step.
	}
	return &RefundedSale{ID: sale.Transfer.ID(chainID), Reference: sale.Transfer.Reference[:]}
}

// appendMovement adds nothing if the line, with that debit, leaves the balance as it was.
func (l Line) appendMovement(all []Movement, chainID wire.Hash, account ledger.Address, key string, debit ledger.Amount) []Movement {
	if l.Credit == debit {
		return all
	}
	m := Movement{
		Key: key, Time: time.UnixMilli(int64(l.Block.TimeMs)).UTC(), Kind: l.Kind, Cursor: l.Cursor,
		Amount:    Change{Size: max(l.Credit, debit) - min(l.Credit, debit), Debit: debit > l.Credit},
		Reference: l.Reference, Memo: ledger.Unsalted(l.Memo), ID: l.ID, Sale: l.RefundedSale(chainID),
	}
	switch {
	case l.Kind == LineBundleFee:
		m.Kind = MovementFee
	case l.Payee == account:
		m.Counterparty = l.Payer
	default:
		m.Counterparty = new(l.Payee)
	}
	return append(all, m)
}
