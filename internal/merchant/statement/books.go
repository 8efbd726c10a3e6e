package statement

import (
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Locale is how an accountant reads money and days.
type Locale struct {
	// Currency is nil if the network names none.
	Currency *network.Currency
	Zone     *time.Location
}

func (l Locale) time(timeMs uint64) time.Time { return time.UnixMilli(int64(timeMs)).In(l.Zone) }

func (l Locale) money(amount ledger.Amount) (number, unit string) {
	number, unit, _ = strings.Cut(l.Currency.Format(amount), " ")
	return number, unit
}

func (l Locale) signed(change rest.Change) string {
	number, _ := l.money(change.Size)
	return change.Sign() + number
}

// Movements yields each change of the balance, with the balance after it.
func (s *Statement) Movements() iter.Seq2[rest.Movement, ledger.Amount] {
	return func(yield func(rest.Movement, ledger.Amount) bool) {
		for i := range s.Rows {
			row := &s.Rows[i]
			balance := row.balanceBefore()
			for _, m := range rest.Movements(s.chainID, s.Opening.Address, []rest.FeedEntry{row.FeedEntry}, false) {
				m.Memo = row.Memo // It has lost its salt already, and what is left may end like one.
				if balance = m.Amount.From(balance); !yield(m, balance) {
					return
				}
			}
		}
	}
}

func (r *Row) balanceBefore() ledger.Amount { return r.Balance + r.Debit - r.Credit }

// orderOf returns the reference of the order that a movement belongs to, which for a refund is its sale's.
func orderOf(m *rest.Movement) []byte {
	if m.Sale != nil {
		return m.Sale.Reference
	}
	return m.Reference
}

// describe is for a format that has no field for a refund's sale. The sale comes first, so that no memo can stand in for it.
func describe(sale *rest.RefundedSale, memo string) string {
	if sale == nil {
		return memo
	}
	return strings.TrimSpace(fmt.Sprintf("refund of %s %s", sale.ID, memo))
}

// dashed writes a reference as a UUID, since without dashes a spreadsheet may take it for a number.
func dashed(reference []byte) string {
	if id, err := uuid.FromBytes(reference); err == nil {
		return id.String()
	}
	return ""
}

// WriteBooks writes a CSV for an accounting program. Its amounts add up to the change of the balance.
func (s *Statement) WriteBooks(out io.Writer, l Locale) error {
	// Without a byte order mark, Excel reads memos in the machine's old code page.
	if _, err := io.WriteString(out, "\ufeff"); err != nil {
		return err
	}
	records := csv.NewWriter(out) // It keeps its first error.
	_ = records.Write([]string{
		"date", "time", "kind", "amount", "balance", "currency", "counterparty", "memo", "reference", "id", "entry", "sale", "sale_reference",
	})
	for m, after := range s.Movements() {
		at, sale, order := m.Time.In(l.Zone), "", ""
		if m.Sale != nil {
			sale, order = m.Sale.ID.String(), dashed(m.Sale.Reference)
		}
		balance, unit := l.money(after)
		_ = records.Write([]string{
			at.Format(time.DateOnly), at.Format(timeLayout), m.Kind, l.signed(m.Amount), balance, unit,
			optional(m.Counterparty), sheet.Text(m.Memo), dashed(m.Reference), optional(m.ID), m.Key, sale, order,
		})
	}
	records.Flush()
	return records.Error()
}
